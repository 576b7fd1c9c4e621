"""A server that cannot reach a tenant's owner and standby fails every write for as long as the cut lasts.

Trigger: one of 5 servers, outside the tenant's group, loses its links to the owner and the standby. It still reaches
the witness, the fifth server and the store, and they reach everyone. Its `/health` stays 200.

Expected (A2): the write is relayed, as it is through the standby when only the owner is unreachable.
`--control` cuts only the link to the owner.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, run_case, send_request

CASES = [Case(bug=96)]


def check_writes(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(5, "--takeover-timeout", "3s")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(value)")
    group = cluster.wait_for_group("app")
    router = next(server for server in servers if server not in group)
    cluster.execute_sql("app", "INSERT INTO t VALUES (0)", via=router)
    for member in group[: 1 if is_control else 2]:
        cluster.cut_link(router, member)
        cluster.cut_link(member, router)
    time.sleep(5)
    errors, started_at = [], time.monotonic()
    for value in range(3):
        try:
            cluster.execute_sql("app", f"INSERT INTO t VALUES ({value})", via=router)
        except RequestError as error:
            errors.append(str(error))
    duration = time.monotonic() - started_at
    cluster.execute_sql("app", "INSERT INTO t VALUES (9)", via=group[2])
    health_status = send_request("GET", f"{router.url}/health")[0]
    summary = f"{len(errors)} of 3 writes failed in {duration:.0f} s; /health is {health_status}; {errors[:1]}"
    if errors:
        raise BugFound(summary)
    return summary


run_case(check_writes)
