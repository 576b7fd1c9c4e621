"""`fork` of an intact tenant under steady writes fails with "object ... does not exist".

Trigger: one client commits small rows in a loop, about 15 a second, and each store request of `fork` takes
`DELAY_MS` longer, as from another continent. The owner compacts its tail about every 2 s, which releases a layer
between each attempt's read of the manifest and its pin.

Expected: every fork succeeds. `--control` keeps the delay and stops the writes first.
`--near` keeps the writes and leaves the delay out.
"""

import sys
import threading
import time

from harness import BugFound, Case, Cluster, Resources, run_case

CASES = [Case(bug=273)]

RESOURCES = Resources(seconds=110)

DELAY_MS = 250
FORK_COUNT = 8


def run_fork_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(3, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE items (id INTEGER PRIMARY KEY, body BLOB)")
    stop_event = threading.Event()

    def write_rows() -> None:
        while not stop_event.is_set():
            cluster.execute_sql("acme", "REPLACE INTO items VALUES (abs(random() % 50), randomblob(100))")

    writer = threading.Thread(target=write_rows, daemon=True)
    writer.start()
    time.sleep(5)
    if is_control:
        stop_event.set()
    if "--near" not in sys.argv:
        cluster.set_store_faults({"kind": "slow", "delay_ms": DELAY_MS, "client": "cli"})
    results = [
        cluster.run_cli("fork", "acme", f"fork{index}", *cluster.store_flags, check=False)
        for index in range(FORK_COUNT)
    ]
    stop_event.set()
    writer.join()
    cluster.run_cli("verify", "--all", *cluster.store_flags)
    errors = [result.stderr.strip() for result in results if result.returncode != 0]
    if errors:
        raise BugFound(f"{len(errors)} of {FORK_COUNT} forks of a tenant that passes `verify` failed: {errors[0]}")
    return f"all {FORK_COUNT} forks succeeded"


run_case(run_fork_case)
