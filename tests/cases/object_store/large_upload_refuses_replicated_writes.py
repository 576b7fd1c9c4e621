"""A healthy `replicated` tenant refuses writes while one commit of over 128 MiB is uploaded. No fault.

Each server's link to the store is 60 MB/s. `--control` runs the same load at the `bucket` level.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Resources, run_case

CASES = [Case(bug=239)]

RESOURCES = Resources(memory_gib=2)

LARGE_WRITE = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
    INSERT INTO files SELECT randomblob(100000) FROM n"""


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync", "--client-mb-per-s", "60")
    cluster.start_servers(3, "--worker-threads", "3")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE events (id)", "CREATE TABLE files (body)")
    cluster.call_admin("PATCH", "tenants/app", {"durability": "bucket" if is_control else "replicated"})
    cluster.wait_for_group("app")
    writes, stopped = [], threading.Event()
    with ThreadPoolExecutor(200) as pool:

        def send_small_writes():
            while not stopped.wait(0.1):
                writes.append(pool.submit(cluster.execute_sql, "app", "INSERT INTO events VALUES (1)"))

        sender = pool.submit(send_small_writes)
        time.sleep(1)
        try:
            cluster.execute_sql("app", LARGE_WRITE)
        finally:
            stopped.set()
            sender.result()
    if errors := [write.exception() for write in writes if write.exception()]:
        raise BugFound(f"expected every write to wait and succeed; {len(errors)} of {len(writes)} got {errors[0]}")
    return f"{len(writes)} writes succeeded"


run_case(run_scenario)
