// The `fetch` of @libsql/client, which adds what that lacks: a timeout, pragmas that precede a
// transaction, deadlines of writes, and SQLite's extended error codes.

const { Deadline } = require("./deadline.js");
const { sendWrite } = require("./write.js");

const MAX_QUOTED_BODY_LENGTH = 200;
/** HTTP decides these from a request's head or size, so a gateway has not forwarded the request. */
const EARLY_REFUSAL_STATUSES = [401, 404, 405, 407, 411, 413, 414, 415, 421, 431];
/** A gateway's error can have the same fields, although it has forwarded the request. */
const SERVER_ERRORS = [
  "400 INVALID_REQUEST",
  "400 STREAM_EXPIRED",
  "400 TRANSACTION_ABORTED",
  "400 CLIENT_REFUSED",
  "403 FORBIDDEN",
  "408 REQUEST_TIMEOUT",
  "409 NOT_APPLIED",
  "429 OVERLOADED",
  "500 OUTCOME_UNKNOWN",
  "500 INTERNAL",
  "503 UNAVAILABLE",
];

/** Node's `fetch` otherwise waits at most 300 s for a response. */
const UNLIMITED_DISPATCHER = {
  dispatch: (/** @type {object} */ options, /** @type {object} */ handler) =>
    Reflect.get(globalThis, Symbol.for("undici.globalDispatcher.1")).dispatch(
      { ...options, headersTimeout: 0 },
      handler,
    ),
};

/**
 * @param {string} body
 * @returns {string | undefined}
 */
function parseErrorCode(body) {
  try {
    return JSON.parse(body).code;
  } catch {
    return undefined;
  }
}

/**
 * @param {Request} request Has the headers of every request, such as the token.
 * @returns {import("./write.js").Post}
 */
function createPost(request) {
  return async (url, addedHeaders, body, deadline, checkProgress) => {
    const sendRequest = async (/** @type {AbortSignal} */ signal) => {
      const response = await fetch(url, {
        method: request.method,
        headers: { ...Object.fromEntries(request.headers), ...addedHeaders },
        body,
        redirect: "manual",
        signal,
        ...(deadline.isRenewable ? { dispatcher: UNLIMITED_DISPATCHER } : {}),
      });
      return { response, text: await response.text() };
    };
    const { response, text } = await deadline.limitRequest(sendRequest, checkProgress);
    const { status, headers } = response;
    const code = response.ok ? undefined : parseErrorCode(text);
    if (
      status >= 400 &&
      !EARLY_REFUSAL_STATUSES.includes(status) &&
      !SERVER_ERRORS.includes(`${status} ${code}`)
    ) {
      throw new Error(`HTTP status ${status}: ${text.slice(0, MAX_QUOTED_BODY_LENGTH)}`);
    }
    return { status, headers, text, code };
  };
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
 * @typedef {object} RequestTraits
 * @property {boolean} mayCommit
 * @property {boolean} hasSchemaChange Whether the request or its transaction has one.
 */

/**
 * @param {Request} request A Hrana pipeline.
 * @param {string[]} pragmas Statements that run first if the pipeline opens a stream.
 * @param {number} timeoutMs
 * @param {RequestTraits} traits
 * @returns {Promise<Response>}
 */
async function fetchPipeline(request, pragmas, timeoutMs, { mayCommit, hasSchemaChange }) {
  let body = await request.text();
  const pipeline = (pragmas.length > 0 || mayCommit) && JSON.parse(body);
  // The server refuses a pragma that only other pragmas follow before its stream closes.
  const prefix = pragmas.length > 0 && !pipeline.baton ? [...pragmas, "SELECT 1"] : [];
  if (prefix.length > 0) {
    pipeline.requests.unshift(...prefix.map((sql) => ({ type: "execute", stmt: { sql } })));
    body = JSON.stringify(pipeline);
  }
  const [post, url] = [createPost(request), new URL(request.url)];
  const isWholeStream = mayCommit && !pipeline.baton && pipeline.requests.at(-1).type === "close";
  const deadline = new Deadline(timeoutMs, hasSchemaChange);
  // A proxy that has the request reports the loss of the tenant's owner by itself.
  /** @type {import("./write.js").Ping} */
  const sendPing = (addedHeaders, deadline) =>
    deadline.limitRequest(async (signal) => {
      const response = await fetch(new URL("../v3", url), {
        headers: { ...Object.fromEntries(request.headers), ...addedHeaders },
        redirect: "manual",
        signal,
      });
      await response.text();
      return response.ok;
    });
  const { status, headers, text } = await (mayCommit || hasSchemaChange
    ? sendWrite(post, url, body, isWholeStream, deadline, mayCommit ? undefined : sendPing)
    : post(url, {}, body, deadline));
  if (status !== 200 || (prefix.length === 0 && !text.includes('"extended_code"'))) {
    return new Response(text, { status, headers });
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
