"""A new server starts beside a healthy 0.1.0 server that restarted during its probe, and breaks that server.

Trigger: the host of a 0.1.0 server reboots, so its address drops packets. A new server starts, and probes the
dead process for 48 s. The 0.1.0 server is back after 10 s, and serves writes.

Expected (docs/operations.md: "A newer server refuses to start while one is running on the bucket"): the new
server exits. `--control` restarts the 0.1.0 server before the new one starts.
"""

import subprocess
import time

from harness import BugFound, Case, Cluster, run_case, send_request, wait_until
from support.migration import OLD_BINARY
from support.sql import try_sql

CASES = [Case(bug=77)]

REBOOT_SECONDS = 10


def check_refusal(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    old_server = cluster.start_server("old", binary=OLD_BINARY)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(v)")
    old_server.stop_process()
    if not is_control:
        chain = f"chain output {{ type filter hook output priority 0; ip daddr {old_server.host} drop; }}"
        subprocess.run(["nft", "-f", "-"], input=f"table ip partition {{ {chain}; }}", text=True, check=True)
        cluster.start_server("new", wait=False)
        time.sleep(REBOOT_SECONDS)
        cluster.heal_links()
    cluster.start_server("old", binary=OLD_BINARY)
    cluster.execute_sql("app", "INSERT INTO t VALUES (1)", via=old_server)
    restarted_at = time.monotonic()
    if is_control:
        cluster.start_server("new", wait=False)
    new_server = cluster.servers["new"]
    wait_until(
        lambda: not new_server.is_running() or send_request("GET", f"{new_server.url}/health")[0] == 200,
        "the start or exit of the new server",
        timeout=120,
    )
    if not new_server.is_running():
        message = new_server.log_path.read_text()[-300:]
        assert "version 1" in message, message
        return message
    delay_seconds = time.monotonic() - restarted_at
    cluster.execute_sql("app", "INSERT INTO t VALUES (2)", via=new_server)
    result = try_sql(cluster, "app", "INSERT INTO t VALUES (3)", via=old_server)
    raise BugFound(
        f"expected the new server to exit, but it started {delay_seconds:.0f} s after the 0.1.0 server had "
        f"committed a write; that server's next write returned {result}"
    )


run_case(check_refusal)
