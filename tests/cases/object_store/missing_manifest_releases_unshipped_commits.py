"""A transient NoSuchKey for a manifest makes a restarted server discard acknowledged commits, or hang the tenant.

Trigger: the three servers of a `replicated` tenant crash. The owner returns with an empty disk, the standby stays
down, and the witness returns with its log. The store answers the first reads of the manifest with 404 NoSuchKey;
nginx produces that reply here. The witness takes the tenant for deleted, releases its unshipped entries, and then
donates an empty tail as if it were complete.

With `--intact-disks`, all three return with their disks, and the fault lasts 9 s. Each state machine enters an epoch
that the log never began, so that none can seal, and requests get no response.

Expected: every acknowledged row returns, or requests fail within 30 s. `--control` answers with 503. Needs nginx.
"""

import sys
import time

from harness import BugFound, Case, Cluster, RequestError, run_case, wait_until
from support.cluster import SERVER_FLAGS, create_replicated_tenant
from support.processes import kill_servers
from support.sql import count_rows, insert_rows
from support.store import start_proxy

CASES = [
    Case(bug=11),
    Case(bug=11, flags="--intact-disks"),
]

ERROR_DOCUMENT = '<?xml version="1.0"?><Error><Code>NoSuchKey</Code><Message>No such key</Message></Error>'


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    has_intact_disks = "--intact-disks" in sys.argv
    cluster.start_store("--no-fsync")
    flag_path, fault_log_path = cluster.directory / "manifest-is-missing", cluster.directory / "manifest-faults.log"
    reply = "503" if is_control else f"404 '{ERROR_DOCUMENT}'"
    start_proxy(
        cluster,
        f"location ~ /manifest$ {{ if (-f {flag_path}) {{ access_log {fault_log_path}; return {reply}; }} "
        "proxy_pass http://127.0.0.1:9000; }",
    )
    servers = cluster.start_servers(3, *SERVER_FLAGS)
    owner, _, witness = create_replicated_tenant(cluster, "app", "CREATE TABLE t(v)")
    cluster.call_admin("POST", "tenants/app/checkpoint")
    insert_rows(cluster, "app", 20, owner)
    kill_servers(servers)
    owner.stop_process(wipe_disk=not has_intact_disks)
    flag_path.touch()
    for server in servers if has_intact_disks else [owner, witness]:
        cluster.start_server(server.node_id, *SERVER_FLAGS)
    wait_until(lambda: fault_log_path.read_text(), "a read of the manifest")
    time.sleep(9 if has_intact_disks else 0)
    flag_path.unlink()
    time.sleep(10)
    result = count_rows(cluster, "app", witness)
    summary = f"after {len(fault_log_path.read_text().splitlines())} failed manifest reads, a read returned {result}"
    if isinstance(result, RequestError) and result.code == "TRANSPORT":
        probe_count = (cluster.directory / "nginx-access.log").read_text().count("/app/log/")
        kill_servers([owner])
        cluster.start_server(owner.node_id, *SERVER_FLAGS)
        raise BugFound(
            f"expected a response within 30 s; {summary} after 60 s, with {probe_count} requests for log records; "
            f"after a restart of {owner.node_id} it returns {count_rows(cluster, 'app', witness)}"
        )
    if isinstance(result, int) and result != 20:
        verification = cluster.run_cli("verify", "app", *cluster.store_flags, check=False)
        raise BugFound(f"expected 20 rows or an error; {summary}; verify exited with {verification.returncode}")
    return summary


run_case(run_scenario)
