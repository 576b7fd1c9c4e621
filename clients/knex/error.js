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
 * Converts an error of @libsql/client. Only the server can deny that a request it received has run,
 * so any other error of a request that `mayCommit` has an unknown outcome.
 * @param {any} error
 * @param {boolean} mayCommit
 * @returns {PagefillError}
 */
function convertError(error, mayCommit) {
  let cause = error;
  while (cause.cause instanceof Error) {
    cause = cause.cause;
  }
  const isServerError = cause.name === "ResponseError" && typeof cause.code === "string";
  if (isServerError && cause.code !== "OUTCOME_UNKNOWN") {
    return new PagefillError(cause.code, cause.message, error);
  }
  const isUnknown = mayCommit && !UNSENT_REQUEST_CODES.includes(cause.code);
  const description = isServerError ? cause.message : `no valid response: ${cause.message}`;
  return new PagefillError(isUnknown ? "OUTCOME_UNKNOWN" : "UNAVAILABLE", description, error);
}

module.exports = { PagefillError, convertError };
