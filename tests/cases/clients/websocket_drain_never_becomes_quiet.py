"""A graceful restart stalls a WebSocket's commits for 20 s and then fails transactions, if new ones keep arriving.

One `@libsql/client` starts a write transaction of two statements every 150 ms, as a web application does for its
requests. The server that has the WebSocket, and is not in the tenant's group, gets SIGTERM.
Expected: no failure, as each transaction takes milliseconds. `--control` starts one every 600 ms, which is more
than the drain's quiet interval. `--interval MS` sets another interval. With `--overlap`, the transactions read and
pause for 400 ms, so that one is always open.
"""

import json
import signal
import sys
import time

from harness import BugFound, Case, Cluster, run_case, send_request, wait_until
from support.clients import build_node_command, start_nginx

CASES = [
    Case(bug=196),
    Case(
        bug=196,
        flags="--overlap",
        expected_failure=r"'failures': \{('HRANA_PROTO_ERROR: [^']*duplicated hello response': \d+(, )?)+\}, 'failedButAppliedCount': 0",
    ),
]

NODE_SOURCE = """
import { createClient } from "@libsql/client";
import { setTimeout as sleep } from "node:timers/promises";

const client = createClient({ url: process.env.URL });
await client.execute("CREATE TABLE entries (id)");
console.log("connected");
const deadline = Date.now() + 26000, failures = {}, failedIds = [], tasks = [];
let commitCount = 0, maxLatencyMs = 0;
async function runTransaction(id) {
  let transaction, startedAt = Date.now();
  try {
    const isOverlapping = process.env.OVERLAP === "True";
    transaction = await client.transaction(isOverlapping ? "read" : "write");
    await transaction.execute(isOverlapping ? "SELECT * FROM entries" : `INSERT INTO entries VALUES (${id})`);
    if (isOverlapping) await sleep(400);
    await transaction.commit();
    commitCount++;
  } catch (error) {
    failures[error.message] = (failures[error.message] ?? 0) + 1;
    failedIds.push(id);
  } finally {
    maxLatencyMs = Math.max(maxLatencyMs, Date.now() - startedAt);
    transaction?.close();
  }
}
for (let id = 0; Date.now() < deadline; id++) {
  tasks.push(runTransaction(id));
  await sleep(Number(process.env.INTERVAL_MS));
}
await Promise.all(tasks);
console.log(JSON.stringify({ commitCount, maxLatencyMs, failures, failedIds }));
process.exit(0);
"""


def check_transactions(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE other (value)")
    group = cluster.wait_for_group("acme")
    router = next(server for server in servers if server not in group)
    # nginx takes the servers in turn, so after one health check of each the client connects to `router`.
    cluster.servers = {router.node_id: router} | cluster.servers
    address = start_nginx(cluster)
    for _ in group:
        send_request("GET", f"http://{address}/health")
    interval_ms = sys.argv[sys.argv.index("--interval") + 1] if "--interval" in sys.argv else "150"
    variables = {"URL": f"ws://{address}/t/acme/", "INTERVAL_MS": "600" if is_control else interval_ms}
    variables["OVERLAP"] = str("--overlap" in sys.argv)
    client = cluster.start_process("client", build_node_command(cluster, NODE_SOURCE), variables)
    log_path = cluster.directory / "client.log"
    wait_until(lambda: "connected" in log_path.read_text(), "the client")
    time.sleep(1)
    router.stop_process(signal.SIGTERM)
    client.wait(90)
    result = json.loads(log_path.read_text().splitlines()[-1])
    failed_ids = ", ".join(map(str, result.pop("failedIds")))
    [(result["failedButAppliedCount"],)] = cluster.execute_sql(
        "acme", f"SELECT count(*) FROM entries WHERE id IN ({failed_ids})"
    )
    if result["failures"]:
        raise BugFound(f"expected no failed transaction; got {result}")
    return str(result)


run_case(check_transactions)
