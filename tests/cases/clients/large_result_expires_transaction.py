"""A transaction expires inside the Python driver's own `execute`, while that receives and decodes a large result.

The program is never idle: it inserts, selects and commits. The idle timeout is 1 s here to keep the result small;
the default of 5 s needs about 3,500,000 rows. Expected: the commit succeeds. `--control` selects 1,000 rows.
"""

from harness import BugFound, Case, Cluster, Resources, run_case
from support.clients import build_python_command, run_client
from support.cluster import SMALL_SERVER_FLAGS

CASES = [Case(bug=398, excluded="its idle timeout of 1 s depends on the machine's speed")]
RESOURCES = Resources(seconds=60, cores=1, memory_gib=2)

PYTHON_SOURCE = """
import json, os
import pagefill

SELECT_SQL = '''
    WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < ?)
    SELECT i, i, i, i, 'name ' || i, '2020-01-01' FROM c
'''
connection = pagefill.connect(os.environ["URL"])
connection.execute("CREATE TABLE t (value)")
connection.execute("INSERT INTO t VALUES (1)")
cursor = connection.execute(SELECT_SQL, [int(os.environ["ROW_COUNT"])])
try:
    connection.commit()
    print(json.dumps("committed"))
except pagefill.Error as error:
    print(json.dumps(str(error)))
"""


def check_commit(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1", *SMALL_SERVER_FLAGS, "--transaction-idle-timeout", "1s")
    cluster.call_admin("PUT", "tenants/app")
    command, row_count = build_python_command(cluster, PYTHON_SOURCE), 1_000 if is_control else 1_500_000
    outcome = run_client(command, URL=f"{server.url}/t/app/", ROW_COUNT=str(row_count))
    if outcome != "committed":
        raise BugFound(f"expected a commit directly after a SELECT of {row_count} rows; got {outcome}")
    return outcome


run_case(check_commit)
