"""A `SELECT` of an open transaction fails with `OUTCOME_UNKNOWN`, although it cannot have applied anything.

Expected: `UNAVAILABLE`.

The owner is paused before the query, and the store stalls, so no successor can start. `--control` has neither fault.
"""

import signal

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=168)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(4)
    cluster.call_admin("PUT", "tenants/shop")
    cluster.execute_sql("shop", "CREATE TABLE payments (id)")
    owner, _, witness = cluster.wait_for_group("shop")
    stream = cluster.open_stream("shop", witness)
    stream.execute_sql("BEGIN IMMEDIATE", "INSERT INTO payments VALUES (1)")
    if not is_control:
        cluster.set_store_faults({"kind": "stall"})
        owner.process.send_signal(signal.SIGSTOP)
    try:
        return f"the query returned {stream.execute_sql('SELECT * FROM payments')}"
    except RequestError as error:
        if error.code == "OUTCOME_UNKNOWN":
            raise BugFound(f"a SELECT got {error}") from error
        assert error.code in ("UNAVAILABLE", "STREAM_EXPIRED"), error
        return f"the query got {error}"


run_case(run_scenario)
