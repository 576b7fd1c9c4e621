"""One peer TCP connection stops delivering packets, as after the failure of one ECMP path or the loss of
one firewall state entry. Every other connection, and every new one, works.

Default: the data-lane connection from a router to the owner. `--owner`: those from the owner to its two peers.
`--sigterm`: the one from the owner to its standby, followed by SIGTERM of the owner.
`--control` drops all established connections between the same servers, which is a larger fault, and passes.
`--seconds N` sets the observation time.
"""

import itertools
import re
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, RequestError, Resources, Stream, run_case, send_request

CASES = [
    Case(bug=219),
    Case(bug=219, flags="--owner"),
    Case(bug=219, flags="--sigterm"),
]

RESOURCES = Resources(seconds=70)

DURATION = float(sys.argv[sys.argv.index("--seconds") + 1]) if "--seconds" in sys.argv else 50
MAX_GAP = 20


def list_source_ports(source, target):
    """Return the source ports of the connections from `source` to `target`, by descending bytes sent."""
    listing = subprocess.check_output(["ss", "-HtnpiO", "dst", f"{target.host}:8081"], text=True)
    lines = [line for line in listing.splitlines() if f"pid={source.process.pid}," in line]
    lines.sort(key=lambda line: -int(re.search(r"bytes_sent:(\d+)", line)[1]))
    assert len(lines) == 2, lines
    return [line.split()[3].split(":")[1] for line in lines]


def measure_longest_gap(server, sql):
    """Return the longest time without a success of `sql` through `server`, and the counts of outcomes."""
    times, outcomes = [time.monotonic()], Counter()
    while (remaining := times[0] + DURATION - time.monotonic()) > 0:
        try:
            Stream(f"{server.url}/t/app", timeout=remaining + 2).execute_sql(sql, close=True)
            times.append(time.monotonic())
            outcomes["ok"] += 1
        except RequestError as error:
            outcomes[str(error)[:90]] += 1
        time.sleep(0.2)
    times.append(time.monotonic())
    return round(max(end - start for start, end in itertools.pairwise(times)), 1), dict(outcomes)


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    group = owner, standby, witness = cluster.wait_for_group("app")
    [router] = [server for server in servers if server not in group]
    # The large request and commit identify the data-lane connections by their byte counts.
    cluster.execute_sql("app", "INSERT INTO t VALUES (randomblob(1000000)) -- " + "x" * 1_000_000, via=router)
    assert cluster.wait_for_group("app") == group
    pairs = [(router, owner)]
    if "--owner" in sys.argv:
        pairs = [(owner, standby), (owner, witness)]
    elif "--sigterm" in sys.argv:
        pairs = [(owner, standby)]
    rules = [
        f"ip daddr {target.host} tcp sport {port} tcp dport 8081 drop; "
        for source, target in pairs
        for port in list_source_ports(source, target)[: 2 if is_control else 1]
    ]
    script = f"table ip partition {{ chain input {{ type filter hook input priority 0; {''.join(rules)} }}; }}"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
    if "--sigterm" in sys.argv:
        owner.process.send_signal(signal.SIGTERM)
    statements = {"read": "SELECT count(*) FROM t", "write": "INSERT INTO t VALUES (1)"}
    with ThreadPoolExecutor(4) as executor:
        futures = {
            f"{kind} via {role}": executor.submit(measure_longest_gap, server, sql)
            for kind, sql in statements.items()
            for role, server in (("router", router), ("witness", witness))
        }
    results = {name: future.result() for name, future in futures.items()}
    if any(gap > MAX_GAP for gap, _ in results.values()):
        health = [
            send_request("GET", f"{server.url}/health")[0]
            for server in servers
            if server.is_running() and (server is not owner or "--sigterm" not in sys.argv)
        ]
        raise BugFound(
            f"expected recovery within {MAX_GAP} s; got (longest gap in s, outcomes) {results}; /health {health}"
        )
    return str(results)


run_case(run_scenario)
