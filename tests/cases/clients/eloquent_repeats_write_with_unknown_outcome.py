"""One `insert()` of Eloquent adds two rows and succeeds, if the connection is reset before its response.

Eloquent repeats any statement whose error contains "reset by peer". The C library put that text in the
`OUTCOME_UNKNOWN` of a write without a key, as with `--proxy` behind `pagefill proxy`. Every write now has a key, under
which the library repeats it. With `--unknown`, every later response is lost too, and Eloquent must not take the
`OUTCOME_UNKNOWN` for a lost connection. `--control` closes the connection without a reset. It needs `php-illuminate-database`.
"""

import contextlib
import os
import select
import socket
import struct
import subprocess
import sys
import threading

from harness import BINARY, BugFound, Case, Cluster, run_case, send_request, wait_until
from support.c_library import LIBRARY_PATH
from support.cluster import SERVER_FLAGS

CASES = [Case(bug=305), Case(bug=305, flags="--proxy"), Case(bug=305, flags="--proxy --unknown")]

BALANCER_ADDRESS = ("127.0.0.1", 7000)
MARKER = "invoice-17"
RECONNECTION_MARKER = "reconnected"
LOSES_ALL_RESPONSES = "--unknown" in sys.argv
PHP_PROGRAM = f"""
require 'Illuminate/Database/autoload.php';
$manager = new Illuminate\\Database\\Capsule\\Manager();
$manager->addConnection(['driver' => 'sqlite', 'database' => $argv[1]]);
$manager->getConnection()->setReconnector(function () use ($manager) {{
    echo '{RECONNECTION_MARKER} ';
    $manager->getDatabaseManager()->reconnect();
}});
try {{
    $manager->getConnection()->table('payments')->insert(['reference' => '{MARKER}']);
    echo 'success';
}} catch (Illuminate\\Database\\QueryException $error) {{
    echo $error->getMessage();
}}
"""


def start_balancer(target: tuple[str, int], sends_reset: bool) -> None:
    """Forward TCP to `target`, and end one connection in place of the response to the write."""
    listener, has_failed = socket.create_server(BALANCER_ADDRESS), threading.Event()

    def forward_bytes(client: socket.socket) -> None:
        with client, socket.create_connection(target) as server, contextlib.suppress(OSError):
            has_write = False
            while data := (source := select.select([client, server], [], [])[0][0]).recv(65536):
                has_write |= MARKER.encode() in data
                is_lost = LOSES_ALL_RESPONSES if has_failed.is_set() else has_write
                if is_lost and data.startswith(b"HTTP/1.1 200"):
                    has_failed.set()
                    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", sends_reset, 0))
                    return
                (server if source is client else client).sendall(data)

    def accept_connections() -> None:
        while True:
            threading.Thread(target=forward_bytes, args=[listener.accept()[0]], daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()


def check_row_count(cluster: Cluster, is_control: bool) -> str:
    uses_proxy = "--proxy" in sys.argv
    cluster.start_store()
    server = cluster.start_server("s1", *SERVER_FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE payments (reference)")
    if uses_proxy:
        cluster.start_process("proxy", [BINARY, "proxy", "--url", server.url])
        wait_until(lambda: send_request("GET", "http://127.0.0.1:8000/health"), "the proxy")
    start_balancer(("127.0.0.1", 8000) if uses_proxy else (server.host, 8080), sends_reset=not is_control)
    link_path = cluster.directory / "app.pagefill"
    link_path.write_text(
        "http://{}:{}/t/app/".format(*BALANCER_ADDRESS) + "?seeds_only=true&timeout=5s" * LOSES_ALL_RESPONSES
    )
    (cluster.directory / "libsqlite3.so.0").symlink_to(LIBRARY_PATH)
    environment = os.environ | {"LD_LIBRARY_PATH": str(cluster.directory)}
    outcome = subprocess.check_output(["php", "-r", PHP_PROGRAM, link_path], env=environment, text=True, timeout=90)
    [(row_count,)] = cluster.execute_sql("app", "SELECT count(*) FROM payments")
    if row_count != 1:
        raise BugFound(f"expected 1 row after one insert(), got {row_count}; the program saw {outcome!r}")
    if RECONNECTION_MARKER in outcome:
        raise BugFound(f"expected no repetition by Eloquent, but it reconnected; the program saw {outcome!r}")
    assert ("OUTCOME_UNKNOWN" in outcome) == LOSES_ALL_RESPONSES, outcome
    return f"the table has 1 row, and the program saw {outcome!r}"


run_case(check_row_count)
