"""One SELECT with a read-only token aborts the owner, and the router's retries abort every other server.

Trigger: `SELECT ? LIKE ?` with a pattern of 24,000 `%a` pairs (48,000 bytes; SQLite allows 50,000).
With `--cte`: 990 chained common table expressions with UNION (73 kB; SQLite allows 1,000 levels).
Stock SQLite answers both on a thread with the usual 8 MiB stack. Servers run SQL on 2 MiB stacks.

Expected: a result or an error for this statement, and all servers keep running.
Control: a pattern of 2,000 pairs, or 200 expressions.
"""

import sys
import time

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.processes import list_exited_servers

CASES = [
    Case(bug=48),
    Case(bug=48, flags="--cte"),
]

SERVER_COUNT = 6


def build_statement(is_control: bool) -> dict:
    if "--cte" in sys.argv:
        count = 200 if is_control else 990
        tables = [
            f"a{i} AS (SELECT x FROM a{i - 1} UNION SELECT 2 UNION SELECT 3 UNION SELECT 4)" for i in range(1, count)
        ]
        return {"sql": f"WITH a0 AS (SELECT 1 x), {', '.join(tables)} SELECT * FROM a{count - 1}"}
    count = 2000 if is_control else 24000
    return {"sql": "SELECT ? LIKE ?", "args": [{"type": "text", "value": text * count} for text in ("a", "%a")]}


def run_query(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.enable_authentication()
    servers = cluster.start_servers(SERVER_COUNT, "--worker-threads", 2)
    cluster.call_admin("PUT", "tenants/acme")
    token = cluster.run_cli("token", "acme", "--read-only", *cluster.auth_flags).stdout.strip()
    cluster.execute_sql("acme", "SELECT 1", token=token)
    group = cluster.wait_for_group("acme")
    router = next(server for server in servers if server not in group)
    requests = [{"type": "execute", "stmt": build_statement(is_control)}, {"type": "close"}]
    try:
        result = str(cluster.open_stream("acme", router, token).send_pipeline(requests)[0])[:100]
    except RequestError as error:
        result = str(error)
    time.sleep(1)
    if exited := list_exited_servers(cluster):
        count = sum("has overflowed its stack" in server.log_path.read_text() for server in servers)
        raise BugFound(
            f"expected {SERVER_COUNT} running servers; one read-only request ended {len(exited)} "
            f"({exited}), {count} with a stack overflow; the client got {result}"
        )
    return result


run_case(run_query)
