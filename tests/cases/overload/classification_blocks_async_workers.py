"""A few requests with one tenant's read-only token stop the servers that receive them, for every tenant.

Trigger: a pipeline of 4 MB stores a statement of 2 MB and refers to it 50,000 times by `sql_id`. `classify_requests`
lexes the text again for each reference, on an async worker thread and before any limit or timeout applies. Each server
gets one such request for each of its worker threads (`--worker-threads 1` here, at most 16 by default).
The clients disconnect after 2 s.

Expected: another tenant is answered within 30 s. The control refers to the statement once.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, Stream, run_case
from support.sql import CLOSE

CASES = [Case(bug=51)]

WORKER_COUNT = 1
STATEMENT = "SELECT 1 WHERE 0 IN (" + "1," * 1_000_000 + "1)"


def send_references(stream: Stream, reference_count: int) -> None:
    stream.timeout = 2
    store = {"type": "store_sql", "sql_id": 1, "sql": STATEMENT}
    try:
        stream.send_pipeline([store, *[{"type": "sequence", "sql_id": 1}] * reference_count, CLOSE])
    except RequestError:
        pass


def check_other_tenant(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    cluster.enable_authentication()
    servers = cluster.start_servers(3, "--worker-threads", WORKER_COUNT)
    for tenant in ("acme", "other"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
    read_token = cluster.run_cli("token", "acme", "--read-only", *cluster.auth_flags).stdout.strip()
    other_token = cluster.run_cli("token", "other", *cluster.auth_flags).stdout.strip()
    cluster.execute_sql("other", "CREATE TABLE events(id)", token=other_token)
    cluster.wait_for_group("other")
    with ThreadPoolExecutor(WORKER_COUNT * len(servers)) as executor:
        for server in servers * WORKER_COUNT:
            executor.submit(
                send_references, cluster.open_stream("acme", server, read_token), 1 if is_control else 50_000
            )
    started_at, errors = time.monotonic(), []
    while time.monotonic() - started_at < 60:
        stream = cluster.open_stream("other", servers[len(errors) % len(servers)], other_token)
        stream.timeout = 20
        try:
            stream.execute_sql("INSERT INTO events VALUES (1)", close=True)
            break
        except RequestError as error:
            errors.append(str(error)[:60])
    duration = time.monotonic() - started_at
    if duration > 30:
        raise BugFound(f"expected the other tenant to be served; its writes failed for {duration:.0f} s: {errors}")
    return f"the other tenant's write succeeded after {duration:.1f} s; errors: {errors}"


run_case(check_other_tenant)
