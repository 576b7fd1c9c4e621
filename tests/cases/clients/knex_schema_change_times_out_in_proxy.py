"""Through `pagefill proxy`, a Knex schema change outside a transaction fails at the proxy's `--timeout`.

Knex's `timeoutMs` is far longer. The test uses `--timeout 2s` for the default of 60 s. `--control` runs the same statement
in a transaction.
"""

from harness import BugFound, Case, Cluster, Resources, run_case
from support.driver_programs import run_knex
from support.proxy import start_proxy
from support.tenant import start_group

CASES = [Case(bug=458)]
RESOURCES = Resources(cores=1)

PROGRAM = """
const connection = { url: process.env.URL, timeoutMs: 600000 };
const database = knex({ client: PagefillClient, connection, useNullAsDefault: true });
const sql = `CREATE TABLE totals AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 80000000)
  SELECT count(*) AS total FROM n`;
const start = performance.now();
const operation = process.env.IS_CONTROL ? database.transaction((transaction) => transaction.raw(sql)) : database.raw(sql);
const outcome = await operation.then(() => "success", (error) => error.code + error.message.slice(sql.length));
return { outcome, seconds: Math.round((performance.now() - start) / 100) / 10 };
"""


def check_schema_change(cluster: Cluster, is_control: bool) -> str:
    start_group(cluster)
    url = f"http://{start_proxy(cluster, None, '--timeout', '2s')}/t/app/"
    result = run_knex(cluster, PROGRAM, URL=url, IS_CONTROL="1" * is_control)
    if result["outcome"] != "success":
        raise BugFound(f"expected the schema change to succeed within timeoutMs = 600000, got {result}")
    assert result["seconds"] > 2.5, f"the statement is too short: {result}"
    return str(result)


run_case(check_schema_change)
