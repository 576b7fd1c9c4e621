"""A statement commits by itself after a script has ended its Knex transaction, and outlasts the rollback.

The server must refuse it with `TRANSACTION_CLOSED`, also once the proxy has read `defer_foreign_keys` back,
with `--setting` another pragma, or with `--script` once the dialect has checked for temporary objects after a script
that contains "temp". `--control` runs a query instead of these.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import run_knex
from support.proxy import start_tenant_proxy
from support.tenant import start_tenant

CASES = [
    Case(bug=535),
    Case(bug=535, flags="--setting"),
    Case(bug=535, flags="--script"),
]

PROGRAM = """
const database = knex({ client: PagefillClient, connection: { url: process.env.URL }, useNullAsDefault: true });
const connection = await database.client.acquireConnection();
for (const sql of ["BEGIN", process.env.FIRST_SQL, "DELETE FROM t; ROLLBACK"]) {
  await connection.exec(sql);
}
const outcome = await connection.execute("INSERT INTO t VALUES (1)").then(() => "committed", (error) => error.code);
await connection.exec("ROLLBACK");
return outcome;
"""


def check_insertion(cluster: Cluster, is_control: bool) -> str:
    start_tenant(cluster, "CREATE TABLE t(value)", "CREATE TABLE attempts(id)")
    if is_control:
        first_sql = "SELECT 1"
    elif "--setting" in sys.argv:
        first_sql = "PRAGMA recursive_triggers = ON"
    elif "--script" in sys.argv:
        first_sql = "DELETE FROM attempts; DELETE FROM t"
    else:
        first_sql = "PRAGMA defer_foreign_keys = ON"
    outcome = run_knex(cluster, PROGRAM, URL=start_tenant_proxy(cluster), FIRST_SQL=first_sql)
    if rows := cluster.execute_sql("app", "SELECT value FROM t"):
        raise BugFound(f"expected TRANSACTION_CLOSED and no row, got {outcome!r} and {rows}")
    return outcome


run_case(check_insertion)
