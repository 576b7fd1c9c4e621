"""A script that grows the database before its schema change blocks reads that depend on the database size.

They fail after 15 s, with no fault. `--control` sends the same statements as separate requests.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, RequestError, Resources, run_case, send_request

CASES = [Case(bug=224)]

RESOURCES = Resources(cores=2)

STATEMENTS = [
    "INSERT INTO orders VALUES (zeroblob(100000))",
    "ALTER TABLE orders ADD COLUMN note",
    # Runs until the statement timeout.
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) INSERT INTO orders (total) SELECT max(i) FROM n",
]


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    [server] = cluster.start_servers(1, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE users (name)", "CREATE TABLE orders (total)")

    def run_migration():
        for sql in STATEMENTS if is_control else ["; ".join(STATEMENTS)]:
            cluster.open_stream("app").send_pipeline([{"type": "sequence", "sql": sql}, {"type": "close"}])

    def run_read(read):
        if read == "dump":
            status, _ = send_request("GET", f"{server.url}/t/app/dump")
            return "ok" if status == 200 else status
        try:
            cluster.execute_sql("app", read)
        except RequestError as error:
            return error.code
        return "ok"

    reads = ["SELECT * FROM users", "PRAGMA page_count", "PRAGMA data_version", "dump"]
    with ThreadPoolExecutor(1 + len(reads)) as executor:
        executor.submit(run_migration)
        time.sleep(3)
        outcomes = list(executor.map(run_read, reads))
    if set(outcomes) != {"ok"}:
        raise BugFound(f"expected {reads} to succeed, got {outcomes}")
    return str(outcomes)


run_case(run_scenario)
