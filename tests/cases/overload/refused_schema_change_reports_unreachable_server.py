"""A driver reports a schema change that is refused for the CPU quota as `TIMEOUT: cannot reach`, after its whole timeout.

The server has answered at once with `OVERLOADED`. The driver waits to repeat it, as its deadline is that of a schema
change, and its watchdog ends that wait. `--control` sends an INSERT, which gets `OVERLOADED`.
"""

import contextlib

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.cluster import SMALL_SERVER_FLAGS
from support.cold_tenant import build_series
from support.driver_programs import run_python

CASES = [Case(bug=513)]

PROGRAM = """
import json, os, time
import pagefill

connection, started_at = pagefill.connect(os.environ["URL"], isolation_level=None, timeout=2), time.monotonic()
try:
    connection.execute(os.environ["SQL"])
    result = "success"
except pagefill.Error as error:
    result = str(error)
print(json.dumps([result, time.monotonic() - started_at]))
"""


def check_refusal(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    [server] = cluster.start_servers(1, *SMALL_SERVER_FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(value)")
    cluster.call_admin("PATCH", "tenants/app", {"cpu_quota": 0.001})
    stream = cluster.open_stream("app")
    stream.timeout = 0.5
    with contextlib.suppress(RequestError):
        stream.execute_sql(f"{build_series(10**7)} SELECT count(*) FROM series", close=True)
    sql = "INSERT INTO t VALUES (1)" if is_control else "CREATE TABLE u(value)"
    result, seconds = run_python(cluster, PROGRAM, URL=f"{server.url}/t/app/", SQL=sql)
    if not result.startswith("OVERLOADED"):
        raise BugFound(f"expected OVERLOADED, got {result!r} after {seconds:.1f} s")
    return f"got {result!r} after {seconds:.1f} s"


run_case(check_refusal)
