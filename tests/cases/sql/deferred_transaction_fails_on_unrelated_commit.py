"""A deferred transaction that goes on after a failed or no-op statement conflicts with any unrelated commit.

Trigger: BEGIN; a small read; a statement that fails (or, with `--no-op`, `CREATE TABLE IF NOT EXISTS` of an
existing table); another client commits to another table; the first write.
Expected (docs/sql.md, Transactions): the reads give the same results, so the write succeeds.
`--control` leaves the failing statement out.
"""

import sys

from harness import BugFound, Case, RequestError, run_case

CASES = [
    Case(bug=84),
    Case(bug=84, flags="--no-op"),
]


def check_transaction(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(1)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE orders (id)", "CREATE TABLE visits (id)")
    stream = cluster.open_stream("acme")
    stream.execute_sql("BEGIN", "SELECT count(*) FROM orders")
    if not is_control:
        sql = "CREATE TABLE IF NOT EXISTS orders (id)" if "--no-op" in sys.argv else "SELECT json('{')"
        stream.send_pipeline([{"type": "execute", "stmt": {"sql": sql}}])
    cluster.execute_sql("acme", "INSERT INTO visits VALUES (1)")
    try:
        stream.execute_sql("INSERT INTO orders VALUES (1)", "COMMIT", close=True)
    except RequestError as error:
        raise BugFound(f"expected the write to succeed after an unrelated commit, got {error}") from None
    return "the write succeeded"


run_case(check_transaction)
