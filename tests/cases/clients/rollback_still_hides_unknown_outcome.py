"""A transaction on Node.js's `libsql` throws an error that means "not applied", although it commits.

The store is paused before the COMMIT, until the driver has thrown. The client's token expires meanwhile, so the
ROLLBACK's `AUTH_JWT_EXPIRED` replaces the COMMIT's `OUTCOME_UNKNOWN`. `--control` uses a token without that expiry.
`--kysely` uses a valid token and Kysely, which prepares its ROLLBACK, and also isolates the client's server from
its peers, as in bug 268. `CLIENT_NODE_MODULES` must then contain `kysely`. Its `--control` only pauses the store.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.clients import build_node_command, create_tenant, create_token, run_client

CASES = [Case(bug=268)]

CLIENT_SOURCE = """
import { writeFileSync } from "node:fs";
import Database from "libsql";
const { URL, TOKEN, STORE_PID, MARKER_PATH, USES_KYSELY } = process.env;
const database = new Database(URL, { authToken: TOKEN });
const pauseStore = () => {
  process.kill(Number(STORE_PID), "SIGSTOP");
  writeFileSync(MARKER_PATH, "");
};
const { Kysely, SqliteDialect } = USES_KYSELY ? await import("kysely") : {};
let message = null;
try {
  if (USES_KYSELY) {
    await new Kysely({ dialect: new SqliteDialect({ database }) }).transaction().execute(async (transaction) => {
      await transaction.insertInto("payment").values({ amount: 50 }).execute();
      pauseStore();
    });
  } else {
    database.transaction(() => {
      database.prepare("INSERT INTO payment VALUES (50)").run();
      pauseStore();
    }).immediate();
  }
} catch (error) { message = error.message; }
console.log(JSON.stringify(message));
"""


def check_outcome(cluster: Cluster, is_control: bool) -> str:
    uses_kysely = "--kysely" in sys.argv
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
        TOKEN=token if is_control or uses_kysely else create_token(cluster, "acme", "--expires-in", "5s"),
        STORE_PID=str(store.pid),
        MARKER_PATH=str(marker_path),
        USES_KYSELY="1" * uses_kysely,
    )
    wait_until(marker_path.exists, "the client's INSERT")
    time.sleep(0.5)
    if uses_kysely and not is_control:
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
