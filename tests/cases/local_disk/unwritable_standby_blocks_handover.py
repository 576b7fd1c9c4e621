"""A tenant stays on an owner that cannot write the store, if its standby cannot either, although other servers can.

Trigger: the store stalls the PUTs of the owner and of the standby. The witness and a fourth server are healthy.
Expected (A20): the tenant moves after about 6 to 11 s. `--control` stalls the owner and the witness instead.
With `--replicated`, the tenant has that level. With `--denied`, the store answers 403 in place of stalling.
"""

import sys
import time

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=205)]

MAX_GAP = 40


def check_handover(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.call_admin(
        "PATCH", "tenants/acme", {"durability": "replicated" if "--replicated" in sys.argv else "bucket"}
    )
    cluster.execute_sql("acme", "CREATE TABLE entries (value)")
    owner, standby, witness = cluster.wait_for_group("acme")
    time.sleep(2)
    kind = "access_denied" if "--denied" in sys.argv else "stall"
    faulty, healthy = (witness, standby) if is_control else (standby, witness)
    cluster.set_store_faults(*({"kind": kind, "client": server.node_id, "method": "PUT"} for server in (owner, faulty)))
    committed_at, max_gap, commit_count, last_error = time.monotonic(), 0.0, 0, None
    while commit_count < 80:
        stream = cluster.open_stream("acme", healthy)
        stream.timeout = MAX_GAP
        try:
            stream.execute_sql("INSERT INTO entries VALUES (randomblob(100000))", close=True)
            max_gap, committed_at = max(max_gap, time.monotonic() - committed_at), time.monotonic()
            commit_count += 1
        except RequestError as error:
            last_error = error
            time.sleep(0.5)
        if time.monotonic() - committed_at > MAX_GAP:
            raise BugFound(f"expected a move within 11 s; got no commit for {MAX_GAP} s, last error {last_error}")
    return f"the longest time without a commit was {max_gap:.1f} s"


run_case(check_handover)
