"""Pipelines that refer many times to one stored SQL text block a server's I/O threads for hours.

Trigger: a read-only token, and as many requests as the server has worker threads (2 here; the default
is the cores, at most 16). Each stores one SELECT of 4 MB and executes it 100,000 times by `sql_id` (9 MB in
all). The server that receives it tokenizes the text once for each reference, on a worker thread, before
any admission or timeout applies. The clients disconnect after 5 s.

Expected: the requests end within their limits, and /health and other tenants are answered meanwhile.
Control: the stored text is short, and the 4 MB are in a second text that nothing refers to.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, run_case, send_request
from support.processes import get_cpu_seconds

CASES = [Case(bug=51)]

WORKER_COUNT = 2
OBSERVATION_SECONDS = 60


def send_pipelines(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.enable_authentication()
    server = cluster.start_servers(3, "--worker-threads", WORKER_COUNT)[0]
    tokens = {}
    for tenant in ("acme", "bystander"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
        tokens[tenant] = cluster.run_cli("token", tenant, "--read-only", *cluster.auth_flags).stdout.strip()
        cluster.execute_sql(tenant, "SELECT 1", token=tokens[tenant])
    texts = ["SELECT 1 IN (" + "1," * 2_000_000 + "1)", "SELECT 1"]
    requests = [{"type": "store_sql", "sql_id": sql_id, "sql": sql} for sql_id, sql in enumerate(texts)]
    requests += [{"type": "execute", "stmt": {"sql_id": int(is_control)}}] * 100_000 + [{"type": "close"}]

    def send_pipeline(_: int) -> None:
        try:
            send_request("POST", f"{server.url}/t/acme/v3/pipeline", {"requests": requests}, tokens["acme"], timeout=5)
        except RequestError:
            pass

    with ThreadPoolExecutor(WORKER_COUNT) as pool:
        list(pool.map(send_pipeline, range(WORKER_COUNT)))
    started_at = time.monotonic()
    while time.monotonic() - started_at < OBSERVATION_SECONDS:
        try:
            status, _ = send_request("GET", f"{server.url}/health", timeout=5)
            return f"/health: {status}; {cluster.execute_sql('bystander', 'SELECT 1', via=server, token=tokens['bystander'])}"
        except RequestError:
            pass
    raise BugFound(
        f"expected an answer; {OBSERVATION_SECONDS} s after the clients left, {server.node_id} answers no request, "
        f"not even /health, and has used {get_cpu_seconds(server):.0f} s of CPU"
    )


run_case(send_pipelines)
