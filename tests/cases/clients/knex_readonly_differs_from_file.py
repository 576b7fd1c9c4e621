"""With Knex's `options.readonly`, a DELETE commits after `PRAGMA query_only = OFF` in its transaction.

With `--immediate`, `BEGIN IMMEDIATE` and a query fail, though they work on a read-only file. `--control` omits the
pragma, and uses a plain `BEGIN`.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import run_knex
from support.tenant import start_tenant

CASES = [Case(bug=452), Case(bug=452, flags="--immediate")]

PROGRAM = """
const connection = { url: process.env.URL, options: { readonly: true } };
const database = knex({ client: PagefillClient, connection, useNullAsDefault: true });
try {
  for (const sql of process.env.STATEMENTS.split(";")) await database.raw(sql);
} catch (error) {
  return error.message;
}
return null;
"""


def check_connection(cluster: Cluster, is_control: bool) -> str:
    url = start_tenant(cluster, "CREATE TABLE t (id)", "INSERT INTO t VALUES (1)")
    if "--immediate" in sys.argv:
        statements = f"BEGIN{'' if is_control else ' IMMEDIATE'};SELECT * FROM t;COMMIT"
    else:
        statements = f"BEGIN;{'' if is_control else 'PRAGMA query_only = OFF;'}DELETE FROM t;COMMIT"
    error, rows = (
        run_knex(cluster, PROGRAM, URL=url, STATEMENTS=statements),
        cluster.execute_sql("app", "SELECT * FROM t"),
    )
    if not rows or (error and "--immediate" in sys.argv):
        raise BugFound(f"expected the result of a read-only file for {statements!r}, got {error!r} and the rows {rows}")
    return f"the error is {error!r}"


run_case(check_connection)
