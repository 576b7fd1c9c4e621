"""A graceful restart abandons short, deferred transactions on one tenant, and other writes fail.

Four clients (`--clients N`) run transactions of 0.15 s through a server outside the tenant's group, until
their first error. That server gets SIGTERM. Another client writes through another server. `--control` omits the signal.
`--immediate` uses BEGIN IMMEDIATE, as `restart_abandons_http_transactions.py` does. With 14 clients, the queue for the
write lock takes about 3 s.
"""

import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, RequestError, run_case

CASES = [Case(bug=238), Case(bug=238, flags="--clients 14")]


def run_transactions(cluster, router):
    """Return "finished", or the step and the cause of the first error."""
    deadline = time.monotonic() + 16
    try:
        while time.monotonic() < deadline:
            step, stream = "begin", cluster.open_stream("app", via=router)
            stream.execute_sql("BEGIN IMMEDIATE" if "--immediate" in sys.argv else "BEGIN")
            step = "insert"
            stream.execute_sql("INSERT INTO t VALUES (1)")
            step = "commit"
            time.sleep(0.15)
            stream.execute_sql("COMMIT", close=True)
    except RequestError as error:
        return f"{step} {'refused' if 'ConnectionRefusedError' in str(error) else error}"
    return "finished"


def run_scenario(cluster, is_control):
    client_count = int(sys.argv[sys.argv.index("--clients") + 1]) if "--clients" in sys.argv else 4
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, "--worker-threads", "2", "--wal-size", "8MiB")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    group = cluster.wait_for_group("app")
    [router] = [server for server in servers if server not in group]
    errors = Counter()

    def measure_write():
        started_at = time.monotonic()
        try:
            cluster.execute_sql("app", "INSERT INTO t VALUES (2)", via=group[2])
        except RequestError as error:
            errors[error.code] += 1
        return time.monotonic() - started_at

    with ThreadPoolExecutor(64) as pool:
        clients, writes = [pool.submit(run_transactions, cluster, router) for _ in range(client_count)], []
        time.sleep(4)
        if not is_control:
            router.process.terminate()
        for _ in range(48):
            writes.append(pool.submit(measure_write))
            time.sleep(0.25)
    outcomes = Counter(client.result() for client in clients)
    latency = max(write.result() for write in writes)
    summary = f"clients {dict(outcomes)}; other writes took up to {latency:.1f} s with errors {dict(errors)}"
    if errors or set(outcomes) - {"finished", "begin refused"}:
        raise BugFound(f"expected each open transaction to commit and no other write to fail; got {summary}")
    return summary


run_case(run_scenario)
