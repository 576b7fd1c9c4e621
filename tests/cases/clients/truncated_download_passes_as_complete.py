"""A dump or a cursor result that is cut short by a server's crash must end in an error.

Trigger: nginx proxies with its default `proxy_http_version` of 1.0. The server that sends the response is killed
once the client has received the first bytes. curl downloads a dump, and then a cursor.
Expected: curl fails, or has the whole response.
Control: nginx proxies with HTTP/1.1, whose chunked encoding marks the end of the response.
"""

import json
import subprocess
import time

from harness import BugFound, Case, Cluster, Resources, Server, run_case
from support.clients import create_tenant, start_cluster, start_nginx

CASES = [Case(bug=38)]

RESOURCES = Resources(seconds=80, cores=1)

ROW_COUNT = 1_000_000


def find_sending_servers(cluster: Cluster) -> list[Server]:
    sockets = subprocess.run(
        ["ss", "-Htn", "state", "established", "dport = :8080"], capture_output=True, text=True, check=False
    )
    return [server for server in cluster.servers.values() if f"{server.host}:8080" in sockets.stdout]


def restart_stopped_servers(cluster: Cluster) -> None:
    time.sleep(0.2)
    for server in cluster.servers.values():
        if not server.is_running():
            cluster.start_server(server.node_id)


def run_download_case(cluster: Cluster, is_control: bool) -> str:
    start_cluster(cluster)
    token = create_tenant(cluster, "acme")
    cluster.execute_sql(
        "acme",
        "CREATE TABLE items (id INTEGER PRIMARY KEY, name TEXT)",
        f"WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT {ROW_COUNT}) "
        "INSERT INTO items SELECT id, 'item ' || id FROM ids",
        token=token,
    )
    url = f"http://{start_nginx(cluster, '1.1' if is_control else '1.0')}/t/acme/"
    failures = []
    cursor = json.dumps({"batch": {"steps": [{"stmt": {"sql": "SELECT * FROM items"}}]}})
    for endpoint, flags, last_line in [("dump", [], "COMMIT;"), ("v3/cursor", ["-d", cursor], "step_end")]:
        restart_stopped_servers(cluster)
        path = cluster.directory / endpoint.replace("/", "-")
        command = ["curl", "-s", "--fail-with-body", url + endpoint, "-H", f"Authorization: Bearer {token}"]
        curl = cluster.start_process("curl", [*command, *flags, "-o", path])
        while curl.poll() is None and not (path.exists() and path.stat().st_size):
            time.sleep(0.001)
        for server in find_sending_servers(cluster):
            server.stop_process()
        status, lines = curl.wait(60), path.read_text().splitlines()
        if status == 0 and last_line not in lines[-1]:
            failures.append(f"curl exited with 0 after {len(lines)} lines of {endpoint}")
    if failures:
        raise BugFound(f"expected {ROW_COUNT} rows or an error, but {'; '.join(failures)}")
    return "each response was complete or ended in an error"


if __name__ == "__main__":
    run_case(run_download_case)
