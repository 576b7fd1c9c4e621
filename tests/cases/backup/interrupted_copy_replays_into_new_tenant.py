"""In a recovered cluster, a newly imported tenant replays log records that an interrupted `copy` left.

Trigger: the tenant `acme` and its fork are both new to the copy. `copy` ends (SIGTERM) while the store stalls the
first record of `acme`. It has copied the later ones, and written a tombstone for the fork's pin. A cluster starts on
the copy, where `acme` does not exist. The operator imports another database under that name.

Expected: the tenant has the contents of the imported file (B14, L1).

`--control` stops `copy` before its round has reached the new tenants.
"""

import signal
import sqlite3
import time

from harness import BugFound, Case, Cluster, RequestError, run_case, wait_until
from support.backup import COPY_BUCKET, run_copy, start_copy, start_server_on_bucket
from support.store import build_store_flags, list_keys

CASES = [Case(bug=36)]

SCHEMA_SQL = "CREATE TABLE accounts(owner, balance)"


def create_database(cluster: Cluster, name: str, owner: str, blob_count: int) -> str:
    path = cluster.directory / name
    with sqlite3.connect(path) as connection:
        connection.execute(SCHEMA_SQL)
        connection.execute("INSERT INTO accounts VALUES (?, 100)", [owner])
        connection.execute("CREATE TABLE files(content)")
        connection.executemany("INSERT INTO files VALUES (randomblob(100000))", [()] * blob_count)
    connection.close()
    return str(path)


def run_interrupted_copy_case(cluster: Cluster, is_control: bool) -> str:
    # The link cap makes the copy of a 20 MB tenant take seconds.
    cluster.start_store("--no-fsync", "--client-mb-per-s", "10")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/other")
    assert run_copy(cluster)[0].returncode == 0
    cluster.run_cli("import", "acme", create_database(cluster, "old.db", "old customer", 200), *cluster.store_flags)
    cluster.execute_sql("acme", "UPDATE accounts SET balance = 7")
    cluster.run_cli("fork", "acme", "acme-staging", *cluster.store_flags)
    if not is_control:
        cluster.set_store_faults(
            {"kind": "stall", "client": "copier", "method": "PUT", "key_contains": "/acme/log/00000000-"}
        )
        copier = start_copy(cluster, "copier", "--interval", "1m")
        wait_until(lambda: list_keys(COPY_BUCKET, "deleted/acme"), "the pin of the fork")
        wait_until(lambda: list_keys(COPY_BUCKET, "/acme/log/00000001-"), "the copied commit")
        time.sleep(0.5)
        copier.send_signal(signal.SIGTERM)
        assert copier.wait(10) == 0
    server.stop_process()

    recovered_server = start_server_on_bucket(cluster, "r1", COPY_BUCKET)
    names = {tenant["name"] for tenant in cluster.call_admin("GET", "tenants", via=recovered_server)}
    assert names - {"acme-staging"} == {"other"}
    new_path = create_database(cluster, "new.db", "new customer", 200)
    import_result = cluster.run_cli("import", "acme", new_path, *build_store_flags(COPY_BUCKET))
    try:
        rows = cluster.execute_sql("acme", "SELECT * FROM accounts", via=recovered_server)
    except RequestError as error:
        rows = error
    if rows != [("new customer", 100)]:
        raise BugFound(f"expected [('new customer', 100)]; got {rows} after: {import_result.stdout.strip()}")
    return "the tenant has the imported contents"


run_case(run_interrupted_copy_case)
