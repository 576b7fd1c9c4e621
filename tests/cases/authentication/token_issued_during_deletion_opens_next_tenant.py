"""A token that the admin API issues while its tenant is being deleted reads and writes the next tenant of that name.

Trigger: a backend requests a token for `acme` every 20 ms, as for its users' logins, and an operator deletes `acme`.
The backend stops at the deletion's response. A second later, `acme` is created again. No fault is injected.

Expected (S5): "Deleting a tenant also revokes its tokens, for every later tenant of that name."
With `--slow-manifest`, the tombstone takes 3 s. `--control` stops the requests before the deletion.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.authentication import create_tenant, issue_token, start_cluster

CASES = [Case(bug=350), Case(bug=350, flags="--slow-manifest")]
RESOURCES = Resources(seconds=80)
ROUND_COUNT = 5
REQUEST_INTERVAL_SECONDS = 0.02


def collect_tokens(cluster: Cluster, tenant: str, stop: threading.Event) -> list[str]:
    with ThreadPoolExecutor(8) as executor:
        futures = []
        while not stop.wait(REQUEST_INTERVAL_SECONDS):
            futures.append(executor.submit(issue_token, cluster, tenant))
    return [future.result() for future in futures if not future.exception()]


def read_with_old_tokens(cluster: Cluster, tenant: str, is_control: bool) -> list[object]:
    """Return the rows of the second tenant that each accepted token of the first one has read."""
    create_tenant(cluster, tenant)
    stop = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        collection = executor.submit(collect_tokens, cluster, tenant, stop)
        time.sleep(0.3)
        if is_control:
            stop.set()
            collection.result()
        if "--slow-manifest" in sys.argv:
            cluster.set_store_faults({"kind": "slow", "delay_ms": 3000, "method": "PUT", "key_contains": "/manifest"})
        cluster.call_admin("DELETE", f"tenants/{tenant}")
        cluster.set_store_faults()
        stop.set()
    old_tokens = collection.result()
    assert old_tokens, "no token was issued"
    time.sleep(1)
    new_token = create_tenant(cluster, tenant)
    cluster.execute_sql(tenant, "INSERT INTO t VALUES ('second tenant')", token=new_token)
    results = []
    for token in old_tokens:
        try:
            results.append(cluster.execute_sql(tenant, "UPDATE t SET value = value RETURNING value", token=token))
        except RequestError as error:
            assert error.code == "AUTH_JWT_INVALID", error
    return results


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    start_cluster(cluster, 3)
    results = [read_with_old_tokens(cluster, f"acme{index}", is_control) for index in range(ROUND_COUNT)]
    if any(results):
        raise BugFound(
            f"expected AUTH_JWT_INVALID for every token of the deleted tenant; accepted tokens in each round: "
            f"{list(map(len, results))}, with rows {next(filter(None, results))[0]}"
        )
    return "every token of the deleted tenants was refused"


run_case(run_scenario)
