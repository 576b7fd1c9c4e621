"""One tenant's cached statements keep the server's SQLite heap full, so other tenants fail with SQLITE_NOMEM.

Trigger: with a read-only token, a client runs a few dozen SELECTs of under 1 kB, one after another, that
compile to large programs. They have all ended, and their streams are closed. The pooled connection
keeps their programs for as long as the tenant gets one request in 30 s. --max-sqlite-heap-size is lowered to
256 MiB, so that the case is fast.

Expected: with no request in progress, another tenant's queries work.
Control: the same statements, padded past 16 KiB, which are not cached.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case

CASES = [Case(bug=58)]

RESOURCES = Resources(seconds=90)

OBSERVATION_SECONDS = 75
SORT = "WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < 20000) SELECT count(DISTINCT printf('%0100d', x)) FROM c"


def build_statement(depth: int, number: int) -> str:
    tables = ", ".join(f"a{index} AS (SELECT x + x AS x FROM a{index - 1})" for index in range(1, depth))
    return f"WITH a0 AS (SELECT rootpage + {number} AS x FROM sqlite_schema), {tables} SELECT x FROM a{depth - 1}"


def fill_heap(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.enable_authentication()
    cluster.start_servers(1, "--worker-threads", 2, "--max-sqlite-heap-size", "256MiB")
    tokens = {}
    for tenant in ("acme", "bystander"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
        tokens[tenant] = cluster.run_cli("token", tenant, "--read-only", *cluster.auth_flags).stdout.strip()

    def run_query(tenant: str, sql: str) -> str:
        try:
            cluster.execute_sql(tenant, sql, token=tokens[tenant])
            return "ok"
        except RequestError as error:
            return str(error)

    padding, depth = f"/*{' ' * 17000}*/" * is_control, 18
    for number in range(60):
        depth -= run_query("acme", build_statement(depth, number).replace("WITH", f"WITH {padding}")) != "ok"
        if depth < 10:
            break
    results, started_at = set(), time.monotonic()
    while time.monotonic() - started_at < OBSERVATION_SECONDS and "ok" not in results:
        results.add(run_query("bystander", SORT))
        run_query("acme", "SELECT 1")
        time.sleep(5)
    if "ok" not in results:
        raise BugFound(
            f"expected a result; for {OBSERVATION_SECONDS} s on an idle server, every query of another tenant got {results}"
        )
    return str(results)


run_case(fill_heap)
