"""A restore in place runs long after its command failed, and discards writes that were acknowledged since.

Trigger: the links from one server to a tenant's owner and standby drop packets, and so does the link from the
witness to the owner, over which the request would be relayed (bug 96). `restore-in-place` through that
server fails with OUTCOME_UNKNOWN. `restore-points` shows that no restore happened, and clients go on writing.
The links heal, TCP delivers the first attempt, and the owner executes it.

Expected (docs/undo.md: "After OUTCOME_UNKNOWN, restore-points shows whether it happened"): every row stays.
`--delete` sends a deletion instead, after which the tenant's status shows that it exists.
`--control` makes the same cut without the command.
"""

import subprocess
import sys
import time

from harness import FIRST_GROUP_ID, BugFound, Case, Cluster, RequestError, Resources, Server, run_case
from support.cluster import SERVER_FLAGS
from support.network import list_connection_ports
from support.sql import count_rows, insert_rows

CASES = [
    Case(bug=9),
    Case(bug=9, flags="--delete"),
]

RESOURCES = Resources(seconds=70)

OBSERVATION_SECONDS = 35


def build_cut_script(source: Server, targets: list[Server]) -> str:
    """Return nftables rules that drop the packets from `source` to `targets`, also those of closed sockets."""
    rules = []
    for target in targets:
        rules.append(f"meta skgid {FIRST_GROUP_ID + source.index} ip daddr {target.host} tcp dport 8081 drop")
        if ports := list_connection_ports(source, target):
            rules.append(f"ip daddr {target.host} tcp sport {{ {', '.join(ports)} }} tcp dport 8081 drop")
    return f"table ip partition {{ chain output {{ type filter hook output priority 0; {'; '.join(rules)}; }}; }}"


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, *SERVER_FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(v)")
    group = cluster.wait_for_group("app")
    owner, [router] = group[0], [server for server in servers if server not in group]
    insert_rows(cluster, "app", 1, router)
    txid = cluster.call_admin("GET", "tenants/app", via=owner)["txid"]
    insert_rows(cluster, "app", 4, router)

    script = build_cut_script(router, group[:2]) + "\n" + build_cut_script(group[2], [owner])
    # A router forwards a request without a lookup only within 300 ms of its last response from the owner.
    cluster.execute_sql("app", "SELECT 1", via=router)
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
    started_at, outcome = time.monotonic(), "no command"
    if is_control:
        time.sleep(30)
    else:
        try:
            if "--delete" in sys.argv:
                cluster.call_admin("DELETE", "tenants/app", via=router)
            else:
                cluster.call_admin("POST", "tenants/app/restore", {"txid": txid}, via=router)
            raise RuntimeError("the command succeeded in spite of the cut")
        except RequestError as error:
            outcome = error.code
    failed_at = time.monotonic()
    points = cluster.call_admin("GET", "tenants/app/restore-points", via=owner)["restore_points"]
    assert not any(point["restored_txid"] for point in points), points
    assert count_rows(cluster, "app", owner) == 5
    insert_rows(cluster, "app", 20, owner)
    cluster.heal_links()
    while time.monotonic() - failed_at < OBSERVATION_SECONDS:
        if (row_count := count_rows(cluster, "app", owner)) != 25:
            raise BugFound(
                f"the command returned {outcome} after {failed_at - started_at:.0f} s, restore-points and a read "
                f"showed no effect, and 20 more rows were acknowledged; {time.monotonic() - failed_at:.0f} s after "
                f"the error, expected 25 rows, got {row_count}"
            )
        time.sleep(0.5)
    return f"{outcome}; all 25 rows stayed"


run_case(run_scenario)
