"""An INSERT that passes the statement timeout returns SQLITE_INTERRUPT, although it has committed.

Trigger (default settings): an incomplete tenant has a table with 40 indexed columns of random defaults, and
the store takes 1.2 s for each read of a layer, so one autocommit INSERT waits for pages for over 30 s.
With `--cpu` there is no fault: the server has `--statement-timeout 200ms`, and the INSERT computes for longer.
Expected (docs/guarantees.md, docs/sql.md): a write that returns an error other than OUTCOME_UNKNOWN was not
applied, and one that times out is rolled back. `--control` leaves the store fast, or the timeout at 30 s.
"""

import sqlite3
import sys
import time

from harness import BugFound, Case, RequestError, Resources, run_case

CASES = [
    Case(bug=31),
    Case(bug=31, flags="--cpu"),
]

RESOURCES = Resources(seconds=60)

INDEX_COUNT, ROW_COUNT = 40, 40_000
IS_CPU_BOUND = "--cpu" in sys.argv


def build_database(path):
    columns = [f"key{index}" for index in range(INDEX_COUNT)]
    connection = sqlite3.connect(path)
    definitions = ", ".join(f"{column} DEFAULT (randomblob(24))" for column in columns)
    connection.execute(f"CREATE TABLE payments (id INTEGER PRIMARY KEY, amount, {definitions})")
    connection.executemany("INSERT INTO payments (amount) VALUES (?)", [(1,)] * (1 if IS_CPU_BOUND else ROW_COUNT))
    for column in columns:
        connection.execute(f"CREATE INDEX payments_{column} ON payments ({column})")
    connection.commit()
    connection.close()


def check_insert(cluster, is_control):
    cluster.start_store("--no-fsync")
    build_database(cluster.directory / "source.db")
    cluster.run_cli("import", "acme", cluster.directory / "source.db", *cluster.store_flags)
    flags = ["--statement-timeout", "200ms"] if IS_CPU_BOUND and not is_control else []
    cluster.start_servers(1, "--worker-threads", "2", "--fill-mb-per-s", "0.01", *flags)
    count_sql = "SELECT max(id) FROM payments"
    [(count_before,)] = cluster.execute_sql("acme", count_sql)
    cluster.call_admin("POST", "tenants/acme/fill/pause")
    amount = " + ".join(["length(hex(randomblob(5000000)))"] * 30) if IS_CPU_BOUND else "100"
    if not IS_CPU_BOUND and not is_control:
        cluster.set_store_faults({"kind": "slow", "delay_ms": 1200, "method": "GET", "key_contains": "/layers/"})
    stream, started_at = cluster.open_stream("acme"), time.monotonic()
    stream.timeout = 170
    try:
        stream.execute_sql(f"INSERT INTO payments (amount) VALUES ({amount})", close=True)
        error = None
    except RequestError as caught:
        error = caught
    seconds = time.monotonic() - started_at
    cluster.set_store_faults()
    [(count_after,)] = cluster.execute_sql("acme", count_sql)
    summary = f"the INSERT returned {str(error or 'success')!r} after {seconds:.1f} s, and added {count_after - count_before} row"
    if error and error.code not in ("OUTCOME_UNKNOWN", "TRANSPORT") and count_after != count_before:
        raise BugFound(f"expected a failed write to add no row, but {summary}")
    return summary


run_case(check_insert)
