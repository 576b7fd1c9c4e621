"""Four WebSocket messages from a client without any token exhaust a server's memory.

Trigger: four connections to a tenant name that does not exist. Each sends a `hello` of just under 32 MiB
with an unknown field of nested arrays. The server parses the message before it checks a token, into
a tree of about 70 times its size. The script kills a server at 6,000 MiB, as the OOM killer would.

Expected: `hello_error` (docs/security.md: only /health, the probes and static files need no token),
with bounded memory. Control: the unknown field is one string of the same size.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, run_case
from support.processes import MIB, MemoryLimiter
from support.websocket import HranaSocket

CASES = [Case(bug=49)]

CONNECTION_COUNT = 4


def send_messages(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.enable_authentication()
    (server,) = cluster.start_servers(1)
    limiter = MemoryLimiter(cluster)
    element, length = b"[" * 50 + b"0" + b"]" * 50 + b",", 32 * MIB - 100
    field = b'"' + b"x" * length + b'"' if is_control else b"[" + element * (length // len(element)) + b"0]"

    def send_hello(_: int) -> str:
        try:
            connection = HranaSocket(server, "no-such-tenant")
            connection.send_messages(b'{"type":"hello","extra":' + field + b"}")
            return connection.receive_frame()[1][:70].decode()
        except OSError as error:
            return repr(error)

    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        results = set(pool.map(send_hello, range(CONNECTION_COUNT)))
    if limiter.killed:
        raise BugFound(
            f"expected bounded memory; {CONNECTION_COUNT} messages without a token took the server past 6,000 MiB: {results}"
        )
    return f"peak MiB {limiter.peak_mib}; {results}"


run_case(send_messages)
