"""During a store outage, all peer connections are reset for 1 s.

Expected (docs/guarantees.md): a `replicated` tenant's reads and writes go on, as all three servers are up.
`--owner` resets only the owner's connections. `--control` omits the resets.
With `--denied` the store answers with HTTP 403.
"""

import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import FIRST_GROUP_ID, BugFound, Case, RequestError, Resources, run_case, wait_until

CASES = [Case(bug=258), Case(bug=258, flags="--denied")]

RESOURCES = Resources(seconds=50)


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, "--worker-threads", "2", "--wal-size", "8MiB")
    cluster.call_admin("PUT", "tenants/app")
    cluster.call_admin("PATCH", "tenants/app", {"durability": "replicated"})
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    time.sleep(3)
    owner = cluster.wait_for_group("app")[0]
    cluster.set_store_faults({"kind": "access_denied" if "--denied" in sys.argv else "internal_error"})
    owner_matches = [f"ip daddr {owner.host}", f"meta skgid {FIRST_GROUP_ID + owner.index}"]
    matches = owner_matches if "--owner" in sys.argv else [""]
    rules = "".join(f"{match} tcp dport 8081 reject with tcp reset; " for match in matches)
    script = f"table ip partition {{ chain output {{ type filter hook output priority 0; {rules} }}; }}"

    def measure_request(sql, server):
        start, code = time.monotonic(), None
        try:
            cluster.execute_sql("app", sql, via=server)
        except RequestError as error:
            code = f"{sql.split()[0]} {error.code}"
        return time.monotonic() - start, code

    with ThreadPoolExecutor(300) as pool:
        requests = []
        for step in range(300):
            if step == 30 and not is_control:
                subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
            elif step == 40:
                cluster.heal_links()
            sql = "SELECT count(*) FROM t" if step % 3 == 0 else "INSERT INTO t VALUES (1)"
            requests.append(pool.submit(measure_request, sql, servers[step % len(servers)]))
            time.sleep(0.1)
        cluster.set_store_faults()
    results = [request.result() for request in requests]
    errors, max_seconds = Counter(code for _, code in results if code), max(seconds for seconds, _ in results)
    acknowledged_count = sum(step % 3 != 0 and code is None for step, (_, code) in enumerate(results))
    [(row_count,)] = wait_until(lambda: cluster.execute_sql("app", "SELECT count(*) FROM t"), "the final read")
    if not 0 <= row_count - acknowledged_count <= errors["INSERT OUTCOME_UNKNOWN"]:
        raise BugFound(f"expected {acknowledged_count} rows after {dict(errors)}; got {row_count}")
    summary = f"slowest request {max_seconds:.1f} s, errors {dict(errors)}"
    if errors or max_seconds > 6:
        raise BugFound(f"expected no error or long delay; got {summary}")
    return summary


run_case(run_scenario)
