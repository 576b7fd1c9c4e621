"""A statement with very slow instructions overshoots its CPU quota, and its tenant is then refused for a long time.

By default each row takes some tens of milliseconds, and the client disconnects after 0.2 s. With `--batch` each
row is a statement, and the client waits. With `--few-instructions` one statement ends before its first progress
callback. `--control` has fast instructions.
"""

import contextlib
import sys
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case, wait_until
from support.cold_tenant import build_series
from support.processes import get_cpu_seconds, is_idle
from support.tenant import start_tenant_server, try_statement

CASES = [
    Case(bug=532, excluded="the CPU time of an instruction depends on the machine"),
    Case(bug=532, flags="--batch", excluded="the CPU time of an instruction depends on the machine"),
    Case(bug=532, flags="--few-instructions", expected_failure="expected a row after the statement, got OVERLOADED"),
]
RESOURCES = Resources(seconds=30, cores=1.5)
MAX_OVERSHOOT_ROW_COUNT, MAX_REFUSAL_SECONDS = 40, 3


def measure_refusal_seconds(cluster: Cluster) -> float:
    started_at = time.monotonic()
    wait_until(lambda: try_statement(cluster, "SELECT 1") == [(1,)], "an admitted statement")
    return time.monotonic() - started_at


def check_few_instructions(cluster: Cluster, is_control: bool) -> str:
    start_tenant_server(cluster)
    cluster.call_admin("PATCH", "tenants/app", {"cpu_quota": 0.01})
    cluster.execute_sql("app", "SELECT " + " + ".join([f"length(randomblob({7 if is_control else 7_000_000}))"] * 40))
    if (result := try_statement(cluster, "SELECT 1")) != [(1,)]:
        raise BugFound(f"expected a row after the statement, got {result}")
    return "the next statement was admitted"


def check_abandoned_statement(cluster: Cluster, is_control: bool) -> str:
    server = start_tenant_server(cluster)

    def measure_cpu_seconds(row_count: int, byte_count: int, timeout: float) -> float:
        stream, initial_cpu_seconds = cluster.open_stream("app"), get_cpu_seconds(server)
        stream.timeout = timeout
        with contextlib.suppress(RequestError):
            sql = f"{build_series(row_count)} SELECT sum(length(randomblob({byte_count} + i % 2))) FROM series"
            stream.execute_sql(sql, close=True)
        wait_until(lambda: is_idle(server), "an idle server")
        return get_cpu_seconds(server) - initial_cpu_seconds

    max_cpu_seconds = measure_cpu_seconds(MAX_OVERSHOOT_ROW_COUNT, 7_000_000, 60)
    cluster.call_admin("PATCH", "tenants/app", {"cpu_quota": 0.1})
    cpu_seconds = measure_cpu_seconds(10**9, 7 if is_control else 7_000_000, 0.2)
    summary = f"{cpu_seconds:.2f} s of CPU, and then a refusal for {measure_refusal_seconds(cluster):.1f} s"
    if cpu_seconds > max_cpu_seconds:
        raise BugFound(f"expected at most the {max_cpu_seconds:.2f} s of {MAX_OVERSHOOT_ROW_COUNT} rows, got {summary}")
    return summary


def check_batch(cluster: Cluster, is_control: bool) -> str:
    start_tenant_server(cluster)
    cluster.call_admin("PATCH", "tenants/app", {"cpu_quota": 0.1})
    byte_count = 7 if is_control else 7_000_000
    cluster.execute_sql("app", *(f"SELECT length(randomblob({byte_count + index}))" for index in range(80)))
    if (seconds := measure_refusal_seconds(cluster)) > MAX_REFUSAL_SECONDS:
        raise BugFound(f"expected a refusal for at most {MAX_REFUSAL_SECONDS} s after the batch, got {seconds:.1f} s")
    return f"the tenant was refused for {seconds:.1f} s"


if "--batch" in sys.argv:
    run_case(check_batch)
else:
    run_case(check_few_instructions if "--few-instructions" in sys.argv else check_abandoned_statement)
