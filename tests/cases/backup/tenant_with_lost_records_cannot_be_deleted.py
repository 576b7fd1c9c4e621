"""A tenant whose log has lost its last records cannot be deleted, so its name cannot be used for a restored state.

Three servers crash after five commits, the store loses the last two records, and the servers restart on their own
disks. Expected: `fork --txid`, a deletion and a fork back give the last state before the gap under the
same name, and an earlier copy then follows. `--control` loses no record.
"""

from harness import BugFound, Case, Cluster, run_case
from support.backup import run_copy
from support.cluster import SMALL_SERVER_FLAGS, wait_for_members
from support.processes import kill_servers
from support.store import delete_object, list_log_keys
from support.tenant import start_group, try_statement

CASES = [Case(bug=496, expected_failure="expected the deletion to succeed")]
COUNT_SQL = "SELECT count(*) FROM t"


def check_replacement(cluster: Cluster, is_control: bool) -> str:
    servers = start_group(cluster)
    # In a tenant of a few pages, the next commits would be compacted into a snapshot at once.
    cluster.execute_sql("app", "CREATE TABLE padding AS SELECT randomblob(1000000)")
    cluster.call_admin("POST", "tenants/app/snapshot")
    txids = []
    for _ in range(5):
        cluster.execute_sql("app", "INSERT INTO t(value) VALUES ('paid')", via=servers[0])
        txids.append(cluster.call_admin("GET", "tenants/app")["txid"])
    assert run_copy(cluster)[0].returncode == 0
    kill_servers(servers)
    for key in [] if is_control else list_log_keys("app")[-2:]:
        delete_object(key)
    servers = cluster.start_servers(3, *SMALL_SERVER_FLAGS)
    wait_for_members(cluster, servers)
    url_flags = ("--url", servers[0].url)
    assert try_statement(cluster, COUNT_SQL, via=servers[0]) == ([(5,)] if is_control else "UNAVAILABLE")
    cluster.run_cli("fork", "app", "saved", "--txid", txids[2], *url_flags)
    if (deletion := cluster.run_cli("delete", "app", "--yes", *url_flags, check=False)).returncode != 0:
        raise BugFound(f"expected the deletion to succeed, got {deletion.stderr}")
    assert is_control or cluster.run_cli("undelete", "app", *url_flags, check=False).returncode != 0
    cluster.run_cli("fork", "saved", "app", *url_flags)
    cluster.run_cli("purge", "app", "--yes", *url_flags)
    cluster.execute_sql("app", "INSERT INTO t(value) VALUES ('later')")
    results = [try_statement(cluster, COUNT_SQL, via=server) for server in servers]
    assert results == [[(4,)]] * 3, results
    cluster.run_cli("verify", "--all", *cluster.store_flags)
    assert (copy := run_copy(cluster)[0]).returncode == 0, copy.stderr
    return "the name has the last state before the gap"


run_case(check_replacement)
