"""A cursor that fails between its `BEGIN` and its `COMMIT` keeps the write lock until the idle timeout.

The cursor's result needs a temporary file, and TMPDIR has been removed. The error has no baton, so the client cannot
roll back. Expected: the next write commits. `--control` keeps TMPDIR.
"""

from harness import BugFound, Case, Cluster, RequestError, run_case, send_request
from support.cluster import SMALL_SERVER_FLAGS

CASES = [Case(bug=541, expected_failure="expected a write to commit after the cursor; got OVERLOADED")]


def check_write(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    (directory := cluster.directory / "temporary").mkdir()
    flags = [*SMALL_SERVER_FLAGS, "--transaction-idle-timeout", "60s"]
    server = cluster.start_server("s1", *flags, environment={"TMPDIR": str(directory)})
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE item (body)")
    if not is_control:
        directory.rmdir()
    steps = [{"stmt": {"sql": sql}} for sql in ["BEGIN IMMEDIATE", "SELECT zeroblob(3000000)", "COMMIT"]]
    status, response = send_request("POST", f"{server.url}/t/app/v3/cursor", {"batch": {"steps": steps}})
    assert status == 200 if is_control else response["code"] == "CURSOR_FAILED", response
    try:
        cluster.execute_sql("app", "INSERT INTO item VALUES (1)")
    except RequestError as error:
        raise BugFound(f"expected a write to commit after the cursor; got {error}") from error
    return "the write committed"


run_case(check_write)
