"""Measures which writes `pagefill fork --timestamp T` keeps, against the times at which a client sent and got them.

Trigger: one client inserts rows one after another for 6 s. The tenant is forked at 24 times within that period.
`--durability` selects the level. `--store-clock-offset N` shifts the store's `Date` header by N seconds, and T with it.

Expected: a fork holds every row that was acknowledged before T, and no row that was sent after T.
`--control` waits 600 ms between rows and picks each T in the middle of a pause.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from harness import BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.processes import get_option

CASES = [Case(bug=344)]

SAMPLE_COUNT = 24


def measure_restore_error(cluster: Cluster, is_control: bool) -> str:
    durability, clock_offset = get_option("--durability", "replicated"), int(get_option("--store-clock-offset", "0"))
    cluster.start_store("--no-fsync")
    if clock_offset:
        cluster.set_store_faults({"kind": "shift_date", "offset_s": clock_offset})
    cluster.start_servers(3, *SMALL_SERVER_FLAGS, "--takeover-timeout", "3s")
    owner = create_tenant(cluster, "app", durability)[0]
    time.sleep(0.5)
    writes, started_at = [], time.time()
    while time.time() < started_at + 6:
        sent_at = time.time()
        cluster.execute_sql("app", "INSERT INTO t(value) VALUES (0)", via=owner)
        writes.append((sent_at, time.time()))
        time.sleep(0.6 if is_control else 0.005)
    if is_control:
        targets = [acknowledged_at + 0.3 for _, acknowledged_at in writes[:-1]]
    else:
        targets = [started_at + 0.5 + 0.207 * index for index in range(SAMPLE_COUNT)]

    def measure_fork(index: int) -> tuple[float, float, int]:
        """Return the age at T of the first missing row, the lead of the last extra row, and the missing row count."""
        target = targets[index]
        timestamp = datetime.fromtimestamp(target + clock_offset, UTC).isoformat(timespec="milliseconds")
        timestamp = timestamp.replace("+00:00", "Z")
        cluster.run_cli("fork", "app", f"fork{index}", "--timestamp", timestamp, *cluster.store_flags)
        [(row_count,)] = cluster.execute_sql(f"fork{index}", "SELECT count(*) FROM t")
        missing_ages = [
            target - acknowledged_at for _, acknowledged_at in writes[row_count:] if acknowledged_at < target
        ]
        extra_leads = [sent_at - target for sent_at, _ in writes[:row_count] if sent_at > target]
        return max(missing_ages, default=0), max(extra_leads, default=0), len(missing_ages)

    with ThreadPoolExecutor(3) as executor:
        results = list(executor.map(measure_fork, range(len(targets))))
    missing_ages, extra_leads, missing_counts = zip(*results)
    summary = (
        f"{durability}, {len(writes)} rows, {len(results)} forks: {sum(age > 0.002 for age in missing_ages)} lack rows "
        f"acknowledged up to {max(missing_ages) * 1000:.0f} ms before T (up to {max(missing_counts)} rows), "
        f"{sum(lead > 0.002 for lead in extra_leads)} hold rows sent up to {max(extra_leads) * 1000:.0f} ms after T"
    )
    if max(missing_ages + extra_leads) > 0.002:
        raise BugFound(summary)
    return summary


run_case(measure_restore_error)
