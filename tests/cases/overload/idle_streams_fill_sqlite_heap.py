"""The page caches of idle streams fill SQLite's heap, and a tenant without any stream is refused.

Each of 70 tenants has a pool of connections that set one pragma, read 2.5 MB and stay open, outside a transaction.
Expected: another tenant's read succeeds. `--control` has the same streams read one row.
The heap has 512 MiB and each pool 5 streams. `--default-heap` uses the default of 4 GiB, and pools of 32.
"""

import collections
import sys

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.traffic import import_template, run_parallel

CASES = [Case(bug=376)]
RESOURCES = Resources(seconds=40, cores=1, memory_gib=2)

TENANTS = [f"t{index}" for index in range(70)]


def check_neighbour(cluster: Cluster, is_control: bool) -> str:
    has_default_heap = "--default-heap" in sys.argv
    cluster.start_store("--no-fsync", "--prefix-reads-per-s", 0)
    import_template(cluster, 5000)
    cluster.start_server("a", *([] if has_default_heap else ["--max-sqlite-heap-size", "512MiB"]))

    def create_fork(tenant: str) -> None:
        cluster.call_admin("PUT", f"tenants/{tenant}", {"seed": {"tenant": "template"}})
        cluster.execute_sql(tenant, "INSERT INTO audit (issue_id) VALUES (1)", "SELECT sum(length(body)) FROM issues")

    def open_stream(tenant: str) -> str:
        read_sql = f"SELECT sum(length(body)) FROM issues WHERE id < {1 if is_control else 2500}"
        try:
            cluster.open_stream(tenant).execute_sql("PRAGMA recursive_triggers = ON", read_sql)
        except RequestError as error:
            return error.code
        return "open"

    run_parallel(create_fork, TENANTS, 8)
    cluster.call_admin("PUT", "tenants/neighbour", {"seed": {"tenant": "template"}})
    stream_counts = dict(collections.Counter(run_parallel(open_stream, TENANTS * (32 if has_default_heap else 5), 4)))
    try:
        rows = cluster.execute_sql("neighbour", "SELECT count(*) FROM issues WHERE id < 10")
    except RequestError as error:
        raise BugFound(
            f"expected the neighbour's read to succeed beside idle streams {stream_counts}; got {error}"
        ) from error
    if rows != [(10,)]:
        raise BugFound(f"expected a count of 10, got {rows}")
    return f"the neighbour was answered beside idle streams {stream_counts}"


run_case(check_neighbour)
