"""One WebSocket message from a client without any token makes the server allocate about 2 GB.

Trigger: the first message of a WebSocket is a `hello` of 31 MB, within the 32 MiB limit, whose unknown field holds
nested arrays. It is parsed into a tree before the token is looked at. The tenant need not exist, and nothing limits
the number of such connections. The script sends one message to its own server and reads the peak resident size.

Expected (S16, O33): a client without a token costs little memory, as over HTTP, where the token is checked before
the body is read. `--control` sends the same bytes over HTTP.
"""

import re
from pathlib import Path

from harness import BugFound, Case, Cluster, RequestError, Server, run_case, send_request
from support.websocket import HranaSocket

CASES = [Case(bug=49)]

MESSAGE_BYTES = 31_000_000
MAX_GROWTH_MB = 300


def read_peak_memory_mb(server: Server) -> int:
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{server.process.pid}/status").read_text()).group(1)) // 1000


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.enable_authentication()
    (server,) = cluster.start_servers(1)
    element = b"[" * 50 + b"0" + b"]" * 50 + b","
    message = b'{"type":"hello","padding":[' + element * (MESSAGE_BYTES // len(element)) + b"0]}"
    before_mb = read_peak_memory_mb(server)
    try:
        if is_control:
            response = send_request("POST", f"{server.url}/t/nobody/v3/pipeline", message)
        else:
            response = HranaSocket(server, "nobody").exchange_message(message)
    except (RequestError, OSError, ValueError) as error:
        response = f"the connection was closed: {error!r}"
    after_mb = read_peak_memory_mb(server)
    summary = f"the peak resident size went from {before_mb} to {after_mb} MB; the response was {response}"
    if after_mb - before_mb > MAX_GROWTH_MB:
        raise BugFound(f"expected a growth under {MAX_GROWTH_MB} MB; {summary}")
    return summary


run_case(run_scenario)
