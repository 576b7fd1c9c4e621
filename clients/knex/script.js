// Reads the state that a script leaves in its stream, before the stream closes.

const { SETTING_NAMES } = require("./statement.js");

/** The query for the value of each setting. No pragma reads `case_sensitive_like`. */
const SETTING_QUERIES = new Map([
  ...SETTING_NAMES.map((name) => /** @type {const} */ ([name, `PRAGMA ${name}`])),
  ["case_sensitive_like", "SELECT 'a' NOT LIKE 'A'"],
]);
/** Without such an object, later statements would succeed with another effect. */
const SILENT_OBJECT_QUERY = `SELECT min(name) FROM temp.sqlite_schema
  WHERE type = 'trigger' OR name COLLATE NOCASE IN (SELECT name FROM main.sqlite_schema)`;

/**
 * @typedef {object} ScriptState
 * @property {Map<string, string>} settings The statement that restores each setting.
 * @property {string} [lostSetting] Names a setting that could not be read, and so ends with the stream.
 * @property {string | undefined} lostState Describes state that cannot be restored.
 */

/**
 * Sends `request`, a pipeline with the script `sql`, with queries right after that.
 * @param {Request} request
 * @param {string} sql
 * @param {(request: Request) => Promise<Response>} fetchPipeline
 * @param {(state: ScriptState) => void} setState Is also called if the script has failed midway.
 * @returns {Promise<Response>}
 */
async function fetchScript(request, sql, fetchPipeline, setState) {
  const text = sql.toLowerCase();
  const settings = [...SETTING_QUERIES].filter(([name]) => text.includes(name));
  const queries = settings.map(([, query]) => query);
  if (text.includes("temp")) {
    queries.push(SILENT_OBJECT_QUERY);
  }
  const pipeline = queries.length > 0 ? JSON.parse(await request.clone().text()) : { requests: [] };
  // A transaction's BEGIN can have a pipeline of its own.
  const index = pipeline.requests.findIndex((/** @type {any} */ { type }) => type === "sequence");
  if (index < 0) {
    return fetchPipeline(request);
  }
  const createRequest = (/** @type {string} */ sql) => ({ type: "execute", stmt: { sql } });
  // After an error has rolled back the script's transaction, the server refuses queries until ROLLBACK.
  const isStreamEnd = pipeline.requests.at(-1).type === "close";
  const retryQueries = isStreamEnd ? ["ROLLBACK", ...settings.map(([, query]) => query)] : [];
  const requests = [
    { type: "get_autocommit" },
    ...[...queries, ...retryQueries].map(createRequest),
  ];
  pipeline.requests.splice(index + 1, 0, ...requests);
  const { url, method, headers } = request;
  const body = JSON.stringify(pipeline);
  const response = await fetchPipeline(new Request(url, { method, headers, body }));
  if (!response.ok) {
    return response;
  }
  const result = JSON.parse(await response.text());
  const [status, ...results] = result.results.splice(index + 1, requests.length);
  const retryResults = results.splice(queries.length).slice(1);
  /** @type {ScriptState} */
  const state = { settings: new Map(), lostState: undefined };
  for (const [position, first] of results.entries()) {
    const { response, error } = (first.error && retryResults[position]) || first;
    const [name] = settings[position] ?? [];
    const value = response?.result.rows[0][0].value;
    if (error) {
      state.lostSetting ??= name;
      state.lostState = `state that could not be read (${error.message})`;
    } else if (name) {
      const argument = name === "secure_delete" && value === "2" ? "FAST" : value;
      state.settings.set(name, `PRAGMA ${name} = ${argument}`);
    } else if (value) {
      state.lostState = `the temporary object ${value}`;
    }
  }
  if (status.response?.is_autocommit === false) {
    state.lostState = "an open transaction";
  }
  setState(state);
  return Response.json(result);
}

module.exports = { fetchScript };
