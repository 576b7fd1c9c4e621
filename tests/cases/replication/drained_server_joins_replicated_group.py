"""Servers join new `replicated` groups after their `drain` has succeeded, so retiring them loses acknowledged rows.

Trigger: 7 of 10 servers are drained, as in a replacement of hardware. Clients then open closed `replicated` tenants
and commit rows to each. The drained servers are stopped with SIGKILL and their disks are deleted. One other server
loses its disk at the same moment.

Expected (crates/pagefill-server/README.md): after a drain, "no tenant needs the server's disk", and the server "takes
no new tenant". So each tenant has lost one disk at most, and keeps its rows.

`--control` waits 10 s after the drains.
"""

import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.backup import SOURCE_BUCKET
from support.cluster import SMALL_SERVER_FLAGS, import_database
from support.store import list_keys, send_object_request

CASES = [Case(bug=432)]
RESOURCES = Resources(seconds=90, cores=1)

TENANTS = [f"tenant{index}" for index in range(30)]


def check_rows(cluster: Cluster, is_control: bool) -> str:
    # With this latency, the replacement of a group takes long enough for the kills to precede it.
    cluster.start_store("--no-fsync", "--first-byte-ms", "200-250")
    router, failing_server, _, *retired_servers = cluster.start_servers(10, *SMALL_SERVER_FLAGS)
    pool = ThreadPoolExecutor(len(TENANTS))
    import_database(cluster, "template", "CREATE TABLE t(value)")
    fields = {"seed": {"tenant": "template"}, "durability": "replicated"}
    list(pool.map(lambda tenant: cluster.call_admin("PUT", f"tenants/{tenant}", fields), TENANTS))
    time.sleep(3)

    list(pool.map(lambda server: cluster.run_cli("drain", server.node_id, "--url", router.url), retired_servers))
    time.sleep(10 if is_control else 0)
    acknowledged_counts = dict.fromkeys(TENANTS, 0)
    is_stopped = threading.Event()

    def insert_rows(tenant: str) -> None:
        while not is_stopped.is_set():
            cluster.execute_sql(tenant, "INSERT INTO t VALUES ('paid')", via=router)
            acknowledged_counts[tenant] += 1

    writes = [pool.submit(insert_rows, tenant) for tenant in TENANTS]
    deadline = time.monotonic() + 10
    while sum(map(bool, acknowledged_counts.values())) < len(TENANTS) * 2 // 3 and time.monotonic() < deadline:
        time.sleep(0.002)
    is_stopped.set()
    for server in [failing_server, *retired_servers]:
        server.process.kill()
    for server in [failing_server, *retired_servers]:
        server.process.wait()
        shutil.rmtree(server.data_directory)
    wait(writes)

    blocked_tenants = []

    def count_lost_rows(tenant: str) -> int:
        try:
            cluster.execute_sql(tenant, "SELECT 1 FROM t", via=router)
        except RequestError as error:
            if "accept-data-loss" not in str(error):
                raise
            blocked_tenants.append(tenant)
            cluster.run_cli("accept-data-loss", tenant, "--yes", "--url", router.url)
        [(row_count,)] = cluster.execute_sql(tenant, "SELECT count(*) FROM t", via=router)
        return max(0, acknowledged_counts[tenant] - row_count)

    lost_count, total_count = sum(pool.map(count_lost_rows, TENANTS)), sum(acknowledged_counts.values())
    # No tenant was open before the drains, so every seal in the log was written after them.
    records = pool.map(
        lambda key: (key, send_object_request("GET", SOURCE_BUCKET, key)), list_keys(SOURCE_BUCKET, "/log/")
    )
    addresses = [f"{server.host}:8081".encode() for server in retired_servers]
    affected_tenants = {key.split("/")[1] for key, record in records if any(address in record for address in addresses)}
    if lost_count or blocked_tenants or affected_tenants:
        raise BugFound(
            f"expected no group with a drained server, got one for {len(affected_tenants)} tenants; {len(blocked_tenants)} "
            f"needed accept-data-loss, and {lost_count} of {total_count} acknowledged rows are lost"
        )
    return f"all {total_count} acknowledged rows are present"


run_case(check_rows)
