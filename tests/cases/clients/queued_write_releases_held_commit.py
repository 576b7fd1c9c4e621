"""A graceful restart abandons deferred transactions if their queue for the write lock takes about 3 s.

This is `overlapping_transactions_disable_http_drain.py --clients 14`, and also counts the transactions that began
over 1 s after the signal. `--control` omits the signal. `--immediate` uses BEGIN IMMEDIATE, and passes.
"""

import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, RequestError, run_case
from support.clients import build_python_command, run_client

CASES = [Case(bug=238)]

CLIENT_SOURCE = """
import json, os, time
import libsql
connection, deadline = libsql.connect(os.environ["URL"]), time.monotonic() + 16
outcome, start_times = "finished", []
try:
    while time.monotonic() < deadline:
        step = "begin"
        start_times.append(time.monotonic())
        if os.environ["IS_IMMEDIATE"]:
            connection.execute("BEGIN IMMEDIATE")
        connection.execute("INSERT INTO t VALUES (1)")
        step = "commit"
        time.sleep(0.15)
        connection.commit()
except Exception as error:
    cause = next((text for text in ("OVERLOADED", "refused") if text in str(error)), error)
    outcome = f"{step} {cause}"
print(json.dumps([outcome, start_times[:-1] if outcome == "begin refused" else start_times]), flush=True)
os._exit(0)
"""


def run_scenario(cluster, is_control):
    client_count = int(sys.argv[sys.argv.index("--clients") + 1]) if "--clients" in sys.argv else 14
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, "--worker-threads", "2", "--wal-size", "8MiB")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    group = cluster.wait_for_group("app")
    [router] = [server for server in servers if server not in group]
    command, errors = build_python_command(cluster, CLIENT_SOURCE), Counter()
    variables = {"URL": f"{router.url}/t/app/", "IS_IMMEDIATE": "1" * ("--immediate" in sys.argv)}

    def measure_write():
        started_at = time.monotonic()
        try:
            cluster.execute_sql("app", "INSERT INTO t VALUES (2)", via=group[2])
        except RequestError as error:
            errors[error.code] += 1
        return time.monotonic() - started_at

    with ThreadPoolExecutor(64) as pool:
        clients, writes = [pool.submit(run_client, command, **variables) for _ in range(client_count)], []
        time.sleep(4)
        signalled_at = time.monotonic()
        if not is_control:
            router.process.terminate()
        for _ in range(48):
            writes.append(pool.submit(measure_write))
            time.sleep(0.25)
    outcomes = Counter(client.result()[0] for client in clients)
    late_count = sum(start > signalled_at + 1 for client in clients for start in client.result()[1])
    latency = max(write.result() for write in writes)
    summary = f"clients {dict(outcomes)}; other writes took up to {latency:.1f} s with errors {dict(errors)}"
    summary += f"; {late_count} transactions began over 1 s after the signal"
    if errors or set(outcomes) - {"finished", "begin refused"}:
        raise BugFound(f"expected each open transaction to commit and no other write to fail; got {summary}")
    return summary


run_case(run_scenario)
