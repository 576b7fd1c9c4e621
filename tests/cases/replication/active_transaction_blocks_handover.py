"""One write transaction that keeps sending statements blocks a restart, a drain, a restore in place and a deletion.

Trigger: a client has `BEGIN IMMEDIATE` open and sends an INSERT every 0.5 s, as a batch job may for 5 minutes. Then
the owner gets SIGTERM. `--drain`, `--restore` and `--delete` run those operations instead.

Expected (A29, O19, O27, U4): the transaction gets 5 s and then fails with STREAM_EXPIRED, and the operation succeeds.
`--control` opens a read transaction instead.
"""

import signal
import sys
import threading
import time

from harness import BugFound, Case, Cluster, RequestError, run_case, send_request

CASES = [
    Case(bug=94),
    Case(bug=94, flags="--drain"),
    Case(bug=94, flags="--restore"),
    Case(bug=94, flags="--delete"),
]


def check_handover(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, "--worker-threads", "2", "--takeover-timeout", "3s")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(value)")
    txid = cluster.call_admin("GET", "tenants/app")["txid"]
    cluster.execute_sql("app", "INSERT INTO t VALUES (0)")
    owner, _, router = cluster.wait_for_group("app")
    stream = cluster.open_stream("app", via=router)
    stream.execute_sql("BEGIN" if is_control else "BEGIN IMMEDIATE")
    endings: list[tuple[float, str]] = []

    def run_transaction() -> None:
        try:
            while True:
                stream.execute_sql("SELECT count(*) FROM t" if is_control else "INSERT INTO t VALUES (1)")
                time.sleep(0.5)
        except RequestError as error:
            endings.append((time.monotonic(), error.code))

    threading.Thread(target=run_transaction, daemon=True).start()
    time.sleep(1)
    operations = {
        "--drain": ("POST", f"nodes/{owner.node_id}/drain", None),
        "--restore": ("POST", "tenants/app/restore", {"txid": txid}),
        "--delete": ("DELETE", "tenants/app", None),
    }
    started_at = time.monotonic()
    if operation := next((operations[flag] for flag in operations if flag in sys.argv), None):
        method, path, body = operation
        status, response = send_request(method, f"{router.url}/admin/v1/{path}", body, timeout=150)
        has_failed, result = status >= 300, f"{method} {path} returned {status} {response}"
    else:
        owner.stop_process(signal.SIGTERM)
        has_failed, result = owner.process.returncode != 0, f"the owner exited with {owner.process.returncode}"
    duration = time.monotonic() - started_at
    time.sleep(2)
    ending = f"got {endings[0][1]} after {endings[0][0] - started_at:.0f} s" if endings else "is still open"
    summary = f"{result} after {duration:.0f} s; the transaction {ending}"
    if has_failed or duration > 20:
        raise BugFound(summary)
    return summary


run_case(check_handover)
