"""A graceful restart abandons transactions over HTTP, each of which then holds the write lock for 5 s.

Four clients run transactions of 0.15 s through a server outside the tenant's group, or with `--owner` through
its owner, until a connection is refused. That server gets SIGTERM. A fifth client writes through another
server. With `--slow` each transaction takes 1.6 s. With `--readers`, another client of the stopping server runs
overlapping read transactions on another tenant. `--control` omits the signal.
"""

import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from harness import BugFound, Case, RequestError, run_case

CASES = [Case(bug=238), Case(bug=238, flags="--owner"), Case(bug=238, flags="--slow"), Case(bug=238, flags="--readers")]


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    group = cluster.wait_for_group("app")
    [router] = [server for server in cluster.servers.values() if server not in group]
    router = group[0] if "--owner" in sys.argv else router
    if "--readers" in sys.argv:
        cluster.call_admin("PUT", "tenants/other")
        cluster.execute_sql("other", "CREATE TABLE t (value)")
    statement_delay = 0.8 if "--slow" in sys.argv else 0.075
    deadline, errors = time.monotonic() + 14, []

    def run_transactions():
        while time.monotonic() < deadline:
            stream = cluster.open_stream("app", router)
            try:
                stream.execute_sql("BEGIN IMMEDIATE")
                for sql in ("INSERT INTO t VALUES (1)", "COMMIT"):
                    time.sleep(statement_delay)
                    stream.execute_sql(sql, close=sql == "COMMIT")
            except RequestError as error:
                if stream.baton or error.code != "TRANSPORT":
                    errors.append(f"transaction {error.code}")
                return

    def run_read_transactions():
        """Begin each transaction before the previous one ends, so that one is always between two requests."""
        previous = None
        while "--readers" in sys.argv and time.monotonic() < deadline:
            stream = cluster.open_stream("other", router)
            with suppress(RequestError):
                stream.execute_sql("BEGIN", "SELECT count(*) FROM t")
                if previous:
                    previous.execute_sql("COMMIT", close=True)
            previous = stream
            time.sleep(0.1)

    def measure_write():
        start = time.monotonic()
        try:
            cluster.execute_sql("app", "INSERT INTO t VALUES (2)", via=group[2])
        except RequestError as error:
            errors.append(f"write {error.code}")
        return time.monotonic() - start

    with ThreadPoolExecutor(64) as pool:
        clients, writes = [pool.submit(run_transactions) for _ in range(4)], []
        clients.append(pool.submit(run_read_transactions))
        time.sleep(2)
        if not is_control:
            router.process.terminate()
        while time.monotonic() < deadline:
            writes.append(pool.submit(measure_write))
            time.sleep(0.25)
    for client in clients:
        client.result()
    summary = f"{dict(Counter(errors))}, and writes of up to {max(write.result() for write in writes):.1f} s"
    if errors:
        raise BugFound(f"expected each open transaction to commit and no other write to fail; got {summary}")
    assert is_control or router.process.wait(60) == 0
    return summary


run_case(run_scenario)
