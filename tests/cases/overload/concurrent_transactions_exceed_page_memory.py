"""Uncommitted pages count toward no server-wide limit, so a migration of many tenants exhausts a server's memory.

Trigger: 30 tenants of one server each run one INSERT ... SELECT of 270 MB at the same time, an eighth of
--max-transaction-size. The script kills a server at 6,000 MiB, as the OOM killer would.

Expected: at most 640 MiB, plus --page-memory (1 GiB), plus three times the largest transaction, so about
2.5 GiB (docs/operations.md, Sizing); requests past that may wait or be refused.
Control: the same transactions, two at a time. Every transaction is rolled back, so the case needs no disk.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.processes import MemoryLimiter

CASES = [Case(bug=63)]

RESOURCES = Resources(seconds=70)

TENANT_COUNT = 30
MAX_EXPECTED_MIB = 640 + 1024 + 3 * 270
INSERT = "WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < 66000) INSERT INTO t SELECT zeroblob(4000) FROM c"
CHECK = "SELECT count(*) FROM t, (VALUES (1), (2), (3), (4), (5), (6), (7), (8), (9), (10)) WHERE length(body) > 0"


def run_transactions(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1)
    limiter, tenants = MemoryLimiter(cluster), [f"t{index}" for index in range(TENANT_COUNT)]
    for tenant in tenants:
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE t(body)")

    def run_transaction(tenant: str) -> str:
        try:
            cluster.execute_sql(tenant, "BEGIN IMMEDIATE", INSERT, CHECK, "ROLLBACK")
            return "ok"
        except RequestError as error:
            return error.code

    with ThreadPoolExecutor(2 if is_control else TENANT_COUNT) as pool:
        results = set(pool.map(run_transaction, tenants))
    if limiter.peak_mib["s1"] > MAX_EXPECTED_MIB:
        raise BugFound(
            f"expected at most {MAX_EXPECTED_MIB} MiB, got {limiter.peak_mib['s1']} (killed: {limiter.killed}); results {results}"
        )
    return f"peak MiB {limiter.peak_mib}; {results}"


run_case(run_transactions)
