"""A dump or a cursor result that is cut short by a server's crash must end in an error.

Trigger: nginx proxies with its default `proxy_http_version` of 1.0. The server that sends the response is killed
once the client has received the first bytes. First the manual's `curl --fail-with-body` downloads a dump; then
Python `libsql` runs `fetchall()` on a SELECT, up to 8 times.
Expected: curl fails or has the whole dump, and `fetchall()` raises or returns every row.
Control: nginx proxies with HTTP/1.1, whose chunked encoding marks the end of the response.
"""

import subprocess
import time

from harness import BugFound, Case, Cluster, Server, run_case
from support.clients import build_python_command, create_tenant, run_client, start_cluster, start_nginx

CASES = [Case(bug=38)]

ROW_COUNT = 1_000_000
PROGRAM = """
import json, os, signal, subprocess
import libsql

connection = libsql.connect(os.environ["URL"], auth_token=os.environ["TOKEN"])
# The client reports a partial line as an error. Lines of 64 bytes after a header of 128 bytes make a cut
# between two lines likely; with other lengths, about one cut in a line's length falls there.
cursor = connection.execute(f"SELECT printf('%014d', id) AS {'c' * 60} FROM items")
sockets = subprocess.run(["ss", "-Htn", "dport = :8080"], capture_output=True, text=True).stdout
for host, process_id in json.loads(os.environ["PROCESS_IDS"]).items():
    if any(line.startswith("ESTAB") and f"{host}:8080" in line for line in sockets.splitlines()):
        os.kill(process_id, signal.SIGKILL)
try:
    print(len(cursor.fetchall()))
except ValueError:
    print("null")
"""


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

    path = cluster.directory / "acme.sql"
    command = ["curl", "-s", "--fail-with-body", f"{url}dump", "-H", f"Authorization: Bearer {token}", "-o", path]
    curl = cluster.start_process("curl", command)
    while curl.poll() is None and not (path.exists() and path.stat().st_size):
        time.sleep(0.001)
    for server in find_sending_servers(cluster):
        server.stop_process()
    status, dump = curl.wait(60), path.read_text()
    if status == 0 and not dump.endswith("COMMIT;\n"):
        failures.append(f"curl exited with 0, and the dump has {dump.count('INSERT')} rows and no COMMIT")
    command = build_python_command(cluster, PROGRAM)
    for _ in range(8):
        restart_stopped_servers(cluster)
        process_ids = {server.host: server.process.pid for server in cluster.servers.values()}
        row_count = run_client(command, URL=url, TOKEN=token, PROCESS_IDS=str(process_ids).replace("'", '"'))
        if row_count not in (None, ROW_COUNT):
            failures.append(f"fetchall() returned {row_count} rows without an error")
            break
    if failures:
        raise BugFound(f"expected {ROW_COUNT} rows or an error, but {'; '.join(failures)}")
    return "each response was complete or ended in an error"


if __name__ == "__main__":
    run_case(run_download_case)
