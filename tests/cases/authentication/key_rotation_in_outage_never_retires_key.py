"""A key whose successor was loaded during a store outage is never recorded as retired.

Trigger: step 2 of the rotation (`key reload`) runs while the store is down. It exits with 1 ("there may be
others"), and `key list` shows that every server has both keys. The store returns, and steps 3 to 5 succeed.
A server that was stopped during the rotation then starts first, with its old key file.

Expected (docs/security.md: "Once no server that answers has loaded the old key, the bucket records it as
retired"): that server exits. `--sighup` reloads by SIGHUP instead. `--control` leaves the outage out.
"""

import shutil
import signal
import sys
import time

from harness import STORE_URL, BugFound, Case, Cluster, Resources, run_case, send_request, wait_until

CASES = [
    Case(bug=142),
    Case(bug=142, flags="--sighup"),
]

RESOURCES = Resources(seconds=100)

KEY_CHECK_INTERVAL_SECONDS = 30


def check_retirement(cluster: Cluster, is_control: bool) -> str:
    key_path = cluster.enable_authentication()
    old_key_path = shutil.copy(key_path, cluster.directory / "old.key")
    cluster.start_store("--no-fsync")
    *servers, stale_server = cluster.start_servers(3, "--worker-threads", 2)
    cluster.call_admin("PUT", "tenants/app")
    old_token = cluster.run_cli("token", "app", *cluster.auth_flags).stdout.strip()
    stale_server.stop_process(signal.SIGTERM)

    cluster.run_cli("key", "add", key_path)
    if not is_control:
        cluster.set_store_faults({"kind": "down"})
    if "--sighup" in sys.argv:
        for server in servers:
            server.process.send_signal(signal.SIGHUP)
        time.sleep(20)
    else:
        cluster.run_cli("key", "reload", "--url", servers[0].url, "--key-file", old_key_path, check=is_control)
    assert [len(status["key_ids"]) for status in cluster.call_admin("GET", "keys")] == [2, 2]
    cluster.set_store_faults()
    time.sleep(KEY_CHECK_INTERVAL_SECONDS + 5)

    cluster.run_cli("key", "retire", key_path)
    cluster.run_cli("key", "reload", "--url", servers[0].url, "--key-file", key_path)
    time.sleep(KEY_CHECK_INTERVAL_SECONDS + 5)
    _, record = send_request("GET", f"{STORE_URL}/pagefill/cluster/keys")
    for server in servers:
        server.stop_process(signal.SIGTERM)

    cluster.auth_flags = ["--key-file", str(old_key_path)]
    cluster.start_server(stale_server.node_id, wait=False)
    wait_until(
        lambda: not stale_server.is_running() or send_request("GET", f"{stale_server.url}/health")[0] == 200,
        "the start or exit of the server with the old key",
    )
    if not stale_server.is_running():
        assert "retired" in stale_server.log_path.read_text()
        return "the server with the retired key exited"
    cluster.execute_sql("app", "CREATE TABLE t(v)", via=stale_server, token=old_token)
    raise BugFound(
        "the last `key reload` exited with 0; expected the server with the old key to exit, but it started and "
        f"committed a write with a token of that key; cluster/keys is {record!r}"
    )


run_case(check_retirement)
