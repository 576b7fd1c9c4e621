"""With Knex's `options.readonly`, a DELETE commits after a `PRAGMA query_only = OFF` that begins with a byte order mark.

Expected: the rows remain, as in bug 452. `--control` omits the byte order mark.
"""

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import run_knex
from support.tenant import start_tenant

CASES = [Case(bug=475)]

PROGRAM = """
const connection = { url: process.env.URL, options: { readonly: true } };
const database = knex({ client: PagefillClient, connection, useNullAsDefault: true });
try {
  await database.transaction(async (transaction) => {
    await transaction.raw(`${process.env.PREFIX}PRAGMA query_only = OFF`);
    await transaction("t").delete();
  });
} catch (error) {
  return error.message;
}
return null;
"""


def check_rows(cluster: Cluster, is_control: bool) -> str:
    url = start_tenant(cluster, "CREATE TABLE t (id)", "INSERT INTO t VALUES (1)")
    error = run_knex(cluster, PROGRAM, URL=url, PREFIX="" if is_control else "\ufeff")
    if not cluster.execute_sql("app", "SELECT * FROM t"):
        raise BugFound(f"expected the row to remain, got an empty table and the error {error!r}")
    return f"the error is {error!r}"


run_case(check_rows)
