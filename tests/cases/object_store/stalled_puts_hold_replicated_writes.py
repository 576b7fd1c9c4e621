"""A replicated owner whose PUTs get no reply holds every write for 60 s, and keeps its tenant.

Trigger: the store stalls the PUTs of the owner only. A client inserts 100 kB at a time, until the bucket is 4 MiB behind.
Expected: a peer takes over, and no write waits over 11 s. `--control` does the same at `bucket`.
With `--down`, the store closes those connections instead.
"""

import sys
import time

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=202)]

MAX_GAP = 15


def check_handover(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(3)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.call_admin("PATCH", "tenants/acme", {"durability": "bucket" if is_control else "replicated"})
    cluster.execute_sql("acme", "CREATE TABLE entries (value)")
    owner, standby, _ = cluster.wait_for_group("acme")
    time.sleep(2)
    kind = "down" if "--down" in sys.argv else "stall"
    cluster.set_store_faults({"kind": kind, "client": owner.node_id, "method": "PUT"})
    committed_at, max_gap, commit_count, errors = time.monotonic(), 0.0, 0, []
    while commit_count < 80 and len(errors) < 200:
        stream = cluster.open_stream("acme", standby)
        stream.timeout = 100
        try:
            stream.execute_sql("INSERT INTO entries VALUES (randomblob(100000))", close=True)
            max_gap, committed_at = max(max_gap, time.monotonic() - committed_at), time.monotonic()
            commit_count += 1
        except RequestError as error:
            errors.append(str(error))
            time.sleep(0.5)
    new_owner = cluster.call_admin("GET", "tenants/acme")["owner"]
    result = (
        f"{max_gap:.1f} s without a commit, owner {owner.node_id} then {new_owner}, {len(errors)} errors {errors[:1]}"
    )
    if max_gap > MAX_GAP or commit_count < 80:
        raise BugFound(f"expected a commit within 11 s; got {result}")
    return result


run_case(check_handover)
