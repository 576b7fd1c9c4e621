"""After a failed BEGIN IMMEDIATE, the writes inside a SAVEPOINT commit while those outside it are refused.

Trigger: a stream has stored its statements, and sends `BEGIN IMMEDIATE; debit; SAVEPOINT; credit; RELEASE; COMMIT`
by `sql_id` in one pipeline. Another transaction holds the write lock for 18 s, so BEGIN fails with SQLITE_BUSY.

Expected: the debit and the credit both fail with TRANSACTION_ABORTED, and the balances stay 0 and 0.

`--control` leaves out SAVEPOINT and RELEASE.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, run_case
from support.sql import list_outcomes

CASES = [Case(bug=18)]

DEBIT = "UPDATE accounts SET balance = balance - 10 WHERE id = 1"
CREDIT = "UPDATE accounts SET balance = balance + 10 WHERE id = 2"


def run_savepoint_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE accounts(id, balance)", "INSERT INTO accounts VALUES (1, 0), (2, 0)")
    inner_statements = [CREDIT] if is_control else ["SAVEPOINT nested", CREDIT, "RELEASE nested"]
    statements = ["BEGIN IMMEDIATE", DEBIT, *inner_statements, "COMMIT"]
    stream = cluster.open_stream("acme")
    stream.send_pipeline([{"type": "store_sql", "sql_id": index, "sql": sql} for index, sql in enumerate(statements)])

    holder = cluster.open_stream("acme")
    holder.execute_sql("BEGIN IMMEDIATE")
    requests = [{"type": "execute", "stmt": {"sql_id": index}} for index in range(len(statements))]
    results = ThreadPoolExecutor().submit(stream.send_pipeline, requests)
    for _ in range(18):
        time.sleep(1)
        holder.execute_sql("SELECT 1")
    holder.execute_sql("ROLLBACK", close=True)

    outcomes = list_outcomes(results.result())
    balances = cluster.execute_sql("acme", "SELECT balance FROM accounts ORDER BY id")
    assert outcomes[0] == "SQLITE_BUSY", outcomes
    if balances != [(0,), (0,)]:
        raise BugFound(f"expected the balances 0 and 0; got {balances} after {outcomes}")
    return f"the results were {outcomes}"


run_case(run_savepoint_case)
