"""A download or fork omits acknowledged commits without an error, while the running owner proves that they existed.

After five commits the store loses the last three log records. No server stops. A server outside the group, or with
`--witness` the witness, then serves a download of the latest state, or with `--fork` a fork. Expected: all rows, or an
error, as in bug 454. `--control` deletes no record. `--owner` sends the request to the owner.
"""

import sqlite3
import sys

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.cluster import create_tenant, start_cluster
from support.store import delete_object, list_log_keys
from support.tenant import try_statement

CASES = [
    Case(bug=471),
    Case(bug=471, flags="--fork"),
    Case(bug=471, flags="--witness"),
]
COUNT_SQL = "SELECT count(*) FROM t"


def check_rows(cluster: Cluster, is_control: bool) -> str:
    servers = start_cluster(cluster, 4)
    owner, _, witness = group = create_tenant(cluster, "app")
    outsider = next(server for server in servers if server not in group)
    server = owner if "--owner" in sys.argv else witness if "--witness" in sys.argv else outsider
    # In a tenant of a few pages, the next commits would be compacted into a snapshot at once.
    cluster.execute_sql("app", "CREATE TABLE padding AS SELECT randomblob(1000000)", via=owner)
    cluster.call_admin("POST", "tenants/app/snapshot", via=owner)
    for _ in range(5):
        cluster.execute_sql("app", "INSERT INTO t(value) VALUES ('paid')", via=owner)
    for key in [] if is_control else list_log_keys("app")[-3:]:
        delete_object(key)
    if "--fork" in sys.argv:
        try:
            cluster.call_admin("PUT", "tenants/fork", {"seed": {"tenant": "app"}}, via=server)
        except RequestError as error:
            return f"the fork failed with {error}"
        rows = cluster.execute_sql("fork", COUNT_SQL)
    else:
        output_path = cluster.directory / "download.db"
        result = cluster.run_cli("restore", "app", output_path, "--url", server.url, check=False)
        if result.returncode != 0:
            return f"the download failed: {result.stderr}"
        rows = sqlite3.connect(output_path).execute(COUNT_SQL).fetchall()
    if rows != [(5,)]:
        live_rows = try_statement(cluster, COUNT_SQL, via=server)
        raise BugFound(f"expected 5 acknowledged rows or an error, got {rows}; SQL on that server gives {live_rows}")
    return "all rows are present"


run_case(check_rows)
