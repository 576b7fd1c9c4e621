"""A server takes a lost log record for the end of the log although later records exist, and seals over them.

Trigger: the store loses log records of a `bucket` tenant, all of them followed by intact records.
`--scenario` selects which:
  standby     one record, the first that a standby missed during a link cut of under 1.5 s; then both
              of its peers hang (default)
  window-end  the last two slots of the 16 that a cold open reads first
  after-seal  slots 2 and 3 of the epoch that follows a seal late in that window
In the last two, manifest writes fail for 2 s so that the tail is not compacted, and then all servers lose their disks.

Expected: an error that names the missing record, as docs/guarantees.md promises within 16 slots.
`--control` deletes nothing.
"""

import signal
import time

from harness import BugFound, Case, Cluster, RequestError, Server, run_case
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.processes import get_option
from support.sql import retry_sql, try_sql
from support.store import delete_object, list_log_keys

CASES = [
    Case(bug=11),
    Case(bug=11, flags="--scenario after-seal"),
    Case(bug=11, flags="--scenario window-end"),
]


def insert_rows(cluster: Cluster, row_count: int, via: Server) -> int:
    for _ in range(row_count):
        cluster.execute_sql("app", "INSERT INTO t(value) VALUES ('acknowledged')", via=via)
    return row_count


def check_lost_record(cluster: Cluster, is_control: bool) -> str:
    scenario = get_option("--scenario", "standby")
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(3, *SMALL_SERVER_FLAGS)
    owner, standby, witness = create_tenant(cluster, "app")
    row_count = insert_rows(cluster, 1, owner)
    if scenario == "standby":
        time.sleep(1)
        old_key_count = len(list_log_keys("app"))
        cluster.cut_link(owner, standby)
        cluster.cut_link(standby, owner)
        row_count += insert_rows(cluster, 6, owner)
        for server in (standby, owner, witness):
            server.process.send_signal(signal.SIGSTOP)
        keys = list_log_keys("app")[old_key_count:]
        lost_keys, reader = keys[:1], standby
    else:
        # A snapshot moves the manifest's floor to the end of the log.
        cluster.call_admin("POST", "tenants/app/snapshot")
        old_key_count = len(list_log_keys("app"))
        cluster.set_store_faults({"kind": "down", "key_contains": "app/manifest", "method": "PUT"})
        if scenario == "window-end":
            row_count += insert_rows(cluster, 20, owner)
        else:
            row_count += insert_rows(cluster, 11, owner)
            owner.stop_process()
            row_count += insert_rows(cluster, 8, standby)
        for server in servers:
            server.process.kill()
        for server in servers:
            server.stop_process(wipe_disk=True)
        cluster.set_store_faults()
        keys = list_log_keys("app")[old_key_count:]
        last_epoch = keys[-1].rsplit("-", 1)[0]
        lost_keys = keys[14:16] if scenario == "window-end" else [key for key in keys if last_epoch in key][2:4]
    if not is_control:
        for key in lost_keys:
            delete_object(key)
    if scenario == "standby":
        standby.process.send_signal(signal.SIGCONT)
    else:
        verification = cluster.run_cli("verify", "app", *cluster.store_flags, check=False)
        print(f"verify before any server starts: {verification.returncode} {verification.stderr.strip()[-200:]}")
        reader = cluster.start_servers(3, *SMALL_SERVER_FLAGS)[0]
    write_result = try_sql(cluster, "app", "INSERT INTO t(value) VALUES ('new')", via=reader)
    result = retry_sql(cluster, "app", "SELECT count(*) FROM t WHERE value = 'acknowledged'", via=reader, timeout=5)
    verification = cluster.run_cli("verify", "app", *cluster.store_flags, check=False)
    summary = (
        f"{row_count} rows acknowledged, slots {[key.rsplit('/', 1)[1] for key in lost_keys]} selected, "
        f"{len(keys) - keys.index(lost_keys[-1]) - 1} later records; the write returned {write_result}, the count "
        f"{result}; verify exits with {verification.returncode} {verification.stderr.strip()[-200:]}"
    )
    if result != [(row_count,)] and (is_control or not isinstance(result, RequestError)):
        raise BugFound(summary)
    return summary


run_case(check_lost_record)
