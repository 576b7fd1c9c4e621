"""One request without a token, whose body stalls, delays a shutdown by 60 s and makes it exit with status 1.

`--control` omits the header of the `libsql` packages.
"""

import signal
import socket
import time

from harness import BugFound, Case, Cluster, run_case
from support.clients import create_tenant, start_cluster

CASES = [Case(bug=268)]


def check_shutdown(cluster: Cluster, is_control: bool) -> str:
    start_cluster(cluster, "--worker-threads", "2", "--wal-size", "8MiB")
    token = create_tenant(cluster, "acme")
    cluster.execute_sql("acme", "CREATE TABLE t (x)", token=token)
    owner, standby = cluster.wait_for_group("acme")[:2]
    header = "" if is_control else "x-libsql-client-version: libsql-remote-0.9.30\r\n"
    connection = socket.create_connection((owner.host, 8080))
    connection.sendall(f"POST /t/acme/v3/pipeline HTTP/1.1\r\nHost: s\r\n{header}Content-Length: 100\r\n\r\n".encode())
    time.sleep(0.3)
    started_at = time.monotonic()
    owner.process.send_signal(signal.SIGTERM)
    time.sleep(3)
    cluster.execute_sql("acme", "INSERT INTO t VALUES (1)", token=token, via=standby)
    write_seconds = time.monotonic() - started_at - 3
    exit_status = owner.process.wait(90)
    exit_seconds = time.monotonic() - started_at
    summary = f"{exit_status=} {exit_seconds=:.1f} {write_seconds=:.1f}"
    if exit_status != 0 or exit_seconds > 10:
        raise BugFound(f"expected exit_status=0 within 10 s, got {summary}")
    return summary


run_case(check_shutdown)
