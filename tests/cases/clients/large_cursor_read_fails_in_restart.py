"""A read-only cursor or dump of over 1 MiB fails with STREAM_EXPIRED when its tenant is handed over.

Trigger: three clients repeat a SELECT of 20 MB through `v3/cursor` (with `--dump`, `GET dump`) on new streams,
through a server that stays up, while the owner is restarted with SIGTERM, up to 5 times.
Expected (docs/operations.md, Routine work; docs/sql.md): requests fail only on streams with a transaction,
temporary objects, changed pragmas or stored SQL. `--control` selects 0.5 MB.
"""

import signal
import sys
import threading
import time
from collections import Counter

from harness import BugFound, Case, Resources, run_case, send_request

CASES = [
    Case(bug=83),
    Case(bug=83, flags="--dump"),
]

RESOURCES = Resources(cores=2)


def check_restart(cluster, is_control):
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/acme")
    row_count = 5 if is_control else 200
    rows = f"WITH n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < {row_count}) SELECT printf('%.*c', 100000, 'x') AS body FROM n"
    cluster.execute_sql("acme", f"CREATE TABLE notes AS {rows}")
    outcomes = Counter()

    def repeat_reads(front, stop):
        while not stop.is_set():
            body = {"baton": None, "batch": {"steps": [{"stmt": {"sql": "SELECT * FROM notes"}}]}}
            arguments = (
                ("GET", f"{front.url}/t/acme/dump")
                if "--dump" in sys.argv
                else ("POST", f"{front.url}/t/acme/v3/cursor", body)
            )
            status, response = send_request(*arguments)
            outcomes["ok" if status == 200 else response["code"]] += 1

    for _ in range(5):
        owner, stop = cluster.wait_for_group("acme")[0], threading.Event()
        front = next(server for server in servers if server is not owner)
        threads = [threading.Thread(target=repeat_reads, args=(front, stop)) for _ in range(3)]
        for thread in threads:
            thread.start()
        time.sleep(1.5)
        owner.stop_process(signal.SIGTERM)
        stop.set()
        for thread in threads:
            thread.join()
        if set(outcomes) != {"ok"}:
            raise BugFound(f"expected no failed read in a restart, got {dict(outcomes)}")
        cluster.start_server(owner.node_id, "--worker-threads", "2")
    return str(dict(outcomes))


run_case(check_restart)
