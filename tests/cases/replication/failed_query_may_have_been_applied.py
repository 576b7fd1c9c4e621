"""A query whose owner dies gets `UNAVAILABLE` with the message that it may have been applied.

No server can take over, because the witness and the store are down too. Expected: the message does not contradict the
code. `--control` sends a write, which must get `OUTCOME_UNKNOWN` and that message.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, run_case, wait_until
from support.cluster import create_tenant, start_cluster
from support.processes import get_cpu_seconds
from support.sql import build_count_query

CASES = [Case(bug=550)]


def check_message(cluster: Cluster, is_control: bool) -> str:
    start_cluster(cluster, 3, "--statement-timeout", "5m")
    owner, standby, witness = create_tenant(cluster, "app")
    sql = f"{'INSERT INTO t(value)' * is_control} {build_count_query(10**12)}"
    # Only the owner can answer a stream that has state.
    stream = cluster.open_stream("app", via=standby)
    stream.execute_sql("CREATE TEMP TABLE report(id)")
    initial_cpu_seconds = get_cpu_seconds(owner)
    request = ThreadPoolExecutor().submit(stream.execute_sql, sql)
    wait_until(lambda: get_cpu_seconds(owner) > initial_cpu_seconds + 1, "a second of the statement's CPU time")
    cluster.set_store_faults({"kind": "down"})
    witness.stop_process()
    owner.stop_process()

    error = request.exception()
    assert isinstance(error, RequestError), error
    assert "the request's server failed" in str(error), error
    expected_code = "OUTCOME_UNKNOWN" if is_control else "UNAVAILABLE"
    if error.code != expected_code or ("applied" in str(error)) != is_control:
        raise BugFound(f"expected {expected_code} with a message that agrees with it, got {error}")
    return str(error)


run_case(check_message)
