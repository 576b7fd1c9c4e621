"""A COMMIT reports success and applies nothing, or a corrupting part, after an earlier COMMIT got SQLITE_BUSY.

Trigger: a tenant is still filling. One closed pipeline holds two transactions. The first misses a page, so the
server releases the write lock while it waits. Another client takes the lock, keeps it for 13 s and rolls back.
The first COMMIT fails with SQLITE_BUSY after 8 s. As in SQLite the transaction stays open, and the second
COMMIT succeeds.

Expected: a COMMIT that returns success has applied all writes of its transaction, and the database is intact.
An error from the second COMMIT, with nothing applied, would also be correct.
Actual: it returns success, and no write is in the database.

`--large` makes the second transaction exceed SQLite's page cache. Only its spilled pages are then committed,
which leaves the database and its backup corrupt.
`--retry-commit` sends one transaction, as a batch whose last step repeats COMMIT if the first COMMIT failed.
`--control` lets the other client release the lock after 3 s.
"""

import sqlite3
import sys
import threading
import time

from harness import BugFound, Case, Cluster, run_case
from support.cluster import import_database
from support.sql import generate_series

CASES = [
    Case(bug=1),
    Case(bug=1, flags="--large"),
    Case(bug=1, flags="--retry-commit"),
]

ARCHIVED_ROW_COUNT = 10_000 if "--large" in sys.argv else 1
COUNT_QUERY = "SELECT sum(state = 'paid'), sum(state = 'archived') FROM orders NOT INDEXED"


def hold_write_lock(cluster: Cluster, duration: float) -> None:
    stream = cluster.open_stream("shop")
    stream.execute_sql("BEGIN IMMEDIATE")
    deadline = time.monotonic() + duration
    while time.monotonic() < deadline:
        stream.execute_sql("INSERT INTO jobs DEFAULT VALUES")
        time.sleep(0.5)
    stream.execute_sql("ROLLBACK", close=True)


def build_steps() -> list[dict]:
    pay = "UPDATE orders SET state = 'paid' WHERE customer = 15000"
    archive = f"UPDATE orders SET state = 'archived' WHERE id <= {ARCHIVED_ROW_COUNT}"
    if "--retry-commit" in sys.argv:
        statements = ["BEGIN", pay, archive, "COMMIT", "COMMIT"]
        conditions = [None, *({"type": "ok", "step": step} for step in range(3)), {"type": "error", "step": 3}]
    else:
        statements = ["BEGIN", pay, "COMMIT", "BEGIN", archive, "COMMIT"]
        conditions = [None] * len(statements)
    return [{"stmt": {"sql": sql}, "condition": condition} for sql, condition in zip(statements, conditions)]


def check_commit(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    import_database(
        cluster,
        "shop",
        "CREATE TABLE orders(id INTEGER PRIMARY KEY, customer INT, state TEXT, details BLOB)",
        "CREATE INDEX orders_by_state ON orders(state)",
        "CREATE TABLE jobs(id INTEGER PRIMARY KEY)",
        f"{generate_series(100_000)} INSERT INTO orders SELECT x, x % 20000, 'open', randomblob(1000) FROM series",
    )
    cluster.start_servers(3)
    cluster.execute_sql("shop", "INSERT INTO jobs DEFAULT VALUES")
    # This stands for a fill that takes longer than the case.
    cluster.call_admin("POST", "tenants/shop/fill/pause")

    other_client = threading.Timer(0.3, hold_write_lock, (cluster, 3 if is_control else 13))
    other_client.start()
    steps = build_steps()
    results = cluster.open_stream("shop").send_pipeline(
        [{"type": "batch", "batch": {"steps": steps}}, {"type": "close"}]
    )
    other_client.join()

    batch = results[0]["response"]["result"]
    outcomes = [
        "ok" if result else error["message"] if error else "skipped"
        for result, error in zip(batch["step_results"], batch["step_errors"])
    ]
    for step, outcome in zip(steps, outcomes):
        print(f"{step['stmt']['sql']} -> {outcome}")
    is_committed = next(outcome for outcome in reversed(outcomes) if outcome != "skipped") == "ok"
    counts = cluster.execute_sql("shop", COUNT_QUERY)[0]
    restored_path = cluster.directory / "restored.sqlite"
    cluster.run_cli("restore", "shop", restored_path, *cluster.store_flags)
    integrity = sqlite3.connect(restored_path).execute("PRAGMA integrity_check(2)").fetchall()

    summary = f"(paid, archived) = {counts}; integrity_check of the restored backup = {integrity}"
    if integrity != [("ok",)] or counts[1] != (ARCHIVED_ROW_COUNT if is_committed else 0):
        raise BugFound(f"last COMMIT succeeded = {is_committed}, for {ARCHIVED_ROW_COUNT} archived rows; {summary}")
    return summary


run_case(check_commit)
