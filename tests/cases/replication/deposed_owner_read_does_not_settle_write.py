"""A deposed owner confirms a read by a free slot, to which its dead successor's seal and write are on their way.

Promise (docs/guarantees.md): a read that begins after the server that had the request has died settles the
write: if the read does not show it, it is never applied.

The owner pauses for 0.5 s. The standby gets a write, takes over, and is killed while the store delays the PUT of its
seal. With `--control`, the owner is killed too, so the read goes to a successor.
"""

import contextlib
import signal
import threading
import time

from harness import BugFound, Case, RequestError, run_case, wait_until

CASES = [Case(bug=33)]

COUNT = "SELECT count(*) FROM payments"


def run(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(4)
    cluster.call_admin("PUT", "tenants/shop")
    cluster.execute_sql("shop", "CREATE TABLE payments (id)")
    owner, standby, witness = cluster.wait_for_group("shop")
    time.sleep(3)
    cluster.set_store_faults(
        {"kind": "apply_late", "delay_ms": 1200, "method": "PUT", "key_contains": "/log/", "client": standby.node_id}
    )

    def send_write():
        with contextlib.suppress(RequestError):
            cluster.execute_sql("shop", "INSERT INTO payments VALUES (1)", via=standby)

    owner.process.send_signal(signal.SIGSTOP)
    writer = threading.Thread(target=send_write)
    writer.start()
    time.sleep(0.5)
    standby.stop_process()
    writer.join()
    owner.process.send_signal(signal.SIGKILL if is_control else signal.SIGCONT)
    reader = witness if is_control else owner
    [(first_count,)] = cluster.execute_sql("shop", COUNT, via=reader)
    time.sleep(3)
    [(final_count,)] = wait_until(lambda: cluster.execute_sql("shop", COUNT, via=reader), "a read")
    summary = f"after the death of the write's server, a read found {first_count} rows, and a later one {final_count}"
    if first_count != final_count:
        raise BugFound(summary)
    return summary


run_case(run)
