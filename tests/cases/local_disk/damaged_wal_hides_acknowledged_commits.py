"""One damaged write-ahead log discards acknowledged `replicated` commits that two intact disks still hold.

Trigger: the owner and the standby are paused (SIGSTOP) with intact disks and memory. The witness is killed, and
restarts with a write-ahead log that lacks batches which it synced after its last mark. `--damage` selects how:
  rollback    the log directory is replaced by an earlier copy (default)
  bit-flip    one bit of the newest batch is inverted
  truncation  the log file loses the batches after the copy's length
With `--outage`, the store is down during the writes, so the mark is 20 s old instead of under 2 s.

Expected: every acknowledged row, or UNAVAILABLE until the owner or the standby answers.
`--control` leaves the log as it is.
"""

import shutil
import signal
import sys
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.processes import get_option
from support.sql import retry_sql

CASES = [
    Case(bug=6),
    Case(bug=6, flags="--damage bit-flip"),
    Case(bug=6, flags="--damage truncation"),
    Case(bug=6, flags="--outage"),
]

RESOURCES = Resources(seconds=70)

BLOCK_BYTES = 4096
COUNT_SQL = "SELECT count(*) FROM t"


def check_damaged_log(cluster: Cluster, is_control: bool) -> str:
    damage, has_outage = get_option("--damage", "rollback"), "--outage" in sys.argv
    cluster.start_store("--no-fsync")
    cluster.start_servers(5, *SMALL_SERVER_FLAGS, "--takeover-timeout", "3s")
    owner, standby, witness = create_tenant(cluster, "app", "replicated")
    time.sleep(5)
    # The first write after an idle period causes a mark at once, and the next mark follows 2 s later.
    cluster.execute_sql("app", "INSERT INTO t(value) VALUES (0)", via=owner)
    time.sleep(0.3)
    if has_outage:
        cluster.set_store_faults({"kind": "down"})
    wal_directory, copy_directory = witness.data_directory / "wal", cluster.directory / "wal-copy"
    shutil.copytree(wal_directory, copy_directory)
    row_count, deadline = 1, time.monotonic() + (20 if has_outage else 1)
    while time.monotonic() < deadline:
        cluster.execute_sql("app", "INSERT INTO t(value) VALUES (0)", via=owner)
        row_count += 1
        time.sleep(0.05)
    for server in (owner, standby):
        server.process.send_signal(signal.SIGSTOP)
    witness.stop_process()
    cluster.set_store_faults()

    active_path = max(wal_directory.iterdir(), key=lambda path: (path.stat().st_size, path.stat().st_mtime_ns))
    if is_control:
        pass
    elif damage == "rollback":
        shutil.rmtree(wal_directory)
        shutil.copytree(copy_directory, wal_directory)
    elif damage == "truncation":
        active_path.write_bytes(active_path.read_bytes()[: (copy_directory / active_path.name).stat().st_size])
    else:
        contents = bytearray(active_path.read_bytes())
        offsets = range(0, len(contents), BLOCK_BYTES)
        contents[max(offset for offset in offsets if contents[offset + 8 : offset + 12] == b"PFWL") + 60] ^= 1
        active_path.write_bytes(contents)

    cluster.start_server(witness.node_id, *SMALL_SERVER_FLAGS, "--takeover-timeout", "3s")
    paused_result = retry_sql(cluster, "app", COUNT_SQL, via=witness)
    for server in (owner, standby):
        server.process.send_signal(signal.SIGCONT)
    time.sleep(12)
    final_results = [retry_sql(cluster, "app", COUNT_SQL, via=server) for server in (owner, standby, witness)]
    log_lines = [line for server in cluster.servers.values() for line in server.log_path.read_text().splitlines()]
    warning_count = sum("write-ahead log is missing" in line or " ERROR " in line for line in log_lines)
    summary = (
        f"{row_count} rows acknowledged; read {paused_result} while two members were paused, and {final_results} "
        f"12 s after they resumed; {warning_count} errors or warnings of a damaged log"
    )
    is_stale = not isinstance(paused_result, RequestError) and paused_result != [(row_count,)]
    if is_stale or any(result != [(row_count,)] for result in final_results):
        raise BugFound(summary)
    return summary


run_case(check_damaged_log)
