"""Over HTTP, each ROLLBACK on an expired stream fails with STREAM_EXPIRED. `--control` also closes the stream."""

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=275)]


def check_rollback(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1", "--transaction-idle-timeout", "1s")
    cluster.call_admin("PUT", "tenants/acme")
    stream, codes = cluster.open_stream("acme"), []
    stream.execute_sql("BEGIN IMMEDIATE")
    # This write waits until the transaction has expired.
    cluster.execute_sql("acme", "CREATE TABLE note (body)")
    for _ in range(3):
        try:
            stream.execute_sql("ROLLBACK", close=is_control)
            stream.execute_sql("INSERT INTO note VALUES (1)")
            return f"a ROLLBACK succeeded after {codes}"
        except RequestError as error:
            codes.append(error.code)
    raise BugFound(f"expected a ROLLBACK to succeed, got {codes}")


run_case(check_rollback)
