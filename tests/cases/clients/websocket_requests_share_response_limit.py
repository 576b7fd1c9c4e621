"""WebSocket requests that arrive together share one response limit, so valid ones get `RESPONSE_TOO_LARGE`.

Four queries of 18 MB each are sent on one stream without waiting; the limit is 32 MiB.
`--control` waits for each response.
"""

from harness import BugFound, Case, Cluster, run_case
from support.sql import generate_series
from support.tenant import start_group
from support.websocket import HranaSocket

CASES = [Case(bug=407)]
QUERY = f"{generate_series(9000)} SELECT hex(randomblob(1000)) FROM series"


def check_responses(cluster: Cluster, is_control: bool) -> str:
    owner, _, _ = start_group(cluster)
    socket = HranaSocket(owner, "app")
    socket.open_stream()
    statements = [QUERY] * 4
    results = [socket.execute_sql(sql)[0] for sql in statements] if is_control else socket.execute_sql(*statements)
    outcomes = [result if isinstance(result, str) else "ok" for result in results]
    if set(outcomes) != {"ok"}:
        raise BugFound(f"expected each request to succeed, got {outcomes}")
    return f"{len(outcomes)} requests succeeded"


run_case(check_responses)
