"""A driver with two seeds repeats a large first write on a cut-off seed until it fails, and never tries the healthy one.

The seed reaches neither its peers nor the store, and two slow uploads fill the tenant's budget for unconfirmed tokens.
It then answers `OVERLOADED` instead of `UNAVAILABLE`, and a driver repeats such a request on the same server.
Each client picks its first seed at random. Expected: every write succeeds. `--control` has no slow uploads.
"""

import json
import os
import subprocess
import threading

from harness import BugFound, Case, Cluster, Resources, run_case
from support.authentication import create_tenant, start_cluster
from support.http import start_partial_request

CASES = [Case(bug=358)]
RESOURCES = Resources(seconds=60)
CLIENT_COUNT = 8
PROGRAM = """
import json, sys, time, pagefill
connection = pagefill.connect(sys.argv[1], sys.argv[2], timeout=40, isolation_level=None)
started_at, outcome = time.monotonic(), "ok"
try:
    connection.execute("INSERT INTO t VALUES (?)", ["x" * 3_000_000])
except pagefill.Error as error:
    outcome = error.code
print(json.dumps([outcome, round(time.monotonic() - started_at)]))
"""


def check_writes(cluster: Cluster, is_control: bool) -> str:
    servers = start_cluster(cluster, 4, "--wal-size", "8MiB")
    token = create_tenant(cluster, "app")
    group = cluster.wait_for_group("app")
    seed = next(server for server in servers if server not in group)
    cluster.execute_sql("app", "SELECT 1", via=seed, token=token)
    uploads = [
        start_partial_request(seed.host, "POST /t/app/v3/pipeline", token, 32 << 20, 31 << 20)
        for _ in range(0 if is_control else 2)
    ]
    stopped = threading.Event()

    def continue_uploads() -> None:
        while not stopped.wait(1):
            for upload in uploads:
                upload.sendall(b" " * 1000)

    threading.Thread(target=continue_uploads, daemon=True).start()
    cluster.set_store_faults({"kind": "down", "client": seed.node_id})
    cluster.isolate_servers(seed)
    command = [os.environ["CLIENT_PYTHON"], "-c", PROGRAM, f"{seed.url}/t/app/,{group[0].url}/t/app/", token]
    clients = [subprocess.Popen(command, stdout=subprocess.PIPE) for _ in range(CLIENT_COUNT)]
    results = [json.loads(client.communicate()[0]) for client in clients]
    stopped.set()
    if any(outcome != "ok" for outcome, _ in results):
        raise BugFound(f"expected every write to succeed through the healthy seed, got (outcome, seconds) {results}")
    return f"every write has succeeded: {results}"


run_case(check_writes)
