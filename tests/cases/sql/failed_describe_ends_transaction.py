"""A `describe` that cannot read a page rolls the transaction back, and the later statements commit by themselves.

Trigger: an incomplete tenant has an R-Tree table. In an interactive transaction, after a first UPDATE, the client
describes a statement on that table while layer reads fail. Preparing connects the virtual table, which reads a missing
page. SQLite rolls back on the SQLITE_IOERR, and `describe` does not mark the transaction as aborted.

Expected: the stream ends or its transaction is aborted, and the sum of the balances stays 0.
The control sends the same statement with `execute`.
"""

import sqlite3
from contextlib import closing

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.sql import build_execute, decode_result

CASES = [Case(bug=16)]

DEBIT = "UPDATE accounts SET balance = balance - 10 WHERE id = 1"
INSERT_LOCATION = "INSERT INTO locations VALUES (NULL, 1, 2)"
CREDIT = "UPDATE accounts SET balance = balance + 10 WHERE id = 2"
FAULT = {"kind": "internal_error", "method": "GET", "key_contains": "/layers/"}
FILLER = (
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 10000) SELECT randomblob(1000) FROM n"
)


def run_transaction(cluster: Cluster, is_control: bool) -> list[object]:
    stream = cluster.open_stream("acme")
    stream.execute_sql("BEGIN IMMEDIATE", DEBIT)
    cluster.set_store_faults(FAULT)
    results = stream.send_pipeline(
        [build_execute(INSERT_LOCATION) if is_control else {"type": "describe", "sql": INSERT_LOCATION}]
    )
    cluster.set_store_faults()
    outcomes = [decode_result(result) or "ok" for result in results]
    for sql in (CREDIT, "ROLLBACK"):
        try:
            outcomes += [decode_result(result) or "ok" for result in stream.send_pipeline([build_execute(sql)])]
        except RequestError as error:
            if error.code != "STREAM_EXPIRED":
                raise
            outcomes.append(error.code)
    return outcomes


def check_atomicity(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    source_path = cluster.directory / "source.sqlite"
    with closing(sqlite3.connect(source_path)) as source:
        source.executescript(
            f"""CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INTEGER);
            INSERT INTO accounts VALUES (1, 0), (2, 0);
            CREATE TABLE first_filler AS {FILLER};
            CREATE VIRTUAL TABLE locations USING rtree(id, min_x, max_x);
            INSERT INTO locations SELECT rowid, rowid, rowid FROM first_filler;
            CREATE TABLE second_filler AS {FILLER};"""
        )
    cluster.run_cli("import", "acme", source_path, *cluster.store_flags)
    # The transaction is the tenant's first request, so the server opens the tenant from the bucket.
    cluster.start_servers(3)
    results = run_transaction(cluster, is_control)
    balances = cluster.execute_sql("acme", "SELECT balance FROM accounts ORDER BY id")
    if sum(balance for (balance,) in balances) != 0:
        raise BugFound(f"expected balances with sum 0, got {balances}; results after the debit: {results}")
    return f"balances {balances}; results after the debit: {results}"


run_case(check_atomicity)
