"""A delayed attempt of an earlier level change overrides a later, acknowledged one.

Trigger: one link, from the server that takes the admin requests to the tenant's owner, drops packets for a few
seconds. Meanwhile an operator sets the level to `replicated`, and after that has succeeded, back to `bucket`.
Expected (docs/guarantees.md, Durability levels): the tenant stays at `bucket`, so that a later acknowledged
write survives the loss of every disk. `--control` makes the same calls without the cut.
"""

import time

from harness import BugFound, Case, RequestError, run_case
from support.network import cut_link_and_connections

CASES = [Case(bug=9)]


def check_level(cluster, is_control):
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE events (id INTEGER PRIMARY KEY)")
    group = cluster.wait_for_group("acme")
    owner, [router] = group[0], [server for server in servers if server not in group]
    cluster.execute_sql("acme", "INSERT INTO events VALUES (1)", via=router)
    if not is_control:
        # A router forwards a request without a lookup only within 300 ms of its last response from the owner.
        cut_link_and_connections(router, owner, lambda: cluster.execute_sql("acme", "SELECT 1", via=router))
    started_at = time.monotonic()
    for level in ("replicated", "bucket"):
        cluster.call_admin("PATCH", "tenants/acme", {"durability": level}, via=router)
        assert cluster.call_admin("GET", "tenants/acme", via=owner)["durability"] == level
        print(f"{time.monotonic() - started_at:.1f} s: PATCH to {level} succeeded")
    cluster.heal_links()
    for _ in range(60):
        time.sleep(0.25)
        level = cluster.call_admin("GET", "tenants/acme", via=owner)["durability"]
        if level != "bucket":
            break
    print(f"{time.monotonic() - started_at:.1f} s: the level is {level}")
    time.sleep(1)
    for row_id in range(2, 11):
        cluster.execute_sql("acme", f"INSERT INTO events VALUES ({row_id})", via=owner)
    for server in servers:
        server.process.kill()
    for server in servers:
        server.stop_process(wipe_disk=True)
    cluster.start_servers(4, "--worker-threads", "2")
    try:
        [(row_count,)] = cluster.execute_sql("acme", "SELECT count(*) FROM events")
    except RequestError as error:
        print(f"after the loss of every disk: {error}")
        cluster.call_admin("POST", "tenants/acme/accept-data-loss")
        [(row_count,)] = cluster.execute_sql("acme", "SELECT count(*) FROM events")
    if (level, row_count) != ("bucket", 10):
        raise BugFound(f"expected level bucket and 10 rows after the loss of every disk, got {level} and {row_count}")
    return "the level stayed at bucket, and all 10 rows survived"


run_case(check_level)
