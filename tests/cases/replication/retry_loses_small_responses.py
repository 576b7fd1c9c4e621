"""Retried writes end in `OUTCOME_UNKNOWN` although their responses are below 16 KiB and within 2,048 ids.

Trigger: the owner is killed while 96 clients each have one `INSERT ... RETURNING` of about 12 kB in flight,
whose commits are on their way to the bucket. The server that forwarded them is paused for 3 s meanwhile.

Expected: every write succeeds, since its retry replays the recorded response (docs/guarantees.md, Retries).
`--control` returns about 1 kB from each.
"""

import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=86)]

CLIENT_COUNT = 96


def run_writes(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, "--worker-threads", 2)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(v)")
    group = cluster.wait_for_group("app")
    owner, router = group[0], next(server for server in servers if server not in group)
    sql = f"INSERT INTO t VALUES (hex(randomblob({500 if is_control else 6000}))) RETURNING v"

    def send_write(_: int) -> str:
        try:
            cluster.execute_sql("app", sql, via=router)
        except RequestError as error:
            return str(error)
        return "ok"

    cluster.set_store_faults({"kind": "slow", "delay_ms": 1500, "client": owner.node_id, "method": "PUT"})
    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        results = pool.map(send_write, range(CLIENT_COUNT))
        time.sleep(0.6)
        router.process.send_signal(signal.SIGSTOP)
        owner.stop_process()
        time.sleep(3)
        router.process.send_signal(signal.SIGCONT)
        outcomes = Counter(results)
    if outcomes["ok"] != CLIENT_COUNT:
        raise BugFound(f"expected {CLIENT_COUNT} successes, got {dict(outcomes)}")
    return str(dict(outcomes))


run_case(run_writes)
