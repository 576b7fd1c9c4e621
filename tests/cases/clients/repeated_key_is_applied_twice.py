"""A request that is repeated under its `Idempotency-Key` is applied twice, without an error. The flag selects where:

- `--recovered-copy`: on a cluster that was recovered from a copy which has the first commit, and 2,100 later ones.
- `--fork`: on a fork that has the first commit.
- `--websocket`: on two WebSockets whose upgrade requests have the key.
- `--previous-release`: through a server of `PAGEFILL_PREVIOUS_BINARY` in a cluster that is being upgraded.
- `--after-retention`: after the store's clock has advanced by 11 minutes, 2,100 other commits and a snapshot.

`--control` repeats the request at once, as a pipeline to the same upgraded server.
"""

import http.client
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, Server, run_case
from support.backup import COPY_BUCKET, run_copy, start_server_on_bucket
from support.cluster import SMALL_SERVER_FLAGS, create_tenant, wait_for_members
from support.http import get_address, get_outcome, post_json, post_statements
from support.processes import kill_servers
from support.sql import CLOSE, build_requests
from support.websocket import HranaSocket

CASES = [
    Case(bug=304, flags="--recovered-copy"),
    Case(bug=304, flags="--websocket"),
    Case(bug=304, flags="--previous-release"),
    # A key is promised for one tenant and 10 minutes.
    Case(bug=304, flags="--fork", expected_failure="expected at most 1 row"),
    Case(bug=304, flags="--after-retention", expected_failure="expected at most 1 row"),
]
INSERT = "INSERT INTO t(value) VALUES ('payment')"
KEY_HEADER = {"Idempotency-Key": "payment-1"}
UPGRADE_HEADERS = {
    "Upgrade": "websocket", "Connection": "Upgrade", "Sec-WebSocket-Key": "AAAAAAAAAAAAAAAAAAAAAA==",
    "Sec-WebSocket-Version": "13", "Sec-WebSocket-Protocol": "hrana3",
}  # fmt: skip


def send_pipeline(server: Server, tenant: str = "app") -> str:
    body = {"requests": [*build_requests(INSERT), CLOSE]}
    return get_outcome(*post_json(get_address(server), f"/t/{tenant}/v3/pipeline", body, KEY_HEADER))


def send_other_write(server: Server, index: int) -> str:
    headers = {"Idempotency-Key": f"other-{index}"}
    for _ in range(20):
        outcome = post_statements(get_address(server), "INSERT INTO t(value) VALUES ('other')", headers=headers)
        if outcome != "OVERLOADED":
            break
        time.sleep(0.1)
    return outcome


def send_other_writes(server: Server) -> None:
    """Send more keyed writes than the 2,048 whose ids the manifest keeps."""
    assert set(ThreadPoolExecutor(32).map(send_other_write, [server] * 2100, range(2100))) == {"ok"}


def send_on_websocket(server: Server, tenant: str = "app") -> str:
    connection = http.client.HTTPConnection(get_address(server), timeout=30)
    connection.request("GET", f"/t/{tenant}/", headers=UPGRADE_HEADERS | KEY_HEADER)
    if (status := connection.getresponse().status) != 101:
        return f"HTTP {status}"
    socket = HranaSocket.__new__(HranaSocket)
    socket.socket, socket.reader, socket.last_request_id = connection.sock, connection.sock.makefile("rb"), 0
    socket.open_stream()
    return socket.execute_sql(INSERT)[0] or "ok"


def check_repeat(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    if "--previous-release" in sys.argv:
        cluster.start_server("old", *SMALL_SERVER_FLAGS, binary=os.environ["PAGEFILL_PREVIOUS_BINARY"])
    server = cluster.start_servers(3, *SMALL_SERVER_FLAGS)[0]
    wait_for_members(cluster, list(cluster.servers.values()))
    create_tenant(cluster, "app")
    mode, tenant = "--control" if is_control else sys.argv[1], "app"
    send_insert = send_on_websocket if mode == "--websocket" else send_pipeline
    outcomes = [send_insert(server)]
    match mode:
        case "--recovered-copy":
            send_other_writes(server)
            assert run_copy(cluster)[0].returncode == 0
            kill_servers(list(cluster.servers.values()))
            server = start_server_on_bucket(cluster, "r1", COPY_BUCKET, *SMALL_SERVER_FLAGS)
        case "--fork":
            cluster.call_admin("PUT", f"tenants/{(tenant := 'fork')}", {"seed": {"tenant": "app"}})
        case "--previous-release":
            server = cluster.servers["old"]
        case "--after-retention":
            cluster.set_store_faults({"kind": "shift_date", "offset_s": 660})
            send_other_writes(server)
            cluster.call_admin("POST", "tenants/app/snapshot")
    outcomes += [send_insert(server, tenant) for _ in range(2)]
    [(row_count,)] = cluster.execute_sql(tenant, "SELECT count(*) FROM t WHERE value = 'payment'", via=server)
    if row_count > 1:
        raise BugFound(f"expected at most 1 row for one key, got {row_count}; the three copies got {outcomes}")
    return f"{row_count} rows; the three copies got {outcomes}"


run_case(check_repeat)
