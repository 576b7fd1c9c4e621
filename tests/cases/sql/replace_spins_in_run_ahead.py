"""A REPLACE of ten rows on a tenant with holes never ends, and its pass of run-ahead uses a core until the server exits.

The table has a UNIQUE column, and a foreign key refers to it. SQLite then checks uniqueness again after it has
deleted the conflicting row. Run-ahead removes the `OP_Halt` of that check, so the program jumps back to it forever.
`--control` omits the foreign key.
"""

import os
import time
from pathlib import Path

from harness import BugFound, Case, Cluster, RequestError, Resources, Server, run_case
from support.cluster import SMALL_SERVER_FLAGS, import_database
from support.cold_tenant import build_series

CASES = [Case(bug=364)]
RESOURCES = Resources(seconds=40, cores=1.5)

CLIENT_TIMEOUT_SECONDS = 6
VALUES = ", ".join(f"('user{index}@example.com', 'new')" for index in range(1000, 4000, 300))
REPLACE_SQL = f"INSERT OR REPLACE INTO users(email, name) VALUES {VALUES}"


def read_cpu_seconds(server: Server) -> float:
    fields = Path(f"/proc/{server.process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def run_statement(cluster: Cluster, sql: str) -> str:
    stream = cluster.open_stream("app")
    stream.timeout = CLIENT_TIMEOUT_SECONDS
    try:
        stream.execute_sql(sql, close=True)
    except RequestError as error:
        return str(error)
    return "success"


def check_replace(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    import_database(
        cluster,
        "app",
        "CREATE TABLE users(id INTEGER PRIMARY KEY, email TEXT UNIQUE, name TEXT)",
        f"CREATE TABLE sessions(user_id {'' if is_control else 'REFERENCES users ON DELETE CASCADE'})",
        f"{build_series(100_000)} INSERT INTO users SELECT i, 'user' || i || '@example.com', hex(randomblob(50)) "
        "FROM series",
    )
    [server] = cluster.start_servers(1, *SMALL_SERVER_FLAGS, "--fill-mb-per-s", 0.001, "--statement-timeout", "2s")
    result = run_statement(cluster, REPLACE_SQL)
    time.sleep(3)
    initial_cpu_seconds = read_cpu_seconds(server)
    time.sleep(2)
    core_count = (read_cpu_seconds(server) - initial_cpu_seconds) / 2
    summary = f"the REPLACE got {result!r}, and 3 s later the idle server used {core_count:.2f} cores"
    if result != "success" or core_count > 0.3:
        raise BugFound(f"{summary}; expected success within {CLIENT_TIMEOUT_SECONDS} s, and an idle server")
    return summary


run_case(check_replace)
