"""`copy` reports an intact tenant as damaged if a crashed epoch is over 1,024 epochs old and still retained.

The owner is killed with three log records in flight, of which the store has received only the third. No write of
those is acknowledged. Level changes then add 1,040 epochs, and a new copy starts.
Expected: the copy succeeds. `--control` adds 1,000 epochs; `--no-gap` kills the owner with no record in flight.
"""

import contextlib
import sys
import threading
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.backup import COPY_BUCKET, SOURCE_BUCKET, query_backup, run_copy
from support.store import list_keys

CASES = [Case(bug=209)]

RESOURCES = Resources(cores=2)


def run_copy_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "1-2", "--no-fsync")
    (server,) = cluster.start_servers(1)
    cluster.call_admin("PUT", "tenants/acme")
    for sql in ("CREATE TABLE orders (id)", "INSERT INTO orders VALUES (1)"):
        cluster.execute_sql("acme", sql)
    prefix, last_slot = list_keys(SOURCE_BUCKET, "acme/log/")[-1].rsplit("-", 1)

    def insert_row() -> None:
        with contextlib.suppress(RequestError):
            cluster.execute_sql("acme", "INSERT INTO orders VALUES (2)", via=server)

    if "--no-gap" not in sys.argv:
        keys = [f"{prefix}-{int(last_slot) + offset:012}" for offset in (1, 2)]
        cluster.set_store_faults(*({"kind": "unavailable", "method": "PUT", "key_contains": key} for key in keys))
        for _ in range(3):
            threading.Thread(target=insert_row).start()
            time.sleep(0.1)
    server.stop_process()
    time.sleep(0.1)
    cluster.set_store_faults()
    cluster.start_server(server.node_id)
    expected = cluster.execute_sql("acme", "SELECT id FROM orders")
    slots = [int(key[-12:]) for key in list_keys(SOURCE_BUCKET, prefix)]
    for index in range(1000 if is_control else 1040):
        status = cluster.call_admin("PATCH", "tenants/acme", {"durability": ("replicated", "bucket")[index % 2]})
    cluster.run_cli("verify", "acme", *cluster.store_flags)
    assert query_backup(cluster, SOURCE_BUCKET, "acme", "SELECT id FROM orders", "--txid", 2) == []
    results = [run_copy(cluster)[0] for _ in range(3)]
    summary = f"epoch {status['epoch']}, slots of the crashed epoch {slots}"
    if results[-1].returncode != 0:
        arguments = ["verify", "acme", "--store", f"s3://{COPY_BUCKET}", *cluster.store_flags[2:]]
        raise BugFound(
            f"{summary}: the source passes verify, but copy exited with {[result.returncode for result in results]}: "
            f"{results[-1].stderr[-200:]}; the copy: {cluster.run_cli(*arguments, check=False).stderr}"
        )
    assert query_backup(cluster, COPY_BUCKET, "acme", "SELECT id FROM orders") == expected
    return summary


run_case(run_copy_case)
