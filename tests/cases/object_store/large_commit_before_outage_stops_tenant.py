"""A store outage that begins between a large commit's upload and its log record stops a replicated tenant.

Promise (docs/guarantees.md, A8): while the store is down, reads and writes of local pages go on while all three
servers are up, until the bucket is 60 s or 128 MiB behind.

PUTs of log records fail, a client commits 5 MB, and 1 s later the whole store is down. With `--natural`, a client
commits 5 MB repeatedly, and the whole store goes down at a random time, up to 8 times. `--control` commits 3 MB.
"""

import contextlib
import random
import sys
import threading
import time

from harness import BugFound, Case, RequestError, run_case

CASES = [Case(bug=158)]


def run_scenario(cluster, is_control):
    is_natural = "--natural" in sys.argv
    cluster.start_store("--no-fsync")
    cluster.start_servers(3)
    cluster.call_admin("PUT", "tenants/shop")
    cluster.execute_sql("shop", "CREATE TABLE documents (body)", "CREATE TABLE events (id)")
    cluster.call_admin("PATCH", "tenants/shop", {"durability": "replicated"})
    time.sleep(3)
    owner = cluster.wait_for_group("shop")[0]
    large_insert = f"INSERT INTO documents VALUES (randomblob({3_000_000 if is_control else 5_000_000}))"
    outage_started = threading.Event()

    def send_large_writes():
        with contextlib.suppress(RequestError):
            cluster.execute_sql("shop", large_insert, via=owner)
            while is_natural and not outage_started.is_set():
                cluster.execute_sql("shop", large_insert, via=owner)

    for outage_count in range(1, 9 if is_natural else 2):
        outage_started.clear()
        if not is_natural:
            cluster.set_store_faults({"kind": "down", "method": "PUT", "key_contains": "/log/"})
        threading.Thread(target=send_large_writes, daemon=True).start()
        time.sleep(1 + random.random() * is_natural)
        cluster.set_store_faults({"kind": "down"})
        outage_started.set()
        time.sleep(7)
        errors = []
        for sql in ("INSERT INTO events VALUES (1)", "SELECT count(*) FROM documents"):
            try:
                cluster.execute_sql("shop", sql, via=owner)
            except RequestError as error:
                errors.append(f"{sql}: {str(error)[:90]}")
        if errors:
            raise BugFound(f"7 s into outage {outage_count}, with all three servers up: {errors}")
        cluster.set_store_faults()
        time.sleep(4)
    return f"reads and writes succeeded in {outage_count} outages"


run_case(run_scenario)
