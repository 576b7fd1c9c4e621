const UNSENT_REQUEST_CODES = ["ECONNREFUSED", "ENOTFOUND", "EAI_AGAIN", "UND_ERR_CONNECT_TIMEOUT"];

/** An error of SQLite, of the server or of the network. */
class PagefillError extends Error {
  name = "PagefillError";

  /**
   * @param {string} code
   * @param {string} description
   * @param {unknown} [cause]
   */
  constructor(code, description, cause) {
    super(code.startsWith("SQLITE_") ? description : `${code}: ${description}`, { cause });
    this.code = code;
    this.description = description;
  }
}

/**
 * @param {any} error
 * @returns {any}
 */
function findRootCause(error) {
  return error.cause instanceof Error ? findRootCause(error.cause) : error;
}

/**
 * @param {unknown} error Of `fetch`.
 * @returns {boolean} Whether no connection was made.
 */
function isUnsentRequest(error) {
  return UNSENT_REQUEST_CODES.includes(findRootCause(error).code);
}

/**
 * Converts an error of @libsql/client. Only the server can deny that a request it received has run,
 * so any other error of a request that `mayCommit` has an unknown outcome.
 * @param {any} error
 * @param {boolean} mayCommit
 * @returns {PagefillError}
 */
function convertError(error, mayCommit) {
  const cause = findRootCause(error);
  const isServerError = cause.name === "ResponseError" && typeof cause.code === "string";
  if (isServerError && cause.code !== "OUTCOME_UNKNOWN") {
    return new PagefillError(cause.code, cause.message, error);
  }
  const isUnknown = mayCommit && !isUnsentRequest(error);
  const description = isServerError ? cause.message : `no valid response: ${cause.message}`;
  return new PagefillError(isUnknown ? "OUTCOME_UNKNOWN" : "UNAVAILABLE", description, error);
}

module.exports = { PagefillError, convertError, isUnsentRequest };
