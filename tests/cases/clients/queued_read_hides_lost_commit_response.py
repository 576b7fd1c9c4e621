"""`transaction()` of `@tursodatabase/serverless` throws SQLITE_ERROR for a committed transaction, if a read is queued.

Behind nginx, the server that forwards the COMMIT is killed. Another task has queued a SELECT on the same connection
behind that COMMIT. It gives the driver a new baton before the ROLLBACK. `--control` omits the SELECT.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, run_case, send_request, wait_until
from support.clients import build_node_command, create_tenant, run_client

CASES = [Case(bug=216, expected_failure=r"error='SQLITE_ERROR: cannot rollback - no transaction is active', got 1$")]

CLIENT_SOURCE = """
import { writeFileSync } from "node:fs";
import { connect } from "@tursodatabase/serverless";
const { URL, TOKEN, IS_CONTROL, STORE_PID, MARKER_PATH } = process.env;
const database = connect({ url: URL, authToken: TOKEN });
const insertRow = database.transaction(async () => {
  await database.run("INSERT INTO payment VALUES (50)");
  // The pause only makes the crash happen during the COMMIT.
  process.kill(Number(STORE_PID), "SIGSTOP");
  writeFileSync(MARKER_PATH, "");
  if (!IS_CONTROL) setTimeout(() => database.get("SELECT 1"), 100);
});
console.log(JSON.stringify(await insertRow.immediate().then(() => null, (error) => `${error.code}: ${error.message}`)));
"""


def start_proxy(cluster: Cluster, primary_host: str, backup_host: str) -> str:
    directory = cluster.directory
    paths = " ".join(f"{kind}_temp_path {directory};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (directory / "nginx.conf").write_text(f"""
        daemon off; master_process off; user root; pid {directory}/pid; error_log stderr; events {{}}
        http {{
          access_log off; {paths}
          upstream pagefill {{ server {primary_host}:8080; server {backup_host}:8080 backup; }}
          server {{ listen 127.0.0.1:8000; location / {{ proxy_pass http://pagefill; proxy_http_version 1.1; }} }}
        }}""")
    cluster.start_process("nginx", ["nginx", "-e", "stderr", "-p", directory, "-c", directory / "nginx.conf"])
    wait_until(lambda: send_request("GET", "http://127.0.0.1:8000/health")[0] == 200, "nginx")
    return "http://127.0.0.1:8000"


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
        URL=f"{start_proxy(cluster, router.host, group[0].host)}/t/acme/",
        TOKEN=token,
        STORE_PID=str(store.pid),
        MARKER_PATH=str(marker_path),
        IS_CONTROL="1" * is_control,
    )
    wait_until(marker_path.exists, "the client's INSERT")
    time.sleep(0.3)
    router.stop_process()
    store.send_signal(signal.SIGCONT)
    error = client.result()
    [(row_count,)] = cluster.execute_sql("acme", "SELECT count(*) FROM payment", token=token)
    is_unknown = any(text in (error or "") for text in ("status: 502", "OUTCOME_UNKNOWN"))
    if not is_unknown and row_count != int(error is None):
        raise BugFound(f"expected {int(error is None)} rows with {error=}, got {row_count}")
    return f"{row_count=} {error=}"


run_case(check_outcome)
