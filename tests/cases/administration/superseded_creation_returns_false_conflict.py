"""A creation returns 409 TENANT_EXISTS, and the tenant does not exist.

Trigger: a second creation of the name reserves it while the first uploads. One flag selects the first operation:
create (the default), `--fork` or `--undelete`. The second is a `pagefill import` that is killed after its reservation.
With `--concurrent` there is no fault: two clients each create the tenant, 150 ms apart, accept 409 and send a query.

Expected (E4, E17, L1): TENANT_EXISTS means that the tenant exists, so a later query finds it.
`--control` starts no second creation, or with `--concurrent` starts it after the first has returned.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, Server, run_case
from support.migration import open_database, start_import
from support.sql import try_sql

CASES = [
    Case(bug=46),
    Case(bug=46, flags="--concurrent"),
]

TRIAL_COUNT = 10


def create_and_query(cluster: Cluster, tenant: str, server: Server, delay: float) -> tuple[str, object]:
    time.sleep(delay)
    try:
        cluster.call_admin("PUT", f"tenants/{tenant}", via=server)
        outcome = "created"
    except RequestError as error:
        outcome = error.code
    rows = try_sql(cluster, tenant, "SELECT 1", via=server)
    return outcome, getattr(rows, "code", rows)


def check_concurrent_creations(cluster: Cluster, servers: list[Server], is_control: bool) -> str:
    results = []
    for index in range(TRIAL_COUNT):
        with ThreadPoolExecutor(1 if is_control else 2) as executor:
            futures = [executor.submit(create_and_query, cluster, f"t{index}", servers[n], n * 0.15) for n in range(2)]
        results += [future.result() for future in futures]
    if count := results.count(("TENANT_EXISTS", "TENANT_NOT_FOUND")):
        raise BugFound(
            f"expected a tenant after TENANT_EXISTS; the next query gave TENANT_NOT_FOUND in {count} of {TRIAL_COUNT} trials"
        )
    return f"every query found its tenant in {TRIAL_COUNT} trials"


def run_first_creation(cluster: Cluster) -> str:
    if "--fork" in sys.argv:
        return cluster.run_cli("fork", "template", "acme", *cluster.store_flags, check=False).stderr.strip()
    try:
        cluster.call_admin(
            *(("POST", "tenants/acme/undelete") if "--undelete" in sys.argv else ("PUT", "tenants/acme"))
        )
        return "success"
    except RequestError as error:
        return error.code


def check_creation(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(2)
    if "--concurrent" in sys.argv:
        return check_concurrent_creations(cluster, servers, is_control)
    for tenant in ["template"] + ["acme"] * ("--undelete" in sys.argv):
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE t(id)")
    if "--undelete" in sys.argv:
        cluster.call_admin("DELETE", "tenants/acme")
    source_path = cluster.directory / "acme.db"
    open_database(source_path).execute("CREATE TABLE t(id)").connection.close()
    cluster.set_store_faults({"kind": "slow", "delay_ms": 4000, "key_contains": "/acme/boot", "method": "PUT"})
    first_creation = ThreadPoolExecutor().submit(run_first_creation, cluster)
    if not is_control:
        time.sleep(1.5)
        second_creation = start_import(cluster, "import", "acme", source_path)
        time.sleep(1.5)
        second_creation.kill()
    outcome = first_creation.result()
    cluster.set_store_faults()
    time.sleep(3)
    rows = try_sql(cluster, "acme", "SELECT 1")
    if "exists" in outcome.lower() and isinstance(rows, RequestError):
        raise BugFound(f"expected a tenant after {outcome!r}; a query 3 s later gives {rows}")
    return f"the first creation gave {outcome[-80:]!r}, and a query {rows}"


run_case(check_creation)
