"""An owner that can open no connection, but still accepts them, keeps its tenant unavailable for good.

Trigger: the owner's connections to the store and to the other servers drop packets, as after a wrong egress
firewall rule. Connections to the owner work. The three other servers and the store are healthy.

Expected: a server that cannot reach the store passes its tenants on and fails `/health` after about 3 s
(docs/operations.md, Failures). This script allows 60 s.
`--control` drops only the connections to the store. `--replicated` sets that level.
"""

import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import FIRST_GROUP_ID, BugFound, Case, Cluster, RequestError, Stream, run_case, send_request

CASES = [
    Case(bug=65),
    Case(bug=65, flags="--replicated"),
]

FAULT_SECONDS = 60


def run_fault(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, "--worker-threads", 2, "--takeover-timeout", "500ms")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(v)")
    cluster.wait_for_group("app")
    if "--replicated" in sys.argv:
        cluster.call_admin("PATCH", "tenants/app", {"durability": "replicated"})
    owner = cluster.wait_for_group("app")[0]
    healthy = [server for server in servers if server is not owner]
    time.sleep(2)

    ports = "9000" if is_control else "9000, 8081"
    rule = f"meta skgid {FIRST_GROUP_ID + owner.index} tcp dport {{ {ports} }} drop"
    table = f"table ip partition {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    started_at, errors = time.monotonic(), Counter()

    def measure_outage(sql: str) -> float | None:
        """Return the seconds until `sql` succeeds through a healthy server."""
        time.sleep(2.5)
        while time.monotonic() - started_at < FAULT_SECONDS:
            server = healthy[errors.total() % len(healthy)]
            try:
                Stream(f"{server.url}/t/app", timeout=20).execute_sql(sql, close=True)
                return round(time.monotonic() - started_at, 1)
            except RequestError as error:
                errors[f"{sql.split()[0]} {error.code}"] += 1
        return None

    with ThreadPoolExecutor(2) as pool:
        write_seconds, read_seconds = pool.map(measure_outage, ["INSERT INTO t VALUES (1)", "SELECT count(*) FROM t"])
    summary = (
        f"first write after {write_seconds} s, first read after {read_seconds} s, errors {dict(errors)}; "
        f"/health of {owner.node_id} is {send_request('GET', f'{owner.url}/health')[0]}; "
        f"the owner is {cluster.call_admin('GET', 'tenants/app', via=healthy[0])['owner']}"
    )
    if write_seconds is None or read_seconds is None:
        raise BugFound(f"expected another owner within {FAULT_SECONDS} s; {summary}")
    return summary


run_case(run_fault)
