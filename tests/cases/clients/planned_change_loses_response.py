"""A level change fails writes whose response exceeds 16 KiB with `OUTCOME_UNKNOWN`, without any fault.

Eight clients send an INSERT with a RETURNING row of 20 kB while `pagefill durability` alternates the level.
Expected: no failed request. `--control` changes no level. `--small` returns 2 kB. `--restart` instead restarts the
owner with SIGTERM, and sends requests only to the other servers.
"""

import collections
import signal
import sys
import threading
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case

CASES = [Case(bug=187)]

RESOURCES = Resources(seconds=50, cores=2)

CLIENT_COUNT = 8
DURATION_SECONDS = 40


def check_requests(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE entries (value)")
    sql = f"INSERT INTO entries VALUES (1) RETURNING hex(zeroblob({1000 if '--small' in sys.argv else 10000}))"
    outcomes: list[str] = []
    targets, stop = list(servers), threading.Event()

    def send_writes(index: int) -> None:
        while not stop.is_set():
            current_targets = list(targets)
            try:
                cluster.execute_sql("acme", sql, via=current_targets[index % len(current_targets)])
                outcomes.append("success")
            except RequestError as error:
                outcomes.append(str(error))

    threads = [threading.Thread(target=send_writes, args=(index,), daemon=True) for index in range(CLIENT_COUNT)]
    for thread in threads:
        thread.start()
    change_count, deadline = 0, time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        time.sleep(0.3)
        if is_control:
            continue
        if "--restart" in sys.argv:
            owner = cluster.wait_for_group("acme")[0]
            targets[:] = [server for server in servers if server is not owner]
            time.sleep(0.5)
            owner.stop_process(signal.SIGTERM)
            cluster.start_server(owner.node_id)
        else:
            cluster.run_cli("durability", "acme", ["replicated", "bucket"][change_count % 2], "--url", servers[0].url)
        change_count += 1
    stop.set()
    for thread in threads:
        thread.join()
    counts = dict(collections.Counter(outcomes))
    if set(counts) != {"success"}:
        raise BugFound(f"expected no failed request in {change_count} planned changes; got {counts}")
    return f"{change_count} changes, {counts}"


run_case(check_requests)
