"""A stall of 300 ms on the owner stops a `replicated` tenant for the rest of a store outage.

Trigger: the store has been down for 3 s, and the tenant works. The owner is paused for 300 ms while a write
arrives through the witness. All three servers are up afterwards.

Expected: reads and writes of local pages go on once the owner runs again (docs/guarantees.md, Durability
levels). `--control` leaves the pause out.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, Server, run_case
from support.cluster import create_replicated_tenant

CASES = [Case(bug=72)]


WRITE, READ = "INSERT INTO t VALUES (1)", "SELECT count(*) FROM t"


def run_outage(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(3, "--worker-threads", 2)
    owner, _, witness = create_replicated_tenant(cluster, "app", "CREATE TABLE t(v)")
    cluster.execute_sql("app", WRITE)
    cluster.call_admin("POST", "tenants/app/checkpoint")

    def try_statement(server: Server, sql: str) -> str:
        try:
            cluster.execute_sql("app", sql, via=server)
        except RequestError as error:
            return f"{sql.split()[0]} via {server.node_id}: {str(error)[:70]}"
        return "ok"

    cluster.set_store_faults({"kind": "down"})
    time.sleep(3)
    assert try_statement(witness, WRITE) == "ok"
    pool = ThreadPoolExecutor(7)
    if not is_control:
        owner.process.send_signal(signal.SIGSTOP)
    pool.submit(try_statement, witness, WRITE)
    time.sleep(0.3)
    owner.process.send_signal(signal.SIGCONT)
    time.sleep(10)
    futures = [pool.submit(try_statement, server, sql) for server in servers for sql in (READ, WRITE)]
    failures = [outcome for future in futures if (outcome := future.result()) != "ok"]
    if failures:
        raise BugFound(f"expected 6 successes 10 s after the stall; these failed: {failures}")
    return "3 reads and 3 writes succeeded"


run_case(run_outage)
