"""Under heavy writes, a dump is repeated for 15 s and fails with "no server took a request".

Trigger: one client updates 40 MB in a loop. The changes since each read's start exceed half
of --page-memory, which is lowered to its minimum of 256 MiB. The dump takes a few seconds on an idle tenant.

Expected (docs/sql.md): "A dump is one snapshot"; no documented limit applies. Else an error that names the cause.

`--control` leaves out the writer. `--complete` accepts no error.
"""

import re
import sys
import threading

from harness import BugFound, Case, Cluster, Resources, run_case, send_request

CASES = [
    Case(bug=88),
    Case(bug=88, flags="--complete"),
]

RESOURCES = Resources(cores=2, memory_gib=2)

COUNTER = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {})"
ROW_COUNT = 3_000_000


def run_dump_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_servers(3, "--page-memory", "256MiB")[0]
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE events(value)", "CREATE TABLE counters(value, padding)")
    cluster.execute_sql("acme", f"{COUNTER.format(ROW_COUNT)} INSERT INTO events SELECT i / 7.0 FROM n")
    cluster.execute_sql("acme", f"{COUNTER.format(20000)} INSERT INTO counters SELECT 1000, zeroblob(1800) FROM n")
    stopped = threading.Event()

    def update_counters() -> None:
        while not stopped.is_set():
            cluster.execute_sql("acme", "UPDATE counters SET value = value + 1")

    writer = threading.Thread(target=update_counters, daemon=True)
    if not is_control:
        writer.start()
    responses = [send_request("GET", f"{server.url}/t/acme/dump") for _ in range(2)]
    stopped.set()
    if not is_control:
        writer.join()
    if any(status != 200 and "--page-memory" not in str(body) for status, body in responses):
        raise BugFound(f"expected a dump, or an error that names the expired snapshot; got {responses}")
    if "--complete" in sys.argv and (errors := [body for status, body in responses if status != 200]):
        raise BugFound(f"expected every dump to complete; got {errors}")
    for dump in (body for status, body in responses if status == 200):
        assert dump.count('INSERT INTO "events"') == ROW_COUNT
        values = re.findall(r'INSERT INTO "counters".*?VALUES\((?:\d+,)?(\d+),X', dump)
        if len(values) != 20000 or len(set(values)) != 1:
            raise BugFound(f"expected 20000 counters of one snapshot; got {len(values)} with values {set(values)}")
    return f"the dumps returned {[status for status, _ in responses]}"


run_case(run_dump_case)
