"""A deferred transaction that first reads a view of constants has no snapshot: it sees two states, and commits on a stale one.

Another client replaces the view `rate` and reprices `prices` in one transaction, between the first client's read and its
next statement. `--control` makes the view read a table.
"""

from harness import BugFound, Case, Cluster, run_case
from support.sql import run_pipeline

CASES = [Case(bug=127)]


def check_snapshot(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE prices (rate)", "INSERT INTO prices VALUES (0)")
    source = "prices LIMIT 1" if is_control else "(VALUES (1))"

    def set_rate(rate: int) -> None:
        view = f"CREATE VIEW rate AS WITH r (rate) AS (VALUES ({rate})) SELECT r.rate FROM r, {source}"
        cluster.execute_sql(
            "acme", "BEGIN", "DROP VIEW IF EXISTS rate", view, f"UPDATE prices SET rate = {rate}", "COMMIT"
        )

    failures = []
    set_rate(1)
    stream = cluster.open_stream("acme")
    first = stream.execute_sql("BEGIN", "SELECT rate FROM rate")
    set_rate(2)
    later = run_pipeline(stream, "SELECT rate FROM prices", "SELECT rate FROM rate", "COMMIT")[:2]
    if later != [first, first]:
        failures.append(f"one transaction read the rate {first} and then {later}")
    [(rate,)] = stream.execute_sql("BEGIN", "SELECT rate FROM rate")
    set_rate(3)
    results = run_pipeline(stream, f"INSERT INTO prices VALUES ({rate})", "COMMIT", close=True)
    rows = cluster.execute_sql("acme", "SELECT rate FROM prices")
    if rows != [(3,)]:
        failures.append(f"expected SQLITE_BUSY after a changed read; got {results} and the prices {rows}")
    if failures:
        raise BugFound("; ".join(failures))
    return f"{later} and {results}"


run_case(check_snapshot)
