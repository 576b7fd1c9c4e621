"""After a statement and its ROLLBACK get UNAVAILABLE, a Knex instance with a pragma returns UNAVAILABLE permanently.

This is `knex_stays_failed_after_refused_rollback.py`, but the instance has run `PRAGMA foreign_keys = OFF`, and the
transaction sends a second INSERT during the fault. Expected: later transactions succeed, or fail with STREAM_EXPIRED,
after which docs/orms.md requires a new instance. `--control` omits the fault. `--no-pragma` must pass too, and so must
`--rollback-only`, which omits the second INSERT.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, Resources, run_case, wait_until
from support.clients import build_node_command, create_tenant, run_client

CASES = [Case(bug=249)]

RESOURCES = Resources(seconds=70)

CLIENT_SOURCE = """
import { writeFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import client from "@libsql/knex-libsql";
import knex from "knex";
const { URL, MARKER_PATH } = process.env;
const database = knex({ client, connection: { filename: URL }, useNullAsDefault: true });
const getCode = (query) => query.then(() => null, (error) => error.code ?? error.message);
if (process.env.SETS_PRAGMA) await database.raw("PRAGMA foreign_keys = OFF");
const firstCode = await getCode(database.transaction(async (transaction) => {
  await transaction("payment").insert({ amount: 1 });
  writeFileSync(MARKER_PATH, "");
  await setTimeout(500);
  if (process.env.SENDS_INSERT) await transaction("payment").insert({ amount: 1 });
  throw new Error("validation failed");
}));
const codes = [];
for (const delayMs of [30000, 2000, 2000, 7000]) {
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
    variables = {
        "SETS_PRAGMA": "1" * ("--no-pragma" not in sys.argv),
        "SENDS_INSERT": "1" * ("--rollback-only" not in sys.argv),
    }
    client = ThreadPoolExecutor().submit(run_client, command, URL=url, MARKER_PATH=str(marker_path), **variables)
    wait_until(marker_path.exists, "the client's INSERT")
    if not is_control:
        store.send_signal(signal.SIGSTOP)
        cluster.isolate_servers(router)
    time.sleep(28)
    cluster.heal_links()
    store.send_signal(signal.SIGCONT)
    wait_until(lambda: cluster.execute_sql("acme", "SELECT 1", via=router, token=token), "a new stream", timeout=10)
    first_code, codes = client.result()
    if any(codes[-2:]) and "STREAM_EXPIRED" not in [first_code, *codes]:
        raise BugFound(f"expected success or STREAM_EXPIRED after the partition, got {first_code=} {codes=}")
    return f"{first_code=} {codes=}"


run_case(check_recovery)
