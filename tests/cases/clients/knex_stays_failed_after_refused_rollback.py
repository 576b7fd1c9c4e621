"""After a ROLLBACK that gets UNAVAILABLE, every query and transaction of a Knex instance fails permanently.

Knex uses a WebSocket to a server outside the tenant's group. That server loses its peers and the store for 15 s, and
the transaction's callback throws meanwhile. No COMMIT is sent and no pragma is set. `--control` omits the fault.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, Resources, run_case, wait_until
from support.clients import build_node_command, create_tenant, run_client

CASES = [Case(bug=249)]

RESOURCES = Resources(seconds=50)

CLIENT_SOURCE = """
import { writeFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import client from "@libsql/knex-libsql";
import knex from "knex";
const { URL, MARKER_PATH } = process.env;
const database = knex({ client, connection: { filename: URL }, useNullAsDefault: true });
const getCode = (query) => query.then(() => null, (error) => error.code ?? error.message);
const firstCode = await getCode(database.transaction(async (transaction) => {
  await transaction("payment").insert({ amount: 1 });
  writeFileSync(MARKER_PATH, "");
  await setTimeout(500);
  throw new Error("validation failed");
}));
const codes = [];
for (const delayMs of [20000, 2000, 2000, 7000]) {
  await setTimeout(delayMs);
  codes.push(await getCode(database.transaction((transaction) => transaction("payment").insert({ amount: 2 }))));
  codes.push(await getCode(database("payment").select()));
}
console.log(JSON.stringify([firstCode, codes]));
process.exit(0);
"""


def check_recovery(cluster: Cluster, is_control: bool) -> str:
    cluster.enable_authentication()
    store = cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, "--worker-threads", "2", "--wal-size", "8MiB")
    token = create_tenant(cluster, "acme")
    cluster.execute_sql("acme", "CREATE TABLE payment (amount)", token=token)
    group = cluster.wait_for_group("acme")
    [router] = [server for server in servers if server not in group]
    marker_path = cluster.directory / "before-rollback"
    url = f"ws://{router.host}:8080/t/acme/?authToken={token}"
    command = build_node_command(cluster, CLIENT_SOURCE)
    client = ThreadPoolExecutor().submit(run_client, command, URL=url, MARKER_PATH=str(marker_path))
    wait_until(marker_path.exists, "the client's INSERT")
    if not is_control:
        store.send_signal(signal.SIGSTOP)
        cluster.isolate_servers(router)
    time.sleep(15)
    cluster.heal_links()
    store.send_signal(signal.SIGCONT)
    wait_until(lambda: cluster.execute_sql("acme", "SELECT 1", via=router, token=token), "a new stream", timeout=10)
    first_code, codes = client.result()
    if any(codes[-2:]):
        raise BugFound(f"expected the fourth transaction after the partition to succeed, got {first_code=} {codes=}")
    return f"{first_code=} {codes=}"


run_case(check_recovery)
