"""A graceful restart fails a WebSocket transaction of 0.4 s that began several seconds into the drain.

Two tasks of one `@libsql/client` run write transactions with a pause of 400 ms between their statements. The server
that has their WebSocket, and does not own the tenant, gets SIGTERM. Expected: no failure, as no transaction stays open
for 5 s. `--control` pauses for 100 ms, which is less than the drain's quiet interval.
"""

import json
import signal
import time

from harness import BugFound, Case, Cluster, run_case, send_request, wait_until
from support.clients import build_node_command, start_nginx

CASES = [Case(bug=178)]

NODE_SOURCE = """
import { createClient } from "@libsql/client";
import { setTimeout as sleep } from "node:timers/promises";

const client = createClient({ url: process.env.URL });
await client.execute("CREATE TABLE entries (amount)");
console.log("connected");
const deadline = Date.now() + 12000, failures = [];
let commitCount = 0;
async function runTransactions() {
  while (Date.now() < deadline) {
    let transaction, startedAt = Date.now();
    try {
      transaction = await client.transaction("write");
      await transaction.execute("INSERT INTO entries VALUES (-10)");
      await sleep(Number(process.env.PAUSE_MS));
      await transaction.execute("INSERT INTO entries VALUES (10)");
      await transaction.commit();
      commitCount++;
    } catch (error) {
      failures.push(`${error.message} at an age of ${Date.now() - startedAt} ms`);
    } finally {
      transaction?.close();
    }
  }
}
await Promise.all([runTransactions(), runTransactions()]);
console.log(JSON.stringify({ commitCount, failures }));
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
    variables = {"URL": f"ws://{address}/t/acme/", "PAUSE_MS": "100" if is_control else "400"}
    client = cluster.start_process("client", build_node_command(cluster, NODE_SOURCE), variables)
    log_path = cluster.directory / "client.log"
    wait_until(lambda: "connected" in log_path.read_text(), "the client")
    time.sleep(1)
    router.stop_process(signal.SIGTERM)
    client.wait(60)
    result = json.loads(log_path.read_text().splitlines()[-1])
    if result["failures"]:
        raise BugFound(f"expected no failed transaction; got {result}")
    return str(result)


run_case(check_transactions)
