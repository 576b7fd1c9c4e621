"""Over WebSocket, `executeMultiple("BEGIN; INSERT ...")` succeeds although the insert is rolled back.

`@libsql/client` sends the script and `close_stream` together, without awaiting the response.
Expected: STREAM_STATE_DISCARDED, as over HTTP. The result depends on timing, so the script runs 20 times.
`proxy` connects through `pagefill proxy`. `--control` uses HTTP.
"""

import sys

from harness import BINARY, BugFound, Case, Cluster, run_case, send_request, wait_until
from support.clients import build_node_command, run_client
from support.tenant import start_tenant_server

CASES = [Case(bug=319), Case(bug=319, flags="proxy")]

PROGRAM = """
import { createClient } from "@libsql/client";
const client = createClient({ url: process.env.TENANT_URL });
let successCount = 0;
for (let id = 0; id < 20; id++) {
  try {
    await client.executeMultiple(`BEGIN; INSERT INTO orders VALUES (${id});`);
    successCount++;
  } catch (error) {
    if (error.code !== "STREAM_STATE_DISCARDED") throw error;
  }
}
client.close();
console.log(successCount);
"""


def check_scripts(cluster: Cluster, is_control: bool) -> str:
    server = start_tenant_server(cluster, "CREATE TABLE orders(id INTEGER PRIMARY KEY)")
    address = f"{server.host}:8080"
    if "proxy" in sys.argv:
        address = "127.0.0.1:8000"
        cluster.start_process("proxy", [BINARY, "proxy", "--url", server.url])
        wait_until(lambda: send_request("GET", f"http://{address}/health"), "the proxy")
    url = f"{'http' if is_control else 'ws'}://{address}/t/app/"
    success_count = run_client(build_node_command(cluster, PROGRAM), timeout=60, TENANT_URL=url)
    [(row_count,)] = cluster.execute_sql("app", "SELECT count(*) FROM orders")
    if row_count != success_count:
        raise BugFound(
            f"expected one row for each of the {success_count} of 20 scripts that succeeded, got {row_count}"
        )
    return f"{success_count} scripts succeeded, and {row_count} rows exist"


run_case(check_scripts)
