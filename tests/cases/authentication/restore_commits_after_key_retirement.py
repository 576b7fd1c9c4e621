"""A restore in place whose admin token was signed by a retired key replaces the tenant's state.

Trigger: step 5 of the key rotation ends while the restore reads old log records. docs/undo.md says that this can take
minutes; here the store delays the reads of those records. A client with the new key then commits a row.

Expected (crates/pagefill-server/README.md: "After a key is retired, running requests with its tokens commit nothing
more"): the restore fails, and the row stays. `--control` sends the restore after step 5. With `--forwarded`, a server
other than the owner receives it.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, run_case, send_request
from support.store import list_keys

CASES = [Case(bug=482), Case(bug=482, flags="--forwarded")]

DELAY_MS = 6000


def check_restore(cluster: Cluster, is_control: bool) -> str:
    key_path = cluster.enable_authentication()
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1", "--worker-threads", 2)
    admin_flags = ["--url", server.url, *cluster.auth_flags]
    cluster.call_admin("PUT", "tenants/app")
    cluster.run_cli("key", "add", key_path)
    cluster.run_cli("key", "reload", *admin_flags)
    token = cluster.run_cli("token", "app", *cluster.auth_flags).stdout.strip()
    cluster.execute_sql("app", "CREATE TABLE t(value)", token=token)
    txid = cluster.call_admin("GET", "tenants/app")["txid"]
    for _ in range(3):
        cluster.execute_sql("app", "INSERT INTO t VALUES ('before')", token=token)
    cluster.call_admin("POST", "tenants/app/compact")
    if "--forwarded" in sys.argv:
        server = cluster.start_server("s2", "--worker-threads", 2, "--rebalance-interval", "0s")
    old_record_key = list_keys("pagefill", "/app/log/")[1]
    cluster.set_store_faults({"kind": "slow", "method": "GET", "key_contains": old_record_key, "delay_ms": DELAY_MS})
    request = ("POST", f"{server.url}/admin/v1/tenants/app/restore", {"txid": txid}, cluster.admin_token)
    with ThreadPoolExecutor() as executor:
        restore = None if is_control else executor.submit(send_request, *request)
        time.sleep(1)
        cluster.run_cli("key", "retire", key_path)
        assert is_control or not restore.done(), "the restore ended before `key reload`; raise DELAY_MS"
        cluster.run_cli("key", "reload", *admin_flags)
        retired_at = time.monotonic()
        cluster.execute_sql("app", "INSERT INTO t VALUES ('after')", token=token)
        status, response = send_request(*request) if is_control else restore.result()
    delay_seconds = time.monotonic() - retired_at
    # A restore that runs on would commit once its delayed read ends.
    time.sleep(0 if is_control else max(0, 2 * DELAY_MS / 1000 + 2 - delay_seconds))
    if not cluster.execute_sql("app", "SELECT 1 FROM t WHERE value = 'after'", token=token):
        raise BugFound(
            f"expected an error, but the retired key's token removed the row that followed `key reload` "
            f"(status {status}, {delay_seconds:.0f} s later)"
        )
    assert response["code"] == ("AUTH_JWT_INVALID" if is_control else "OUTCOME_UNKNOWN"), response
    return f"the restore got status {status}, and the row is present"


run_case(check_restore)
