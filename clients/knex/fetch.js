// The `fetch` of @libsql/client, which adds what that lacks: a timeout, pragmas that precede a
// transaction, and SQLite's extended error codes.

const MAX_QUOTED_BODY_LENGTH = 200;
const SERVER_FAILURES = ["500 OUTCOME_UNKNOWN", "500 INTERNAL", "503 UNAVAILABLE"];

/**
 * A proxy's error can have the same fields, although it has forwarded the request.
 * @param {number} status
 * @param {string} body
 * @returns {boolean}
 */
function isServerError(status, body) {
  try {
    return SERVER_FAILURES.includes(`${status} ${JSON.parse(body).code}`);
  } catch {
    return false;
  }
}

/**
 * A reviver for `JSON.parse`. @libsql/client reads only an error's `code` and `message`.
 * @param {string} _key
 * @param {any} value
 * @returns {unknown}
 */
function useExtendedCode(_key, value) {
  return value?.extended_code ? { ...value, code: value.extended_code } : value;
}

/**
 * @param {Request} request A Hrana pipeline.
 * @param {string[]} pragmas Statements that run first if the pipeline opens a stream.
 * @param {number} timeoutMs
 * @returns {Promise<Response>}
 */
async function fetchPipeline(request, pragmas, timeoutMs) {
  let body = await request.text();
  const pipeline = pragmas.length > 0 && JSON.parse(body);
  // The server refuses a pragma that only other pragmas follow before its stream closes.
  const prefix = pipeline && !pipeline.baton ? [...pragmas, "SELECT 1"] : [];
  if (prefix.length > 0) {
    pipeline.requests.unshift(...prefix.map((sql) => ({ type: "execute", stmt: { sql } })));
    body = JSON.stringify(pipeline);
  }
  const response = await fetch(request.url, {
    method: request.method,
    headers: request.headers,
    body,
    redirect: "manual",
    signal: AbortSignal.timeout(timeoutMs),
  });
  const text = await response.text();
  if (response.status >= 500 && !isServerError(response.status, text)) {
    throw new Error(`HTTP status ${response.status}: ${text.slice(0, MAX_QUOTED_BODY_LENGTH)}`);
  }
  if (!response.ok || (prefix.length === 0 && !text.includes('"extended_code"'))) {
    return new Response(text, response);
  }
  const result = JSON.parse(text, useExtendedCode);
  for (const { error } of result.results.splice(0, prefix.length)) {
    if (error) {
      throw new Error(`a pragma of the connection has failed: ${error.message}`);
    }
  }
  return Response.json(result);
}

module.exports = { fetchPipeline };
