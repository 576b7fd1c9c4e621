"""On a tenant with holes, a write that builds the path of 14 ancestors keeps the write lock and a core for 15 s.

The schema has a trigger that the write does not fire. A placeholder then repeats a true row, which becomes its own
parent. The step budget bounds the instructions of that recursion, but not their time, which grows with the path. All
settings but the fill rate are defaults. `--control` omits the trigger.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.cluster import SMALL_SERVER_FLAGS, import_database
from support.cold_tenant import build_series

CASES = [Case(bug=488)]
RESOURCES = Resources(seconds=90, cores=1.5)

MAX_SECONDS = 4
NAME_SQL = "'Quarterly reports, invoices and other documents of the customer ' || i"
TRIGGER_SQL = "CREATE TRIGGER clean_up AFTER DELETE ON directories BEGIN DELETE FROM paths WHERE id = old.id; END"
PATH_SQL = """
    WITH RECURSIVE ancestors(parent_id, path) AS (
        SELECT parent_id, json_array(name) FROM directories WHERE id = 300011
        UNION ALL
        SELECT directories.parent_id, json_insert(path, '$[#]', name)
        FROM directories JOIN ancestors ON id = ancestors.parent_id
    )
    INSERT INTO paths SELECT 300011, path FROM ancestors WHERE parent_id IS NULL
"""


def check_path_query(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    import_database(
        cluster,
        "app",
        "CREATE TABLE directories(id INTEGER PRIMARY KEY, parent_id INTEGER, name TEXT, description TEXT)",
        "CREATE TABLE paths(id INTEGER PRIMARY KEY, path TEXT)",
        f"{build_series(400_000)} INSERT INTO directories "
        f"SELECT i, nullif(i * 4 / 10, 0), {NAME_SQL}, hex(randomblob(60)) FROM series",
        *([] if is_control else [TRIGGER_SQL]),
    )
    cluster.start_servers(1, *SMALL_SERVER_FLAGS, "--fill-mb-per-s", 0.001)
    # This fetches the last leaf, whose first row the placeholders repeat.
    cluster.execute_sql("app", "INSERT INTO directories VALUES (400001, 160000, 'new directory', '')")
    stream = cluster.open_stream("app")
    stream.timeout = 80
    stream.execute_sql("BEGIN IMMEDIATE")
    started_at = time.monotonic()
    try:
        stream.execute_sql(PATH_SQL)
        result = "success"
    except RequestError as error:
        result = str(error)
    seconds = time.monotonic() - started_at
    summary = f"got {result!r} after {seconds:.1f} s"
    if result != "success" or seconds > MAX_SECONDS:
        raise BugFound(f"expected the path within {MAX_SECONDS} s, {summary}")
    return summary


run_case(check_path_query)
