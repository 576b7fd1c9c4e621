"""One abandoned query on a tenant with holes exceeds its CPU quota, and gets all its requests refused for minutes.

The quota is 0.1 cores, and the client disconnects after 1 s. The query's pass of run-ahead is neither paced nor
stopped, and its whole CPU time is charged at its end. `--control` reads the table first, so that no page is missing.
"""

import contextlib

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case, wait_until
from support.cluster import SMALL_SERVER_FLAGS, import_database
from support.cold_tenant import build_series
from support.processes import get_cpu_seconds, is_idle

CASES = [Case(bug=501)]
RESOURCES = Resources(seconds=60, cores=1.5)

CPU_QUOTA, MAX_CPU_SECONDS = 0.1, 2
SLOW_QUERY_SQL = """
    SELECT count(*) FROM documents AS a, documents AS b WHERE length(hex(randomblob(20000 + a.id + b.id))) > 0
"""


def check_quota(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    import_database(
        cluster,
        "app",
        "CREATE TABLE documents(id INTEGER PRIMARY KEY, body TEXT)",
        "CREATE TABLE padding(body)",
        f"{build_series(20_000)} INSERT INTO padding SELECT randomblob(1000) FROM series",
        f"{build_series(2000)} INSERT INTO documents SELECT i, hex(randomblob(30)) FROM series",
    )
    [server] = cluster.start_servers(1, *SMALL_SERVER_FLAGS, "--fill-mb-per-s", 0.001)
    cluster.execute_sql("app", "SELECT sum(length(body)) FROM documents" if is_control else "SELECT 1")
    cluster.call_admin("PATCH", "tenants/app", {"cpu_quota": CPU_QUOTA})
    stream, initial_cpu_seconds = cluster.open_stream("app"), get_cpu_seconds(server)
    stream.timeout = 1
    with contextlib.suppress(RequestError):
        stream.execute_sql(SLOW_QUERY_SQL, close=True)
    wait_until(lambda: is_idle(server), "an idle server")
    cpu_seconds = get_cpu_seconds(server) - initial_cpu_seconds
    try:
        result = cluster.execute_sql("app", "SELECT 1")
    except RequestError as error:
        result = error
    summary = f"the query used {cpu_seconds:.1f} s of CPU, and a later SELECT 1 got {result}"
    if cpu_seconds > MAX_CPU_SECONDS or result != [(1,)]:
        raise BugFound(f"expected at most {MAX_CPU_SECONDS} s of CPU and a row, but {summary}")
    return summary


run_case(check_quota)
