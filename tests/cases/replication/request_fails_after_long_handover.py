"""A transaction that has waited for a handover for over 15 s fails with `UNAVAILABLE`, although the successor is ready.

Expected: it runs on the successor.

The owner is drained. The handover waits for four transactions that hold the write lock in turn, and then for the store.
A fifth transaction arrives after the first four. `--control` leaves the store's stall out.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=169)]


# The start and the duration of each transaction that the handover waits for, in seconds.
EARLIER_TRANSACTIONS = [(0, 4), (3.7, 4), (4.2, 4.2), (4.3, 4.5)]
LAST_START_S = 5.5


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(4)
    cluster.call_admin("PUT", "tenants/shop")
    cluster.execute_sql("shop", "CREATE TABLE payments (id)")
    owner, _, witness = cluster.wait_for_group("shop")

    def run_transaction(start_s: float, duration_s: float) -> float:
        """Return how long the BEGIN has waited."""
        time.sleep(start_s)
        stream, sent_at = cluster.open_stream("shop", witness), time.monotonic()
        stream.execute_sql("BEGIN IMMEDIATE")
        wait_s = time.monotonic() - sent_at
        time.sleep(duration_s)
        stream.execute_sql("INSERT INTO payments VALUES (1)", "COMMIT", close=True)
        return wait_s

    with ThreadPoolExecutor(8) as executor:
        earlier = [executor.submit(run_transaction, *times) for times in EARLIER_TRANSACTIONS]
        last = executor.submit(run_transaction, LAST_START_S, 0)
        time.sleep(0.2)
        drain = executor.submit(cluster.call_admin, "POST", f"nodes/{owner.node_id}/drain", via=witness)
        if not is_control:
            time.sleep(16)
            cluster.set_store_faults({"kind": "stall", "method": "PUT", "key_contains": "/shop/"})
            time.sleep(5)
            cluster.set_store_faults()
        for future in [*earlier, drain]:
            future.result()
        try:
            wait_s = last.result()
        except RequestError as error:
            raise BugFound(f"the handover has succeeded, but a transaction that waited for it got {error}") from error
    assert cluster.execute_sql("shop", "SELECT count(*) FROM payments") == [(5,)]
    return f"the last transaction waited {wait_s:.1f} s, and committed"


run_case(run_scenario)
