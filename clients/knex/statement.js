// Recognizes the statements that change the state of a connection.

const COMMENT_OR_QUOTE_PATTERN =
  /--[^\n]*|\/\*.*?(?:\*\/|$)|'[^']*'?|"[^"]*"?|`[^`]*`?|\[[^\]]*]?/gs;
/** Matches the start of every other statement, which is then not split into tokens. */
const DATA_STATEMENT_PATTERN = /^\s*(select|insert|update|delete|with)\b/i;
// The patterns below apply to the result of `normalizeSql`.
const BEGIN_PATTERN =
  /^begin( deferred| immediate| exclusive| readonly)?(?: transaction(?: \w+)?)?$/;
const COMMIT_PATTERN = /^(?:commit|end)(?: transaction(?: \w+)?)?$/;
const ROLLBACK_PATTERN = /^rollback(?: transaction(?: \w+)?)?$/;
const SAVEPOINT_ROLLBACK_PATTERN = /^rollback(?: transaction(?: \w+)?)? to (?:savepoint )?[^ ;]+$/;
const CONTROL_PATTERN = /^(?:begin|commit|end|rollback|pragma)\b[^;]*$/;
const PRAGMA_PATTERN = /^pragma (?:\w+ \. )?(\w+) [=(]/;
/** Finds a pragma that sets `query_only` to anything but true. */
const WRITE_ENABLING_PATTERN =
  /(?:^|; )pragma (?:\S+ \. )?query_only [=(] (?!(?:on|1|true|yes)(?: \))?(?: ;|$))/;
const SCHEMA_CHANGE_PATTERN =
  /(?:^|; )(?:alter|analyze|create(?! temp(?:orary)? )|drop|reindex|vacuum)\b/;
/** Also finds the END of a trigger. */
const TRANSACTION_END_PATTERN = /(?:^|; )(?:commit|end|release|rollback)\b/;
/** The pragmas that the server applies to one stream. */
const SETTING_NAMES = [
  "analysis_limit",
  "automatic_index",
  "case_sensitive_like",
  "defer_foreign_keys",
  "foreign_keys",
  "ignore_check_constraints",
  "legacy_alter_table",
  "query_only",
  "recursive_triggers",
  "reverse_unordered_selects",
  "secure_delete",
];

/**
 * @typedef {{ type: "begin", mode: import("@libsql/client").TransactionMode }
 *   | { type: "setting", name: string }
 *   | { type: "commit" | "rollback" | "savepointRollback" | "select" | "other" }} Statement
 */

/**
 * Returns the tokens of `sql` in lower case, separated by one space. A quoted token becomes a word.
 * @param {string} sql
 * @returns {string}
 */
function normalizeSql(sql) {
  const unquoted = sql.replace(COMMENT_OR_QUOTE_PATTERN, (token) =>
    /^[-/]/.test(token) ? " " : ` ${token.slice(1, -1).replace(/\W/g, "_") || "_"} `,
  );
  // SQLite skips a byte order mark before a token.
  const tokens = unquoted.toLowerCase().match(/(?!\uFEFF)[\w$\P{ASCII}]+|\S/gu) ?? [];
  const start = tokens.findIndex((token) => token !== ";");
  return tokens.slice(start, tokens.findLastIndex((token) => token !== ";") + 1).join(" ");
}

/**
 * @param {string} sql
 * @returns {Statement}
 */
function classifyStatement(sql) {
  const tokens = DATA_STATEMENT_PATTERN.exec(sql)?.[1].toLowerCase() ?? normalizeSql(sql);
  const begin = BEGIN_PATTERN.exec(tokens);
  if (begin) {
    const keyword = begin[1]?.trim() ?? "deferred";
    const mode = keyword === "deferred" ? keyword : keyword === "readonly" ? "read" : "write";
    return { type: "begin", mode };
  }
  const name = PRAGMA_PATTERN.exec(tokens)?.[1] ?? "";
  if (SETTING_NAMES.includes(name)) {
    return { type: "setting", name };
  }
  if (COMMIT_PATTERN.test(tokens)) {
    return { type: "commit" };
  }
  if (ROLLBACK_PATTERN.test(tokens)) {
    return { type: "rollback" };
  }
  if (SAVEPOINT_ROLLBACK_PATTERN.test(tokens)) {
    return { type: "savepointRollback" };
  }
  return { type: /^select\b/.test(tokens) ? "select" : "other" };
}

/**
 * @param {string} sql
 * @returns {boolean} Whether `sql` is one pragma, or one statement that controls a transaction.
 */
function isControlStatement(sql) {
  return CONTROL_PATTERN.test(normalizeSql(sql));
}

/**
 * @param {string} sql A statement or a script.
 * @returns {boolean}
 */
function disablesQueryOnly(sql) {
  return /query_only/i.test(sql) && WRITE_ENABLING_PATTERN.test(normalizeSql(sql));
}

/**
 * @param {string} sql A statement or a script.
 * @returns {boolean} Whether the servers give `sql` the timeout of a schema change.
 */
function hasSchemaChange(sql) {
  return (
    /\b(?:alter|analyze|create|drop|reindex|vacuum)\b/i.test(sql) &&
    SCHEMA_CHANGE_PATTERN.test(normalizeSql(sql))
  );
}

/**
 * @param {string} script
 * @returns {boolean}
 */
function mayEndTransaction(script) {
  return TRANSACTION_END_PATTERN.test(normalizeSql(script));
}

module.exports = {
  SETTING_NAMES,
  classifyStatement,
  disablesQueryOnly,
  hasSchemaChange,
  isControlStatement,
  mayEndTransaction,
};
