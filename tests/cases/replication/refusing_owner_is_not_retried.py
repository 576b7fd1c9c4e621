"""A store outage includes a peer partition of 6 s. Reads fail up to 11 s after the partition has ended.

Expected (docs/guarantees.md, bug 258): a waiting request returns to the `replicated` owner once the group works.
By default the group members' outgoing connections are dropped. `--all` drops all peer traffic, and depends on timing.
`--control` omits the partition.
"""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, RequestError, run_case

CASES = [Case(bug=258)]


def start_partition(cluster, group):
    if "--all" in sys.argv:
        script = "table ip partition { chain output { type filter hook output priority 0; tcp dport 8081 drop; }; }"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
        return
    for source in group:
        for target in cluster.servers.values():
            if target is not source:
                cluster.cut_link(source, target)


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, "--worker-threads", "2", "--wal-size", "8MiB")
    cluster.call_admin("PUT", "tenants/app")
    cluster.call_admin("PATCH", "tenants/app", {"durability": "replicated"})
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    time.sleep(3)
    group = cluster.wait_for_group("app")
    cluster.set_store_faults({"kind": "internal_error"})

    def measure_request(sql, server):
        started_at, code = time.monotonic(), None
        try:
            cluster.execute_sql("app", sql, via=server)
        except RequestError as error:
            code = f"{sql.split()[0]} {error.code}"
        return started_at, time.monotonic(), code

    with ThreadPoolExecutor(250) as pool:
        requests = []
        for step in range(250):
            if step == 30 and not is_control:
                start_partition(cluster, group)
            elif step == 90:
                cluster.heal_links()
                healed_at = time.monotonic()
            sql = "SELECT count(*) FROM t" if step % 3 == 0 else "INSERT INTO t VALUES (1)"
            requests.append(pool.submit(measure_request, sql, servers[step % len(servers)]))
            time.sleep(0.1)
        cluster.set_store_faults()
    results = [request.result() for request in requests]
    results = [(round(start - healed_at, 1), round(end - healed_at, 1), code) for start, end, code in results]
    late_errors = [(start, end, code) for start, end, code in results if code and end > 3]
    recovered_at = min((end for start, end, code in results if start >= 0 and not code), default=None)
    is_cut_off = "giving up its tenants" in group[0].log_path.read_text()
    summary = f"new requests succeed {recovered_at} s after the partition; owner counted as cut off: {is_cut_off}"
    if late_errors:
        raise BugFound(
            f"expected no error over 3 s after the partition; got {len(late_errors)}, "
            f"the last (start, end, code) {max(late_errors, key=lambda result: result[1])}; {summary}"
        )
    return summary


run_case(run_scenario)
