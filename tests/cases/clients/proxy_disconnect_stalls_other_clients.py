"""After one client of `pagefill proxy` disconnects from a write, every other client's read of the tenant waits.

The first client sends an INSERT and a long query, and disconnects after 0.5 s. A second client then reads another table
through the proxy, and a third reads it from the server. `--control` keeps the first client connected.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from harness import BugFound, Case, Cluster, Resources, run_case
from support.http import get_address, post_statements
from support.proxy import start_proxy
from support.sql import build_count_query
from support.tenant import start_group

CASES = [Case(bug=388)]
RESOURCES = Resources(cores=1)


def measure_read(address: str) -> float:
    started_at = time.monotonic()
    assert post_statements(address, "SELECT * FROM other") == "ok"
    return time.monotonic() - started_at


def check_reads(cluster: Cluster, is_control: bool) -> str:
    owner, _, _ = start_group(cluster)
    proxy_address = start_proxy(cluster, owner.url)
    assert post_statements(proxy_address, "CREATE TABLE other(value)", "INSERT INTO other VALUES (1)") == "ok"

    def send_write() -> None:
        with suppress(OSError):
            statements = ["INSERT INTO t VALUES (1, 1)", build_count_query(40_000_000)]
            post_statements(proxy_address, *statements, timeout=60 if is_control else 0.5)

    threading.Thread(target=send_write, daemon=True).start()
    time.sleep(0.8)
    proxy_seconds, direct_seconds = ThreadPoolExecutor(2).map(measure_read, [proxy_address, get_address(owner)])
    summary = f"the read took {proxy_seconds:.2f} s through the proxy, and {direct_seconds:.2f} s from the server"
    if proxy_seconds > direct_seconds + 1:
        raise BugFound(f"expected no wait for another client's request: {summary}")
    return summary


run_case(check_reads)
