"""An unrelated commit must not fail the first write of a transaction that began with a plain BEGIN.

Trigger: the transaction first runs `CREATE TABLE IF NOT EXISTS` for a table that exists, or a SELECT that fails.
Another stream then inserts into an unrelated table. No fault is injected.
Expected: the transaction's INSERT succeeds, because its reads give the same results on the newest state.
Control: the transaction first runs a SELECT that succeeds.
"""

from contextlib import suppress

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.clients import create_tenant, start_cluster

CASES = [Case(bug=84)]

TRIGGER_STATEMENTS = ["CREATE TABLE IF NOT EXISTS orders (id)", "SELECT * FROM missing_table"]


def run_conflict_case(cluster: Cluster, is_control: bool) -> str:
    start_cluster(cluster)
    token = create_tenant(cluster, "acme")
    cluster.execute_sql("acme", "CREATE TABLE orders (id)", "CREATE TABLE visits (id)", token=token)
    error_codes = {}
    for sql in ["SELECT 1"] if is_control else TRIGGER_STATEMENTS:
        stream = cluster.open_stream("acme", token=token)
        stream.execute_sql("BEGIN", "SELECT count(*) FROM orders")
        with suppress(RequestError):
            stream.execute_sql(sql)
        cluster.execute_sql("acme", "INSERT INTO visits VALUES (1)", token=token)
        try:
            stream.execute_sql("INSERT INTO orders VALUES (1)", "COMMIT", close=True)
        except RequestError as error:
            error_codes[sql] = error.code
    if error_codes:
        raise BugFound(f"expected the INSERT to succeed after an unrelated commit, got {error_codes}")
    return "the transaction committed"


if __name__ == "__main__":
    run_case(run_conflict_case)
