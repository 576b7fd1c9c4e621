"""After its owner restarts, a busy tenant is neither passed back nor filled, for as long as the load lasts.

Trigger: a tenant of 90 MB gets 100 SELECTs a second of 50 random rows in a table of 30 MB. Its owner is killed, and
restarts with its disk. The new owner plans to pass the tenant back, and stops its fill for that.

Expected (A14, B7, F15): within 60 s the tenant is passed back, or its file is complete. The fill takes 10 s.
`--control` wipes the disk, so that nothing is passed back.
"""

import random
import threading
import time

from harness import BugFound, Case, Cluster, RequestError, run_case, wait_until

CASES = [Case(bug=73)]

FLAGS = ("--worker-threads", "2", "--fill-mb-per-s", "8", "--takeover-timeout", "3s", "--rebalance-interval", "0s")
ROW_COUNT = 30_000
LOAD_SECONDS = 60


def check_fill(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, *FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    for table, row_count in (("hot", ROW_COUNT), ("cold", 2 * ROW_COUNT)):
        rows = f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {row_count})"
        cluster.execute_sql(
            "app",
            f"CREATE TABLE {table}(id INTEGER PRIMARY KEY, value)",
            f"{rows} INSERT INTO {table}(value) SELECT randomblob(900) FROM n",
        )
    cluster.call_admin("POST", "tenants/app/snapshot")
    wait_until(lambda: cluster.call_admin("POST", "tenants/app/checkpoint")["state"] == "complete", "the fill")
    owner, _, witness = cluster.wait_for_group("app")
    stop = threading.Event()

    def run_reads() -> None:
        while not stop.wait(0.09):
            row_ids = ",".join(str(random.randint(1, ROW_COUNT)) for _ in range(50))
            try:
                cluster.execute_sql("app", f"SELECT sum(unicode(value)) FROM hot WHERE id IN ({row_ids})", via=witness)
            except RequestError:
                pass

    for _ in range(10):
        threading.Thread(target=run_reads, daemon=True).start()
    time.sleep(2)
    owner.stop_process(wipe_disk=is_control)
    cluster.execute_sql("app", "UPDATE hot SET value = value WHERE id = 1", via=witness)
    cluster.start_server(owner.node_id, *FLAGS)
    started_at, missing_counts = time.monotonic(), []
    while time.monotonic() - started_at < LOAD_SECONDS:
        time.sleep(5)
        status = cluster.call_admin("GET", "tenants/app", via=witness)
        missing_counts.append(status["missing_page_count"])
        if status["state"] == "complete":
            return f"{status['owner']} is complete after {time.monotonic() - started_at:.0f} s"
    stop.set()
    fields = {key: status[key] for key in ("owner", "standby", "witness", "fill_paused", "fill_error")}
    raise BugFound(f"incomplete after {LOAD_SECONDS} s; missing pages every 5 s: {missing_counts}; {fields}")


run_case(check_fill)
