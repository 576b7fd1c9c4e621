"""Once a Knex connection has set a pragma, `CREATE TEMP TABLE` and `SAVEPOINT` outside a transaction succeed
without an effect. Later statements then change the permanent table, and commit.

`--rebuild` sets no pragma itself, and alters a column instead. `--control` does neither.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import run_knex
from support.proxy import start_tenant_proxy
from support.tenant import start_group

CASES = [Case(bug=324), Case(bug=324, flags="--rebuild")]

PROGRAM = """
const { TRIGGER, URL } = process.env;
const afterCreate = (connection, done) => connection.run("PRAGMA foreign_keys = ON", done);
const database = knex({
  client: PagefillClient, connection: { url: URL }, useNullAsDefault: true,
  pool: TRIGGER === "pragma" ? { afterCreate } : {},
});
await database.schema.createTable("other", (table) => table.integer("size"));
if (TRIGGER === "rebuild") {
  await database.schema.alterTable("other", (table) => table.text("size").alter());
}
const runUntilError = async (...statements) => {
  for (const sql of statements) {
    try { await database.raw(sql); } catch (error) { return `${sql} failed with ${error.code}`; }
  }
  return "no statement failed";
};
return [
  await runUntilError("CREATE TEMP TABLE t AS SELECT * FROM main.t", "DELETE FROM t WHERE id = 1", "DROP TABLE IF EXISTS temp.t"),
  await runUntilError("SAVEPOINT trial", "DELETE FROM t WHERE id = 2", "ROLLBACK TO trial", "RELEASE trial"),
];
"""


def check_rows(cluster: Cluster, is_control: bool) -> str:
    start_group(cluster)
    cluster.execute_sql("app", "INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c')")
    url = start_tenant_proxy(cluster)
    trigger = "" if is_control else "rebuild" if "--rebuild" in sys.argv else "pragma"
    outcomes = run_knex(cluster, PROGRAM, URL=url, TRIGGER=trigger)
    if (rows := cluster.execute_sql("app", "SELECT id FROM t")) != [(1,), (2,), (3,)]:
        raise BugFound(f"expected the ids 1, 2 and 3 in main.t, got {rows}; outcomes: {outcomes}")
    return f"main.t is unchanged; outcomes: {outcomes}"


run_case(check_rows)
