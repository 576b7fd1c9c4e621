"""A read-only admin token reads a tenant's SQL, with its literal values, from the status and the list of tenants.

Trigger: a migration runs `CREATE TABLE ... AS SELECT ... WHERE email = '...'` while monitoring polls the status.

Expected (O10, S3): such a token can read no tenant, and `usage` shows it no statement, even with `?` for values.
`--control` runs the same query as an `INSERT`.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, run_case, send_request
from support.authentication import create_tenant, start_cluster

CASES = [Case(bug=359)]
VALUE = "customer-4711@example.com"
QUERY = (
    "WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 20000000) "
    f"SELECT count(*) FROM ids WHERE id != '{VALUE}'"
)


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    (server,) = start_cluster(cluster, 1)
    token = create_tenant(cluster, "acme")
    monitoring_token = cluster.run_cli("token", "--admin", "--read-only", *cluster.auth_flags).stdout.strip()
    sql = f"INSERT INTO t {QUERY}" if is_control else f"CREATE TABLE report AS {QUERY}"
    paths = set()
    with ThreadPoolExecutor(1) as executor:
        statement = executor.submit(cluster.execute_sql, "acme", sql, token=token)
        while not statement.done():
            for path in ("tenants/acme", "tenants", "usage?tenant=acme"):
                status, body = send_request("GET", f"{server.url}/admin/v1/{path}", token=monitoring_token)
                assert status == 200, body
                paths |= {path} if VALUE in json.dumps(body) else set()
            time.sleep(0.05)
        statement.result()
    if paths:
        raise BugFound(f"expected no value of the tenant for a read-only admin token; {sorted(paths)} had {VALUE!r}")
    return "no response had the value"


run_case(run_scenario)
