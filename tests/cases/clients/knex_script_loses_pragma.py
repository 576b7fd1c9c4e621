"""A pragma in a script of the Knex dialect's `exec()` is silently lost when the script ends, so a later DELETE
cascades although foreign keys were turned off. `--control` sets the pragma with `raw()`.

With `--rollback`, an error rolls back the script's transaction. With `--transaction`, the script commits the
connection's transaction before the pragma, and begins another.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import run_knex
from support.proxy import start_tenant_proxy
from support.tenant import start_group

CASES = [Case(bug=325), Case(bug=325, flags="--rollback"), Case(bug=325, flags="--transaction")]

PROGRAM = """
const database = knex({ client: PagefillClient, connection: { url: process.env.URL }, useNullAsDefault: true });
const connection = await database.client.acquireConnection();
const script = `
  PRAGMA foreign_keys = OFF;
  CREATE TABLE child(parent_id REFERENCES t(id) ON DELETE CASCADE);
  INSERT INTO t VALUES (1, 'parent');
  INSERT INTO child VALUES (1);
`;
const flags = process.env.FLAGS;
let code;
if (flags.includes("--rollback")) {
  const failure = "BEGIN; INSERT OR ROLLBACK INTO t VALUES (1, 'duplicate'); COMMIT";
  await require("node:assert").rejects(connection.exec(script + failure), /UNIQUE/);
} else if (flags.includes("--transaction")) {
  for (const sql of ["BEGIN", `COMMIT; ${script} BEGIN`, "COMMIT"]) await connection.exec(sql);
} else {
  code = await connection.exec(script).then(() => null, (error) => error.code);
}
await database.client.releaseConnection(connection);
if (code) return code;
if (process.env.IS_CONTROL) await database.raw("PRAGMA foreign_keys = OFF");
await database("t").del();
return (await database("child")).length;
"""


def check_child(cluster: Cluster, is_control: bool) -> str:
    start_group(cluster)
    variables = {"FLAGS": " ".join(sys.argv[1:]), "IS_CONTROL": "1" if is_control else ""}
    result = run_knex(cluster, PROGRAM, URL=start_tenant_proxy(cluster), **variables)
    if result == 0:
        raise BugFound("expected 1 child row, as with better-sqlite3, or an error of the script; got 0 rows")
    return f"the result is {result}"


run_case(check_child)
