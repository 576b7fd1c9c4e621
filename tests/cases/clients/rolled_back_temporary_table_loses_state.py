"""A connection without temporary objects fails with `STATE_LOST` after a failover, and never recovers.

It created its only temporary table in a transaction that it rolled back. Expected: the query succeeds.
`--control` runs one more query between the rollback and the failover.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, run_client
from support.cluster import SMALL_SERVER_FLAGS, create_tenant

CASES = [Case(bug=408)]

PYTHON_SOURCE = """
import json, os, signal
import pagefill

connection = pagefill.connect(os.environ["URL"])
connection.execute("BEGIN")
connection.execute("CREATE TEMP TABLE report (value)")
connection.rollback()
if os.environ["IS_CONTROL"]:
    connection.execute("SELECT 1")
os.kill(int(os.environ["OWNER_PID"]), signal.SIGKILL)
outcomes = []
for _ in range(2):
    try:
        outcomes.append(connection.execute("SELECT count(*) FROM t").fetchone()[0])
    except pagefill.Error as error:
        outcomes.append(error.code)
print(json.dumps(outcomes))
"""


def check_queries(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(3, *SMALL_SERVER_FLAGS)
    owner, *_ = create_tenant(cluster, "app")
    url = ",".join(f"{server.url}/t/app/" for server in servers)
    command = build_python_command(cluster, PYTHON_SOURCE)
    outcomes = run_client(command, URL=url, OWNER_PID=str(owner.process.pid), IS_CONTROL="1" * is_control)
    if outcomes != [0, 0]:
        raise BugFound(f"expected the row counts [0, 0]; got {outcomes}")
    return str(outcomes)


run_case(check_queries)
