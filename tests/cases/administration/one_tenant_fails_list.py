"""The list works, and claims nothing about a tenant whose owner is cut off or whose `replicated` group is lost.

`--control` omits both faults.
"""

import json
import time

from harness import BugFound, Case, run_case

CASES = [Case(bug=165)]


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, "--worker-threads", "2", "--wal-size", "8MiB")
    for tenant in ("app", "unopened"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
    cluster.call_admin("PATCH", "tenants/app", {"durability": "replicated"})
    group = cluster.wait_for_group("app")
    [outsider] = [server for server in servers if server not in group]
    cluster.execute_sql("app", "CREATE TABLE t (value)", via=outsider)
    time.sleep(2)

    def check_states():
        start = time.monotonic()
        result = cluster.run_cli("tenants", "--json", "--url", outsider.url, check=False)
        seconds = round(time.monotonic() - start, 1)
        states = result.stderr if result.returncode else [tenant["state"] for tenant in json.loads(result.stdout)]
        expected = ["complete" if is_control else "no_owner_reported", "no_owner_reported"]
        if states != expected:
            raise BugFound(f"expected {expected}; got {states}")
        output = cluster.run_cli("status", "--url", outsider.url).stdout
        if f"{expected.count('no_owner_reported')} with no owner reported" not in output:
            raise BugFound(f"expected a status that matches {expected}; got {output}")
        return seconds

    if not is_control:
        cluster.isolate_servers(outsider)
    partition_seconds = [check_states() for _ in range(2)]
    for server in [] if is_control else group:
        server.process.kill()
    return f"lists took {partition_seconds} s in the partition, and then {[check_states() for _ in range(4)]} s"


run_case(run_scenario)
