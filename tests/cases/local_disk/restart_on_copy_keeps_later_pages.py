"""Servers that restart on the disaster-recovery copy keep local pages of commits that the copy does not have.

Trigger: `pagefill copy` copies a tenant. One more transfer commits, and the servers crash before their next
sync, which is at most 5 s later. They restart with `--store s3://recovery` and their old data directories.

Expected: the tenant is at the copy's state. The last transfer is lost as a whole, and the total is unchanged.
Actual: the owner serves a mix of the copy's pages and pages of the lost transfer, so the total is wrong. Its
next snapshot writes that mix to the recovery bucket.

`--control` deletes the data directories before the restart.
"""

import sqlite3
import time

from harness import STORE_URL, BugFound, Case, Cluster, run_case, wait_until
from support.cluster import import_database
from support.sql import generate_series

CASES = [Case(bug=29)]

ACCOUNT_COUNT = 20_000
TOTAL_QUERY = "SELECT sum(balance) FROM accounts"


def transfer_money(cluster: Cluster, source_id: int, target_id: int, amount: int) -> None:
    cluster.execute_sql(
        "bank",
        "BEGIN IMMEDIATE",
        f"UPDATE accounts SET balance = balance - {amount} WHERE id = {source_id}",
        f"UPDATE accounts SET balance = balance + {amount} WHERE id = {target_id}",
        "COMMIT",
    )


def check_recovery(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    import_database(
        cluster,
        "bank",
        "CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INT, details BLOB)",
        f"{generate_series(ACCOUNT_COUNT)} INSERT INTO accounts SELECT x, 100, randomblob(500) FROM series",
    )
    servers = cluster.start_servers(3)
    transfer_money(cluster, 1, 2, 1)
    wait_until(lambda: cluster.call_admin("POST", "tenants/bank/checkpoint")["state"] == "complete", "the fill")
    cluster.run_cli("copy", *cluster.store_flags, "--to", "s3://recovery")
    time.sleep(12)

    transfer_money(cluster, 5_000, 10_000, 10)
    cluster.run_cli("copy", *cluster.store_flags, "--to", "s3://recovery")
    transfer_money(cluster, 5_000, 15_000, 70)
    time.sleep(0.4)
    for server in servers:
        server.stop_process(wipe_disk=is_control)

    cluster.store_flags = ["--store", "s3://recovery", "--store-endpoint", STORE_URL]
    cluster.start_servers(3)
    cluster.execute_sql("bank", "UPDATE accounts SET balance = balance WHERE id = 1")
    live_total = cluster.execute_sql("bank", TOTAL_QUERY)[0][0]
    wait_until(lambda: cluster.call_admin("POST", "tenants/bank/checkpoint")["state"] == "complete", "the fill")
    cluster.call_admin("POST", "tenants/bank/snapshot")
    restored_path = cluster.directory / "restored.sqlite"
    cluster.run_cli("restore", "bank", restored_path, *cluster.store_flags)
    restored_total = sqlite3.connect(restored_path).execute(TOTAL_QUERY).fetchone()[0]

    expected_total = 100 * ACCOUNT_COUNT
    if (live_total, restored_total) != (expected_total, expected_total):
        raise BugFound(f"expected total {expected_total}, got {live_total} live and {restored_total} in the backup")
    return f"the total is {expected_total}, live and in the backup"


run_case(check_recovery)
