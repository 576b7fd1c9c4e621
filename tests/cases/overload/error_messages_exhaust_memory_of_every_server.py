"""A read-only pipeline of 50 kB exhausts the memory of the owner, and then of each server that retries it.

Trigger: 450 statements that each fail with a message of 16 MB ("bad JSON path: ..."). Error messages
do not count toward --max-response-size. The script kills a server at 6,000 MiB, as the OOM killer would.

Expected: RESPONSE_TOO_LARGE after 32 MiB (docs/sql.md, Limits), and bounded memory.
Control: the same 16 MB texts as result rows.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.processes import MemoryLimiter

CASES = [Case(bug=50)]

RESOURCES = Resources(seconds=100, cores=2)

LARGE_TEXT = "printf('%.*c', 16000000, 'x')"


def run_pipeline(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.enable_authentication()
    servers = cluster.start_servers(4, "--worker-threads", 2)
    limiter = MemoryLimiter(cluster)
    cluster.call_admin("PUT", "tenants/acme")
    token = cluster.run_cli("token", "acme", "--read-only", *cluster.auth_flags).stdout.strip()
    cluster.execute_sql("acme", "SELECT 1", token=token)
    group = cluster.wait_for_group("acme")
    stream = cluster.open_stream("acme", next(server for server in servers if server not in group), token)
    stream.timeout = 150
    sql = f"SELECT {LARGE_TEXT}" if is_control else f"SELECT json_extract('{{}}', {LARGE_TEXT})"
    try:
        result = str(stream.send_pipeline([{"type": "execute", "stmt": {"sql": sql}}] * 450 + [{"type": "close"}])[-2])[
            :120
        ]
    except RequestError as error:
        result = str(error)
    time.sleep(1)
    if limiter.killed:
        raise BugFound(f"expected bounded memory; {limiter.killed} passed 6,000 MiB; the client got {result}")
    return f"peak MiB {limiter.peak_mib}; {result}"


run_case(run_pipeline)
