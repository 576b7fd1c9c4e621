"""Eloquent's `transaction()` succeeds, and only the statement after a lost nested transaction has committed.

A TCP relay resets connections while the nested transaction runs. The program catches that error, as it may with a
savepoint, and continues. Every later error quotes "reset by peer", so Eloquent forgets the transaction, reconnects
and repeats the next statement in autocommit mode. `--control` closes the connections without a reset.
"""

import contextlib
import select
import socket
import struct
import threading

from harness import BugFound, Case, Cluster, run_case
from support.c_library import ELOQUENT_PRELUDE, build_library_environment, create_link_file
from support.driver_programs import run_program
from support.tenant import start_tenant

CASES = [Case(bug=315)]

RELAY_ADDRESS = ("127.0.0.1", 7000)
MARKER = "audit-record"
PHP_PROGRAM = (
    ELOQUENT_PRELUDE
    + f"""
try {{
    $database->transaction(function ($database) {{
        $database->table('entries')->insert(['name' => 'debit']);
        try {{
            $database->transaction(fn () => $database->table('audit')->insert(['name' => '{MARKER}']));
        }} catch (PDOException $error) {{
            // The audit record is optional.
        }}
        $database->table('entries')->insert(['name' => 'credit']);
    }});
    echo json_encode('success');
}} catch (PDOException $error) {{
    echo json_encode($error->getMessage());
}}
"""
)


def start_relay(target: tuple[str, int], sends_reset: bool) -> None:
    """Forward TCP to `target`, and end each connection that carries the nested INSERT."""
    listener = socket.create_server(RELAY_ADDRESS)

    def forward_bytes(client: socket.socket) -> None:
        with client, socket.create_connection(target) as server, contextlib.suppress(OSError):
            while data := (source := select.select([client, server], [], [])[0][0]).recv(65536):
                if MARKER.encode() in data:
                    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", sends_reset, 0))
                    return
                (server if source is client else client).sendall(data)

    def accept_connections() -> None:
        while True:
            threading.Thread(target=forward_bytes, args=[listener.accept()[0]], daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()


def check_atomicity(cluster: Cluster, is_control: bool) -> str:
    start_tenant(cluster, "CREATE TABLE entries (name)", "CREATE TABLE audit (name)")
    start_relay((cluster.get_running_server().host, 8080), sends_reset=not is_control)
    link_path = create_link_file(cluster, "http://{}:{}/t/app/?seeds_only=true".format(*RELAY_ADDRESS))
    outcome = run_program(["php", "-r", PHP_PROGRAM, link_path], build_library_environment(cluster))
    names = [name for (name,) in cluster.execute_sql("app", "SELECT name FROM entries")]
    expected = ["debit", "credit"] if outcome == "success" else []
    if names != expected:
        raise BugFound(f"the program saw {outcome!r}; expected the rows {expected}, got {names}")
    return f"the rows are {names}, and the program saw {outcome!r}"


run_case(check_atomicity)
