"""A schema change of over 30 s must succeed through the Python driver, whose `timeout` is shorter.

The statement timeout and the driver's timeout do not apply to it. Reads go on and see the earlier state.
`--failover` wipes the owner 5 s into the statement, which must then be applied once. `--control` runs a short one.
"""

import sys
import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.clients import build_python_command
from support.cluster import SERVER_FLAGS, create_tenant
from support.processes import get_cpu_seconds

CASES = [Case(), Case(flags="--failover")]

RESOURCES = Resources(seconds=90, cores=1.1)

MIN_SECONDS = 32
SAMPLE_ROW_COUNT = 5_000_000
SQL = "SELECT count(*) AS row_count FROM (WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT 1 FROM n LIMIT {}) SELECT i FROM n)"
PROGRAM = """
import sys, pagefill
connection = pagefill.connect(sys.argv[1], timeout=10)
with connection:
    connection.execute("INSERT INTO t (value) VALUES ('before')")
    connection.execute(sys.argv[2])
"""


def check_schema_change(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, *SERVER_FLAGS)
    owner, standby, _ = create_tenant(cluster, "app")
    cpu_seconds = get_cpu_seconds(owner)
    cluster.execute_sql("app", SQL.format(SAMPLE_ROW_COUNT), via=owner)
    rows_per_second = SAMPLE_ROW_COUNT / (get_cpu_seconds(owner) - cpu_seconds)
    row_count = 1000 if is_control else int(rows_per_second * 2 * MIN_SECONDS)
    url, sql = ",".join(f"{server.url}/t/app/" for server in servers), f"CREATE TABLE total AS {SQL.format(row_count)}"
    client = cluster.start_process("client", [*build_python_command(cluster, PROGRAM), url, sql])
    start = time.monotonic()
    if not is_control:
        time.sleep(5)
        rows = cluster.execute_sql("app", "SELECT count(*) FROM t", via=standby)
        if rows != [(0,)]:
            raise BugFound(f"expected the earlier state during the statement, got {rows}")
        if "--failover" in sys.argv:
            owner.stop_process(wipe_disk=True)
    if client.wait(600) != 0:
        raise BugFound(f"the driver failed: {(cluster.directory / 'client.log').read_text()[-300:]}")
    seconds = time.monotonic() - start
    check = "SELECT row_count, (SELECT count(*) FROM t) FROM total"
    if (rows := cluster.execute_sql("app", check)) != [(row_count, 1)]:
        raise BugFound(f"expected {[(row_count, 1)]}, got {rows}")
    assert is_control or seconds > MIN_SECONDS, f"the statement took only {seconds:.0f} s"
    return f"the statement took {seconds:.0f} s"


run_case(check_schema_change)
