"""The first request of a tenant that was purged and created again reports a lost log record.

Three servers are paused for 2 s in turn, which leaves replicas without a role. All have resumed before
the deletions. `--control` omits the purge.
"""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, RequestError, Resources, run_case

CASES = [Case(bug=262)]

RESOURCES = Resources(cores=1)

FLAGS = ("--worker-threads", "2", "--wal-size", "8MiB")
TENANTS = [f"app-{index}" for index in range(100)]
STATEMENTS = ("CREATE TABLE IF NOT EXISTS t (value)", "INSERT INTO t VALUES (1)", "SELECT count(*) FROM t")


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync", "--first-byte-ms", "5-15")
    servers = cluster.start_servers(5, *FLAGS)
    pool, errors = ThreadPoolExecutor(50), []

    def create_tenant(tenant):
        cluster.call_admin("PUT", f"tenants/{tenant}")
        row_count = 0
        for server in random.sample(servers, len(servers)):
            try:
                rows = cluster.execute_sql(tenant, *STATEMENTS, via=server)
            except RequestError as error:
                errors.append((tenant, server.node_id, str(error)))
                continue
            row_count += 1
            if rows != [(row_count,)]:
                raise BugFound(f"expected {row_count} rows in {tenant}, got {rows}")

    def recreate_tenant(tenant):
        for server in servers:
            cluster.execute_sql(tenant, *STATEMENTS, via=server)
        cluster.call_admin("DELETE", f"tenants/{tenant}")
        if not is_control:
            cluster.call_admin("POST", f"tenants/{tenant}/purge")
        create_tenant(tenant)

    list(pool.map(create_tenant, TENANTS))
    assert not errors, errors
    for server in servers[2:]:
        server.process.send_signal(signal.SIGSTOP)
        list(pool.map(lambda tenant: cluster.execute_sql(tenant, *STATEMENTS), TENANTS))
        time.sleep(2)
        server.process.send_signal(signal.SIGCONT)
        time.sleep(1)
    list(pool.map(recreate_tenant, TENANTS))
    if errors:
        raise BugFound(f"expected no error; got {len(errors)}, the first of which is {errors[0]}")


run_case(run_scenario)
