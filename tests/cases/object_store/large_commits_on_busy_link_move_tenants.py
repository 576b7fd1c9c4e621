"""Large commits that share a busy upload link make their owners pass the tenants on, and never commit.

Trigger: four tenants each commit 250 MB at the same time, over a healthy link of 250 Mbit/s to the store that all
servers share. It carries all of the data in 33 s.

Expected (docs/bucket.md: slowness never causes a move): the commits succeed, and no tenant changes its owner.
`--control` sends the same commits one after another.
"""

import threading
import time

from harness import STORE_URL, BugFound, Case, RequestError, Resources, Stream, run_case, send_request
from support.network import limit_store_link
from support.sql import build_insert

CASES = [Case(bug=71)]

RESOURCES = Resources(seconds=50, memory_gib=4)

TENANTS = ["t1", "t2", "t3", "t4"]


def run_test(cluster, is_control):
    access_log_path = cluster.directory / "access.txt"
    cluster.start_store("--no-fsync", "--access-log", access_log_path)
    servers = cluster.start_servers(3, "--worker-threads", "2", "--rebalance-interval", "0s")
    for tenant in TENANTS:
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE documents(body)")
        cluster.wait_for_group(tenant)
    limit_store_link("upload", 250)
    started_at, outcomes = time.monotonic(), {}

    def commit_rows(tenant):
        try:
            Stream(f"{servers[0].url}/t/{tenant}", timeout=150).execute_sql(build_insert(250), close=True)
            outcomes[tenant] = "ok"
        except RequestError as error:
            outcomes[tenant] = error.code

    writers = [threading.Thread(target=commit_rows, args=(tenant,)) for tenant in TENANTS]
    for writer in writers:
        writer.start()
        if is_control:
            writer.join()
    for writer in writers:
        writer.join()
    elapsed_seconds = time.monotonic() - started_at
    row_counts = [cluster.execute_sql(tenant, "SELECT count(*) FROM documents")[0][0] for tenant in TENANTS]
    move_count = sum(server.log_path.read_text().count("no longer the owner") for server in servers)
    uploaded_bytes = send_request("GET", f"{STORE_URL}/_stats")[1]["bytes_received"]
    summary = (
        f"after {elapsed_seconds:.0f} s: outcomes {outcomes}, row counts {row_counts}, {move_count} moves, "
        f"{access_log_path.read_text().count('access-check')} test writes at the store, "
        f"{uploaded_bytes / 1e6:.0f} MB uploaded for 1,000 MB"
    )
    if move_count or set(outcomes.values()) != {"ok"}:
        raise BugFound(f"expected four commits and no move; {summary}")
    return summary


run_case(run_test)
