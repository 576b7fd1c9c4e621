"""`transaction()` of Node.js's `libsql` throws an error that means "not applied" for a transaction that commits.

The store is paused before the COMMIT, and 0.5 s later the client's server is cut off from its peers, until the
driver has thrown. `--control` has no fault. `--store` only pauses the store.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.clients import build_node_command, create_tenant, run_client

CASES = [Case(bug=268)]

CLIENT_SOURCE = """
import { writeFileSync } from "node:fs";
import Database from "libsql";
const { URL, TOKEN, STORE_PID, MARKER_PATH } = process.env;
const database = new Database(URL, { authToken: TOKEN });
const insertRow = database.transaction(() => {
  database.prepare("INSERT INTO payment VALUES (50)").run();
  if (STORE_PID) process.kill(Number(STORE_PID), "SIGSTOP");
  writeFileSync(MARKER_PATH, "");
});
let message = null;
try { insertRow.immediate(); } catch (error) { message = error.message; }
console.log(JSON.stringify(message));
"""


def check_outcome(cluster: Cluster, is_control: bool) -> str:
    cluster.enable_authentication()
    store = cluster.start_store()
    servers = cluster.start_servers(4, "--worker-threads", "2", "--wal-size", "8MiB")
    token = create_tenant(cluster, "acme")
    cluster.execute_sql("acme", "CREATE TABLE payment (amount)", token=token)
    group = cluster.wait_for_group("acme")
    [router] = [server for server in servers if server not in group]
    marker_path = cluster.directory / "before-commit"
    client = ThreadPoolExecutor().submit(
        run_client,
        build_node_command(cluster, CLIENT_SOURCE),
        URL=f"{router.url}/t/acme/",
        TOKEN=token,
        STORE_PID="" if is_control else str(store.pid),
        MARKER_PATH=str(marker_path),
    )
    wait_until(marker_path.exists, "the client's INSERT")
    time.sleep(0.5)
    if not is_control and "--store" not in sys.argv:
        cluster.isolate_servers(router)
    error = client.result()
    cluster.heal_links()
    store.send_signal(signal.SIGCONT)
    time.sleep(2)
    [(row_count,)] = wait_until(
        lambda: cluster.execute_sql("acme", "SELECT count(*) FROM payment", token=token), "a read"
    )
    if "OUTCOME_UNKNOWN" not in (error or "") and row_count != int(error is None):
        raise BugFound(f"expected {int(error is None)} rows with {error=}, got {row_count}")
    return f"{row_count=} {error=}"


run_case(check_outcome)
