"""A write that fails with SQLITE_INTERRUPT has been committed.

Trigger: an autocommit write passes the statement timeout after its last interrupt check. SQLite calls the progress
handler once more at `vdbe_return`, after OP_Halt has committed, and turns the result into SQLITE_INTERRUPT. That call
happens if the statement's step count crosses a multiple of 250 after the last check. For the wide row here it always
does; a cached statement with N such steps does so in N of 250 runs.

The INSERT is slow because it follows 16 references through missing pages while each read of a layer takes 4 s.
With `--function` there is no fault and no missing page: one slow LIKE passes `--statement-timeout 1s`.

Expected: a write that returns SQLITE_INTERRUPT was not applied (docs/guarantees.md; docs/sql.md: "A write that times
out ... rolls back its whole transaction"). In the control the statement is fast.
"""

import sys
import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.sql import run_pipeline

CASES = [
    Case(bug=31),
    Case(bug=31, flags="--function"),
]

RESOURCES = Resources(seconds=80)

COLUMN_COUNT = 260
CREATE_PAYMENTS = f"CREATE TABLE payments(amount, {', '.join(f'c{index}' for index in range(COLUMN_COUNT))})"
NODE_COUNT = 100_000


def prepare_slow_function(cluster: Cluster, is_control: bool) -> str:
    """Return an expression that takes several seconds of CPU time."""
    cluster.start_servers(3, "--statement-timeout", "1s")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", CREATE_PAYMENTS)
    size = 10 if is_control else 400_000
    return f"hex(zeroblob({size})) LIKE '%' || hex(zeroblob(950)) || '1'"


def prepare_slow_store(cluster: Cluster, is_control: bool) -> str:
    """Return an expression that waits for one missing page after another."""
    servers = cluster.start_servers(3)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql(
        "acme",
        CREATE_PAYMENTS,
        "CREATE TABLE nodes(id INTEGER PRIMARY KEY, parent_id INTEGER, body BLOB)",
        f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {NODE_COUNT}) "
        f"INSERT INTO nodes SELECT i, (i + 5903) % {NODE_COUNT} + 1, randomblob(900) FROM n",
    )
    cluster.call_admin("POST", "tenants/acme/snapshot")
    for server in servers:
        server.stop_process(wipe_disk=True)
    # A slow fill keeps this small tenant incomplete, as a large one is for hours.
    cluster.start_servers(3, "--fill-mb-per-s", 0.01)
    cluster.execute_sql("acme", "PRAGMA user_version = 1")
    if not is_control:
        cluster.set_store_faults({"kind": "slow", "delay_ms": 4000, "method": "GET", "key_contains": "/layers/"})
    expression = "3000"
    for _ in range(16):
        expression = f"(SELECT parent_id FROM nodes WHERE id = {expression})"
    return expression


def check_interrupted_write(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    expression = (prepare_slow_function if "--function" in sys.argv else prepare_slow_store)(cluster, is_control)
    stream, started_at = cluster.open_stream("acme"), time.monotonic()
    stream.timeout = 150
    (result,) = run_pipeline(stream, f"INSERT INTO payments VALUES ({expression}{', 7' * COLUMN_COUNT})", close=True)
    duration = time.monotonic() - started_at
    cluster.set_store_faults()
    ((row_count,),) = cluster.execute_sql("acme", "SELECT count(*) FROM payments")
    if row_count != (result == []):
        raise BugFound(f"the INSERT returned {result} after {duration:.1f} s; expected 0 rows, got {row_count}")
    return f"the INSERT returned {result or 'success'} after {duration:.1f} s, and the table has {row_count} rows"


run_case(check_interrupted_write)
