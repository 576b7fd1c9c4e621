// The `fetch` of @libsql/client, which adds what that lacks: a timeout, pragmas that precede a
// transaction, and SQLite's extended error codes.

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
  const pragmaCount = pipeline && !pipeline.baton ? pragmas.length : 0;
  if (pragmaCount > 0) {
    pipeline.requests.unshift(...pragmas.map((sql) => ({ type: "execute", stmt: { sql } })));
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
  if (!response.ok || (pragmaCount === 0 && !text.includes('"extended_code"'))) {
    return new Response(text, response);
  }
  const result = JSON.parse(text, useExtendedCode);
  for (const { error } of result.results.splice(0, pragmaCount)) {
    if (error) {
      throw new Error(`a pragma of the connection has failed: ${error.message}`);
    }
  }
  return Response.json(result);
}

module.exports = { fetchPipeline };
