"""A deferred transaction that has read no table gets SQLITE_BUSY after an unrelated commit.

The schema probe of bug 34 opens a snapshot of the main database for `SELECT randomblob(16)` and for writes to a
temporary table. SQLite and the previous release commit both transactions. `--control` leaves the other commit out.
"""

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=119)]

TRANSACTIONS = {
    "generated id": (["SELECT hex(randomblob(16))"], "INSERT INTO orders VALUES (1)"),
    "staging table": (
        ["CREATE TEMP TABLE staging (id)", "INSERT INTO staging VALUES (2)"],
        "INSERT INTO orders SELECT id FROM staging",
    ),
}


def check_transactions(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE orders (id)", "CREATE TABLE unrelated (id)")
    failures = {}
    for name, (preparation, write) in TRANSACTIONS.items():
        stream = cluster.open_stream("acme")
        stream.execute_sql("BEGIN", *preparation)
        if not is_control:
            cluster.execute_sql("acme", "INSERT INTO unrelated VALUES (1)")
        try:
            stream.execute_sql(write, "COMMIT", close=True)
        except RequestError as error:
            failures[name] = error.code
    if failures:
        raise BugFound(f"expected both transactions to commit, as they read no table of the database; got {failures}")
    return "both transactions committed"


run_case(check_transactions)
