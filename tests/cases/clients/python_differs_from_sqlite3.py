"""Python's `libsql` silently differs from `sqlite3`: a reused cursor's `rowcount` accumulates. No server fails.

`--rollback`: REPLACE, and an INSERT after a comment, commit by themselves. A proxy compares the requests with those
of a program for which the server's responses are correct. `--control` uses new cursors, or an explicit BEGIN.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, run_client, start_recording_proxy

CASES = [
    Case(bug=271, expected_failure=r"got \[1, 1\]; the requests equal a correct program's"),
    Case(
        bug=271,
        flags="--rollback",
        expected_failure=r"got \[\[1, 1\], \[2, 1\]\]; the requests equal a correct program's",
    ),
]

CLIENT_SOURCE = """
import json, os, sqlite3
import libsql
MODE, VARIANT = os.environ["MODE"], os.environ["VARIANT"]

def run_program(connection):
    connection.execute("CREATE TABLE item (id INTEGER PRIMARY KEY, value)")
    if MODE == "rowcount":
        connection.execute("INSERT INTO item VALUES (40, 1)")
        cursor, sql = connection.cursor(), "UPDATE item SET value = 2 WHERE value = 1"
        return [(cursor if VARIANT == "bug" else connection).execute(sql).rowcount for _ in range(2)]
    if VARIANT == "control":
        connection.execute("BEGIN")
    connection.execute("REPLACE INTO item VALUES (1, 1)")
    connection.execute("/* comment */ INSERT INTO item VALUES (2, 1)")
    connection.commit() if VARIANT == "correct" else connection.rollback()
    return connection.execute("SELECT * FROM item").fetchall()

options = {"isolation_level": "DEFERRED" if MODE == "rollback" else None}
connections = [sqlite3.connect(":memory:", **options), libsql.connect(os.environ["URL"], **options)]
print(json.dumps([run_program(connection) for connection in connections]), flush=True)
# The connection's destructor would send a `close` that races with the exit.
os._exit(0)
"""


def check_result(cluster: Cluster, is_control: bool) -> str:
    mode = "rollback" if "--rollback" in sys.argv else "rowcount"
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    proxy_url, requests = start_recording_proxy(server)

    def run_variant(variant: str) -> tuple[object, object, list[object]]:
        cluster.execute_sql("acme", "DROP TABLE IF EXISTS item")
        requests.clear()
        command = build_python_command(cluster, CLIENT_SOURCE)
        expected, actual = run_client(command, URL=f"{proxy_url}/t/acme/", MODE=mode, VARIANT=variant)
        return expected, actual, list(requests)

    expected, actual, actual_requests = run_variant("control" if is_control else "bug")
    if actual != expected:
        other_expected, other_actual, other_requests = run_variant("correct")
        relation = "equal" if other_actual == other_expected and other_requests == actual_requests else "differ from"
        raise BugFound(f"expected {expected} for {mode=}, got {actual}; the requests {relation} a correct program's")
    return str(actual)


run_case(check_result)
