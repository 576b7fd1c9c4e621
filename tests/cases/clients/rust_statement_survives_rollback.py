"""Rust `libsql`: a statement that is prepared before `transaction()` commits, although that rolls back.

Expected: no row, as on a file. A proxy compares the program's requests with those of a correct one, which runs the
statement on a second connection. `--control` prepares the statement on the transaction.
`--unprepared` runs it with `Connection::execute` during the transaction.
"""

import os
import sys
from pathlib import Path

from harness import BugFound, Case, Cluster, run_case
from support.clients import run_client, start_recording_proxy

CASES = [
    Case(bug=133, expected_failure=r"got \[\(1,\)\]; 3 requests equal a correct program's"),
    Case(bug=133, flags="--unprepared", expected_failure=r"after rollback\(\); got \[\(1,\)\]$"),
]


def check_rollback(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE entries (id)")
    proxy_url, requests = start_recording_proxy(server)

    def record_requests(target: str) -> list[object]:
        requests.clear()
        program = Path(os.environ["RUST_CLIENT"]).with_name("prepared_statement")
        run_client([str(program), target], DATABASE_URL=f"{proxy_url}/t/acme/")
        # Only the ROLLBACK has a baton, whose value is random.
        return [(*head, body) for *head, body in requests if b"ROLLBACK" not in body and b'"sql"' in body]

    target = "unprepared" if "--unprepared" in sys.argv else "connection"
    actual = record_requests("transaction" if is_control else target)
    if rows := cluster.execute_sql("acme", "SELECT * FROM entries"):
        if target == "unprepared":
            raise BugFound(f"expected no row after rollback(); got {rows}")
        relation = "equal" if actual == record_requests("other") else "differ from"
        raise BugFound(
            f"expected no row after rollback(); got {rows}; {len(actual)} requests {relation} a correct program's"
        )
    return "the INSERT was rolled back"


run_case(check_rollback)
