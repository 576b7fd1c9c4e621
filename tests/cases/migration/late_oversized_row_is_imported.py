"""An import accepts a row above `--max-value-size` that the source writes after the import's check.

Expected: the import fails, or the tenant can read the row. `--control` writes a row below the limit.
"""

from harness import BugFound, Case, Cluster, RequestError, run_case, wait_until
from support.migration import open_database, run_cutover, start_import, start_litestream
from support.processes import read_log

CASES = [Case(bug=229)]


def run_import_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    path, replica_path = cluster.directory / "acme.db", cluster.directory / "replica"
    source = open_database(path)
    source.executescript("CREATE TABLE files (body)")
    start_litestream(cluster, {path: {"path": str(replica_path)}})
    wait_until(lambda: list(replica_path.glob("ltx/0/*.ltx")), "the first file")
    follower = start_import(cluster, "follower", "acme", replica_path, "--follow")
    wait_until(lambda: "Following acme" in read_log(cluster, "follower"), "the follower")
    source.execute("INSERT INTO files VALUES (zeroblob(?))", [15_000_000 if is_control else 17_000_000])
    run_cutover(cluster, path)
    if follower.wait(60) != 0:
        assert not is_control and "above --max-value-size" in read_log(cluster, "follower")
        return "the import refused the row"
    cluster.start_servers(1)
    try:
        assert cluster.execute_sql("acme", "SELECT hex(substr(body, -1)) FROM files") == [("00",)]
    except RequestError as error:
        raise BugFound(f"the import exited with 0; expected the row, got {error.code}") from None
    return "the tenant read the row"


run_case(run_import_case)
