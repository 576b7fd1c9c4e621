"""After a `purge` of a reused name has failed, repeating it returns 404 and leaves the deleted tenant's objects.

Trigger: a tenant is deleted and its name is used again. The store refuses DELETE requests during `purge`, which
returns OUTCOME_UNKNOWN: "may be incomplete, and can be repeated". The store recovers, and `purge` is repeated.

Expected (docs/undo.md): the repeated `purge` returns when the deleted tenant's objects are gone.

`--control` does not use the name again.
"""

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.backup import SOURCE_BUCKET
from support.store import list_keys

CASES = [Case(bug=80)]

RESOURCES = Resources(seconds=50)


def run_purge_case(cluster: Cluster, is_control: bool) -> str:
    def request_purge() -> str:
        try:
            cluster.call_admin("POST", "tenants/acme/purge")
            return "ok"
        except RequestError as error:
            return error.code

    cluster.start_store("--no-fsync")
    cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(value)", "INSERT INTO t VALUES ('personal data')")
    cluster.call_admin("POST", "tenants/acme/compact")
    cluster.call_admin("DELETE", "tenants/acme")
    layer_keys = set(list_keys(SOURCE_BUCKET, "/acme/layers/"))
    if not is_control:
        cluster.call_admin("PUT", "tenants/acme")

    cluster.set_store_faults({"kind": "internal_error", "method": "DELETE"})
    assert request_purge() == "OUTCOME_UNKNOWN"
    cluster.set_store_faults()
    outcome = request_purge()
    remaining_keys = layer_keys & set(list_keys(SOURCE_BUCKET, "/acme/layers/"))
    if remaining_keys:
        raise BugFound(f"expected no layer after the repeated purge; got {outcome} and {sorted(remaining_keys)}")
    return f"the repeated purge returned {outcome} and removed every layer"


run_case(run_purge_case)
