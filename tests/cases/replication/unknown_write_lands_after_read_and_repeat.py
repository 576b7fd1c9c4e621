"""A write that returned OUTCOME_UNKNOWN is applied seconds after a read has shown that it was not.

Trigger: the server that forwards an INSERT loses its peers and the store for about 22 s, and returns OUTCOME_UNKNOWN.
The client follows docs/guarantees.md ("Read before you repeat it") through the owner: it reads, finds no row,
and repeats the INSERT. Then the partition heals.
Expected: one row. `--control` cuts no link, so the read finds the row and nothing is repeated.
"""

import subprocess
import time

from harness import FIRST_GROUP_ID, BugFound, Case, RequestError, Resources, run_case
from support.network import list_connection_ports

CASES = [Case(bug=33)]

RESOURCES = Resources(seconds=80)

INSERT = "INSERT INTO payments VALUES ('order 1')"
COUNT = "SELECT count(*) FROM payments"


def check_repeat(cluster, is_control):
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE payments (reference)")
    group = cluster.wait_for_group("acme")
    owner, [router] = group[0], [server for server in servers if server not in group]
    cluster.execute_sql("acme", COUNT, via=router)
    ports = ", ".join(list_connection_ports(router, owner))
    rules = f"meta skgid {FIRST_GROUP_ID + router.index} tcp dport {{ 8081, 9000 }} drop; ip daddr {owner.host} tcp sport {{ {ports} }} tcp dport 8081 drop"
    # A router forwards a write without a lookup only within 300 ms of its last response from the owner.
    cluster.execute_sql("acme", COUNT, via=router)
    if not is_control:
        script = f"table ip partition {{ chain output {{ type filter hook output priority 0; {rules}; }}; }}"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
    started_at, outcome = time.monotonic(), "success"
    try:
        cluster.execute_sql("acme", INSERT, via=router)
    except RequestError as error:
        outcome = error.code
    failed_at = time.monotonic()
    time.sleep(2)
    [(first_count,)] = cluster.execute_sql("acme", COUNT, via=owner)
    if first_count == 0:
        cluster.execute_sql("acme", INSERT, via=owner)
    cluster.heal_links()
    while (row_count := cluster.execute_sql("acme", COUNT, via=owner)[0][0]) == 1 and time.monotonic() < failed_at + 45:
        time.sleep(0.25)
    summary = (
        f"the INSERT returned {outcome} after {failed_at - started_at:.0f} s, the read found {first_count} rows, "
        f"and {time.monotonic() - failed_at:.0f} s after that response the table has {row_count}"
    )
    if row_count != 1:
        raise BugFound(f"expected 1 row, but {summary}")
    return summary


run_case(check_repeat)
