"""A server that cannot finish its start makes requests to the healthy servers hang.

Trigger: one of four servers is killed and restarted while syncs of its write-ahead log block, as on a
stalled disk. With `--store` its disk works, and the store throttles its requests for `wal/NODE_ID` instead.
The server has registered and answers pings by then, and holds every other message until it has started.

Expected: the three healthy servers answer SQL for every tenant, `GET nodes` and `GET tenants` within 10 s,
and one of them then shuts down on SIGTERM with status 0.
`--control` leaves the killed server down.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, Stream, run_case, send_request
from support.disk import build_stall_environment, get_stall_flag_path

CASES = [
    Case(bug=69),
    Case(bug=69, flags="--store"),
]

TENANT_COUNT = 24
MAX_LATENCY = 10
CLIENT_TIMEOUT = 45


def run_restart(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    *healthy, faulty = cluster.start_servers(4, "--worker-threads", 2)
    tenants = [f"tenant{index}" for index in range(TENANT_COUNT)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda tenant: cluster.call_admin("PUT", f"tenants/{tenant}"), tenants))
    faulty.stop_process()
    if not is_control:
        if "--store" in sys.argv:
            cluster.set_store_faults({"kind": "unavailable", "client": faulty.node_id, "key_contains": "wal/"})
        else:
            get_stall_flag_path(cluster, faulty.node_id).touch()
        cluster.start_server(faulty.node_id, environment=build_stall_environment(cluster, faulty.node_id), wait=False)
    time.sleep(12)

    def send_operation(index: int, name: str) -> str | None:
        server, started_at = healthy[index % len(healthy)], time.monotonic()
        try:
            if name in tenants:
                Stream(f"{server.url}/t/{name}", timeout=CLIENT_TIMEOUT).execute_sql("CREATE TABLE t(v)", close=True)
            else:
                send_request("GET", f"{server.url}/admin/v1/{name}", timeout=CLIENT_TIMEOUT)
        except RequestError as error:
            return f"{name}: {error}"
        latency = time.monotonic() - started_at
        return f"{name}: answered after {latency:.0f} s" if latency > MAX_LATENCY else None

    names = [*tenants, "nodes", "tenants"]
    with ThreadPoolExecutor(len(names)) as pool:
        failures = [failure for failure in pool.map(send_operation, range(len(names)), names) if failure]
    started_at = time.monotonic()
    healthy[0].stop_process(signal.SIGTERM)
    shutdown = f"SIGTERM: status {healthy[0].process.returncode} after {time.monotonic() - started_at:.0f} s"
    if failures or healthy[0].process.returncode != 0:
        raise BugFound(f"expected {len(names)} answers within {MAX_LATENCY} s and status 0; got {failures}; {shutdown}")
    return f"all {len(names)} requests were answered; {shutdown}"


run_case(run_restart)
