"""One SELECT with a read-only token overflows the stack of every server that it is routed to.

Trigger: `SELECT id FROM notes WHERE body LIKE ?`, with a bound pattern of 49,998 bytes ('%a' 24,999 times,
within SQLite's limit of 50,000) and a stored text of 25,000 'a'. SQLite's patternCompare recurses once for each
'%', and SQL runs on threads with a stack of 2 MiB. The process aborts, and the router sends the read to the next
candidate, which aborts too.

`--expression` uses another trigger that needs no table: 100 chained CTEs, each with an expression of depth 900.

Expected: the row, as stock SQLite returns it, or an error for that statement. Every server keeps running.
The control uses a pattern with 1,000 wildcards.
"""

import resource
import sqlite3
import sys
import time

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.sql import CLOSE, build_execute, decode_result

CASES = [
    Case(bug=48),
    Case(bug=48, flags="--expression"),
]

SERVER_COUNT = 6
TEXT = "a" * 25_000


def build_query(is_control: bool) -> tuple[str, tuple[str, ...]]:
    if "--expression" in sys.argv:
        count = 3 if is_control else 100
        chain = "".join(f", a{index} AS (SELECT x{'+1' * 900} x FROM a{index - 1})" for index in range(1, count))
        return f"WITH a0 AS (SELECT 1 x){chain} SELECT * FROM a{count - 1}", ()
    return "SELECT id FROM notes WHERE body LIKE ?", ("%a" * (1_000 if is_control else 24_999),)


def check_servers_survive(cluster: Cluster, is_control: bool) -> str:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    assert sqlite3.connect(":memory:").execute("SELECT ? LIKE ?", (TEXT, "%a" * 24_999)).fetchall() == [(1,)]
    cluster.start_store()
    cluster.enable_authentication()
    servers = cluster.start_servers(SERVER_COUNT)
    cluster.call_admin("PUT", "tenants/acme")
    write_token = cluster.run_cli("token", "acme", *cluster.auth_flags).stdout.strip()
    read_token = cluster.run_cli("token", "acme", "--read-only", *cluster.auth_flags).stdout.strip()
    setup = ["CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT)", f"INSERT INTO notes VALUES (1, '{TEXT}')"]
    cluster.execute_sql("acme", *setup, token=write_token)
    group = cluster.wait_for_group("acme")
    router = next(server for server in servers if server not in group)
    sql, arguments = build_query(is_control)
    try:
        stream = cluster.open_stream("acme", router, read_token)
        result = decode_result(stream.send_pipeline([build_execute(sql, *arguments), CLOSE])[0])
    except RequestError as error:
        result = str(error)
    time.sleep(2)
    exited = {server.node_id: server.process.poll() for server in servers if not server.is_running()}
    if exited:
        lines = [line for line in group[0].log_path.read_text().splitlines() if "overflow" in line]
        raise BugFound(
            f"expected a result and {SERVER_COUNT} running servers; one request ended {len(exited)} of them with "
            f"exit statuses {exited}; the client got {result}; the owner logged {lines}"
        )
    return f"the query returned {result}, and all {SERVER_COUNT} servers are running"


run_case(check_servers_survive)
