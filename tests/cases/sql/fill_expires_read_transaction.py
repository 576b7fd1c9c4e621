"""The background fill expires an open read transaction when it meets a change file that collection has deleted.

The fill keeps its plan across merges of change files. At the first missing object it moves the base to the newest
state, and expires every older reader, although this reader began after the merge and needs nothing that was deleted.
The only write during the transaction changes one row. `--control` pauses the fill.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case, wait_until
from support.cluster import import_database
from support.cold_tenant import SLOW_FILL_FLAGS, build_series
from support.store import list_keys

CASES = [Case(bug=374)]
RESOURCES = Resources(seconds=70, cores=0.5, memory_gib=1)

ROW_COUNT = 40_000  # one row on each page
UPDATED_ROW_COUNT = 8_000
FLAGS = (*SLOW_FILL_FLAGS, "--retention", "1s")


def check_reader(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    import_database(
        cluster,
        "app",
        "CREATE TABLE counter(value)",
        "INSERT INTO counter VALUES (0)",
        "CREATE TABLE t(id INTEGER PRIMARY KEY, payload BLOB)",
        f"{build_series(ROW_COUNT)} INSERT INTO t SELECT i, randomblob(3900) FROM series",
    )
    (server,) = cluster.start_servers(1, *FLAGS)
    for first_id in range(0, UPDATED_ROW_COUNT, 2000):
        condition = f"id BETWEEN {first_id} AND {first_id + 1999}"
        cluster.execute_sql("app", f"UPDATE t SET payload = randomblob(3900) WHERE {condition}")
    cluster.call_admin("POST", "tenants/app/compact")
    server.stop_process(wipe_disk=True)
    cluster.start_server(server.node_id, *FLAGS)

    # The new owner plans its fill over the first change file, which a later merge replaces.
    cluster.execute_sql("app", "UPDATE counter SET value = 1")
    wait_until(lambda: cluster.call_admin("GET", "tenants/app")["fill_pages_per_second"] > 0, "the fill")
    old_keys = set(list_keys("pagefill", "/layers/"))
    cluster.call_admin("POST", "tenants/app/compact")
    cluster.execute_sql("app", "UPDATE counter SET value = 2")
    cluster.call_admin("POST", "tenants/app/compact")
    if is_control:
        cluster.call_admin("POST", "tenants/app/fill/pause")
    time.sleep(1.5)

    reader = cluster.open_stream("app")
    reader.execute_sql("BEGIN READONLY", "SELECT value FROM counter")
    cluster.execute_sql("app", "UPDATE counter SET value = 3")
    deadline, read_count = time.monotonic() + 40, 0
    while time.monotonic() < deadline:
        try:
            rows = reader.execute_sql(
                f"SELECT value, length(payload) FROM counter, t WHERE id = {ROW_COUNT - read_count}"
            )
        except RequestError as error:
            deleted_count = len(old_keys - set(list_keys("pagefill", "/layers/")))
            raise BugFound(
                f"expected the read transaction to continue, but read {read_count + 1} got {error}; "
                f"{deleted_count} segments had been collected"
            ) from error
        if rows != [(2, 3900)]:
            raise BugFound(f"expected [(2, 3900)], got {rows}")
        read_count += 1
        time.sleep(0.5)
    return f"{read_count} reads succeeded; {len(old_keys - set(list_keys('pagefill', '/layers/')))} segments were collected"


run_case(check_reader)
