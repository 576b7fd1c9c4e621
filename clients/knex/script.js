// Reads the state that a script leaves in its stream, before the stream closes.

const { PagefillError } = require("./error.js");
const { SETTING_NAMES } = require("./statement.js");

/** The query for the value of each setting. No pragma reads `case_sensitive_like`. */
const SETTING_QUERIES = new Map([
  ...SETTING_NAMES.map((name) => /** @type {const} */ ([name, `PRAGMA ${name}`])),
  ["case_sensitive_like", "SELECT 'a' NOT LIKE 'A'"],
]);
/** Without such an object, later statements would succeed with another effect. */
const SILENT_OBJECT_QUERY = `SELECT min(name) FROM temp.sqlite_schema
  WHERE type = 'trigger'
  OR name NOT GLOB 'sqlite_*' AND name COLLATE NOCASE IN (SELECT name FROM main.sqlite_schema)`;

/**
 * @typedef {object} ScriptState
 * @property {Map<string, string>} settings The statement that restores each setting.
 * @property {string} [lostSetting] Names a setting that could not be read, and so ends with the stream.
 * @property {string | undefined} lostState Describes state that cannot be restored.
 * @property {InstanceType<typeof PagefillError>} [rollbackCause] Why the stream refused queries, and so got a ROLLBACK.
 */

/**
 * @typedef {object} Script
 * @property {string} sql
 * @property {string[]} settingNames The settings that it can change.
 * @property {ScriptState} [state] Is also set if the script has failed midway.
 */

/**
 * @param {string} sql
 * @param {boolean} isDeferralPending Whether `defer_foreign_keys` is on, which any transaction resets.
 * @returns {string[]}
 */
function listSettingNames(sql, isDeferralPending) {
  const text = sql.toLowerCase();
  return SETTING_NAMES.filter(
    (name) => text.includes(name) || (isDeferralPending && name === "defer_foreign_keys"),
  );
}

/**
 * Sends `request`, a pipeline with `script`, with queries right after that.
 * @param {Request} request
 * @param {Script} script
 * @param {(request: Request) => Promise<Response>} fetchPipeline
 * @returns {Promise<Response>}
 */
async function fetchScript(request, script, fetchPipeline) {
  const settings = [...SETTING_QUERIES].filter(([name]) => script.settingNames.includes(name));
  const queries = settings.map(([, query]) => query);
  if (/temp/i.test(script.sql)) {
    queries.push(SILENT_OBJECT_QUERY);
  }
  const pipeline = queries.length > 0 ? JSON.parse(await request.clone().text()) : { requests: [] };
  // A transaction's BEGIN can have a pipeline of its own.
  const index = pipeline.requests.findIndex((/** @type {any} */ { type }) => type === "sequence");
  if (index < 0) {
    return fetchPipeline(request);
  }
  // Only batch steps with `want_rows: true` keep the server's tracking of a transaction object.
  const createRequest = (/** @type {string} */ sql) => ({
    type: "batch",
    batch: { steps: [{ stmt: { sql, want_rows: true } }] },
  });
  // Once the script or its error has ended the stream's transaction, the server refuses queries until ROLLBACK.
  const steps = [
    { stmt: { sql: "SELECT 1", want_rows: true } },
    { stmt: { sql: "ROLLBACK", want_rows: false }, condition: { type: "error", step: 0 } },
  ];
  const requests = [
    { type: "get_autocommit" },
    { type: "batch", batch: { steps: settings.length > 0 ? steps : [] } },
    ...queries.map(createRequest),
  ];
  pipeline.requests.splice(index + 1, 0, ...requests);
  const { url, method, headers } = request;
  const body = JSON.stringify(pipeline);
  const response = await fetchPipeline(new Request(url, { method, headers, body }));
  if (!response.ok) {
    return response;
  }
  const result = JSON.parse(await response.text());
  const [status, recovery, ...results] = result.results.splice(index + 1, requests.length);
  /** @type {ScriptState} */
  const state = { settings: new Map(), lostState: undefined };
  const refusal = recovery.error ?? recovery.response.result.step_errors[0];
  if (refusal) {
    state.rollbackCause = new PagefillError(refusal.code, refusal.message);
  }
  for (const [position, { response, error: requestError }] of results.entries()) {
    const [name] = settings[position] ?? [];
    const error = requestError ?? response.result.step_errors[0];
    const value = response?.result.step_results[0]?.rows[0][0].value;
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
  script.state = state;
  return Response.json(result);
}

module.exports = { fetchScript, listSettingNames };
