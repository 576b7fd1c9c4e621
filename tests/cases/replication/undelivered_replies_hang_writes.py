"""One peer connection drops large packets from the owner to a router, as on an ECMP path with a smaller MTU.

Acknowledgments and keepalive probes still pass. One query has a result of 20 kB; then a small write is repeated.
`--control` drops every packet in the same direction of the same connection, which is a larger fault.
"""

import re
import subprocess
import threading
import time
from contextlib import suppress

from harness import BugFound, Case, RequestError, Stream, run_case, send_request

CASES = [Case(bug=219)]

TIMEOUT = 60


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    group = owner, _, _ = cluster.wait_for_group("app")
    [router] = [server for server in servers if server not in group]
    # The large request identifies the data-lane connection by its byte count.
    cluster.execute_sql("app", "INSERT INTO t VALUES (randomblob(20000)) -- " + "x" * 1_000_000, via=router)
    listing = subprocess.check_output(["ss", "-HtnpiO", "dst", f"{owner.host}:8081"], text=True)
    lines = [line for line in listing.splitlines() if f"pid={router.process.pid}," in line]
    port = max(lines, key=lambda line: int(re.search(r"bytes_sent:(\d+)", line)[1])).split()[3].split(":")[1]
    size_filter = "" if is_control else "meta length > 1400"
    rule = f"ip saddr {owner.host} tcp sport 8081 tcp dport {port} {size_filter} drop"
    script = f"table ip partition {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def read_large_value():
        with suppress(RequestError):
            Stream(f"{router.url}/t/app", timeout=10).execute_sql("SELECT value FROM t", close=True)

    threading.Thread(target=read_large_value, daemon=True).start()
    time.sleep(0.5)
    started_at = time.monotonic()
    while time.monotonic() < started_at + TIMEOUT:
        with suppress(RequestError):
            Stream(f"{router.url}/t/app", timeout=20).execute_sql("INSERT INTO t VALUES (1)", close=True)
            return f"a small write was answered after {time.monotonic() - started_at:.1f} s"
    health = [send_request("GET", f"{server.url}/health")[0] for server in servers]
    raise BugFound(
        f"expected a new connection after about 6 s; a small write had no answer for {TIMEOUT} s; /health {health}"
    )


run_case(run_scenario)
