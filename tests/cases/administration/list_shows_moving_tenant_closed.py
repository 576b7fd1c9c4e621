"""During a drain, the list shows busy `replicated` tenants as `closed`, with txid 0. No fault.

The status of each tenant, which is polled too, is never `closed`. `--control` omits the drain.
`--restart` kills the server and starts it again at once, so that the tenants fail over.
"""

import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, RequestError, run_case

CASES = [
    Case(bug=165),
    Case(bug=165, flags="--restart"),
]

FLAGS = ("--worker-threads", "2", "--wal-size", "8MiB")


def check_list(cluster, is_control):
    cluster.start_store("--no-fsync")
    router, *others = cluster.start_servers(5, *FLAGS)
    tenants = [f"app-{index}" for index in range(12)]
    for tenant in tenants:
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.call_admin("PATCH", f"tenants/{tenant}", {"durability": "replicated"})
        cluster.execute_sql(tenant, "CREATE TABLE t (value)")
        cluster.wait_for_group(tenant)
    stopped, observations = threading.Event(), []

    def poll_list():
        while not stopped.wait(0.02):
            statuses = cluster.call_admin("GET", "tenants", via=router)
            observations.append(
                "list closed" if any(status["state"] == "closed" for status in statuses) else "list open"
            )

    def use_tenant(tenant):
        while not stopped.wait(0.05):
            try:
                cluster.execute_sql(tenant, "INSERT INTO t VALUES (1)", via=router)
                state = cluster.call_admin("GET", f"tenants/{tenant}", via=router)["state"]
                observations.append("status closed" if state == "closed" else "status open")
            except RequestError as error:
                observations.append(error.code)

    with ThreadPoolExecutor(20) as pool:
        tasks = [pool.submit(poll_list) for _ in range(4)] + [pool.submit(use_tenant, tenant) for tenant in tenants]
        try:
            for server in others[:2]:
                time.sleep(2)
                if is_control:
                    continue
                if "--restart" in sys.argv:
                    server.stop_process()
                    cluster.start_server(server.node_id, *FLAGS)
                else:
                    cluster.run_cli("drain", server.node_id, "--url", router.url)
            time.sleep(3)
        finally:
            stopped.set()
    for task in tasks:
        task.result()
    counts = dict(Counter(observations))
    if "list closed" in counts:
        raise BugFound(f"expected no list with a closed tenant; got {counts}")
    return str(counts)


run_case(check_list)
