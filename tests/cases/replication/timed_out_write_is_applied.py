"""A write with `Pagefill-Timeout-Ms` gets `UNAVAILABLE`, "nothing was applied", although it has committed.

The links between the servers have a round trip of `--round-trip-ms` (default 30). Those to the owner stall for about
as long as a takeover takes, so its responses reach the router just after the router has given up their attempts.
`--control` has the same delays and writes, and no stall.
"""

import itertools
import random
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, Resources, run_case
from support.cluster import SMALL_SERVER_FLAGS, create_tenant, wait_for_members
from support.http import Response, build_pipeline, send_http
from support.peer_relay import PeerRelay

CASES = [Case(bug=296, flags="--round-trip-ms 70")]
RESOURCES = Resources(seconds=110, cores=1)
ROUND_TRIP_MS = float(sys.argv[sys.argv.index("--round-trip-ms") + 1]) if "--round-trip-ms" in sys.argv else 30
SERVER_COUNT, WRITES_PER_TRIAL, MAX_SECONDS = 4, 100, 90


def check_outcomes(cluster: Cluster, is_control: bool) -> str:
    relay = PeerRelay(SERVER_COUNT, ROUND_TRIP_MS / 2000)
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    servers = [
        cluster.start_server(f"s{index}", *SMALL_SERVER_FLAGS, "--advertise", f"127.0.3.{index}:8081")
        for index in range(1, SERVER_COUNT + 1)
    ]
    wait_for_members(cluster, servers)
    create_tenant(cluster, "app")
    row_ids, codes, deadline = itertools.count(1), Counter(), time.monotonic() + MAX_SECONDS
    executor = ThreadPoolExecutor(WRITES_PER_TRIAL)
    for trial in range(1, 100):
        group = cluster.wait_for_group("app")
        router = next(server for server in servers if server not in group)
        cluster.execute_sql("app", "INSERT INTO t VALUES (NULL, 'route')", "DELETE FROM t", via=router)
        stall_seconds = random.uniform(0.04, 0.09) + random.uniform(3, 8) * ROUND_TRIP_MS / 1000
        stall_at = time.monotonic() + 0.05 + ROUND_TRIP_MS / 1000

        def insert_row(row_id: int) -> tuple[int, Response]:
            # The router waits 100 ms past the timeout, so it gives up shortly after the stall has ended.
            expires_at = stall_at + stall_seconds + random.uniform(0, 0.002 + ROUND_TRIP_MS / 1000) - 0.1
            headers = {"Pagefill-Timeout-Ms": str(max(1, round((expires_at - time.monotonic()) * 1000)))}
            body = build_pipeline(f"INSERT INTO t VALUES ({row_id}, 'paid')")
            return row_id, send_http("POST", f"{router.url}/t/app/v3/pipeline", body, headers=headers)

        responses = executor.map(insert_row, itertools.islice(row_ids, WRITES_PER_TRIAL))
        time.sleep(max(0, stall_at - time.monotonic()))
        if not is_control:
            relay.stall_server(group[0], stall_at + stall_seconds - time.monotonic())
        responses = dict(responses)
        codes.update(response.get_error_code() for response in responses.values())
        applied_ids = [row_id for (row_id,) in cluster.execute_sql("app", "SELECT id FROM t", via=router)]
        if "-v" in sys.argv:
            print(
                trial,
                round(stall_seconds, 3),
                len(applied_ids),
                Counter(r.text[:110] for r in responses.values() if r.status != 200),
                group[0].node_id,
                flush=True,
            )
        if denied := [id for id in applied_ids if responses[id].get_error_code() not in (None, "OUTCOME_UNKNOWN")]:
            raise BugFound(
                f"expected no row of a failed write, but {len(denied)} writes of trial {trial} are applied and got "
                f"{responses[denied[0]].text}"
            )
        if time.monotonic() > deadline:
            break
        time.sleep(0.5)
    return f"no failed write was applied in {trial} trials; outcomes: {dict(codes)}"


run_case(check_outcomes)
