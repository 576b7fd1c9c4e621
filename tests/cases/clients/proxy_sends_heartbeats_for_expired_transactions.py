"""`pagefill proxy` sends ten heartbeats a second for each abandoned transaction, long after the server has expired it.

100 clients begin a read transaction and never continue. The server expires each after 5 s. The case counts heartbeats
70 s later, after the proxy's own limit of 60 s. With `--early` it counts after 15 s, when only the server's
answer can have ended them. `--control` commits the transactions.
"""

import sys
import time

from harness import BugFound, Case, Cluster, Resources, Server, Stream, run_case, send_request
from support.proxy import start_proxy
from support.tenant import start_group

CASES = [Case(bug=384), Case(bug=384, flags="--early")]
RESOURCES = Resources(seconds=90)


def count_heartbeats(server: Server) -> float:
    lines = send_request("GET", f"{server.url}/metrics")[1].splitlines()
    return sum(float(line.split()[-1]) for line in lines if "heartbeat" in line and "_count" in line)


def check_heartbeats(cluster: Cluster, is_control: bool) -> str:
    servers = start_group(cluster)
    url = f"http://{start_proxy(cluster, servers[0].url)}/t/app"
    Stream(url).execute_sql("INSERT INTO t VALUES (1, 1)", close=True)
    for _ in range(100):
        stream = Stream(url)
        stream.execute_sql("BEGIN", "SELECT count(*) FROM t")
        if is_control:
            stream.execute_sql("COMMIT", close=True)
    delay_seconds = 15 if "--early" in sys.argv else 70
    time.sleep(delay_seconds)
    first_count = sum(map(count_heartbeats, servers))
    time.sleep(2)
    rate = (sum(map(count_heartbeats, servers)) - first_count) / 2
    if rate > 20:
        raise BugFound(f"expected no heartbeats {delay_seconds} s after the last request, got {rate:.0f} a second")
    return f"{rate:.0f} heartbeats a second"


run_case(check_heartbeats)
