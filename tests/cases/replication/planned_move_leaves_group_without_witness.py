"""A tenant with a planned move gets no witness back, for as long as the move's fill takes.

Trigger: three servers in three racks. A slow rebalancing move from s1 to s2 is under way when s3 is restarted.
Expected (docs/operations.md, Placement; docs/guarantees.md): within seconds of its return s3 is in every group
again, and `replicated` tenants replicate. `--control` turns rebalancing off.
"""

import signal
import time

from harness import BugFound, Case, Resources, run_case, wait_until

CASES = [Case(bug=73)]

RESOURCES = Resources(seconds=80)

TENANTS = [f"t{index}" for index in range(4)]
ROWS = "WITH n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 5000) SELECT randomblob(3000) AS body FROM n"


def check_groups(cluster, is_control):
    cluster.start_store("--no-fsync")
    flags = ["--worker-threads", "2", "--wal-size", "16MiB", "--rebalance-interval"]
    first = cluster.start_server("s1", *flags, "0s")
    for tenant in TENANTS:
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, f"CREATE TABLE notes AS {ROWS}")
        cluster.call_admin("POST", f"tenants/{tenant}/snapshot")
        cluster.call_admin("PATCH", f"tenants/{tenant}", {"durability": "replicated"})
    third = cluster.start_server("s3", *flags, "0s")
    cluster.start_server("s2", *flags, "0s" if is_control else "5s", "--fill-mb-per-s", "0.05")
    for tenant in TENANTS:
        cluster.wait_for_group(tenant)
    if not is_control:
        wait_until(lambda: "moving a tenant" in first.log_path.read_text(), "a planned move")
    time.sleep(3)
    third.stop_process(signal.SIGTERM)
    cluster.start_server("s3", *flags, "0s")
    time.sleep(45)
    statuses = [cluster.call_admin("GET", f"tenants/{tenant}") for tenant in TENANTS]
    groups = {
        status["name"]: [status[field] for field in ("owner", "standby", "witness", "is_replicating")]
        for status in statuses
    }
    if not all(status["witness"] and status["is_replicating"] for status in statuses):
        raise BugFound(f"expected whole groups 45 s after the restart, got {groups}")
    return str(groups)


run_case(check_groups)
