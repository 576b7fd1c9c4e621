"""After a lost COMMIT, the pooled connection keeps the schema of the transaction that was never committed.

Trigger: as in sql/commit_after_busy_commit_is_lost.py, but client A's transaction also creates the table `audit`.
Client B holds the write lock for 13 s, rolls back, and then creates the table `secrets` on its own stream. That gives the
database the schema cookie and the root page that A's connection has cached for `audit`. Client C then gets A's connection.

Expected (Q10, L1): `audit` does not exist, unless A's transaction was applied; no statement on `audit` reads or
changes `secrets`.
`--control` lets B release the lock after 3 s.
"""

import threading
import time

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.cluster import import_database
from support.sql import generate_series

CASES = [Case(bug=1)]


def try_sql(cluster: Cluster, sql: str) -> object:
    try:
        return cluster.execute_sql("shop", sql)
    except RequestError as error:
        return str(error)


def check_schema(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    import_database(
        cluster,
        "shop",
        "CREATE TABLE orders(id INTEGER PRIMARY KEY, customer INT, state TEXT, details BLOB)",
        "CREATE TABLE jobs(id INTEGER PRIMARY KEY)",
        f"{generate_series(100_000)} INSERT INTO orders SELECT x, x % 20000, 'open', randomblob(1000) FROM series",
    )
    cluster.start_servers(3)
    cluster.execute_sql("shop", "INSERT INTO jobs DEFAULT VALUES")
    # This stands for a fill that takes longer than the case.
    cluster.call_admin("POST", "tenants/shop/fill/pause")

    # The pragma, which migration tools send, keeps B's stream on a connection of its own.
    stream = cluster.open_stream("shop")

    def hold_write_lock() -> None:
        stream.execute_sql("PRAGMA foreign_keys = OFF", "BEGIN IMMEDIATE")
        deadline = time.monotonic() + (3 if is_control else 13)
        while time.monotonic() < deadline:
            stream.execute_sql("INSERT INTO jobs DEFAULT VALUES")
            time.sleep(0.5)
        stream.execute_sql("ROLLBACK")

    other_client = threading.Timer(0.3, hold_write_lock)
    other_client.start()
    statements = [
        "BEGIN",
        "UPDATE orders SET state = 'paid' WHERE customer = 15000",
        "CREATE TABLE audit(entry)",
        "COMMIT",
    ]
    steps = [{"stmt": {"sql": sql}} for sql in statements] + [
        {"stmt": {"sql": "COMMIT"}, "condition": {"type": "error", "step": 3}}
    ]
    results = cluster.open_stream("shop").send_pipeline(
        [{"type": "batch", "batch": {"steps": steps}}, {"type": "close"}]
    )
    other_client.join()
    print(
        "errors of A's steps:", [error and error["code"] for error in results[0]["response"]["result"]["step_errors"]]
    )

    stream.execute_sql("CREATE TABLE secrets(value)", "INSERT INTO secrets VALUES ('row of secrets')")
    audit_rows = try_sql(cluster, "SELECT * FROM audit")
    deletion = try_sql(cluster, "DELETE FROM audit")
    tables = stream.execute_sql("SELECT group_concat(name) FROM sqlite_schema")
    secret_rows = stream.execute_sql("SELECT * FROM secrets")
    summary = (
        f"the tables are {tables}; SELECT * FROM audit gives {audit_rows}; DELETE FROM audit gives {deletion or 'success'}; "
        f"secrets then has the rows {secret_rows}"
    )
    if audit_rows == [("row of secrets",)] or len(secret_rows) != 1:
        raise BugFound(f"expected secrets to keep its row, and audit to be empty or absent; {summary}")
    return summary


run_case(check_schema)
