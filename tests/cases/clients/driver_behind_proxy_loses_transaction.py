"""A driver behind `pagefill proxy` does not replay a transaction that was idle for 0.5 s or more at a failover.

The idle timeout is 5 s. `--control` connects the driver to the servers.
"""

import time

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import start_driver
from support.proxy import start_tenant_proxy
from support.tenant import list_seed_urls, start_group

CASES = [Case(bug=459)]

IDLE_SECONDS = 1


def check_replay(cluster: Cluster, is_control: bool) -> str:
    owner, _, _ = start_group(cluster)
    driver = start_driver(cluster, list_seed_urls(cluster) if is_control else start_tenant_proxy(cluster))
    for sql in ("INSERT INTO t VALUES (1, 'earlier')", "BEGIN IMMEDIATE", "INSERT INTO t VALUES (2, 'debit')"):
        assert driver.exchange_line(sql) == []
    owner.process.kill()
    time.sleep(IDLE_SECONDS)
    results = [driver.exchange_line(sql) for sql in ("INSERT INTO t VALUES (3, 'credit')", "COMMIT")]
    if results != [[], []]:
        raise BugFound(f"expected a replay after {IDLE_SECONDS} s of idleness and a failover, got {results}")
    return "the transaction was replayed"


run_case(check_replay)
