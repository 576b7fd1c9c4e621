"""A write that fails with SQLITE_INTERRUPT must not be applied.

Trigger: `@libsql/client` sends one autocommit INSERT into a table of 300 columns. One of its values takes longer
to compute than the default statement timeout of 30 s. No fault is injected.
Expected: either the insert succeeds, or it fails with SQLITE_INTERRUPT and the table stays empty.
Control: the value is computed within the timeout.
"""

from harness import BugFound, Case, Cluster, Resources, run_case
from support.clients import build_node_command, create_tenant, run_client, start_cluster

CASES = [Case(bug=31)]

RESOURCES = Resources(seconds=60, cores=2)

PROGRAM = """
import { createClient } from "@libsql/client";
const client = createClient({ url: process.env.URL, authToken: process.env.TOKEN });
const columns = Array.from({ length: 300 }, (_, index) => `column_${index}`);
await client.execute(`CREATE TABLE reports (${columns})`);
// The search takes quadratic time within one instruction of SQLite's virtual machine.
const search = "? LIKE ?";
const args = ["a".repeat(1_000_000), `%${"a".repeat(1900)}b`];
let [startTime, searchMs] = [0, Infinity];
for (let sample = 0; sample < 3; sample++) {
  startTime = Date.now();
  await client.execute({ sql: `SELECT ${search}`, args });
  searchMs = Math.min(searchMs, Date.now() - startTime);
}
const searchCount = Math.ceil(Number(process.env.DURATION_MS) / searchMs);
const slowValue = Array(searchCount).fill("(?1 LIKE ?2)").map((call, index) => call.replace("?2", `?2 || ${index}`)).join(" + ");
let code = null;
startTime = Date.now();
try {
  await client.execute({ sql: `INSERT INTO reports VALUES (${slowValue}, ${columns.slice(1).map((_, index) => index)})`, args });
} catch (error) {
  code = error.code;
}
const seconds = (Date.now() - startTime) / 1000;
const row_count = (await client.execute("SELECT count(*) FROM reports")).rows[0][0];
console.log(JSON.stringify({ code, seconds, row_count }));
"""


def run_timeout_case(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster)[0]
    token = create_tenant(cluster, "acme")
    command = build_node_command(cluster, PROGRAM)
    result = run_client(
        command, URL=f"{server.url}/t/acme/", TOKEN=token, DURATION_MS="3000" if is_control else "50000"
    )
    assert is_control or result["seconds"] > 30, f"the statement did not reach its timeout: {result}"
    if result["row_count"] != (result["code"] is None):
        raise BugFound(f"expected 0 rows after an error and 1 row after success, got {result}")
    return str(result)


if __name__ == "__main__":
    run_case(run_timeout_case)
