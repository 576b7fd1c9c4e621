"""A row that reaches `import --follow` after its check leaves a partial index stale, if that compares a REAL with text.

SQLite 3.40 parses '35.433643' to the next higher double, and the servers do not. The row has that double. In the tenant
a query then misses it through the index, and finds it without. `--control` stores another value.
"""

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.cluster import SMALL_SERVER_FLAGS
from support.migration import open_database, run_cutover, start_import, start_litestream
from support.processes import read_log
from support.tenant import try_statement

CASES = [Case(bug=348)]
CONDITION = "latitude > '35.433643'"


def check_index(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    cluster.start_server("s1", *SMALL_SERVER_FLAGS)
    path, replica_path = cluster.directory / "app.db", cluster.directory / "replica"
    source = open_database(path)
    assert source.execute("SELECT 35.433643 > ?", [35.433643]).fetchone() == (1,), "needs SQLite 3.40"
    source.executescript(f"CREATE TABLE t (name, latitude REAL); CREATE INDEX northern ON t (name) WHERE {CONDITION}")
    start_litestream(cluster, {path: {"path": str(replica_path)}})
    wait_until(lambda: any(replica_path.glob("ltx/*/*.ltx")), "the replica")
    follower = start_import(cluster, "follower", "app", replica_path, "--follow")
    wait_until(lambda: "Following app" in read_log(cluster, "follower"), "the follower")
    source.execute(f"INSERT INTO t VALUES ('depot', {'36.5' if is_control else '35.433643'})")
    run_cutover(cluster, path)
    if follower.wait(30) != 0:
        assert not is_control, read_log(cluster, "follower")
        return "the import was refused"
    indexed_rows, scanned_rows = (
        try_statement(cluster, f"SELECT name FROM t {hint} WHERE name = 'depot' AND {CONDITION}")
        for hint in ("", "NOT INDEXED")
    )
    findings = try_statement(cluster, "PRAGMA integrity_check")
    if indexed_rows != scanned_rows or findings != [("ok",)]:
        raise BugFound(
            f"expected {scanned_rows} through the index, got {indexed_rows}; `integrity_check` gives {findings}"
        )
    return "the index matches its table"


run_case(check_index)
