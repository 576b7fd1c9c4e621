"""`close()` leaves a stream on the server, until no client of the tenant can open a transaction.

Each connection creates and drops a temporary table. With `--defer`, it sets `defer_foreign_keys` in a transaction, and
with `--auto-vacuum` it sets `auto_vacuum`. `--control` also sets a pragma that the driver tracks.
"""

import json
import sys

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.clients import build_python_command, run_client
from support.cluster import SMALL_SERVER_FLAGS

CASES = [Case(bug=419), Case(bug=419, flags="--defer"), Case(bug=419, flags="--auto-vacuum")]

CONNECTION_COUNT = 300
CLIENT_SOURCE = """
import json, os, pagefill
from contextlib import closing

closed_count, error_text = 0, None
try:
    for _ in range(int(os.environ["CONNECTION_COUNT"])):
        with closing(pagefill.connect(os.environ["URL"], isolation_level=None, timeout=2)) as connection:
            for sql in json.loads(os.environ["STATEMENTS"]):
                connection.execute(sql)
        closed_count += 1
except pagefill.Error as error:
    error_text = str(error)
print(json.dumps([closed_count, error_text]))
"""


def list_statements() -> list[str]:
    if "--defer" in sys.argv:
        return ["BEGIN", "PRAGMA defer_foreign_keys = ON", "SELECT * FROM t", "COMMIT"]
    if "--auto-vacuum" in sys.argv:
        return ["PRAGMA auto_vacuum = INCREMENTAL"]
    return ["CREATE TEMP TABLE scratch(id)", "DROP TABLE scratch"]


def check_streams(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    (server,) = cluster.start_servers(1, *SMALL_SERVER_FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(value)")
    closed_count, client_error = run_client(
        build_python_command(cluster, CLIENT_SOURCE),
        URL=f"{server.url}/t/app/",
        CONNECTION_COUNT=str(CONNECTION_COUNT),
        STATEMENTS=json.dumps(list_statements() + ["PRAGMA foreign_keys = ON"] * is_control),
    )
    stream = cluster.open_stream("app")
    try:
        stream.execute_sql("BEGIN", "INSERT INTO t VALUES (1)")
        stream.execute_sql("COMMIT", close=True)
    except RequestError as error:
        raise BugFound(f"expected a commit after {closed_count} connections were closed, got {error}") from error
    if client_error:
        raise BugFound(f"expected no error after {closed_count} connections were closed, got {client_error}")
    return f"a transaction committed after {closed_count} connections were closed"


run_case(check_streams)
