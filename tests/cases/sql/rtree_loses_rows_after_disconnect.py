"""After one client abandons a batch, other clients' R-Tree lookups return no row, and their deletes do nothing.

The tenant has run ANALYZE on 150 indexed tables. The batch has a slow query, and then the connection's first use of an
R-Tree with an auxiliary column. With `--deadline` the client stays connected, and `Pagefill-Timeout-Ms` stops the
batch. Inline runs are disabled. `--control` waits for the response.
"""

import http.client
import json
import sys
import time

from harness import BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS
from support.sql import CLOSE, build_requests, generate_series, try_sql

CASES = [Case(bug=290), Case(bug=290, flags="--deadline", expected_failure=".")]

TABLE_COUNT = 150
SLOW_SQL = f"{generate_series(20_000_000)} SELECT count(*) FROM series"
LOOKUP_SQL = "SELECT name FROM places WHERE id = 7"


def check_lookup(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "0-1", "--no-fsync")
    [server] = cluster.start_servers(1, *SMALL_SERVER_FLAGS, "--disable", "inline")
    cluster.call_admin("PUT", "tenants/app")
    statements = [
        "CREATE VIRTUAL TABLE places USING rtree(id, x0, x1, +name)",
        "INSERT INTO places VALUES (7, 1, 2, 'office')",
    ]
    for index in range(TABLE_COUNT):
        statements += [f"CREATE TABLE t{index}(a UNIQUE, b UNIQUE)", f"INSERT INTO t{index} VALUES (1, 2)"]
    # The setting keeps this connection out of the pool, so the next one has not used the R-Tree.
    cluster.execute_sql("app", "PRAGMA recursive_triggers = ON", "BEGIN", *statements, "ANALYZE", "COMMIT")

    connection = http.client.HTTPConnection(server.host, 8080, timeout=60)
    has_deadline = "--deadline" in sys.argv and not is_control
    headers = {"Content-Type": "application/json"} | ({"Pagefill-Timeout-Ms": "500"} if has_deadline else {})
    body = json.dumps({"requests": [*build_requests(SLOW_SQL, LOOKUP_SQL), CLOSE]})
    connection.request("POST", "/t/app/v3/pipeline", body, headers)
    if is_control or has_deadline:
        connection.getresponse().read()
    else:
        time.sleep(0.5)
    connection.close()
    time.sleep(1)

    rows = try_sql(cluster, "app", LOOKUP_SQL)
    insertion = try_sql(cluster, "app", "INSERT INTO places VALUES (8, 1, 2, 'depot')")
    deletion = try_sql(cluster, "app", "DELETE FROM places WHERE id = 7")
    remaining = cluster.execute_sql("app", "SELECT rowid FROM places_rowid")
    if (rows, remaining) != ([("office",)], [(8,)]):
        raise BugFound(
            f"the lookup of id 7 returned {rows}, expected [('office',)]; inserting id 8 returned {insertion}, "
            f"deleting id 7 returned {deletion}, and the stored ids are {remaining}, expected [(8,)]"
        )
    return "the lookup, the insertion and the deletion are correct"


run_case(check_lookup)
