"""A deletion whose tombstone write fails is acknowledged, and takes effect for the operator only at the next sweep.

Promises: "`restore-points` lists all deleted tenants of a name" (docs/undo.md), and "Deleting a tenant revokes the tokens
issued until then" (docs/security.md), not later ones.

The store refuses writes of the tenant's manifest for 35 s. With `--control`, it has no fault.
"""

import time

from harness import BugFound, Case, RequestError, Resources, run_case

CASES = [Case(bug=174)]

RESOURCES = Resources(seconds=70)


def get_outcome(request):
    try:
        return request()
    except RequestError as error:
        return error.code


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.enable_authentication()
    cluster.start_servers(3)

    def issue_token():
        return cluster.run_cli("token", "shop", *cluster.auth_flags).stdout.strip()

    cluster.call_admin("PUT", "tenants/shop")
    cluster.execute_sql("shop", "CREATE TABLE orders (id)", token=issue_token())
    owner = cluster.wait_for_group("shop")[0]
    time.sleep(3)
    if not is_control:
        cluster.set_store_faults({"kind": "down", "method": "PUT", "key_contains": "shop/manifest"})
    outcome = get_outcome(lambda: cluster.call_admin("DELETE", "tenants/shop", via=owner))
    if outcome not in ([""] if is_control else ["", "OUTCOME_UNKNOWN"]):
        raise BugFound(f"the deletion returned {outcome!r}")
    time.sleep(25)
    cluster.set_store_faults()
    time.sleep(10)
    names = [tenant["name"] for tenant in cluster.call_admin("GET", "tenants")]
    deleted = get_outcome(lambda: cluster.call_admin("GET", "tenants/shop/restore-points")["deleted_tenants"])
    token = issue_token()
    cluster.call_admin("PUT", "tenants/shop")
    rows = get_outcome(lambda: cluster.execute_sql("shop", "SELECT 1", token=token))
    summary = (
        f"35 s after the deletion returned {outcome!r}, `tenants` listed {names} and `restore-points` returned {deleted}; "
        f"a token that was issued then got {rows} from the next tenant of the name"
    )
    if names or deleted == "TENANT_NOT_FOUND" or rows != [(1,)]:
        raise BugFound(summary)
    return summary


run_case(run_scenario)
