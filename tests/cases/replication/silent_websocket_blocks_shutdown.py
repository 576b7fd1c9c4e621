"""One idle WebSocket whose client is paused keeps a server from stopping after SIGTERM.

The server runs until `--shutdown-timeout` (60 s) and exits with status 1, instead of closing the socket within 20 s.
The client is `@libsql/client`. `--control` leaves it running.
"""

import os
import signal
import subprocess
import time

from harness import BugFound, Case, Cluster, run_case
from support.cluster import SERVER_FLAGS, create_tenant

CASES = [Case(bug=395)]
CLIENT_PROGRAM = """
const client = require("@libsql/client").createClient({ url: process.argv[1] });
client.execute("SELECT count(*) FROM t").then(() => console.log("connected"));
setTimeout(() => process.exit(), 100000);
"""
MAX_SHUTDOWN_SECONDS = 30


def check_shutdown(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    cluster.start_servers(4, *SERVER_FLAGS)
    server, _, _ = create_tenant(cluster, "app")
    client = subprocess.Popen(
        ["node", "-e", CLIENT_PROGRAM, f"ws://{server.host}:8080/t/app/"],
        env=os.environ | {"NODE_PATH": os.environ["CLIENT_NODE_MODULES"]},
        stdout=subprocess.PIPE,
    )
    cluster.processes.append(client)
    assert client.stdout.readline() == b"connected\n"
    if not is_control:
        client.send_signal(signal.SIGSTOP)
    started_at = time.monotonic()
    server.stop_process(signal.SIGTERM)
    duration, status = time.monotonic() - started_at, server.process.returncode
    if duration > MAX_SHUTDOWN_SECONDS or status != 0:
        raise BugFound(
            f"expected exit status 0 within {MAX_SHUTDOWN_SECONDS} s of SIGTERM, got status {status} after "
            f"{duration:.1f} s: {server.log_path.read_text().splitlines()[-1]}"
        )
    return f"the server exited with status 0 after {duration:.1f} s"


run_case(check_shutdown)
