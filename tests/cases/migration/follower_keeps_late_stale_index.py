"""A row that reaches `import --follow` after its check leaves an index stale in the tenant.

Trigger: SQLite before 3.52, which prints a REAL with 15 digits, stores 0.1 + 0.2 under a UNIQUE virtual column that
converts it to text, after `Following`. The servers' SQLite prints 17 digits. No fault.

Expected: the tenant passes `integrity_check`, and refuses a duplicate. `--control` stores 0.5.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, run_case, wait_until
from support.migration import open_database, run_cutover, start_import, start_litestream
from support.processes import read_log
from support.sql import try_sql

CASES = [Case(bug=141)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1)
    path, replica = cluster.directory / "acme.db", cluster.directory / "replica"
    source = open_database(path)
    assert source.execute("SELECT (0.1 + 0.2) || ''").fetchone() == ("0.3",), "needs SQLite before 3.52"
    source.execute("CREATE TABLE prices (amount REAL, label TEXT AS ('EUR ' || amount) UNIQUE)")
    start_litestream(cluster, {path: {"path": str(replica)}})
    time.sleep(3)
    follower = start_import(cluster, "follower", "acme", replica, "--follow")
    wait_until(lambda: "Following acme" in read_log(cluster, "follower"), "the follower")
    source.execute("INSERT INTO prices VALUES (?)", (0.5 if is_control else 0.1 + 0.2,))
    run_cutover(cluster, path)
    assert follower.wait(30) == 0, read_log(cluster, "follower")
    findings = try_sql(cluster, "acme", "PRAGMA integrity_check")
    duplicate = try_sql(cluster, "acme", "INSERT INTO prices SELECT amount FROM prices")
    if findings != [("ok",)] or not isinstance(duplicate, RequestError):
        raise BugFound(f"expected an intact index; `integrity_check` gives {findings}, and a duplicate {duplicate}")
    return "the index matches its table"


run_case(run_scenario)
