"""A read-only token keeps any number of streams with state, which fill SQLite's heap and fail other tenants' commits.

Trigger: each of many new streams scans a table of 2 MB and runs `EXPLAIN CREATE TEMP TABLE`, which counts as a read
but leaves the stream with state. --max-sqlite-heap-size is lowered to 1 GiB, which 256 such streams do not fill.

Expected (docs/sql.md): OVERLOADED after 256 streams with state, and another tenant's writes succeed.

`--control` gives the streams state with `PRAGMA query_only` instead.
"""

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=58)]

MAX_STREAM_COUNT = 256
MAX_ATTEMPT_COUNT = 5000


def run_stream_case(cluster: Cluster, is_control: bool) -> str:
    cluster.enable_authentication()
    cluster.start_store("--no-fsync")
    cluster.start_servers(3, "--max-sqlite-heap-size", "1GiB")
    cluster.call_admin("PUT", "tenants/acme")
    token = cluster.run_cli("token", "acme", *cluster.auth_flags).stdout.strip()
    rows = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000) SELECT zeroblob(1000) FROM n"
    cluster.execute_sql("acme", "CREATE TABLE t(value)", f"INSERT INTO t {rows}", token=token)
    owner = cluster.wait_for_group("acme")[0]
    for number in range(30):
        bystander = f"bystander{number}"
        cluster.call_admin("PUT", f"tenants/{bystander}")
        bystander_token = cluster.run_cli("token", bystander, *cluster.auth_flags).stdout.strip()
        cluster.execute_sql(bystander, "CREATE TABLE t(value)", token=bystander_token)
        if cluster.wait_for_group(bystander)[0] is owner:
            break

    read_only_token = cluster.run_cli("token", "acme", "--read-only", *cluster.auth_flags).stdout.strip()
    statement = "PRAGMA query_only = ON" if is_control else "EXPLAIN CREATE TEMP TABLE scratch(value)"
    stream_count, stream_error = 0, None
    try:
        while stream_count < MAX_ATTEMPT_COUNT:
            cluster.open_stream("acme", owner, read_only_token).execute_sql(
                statement, "SELECT sum(length(value)) FROM t"
            )
            stream_count += 1
    except RequestError as error:
        stream_error = error.code
    try:
        cluster.execute_sql(bystander, "INSERT INTO t VALUES (randomblob(3000000))", token=bystander_token)
        outcome = "ok"
    except RequestError as error:
        outcome = str(error)
    if stream_count > MAX_STREAM_COUNT:
        raise BugFound(
            f"expected OVERLOADED after {MAX_STREAM_COUNT} streams; got {stream_error} after {stream_count}, and "
            f"another tenant's INSERT returned {outcome}"
        )
    return f"{stream_error} after {stream_count} streams, and another tenant's INSERT returned {outcome}"


run_case(run_stream_case)
