"""An owner whose PUTs fail only below `layers/` keeps its tenant if all commits are small, and each write takes 15 s.

Trigger: that fault, and commits of 3 MB until the log's tail fills a quarter of `--page-memory`.
Expected: the tenant is passed on. `--control` fails all of that owner's PUTs for the tenant.
`--no-fault` sets no fault. `--replicated` sets that level.
"""

import sys
import time
from collections import Counter

from harness import BugFound, Case, RequestError, run_case

CASES = [Case(bug=261), Case(bug=261, flags="--replicated")]


COMMIT_COUNT, MAX_OUTAGE_SECONDS, SLOW_SECONDS, MAX_SLOW_COUNT = 30, 60, 14, 2


def check_failover(cluster, is_control):
    cluster.start_store("--no-fsync", "--first-byte-ms", "10-20")
    cluster.start_servers(4, "--worker-threads", "2", "--wal-size", "64MiB", "--page-memory", "256MiB")
    cluster.call_admin("PUT", "tenants/app")
    if "--replicated" in sys.argv:
        cluster.call_admin("PATCH", "tenants/app", {"durability": "replicated"})
    cluster.execute_sql("app", "CREATE TABLE files (id INTEGER PRIMARY KEY, body)")
    time.sleep(3)
    owner, _, witness = cluster.wait_for_group("app")
    prefix = "/app/" if is_control else "/app/layers/"
    if "--no-fault" not in sys.argv:
        cluster.set_store_faults({"kind": "down", "method": "PUT", "client": owner.node_id, "key_contains": prefix})
    errors, commit_count, slow_durations, committed_at = Counter(), 0, [], time.monotonic()
    while commit_count < COMMIT_COUNT and time.monotonic() < committed_at + MAX_OUTAGE_SECONDS:
        try:
            sql = f"REPLACE INTO files VALUES ({commit_count % 20}, randomblob(3000000))"
            cluster.execute_sql("app", sql, via=witness)
            if (duration := time.monotonic() - committed_at) > SLOW_SECONDS:
                slow_durations.append(round(duration, 1))
            if len(slow_durations) >= MAX_SLOW_COUNT:
                break
            commit_count, committed_at = commit_count + 1, time.monotonic()
        except RequestError as error:
            errors[str(error)[:110]] += 1
            time.sleep(0.2)
    final_owner = cluster.call_admin("GET", "tenants/app")["owner"]
    summary = f"{commit_count} commits, owner {owner.node_id} then {final_owner}, errors {errors.most_common(3)}"
    if commit_count < COMMIT_COUNT:
        raise BugFound(f"expected a failover; writes took {slow_durations} s after {summary}")
    return f"{summary}, slow writes {slow_durations}"


run_case(check_failover)
