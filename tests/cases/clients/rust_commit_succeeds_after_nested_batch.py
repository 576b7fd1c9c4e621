"""Rust `libsql`: after a failed nested transactional batch, `commit()` returns Ok and half the transaction is lost.

Trigger: a transaction debits an account, calls `execute_transactional_batch`, which fails because transactions do not
nest, ignores that error, credits another account and commits.

Expected: `commit()` fails and the balances are 0 and 0, or it succeeds and they are -10 and 10.

`RUST_CLIENT` names the build of `rust/src/main.rs`.
`--control` ignores the error of a plain `execute_batch` instead.
"""

import json
import os
import subprocess

from harness import BugFound, Case, Cluster, run_case

CASES = [Case(bug=20)]


def run_nested_batch_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql(
        "acme",
        "CREATE TABLE audit(action)",
        "CREATE TABLE accounts(id, balance)",
        "INSERT INTO accounts VALUES (1, 0), (2, 0)",
    )
    variables = {"DATABASE_URL": f"{server.url}/t/acme/"} | ({"CONTROL": "1"} if is_control else {})
    output = subprocess.check_output([os.environ["RUST_CLIENT"]], env=os.environ | variables, timeout=60)
    results = json.loads(output)
    balances = cluster.execute_sql("acme", "SELECT balance FROM accounts ORDER BY id")
    expected = [(-10,), (10,)] if results["is_commit_ok"] else [(0,), (0,)]
    if balances != expected:
        raise BugFound(f"expected the balances {expected} after {results}; got {balances}")
    return f"{results} and {balances}"


run_case(run_nested_batch_case)
