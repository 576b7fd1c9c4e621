"""A download or fork omits acknowledged commits without an error, on a server that knows that their records are lost.

As in bug 342, three servers crash after five commits, the store loses the last three records, and the servers restart
on their own disks. SQL fails with the gap. The former owner, whose `log-ends` proves the gap, then serves a download
of the latest state, or with `--fork` a fork of it. Expected: all rows, or an error. `--control` deletes no record.
With `--witness`, the first request is a download from the former witness.
"""

import sqlite3
import sys

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.cluster import SMALL_SERVER_FLAGS, wait_for_members
from support.processes import kill_servers
from support.store import delete_object, list_log_keys
from support.tenant import start_group, try_statement

CASES = [Case(bug=454), Case(bug=454, flags="--fork"), Case(bug=454, flags="--witness")]
COUNT_SQL = "SELECT count(*) FROM t"


def check_rows(cluster: Cluster, is_control: bool) -> str:
    servers = start_group(cluster)
    owner = servers[0]
    # In a tenant of a few pages, the next commits would be compacted into a snapshot at once.
    cluster.execute_sql("app", "CREATE TABLE padding AS SELECT randomblob(1000000)")
    cluster.call_admin("POST", "tenants/app/snapshot")
    for _ in range(5):
        cluster.execute_sql("app", "INSERT INTO t(value) VALUES ('paid')", via=owner)
    kill_servers(servers)
    for key in [] if is_control else list_log_keys("app")[-3:]:
        delete_object(key)
    cluster.start_servers(3, *SMALL_SERVER_FLAGS)
    wait_for_members(cluster, servers)
    server = servers[2] if "--witness" in sys.argv else owner
    if server is owner:
        try_statement(cluster, COUNT_SQL, via=owner)
    if "--fork" in sys.argv:
        try:
            cluster.call_admin("PUT", "tenants/fork", {"seed": {"tenant": "app"}}, via=owner)
        except RequestError as error:
            return f"the fork failed with {error.code}"
        rows = cluster.execute_sql("fork", COUNT_SQL)
    else:
        output_path = cluster.directory / "download.db"
        if cluster.run_cli("restore", "app", output_path, "--url", server.url, check=False).returncode != 0:
            return "the download failed"
        rows = sqlite3.connect(output_path).execute(COUNT_SQL).fetchall()
    if rows != [(5,)]:
        raise BugFound(f"expected 5 acknowledged rows or an error, got {rows}")
    return "all rows are present"


run_case(check_rows)
