"""While only an owner's PUTs below a tenant's `layers/` fail, one commit of 20 MB stops all later writes.

`--control` fails all of that owner's PUTs for the tenant. `--replicated` sets that level.
"""

import contextlib
import sys
import time
from collections import Counter

from harness import BugFound, Case, RequestError, run_case

CASES = [Case(bug=261)]

DURATION = 60
LARGE_WRITE = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200)
    INSERT INTO files SELECT randomblob(100000) FROM n"""


def check_failover(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, "--worker-threads", "2", "--wal-size", "8MiB")
    cluster.call_admin("PUT", "tenants/app")
    if "--replicated" in sys.argv:
        cluster.call_admin("PATCH", "tenants/app", {"durability": "replicated"})
    cluster.execute_sql("app", "CREATE TABLE events (id)", "CREATE TABLE files (body)")
    time.sleep(3)
    owner, _, witness = cluster.wait_for_group("app")
    prefix = "/app/" if is_control else "/app/layers/"
    cluster.set_store_faults({"kind": "down", "method": "PUT", "client": owner.node_id, "key_contains": prefix})
    errors, started_at = Counter(), time.monotonic()
    with contextlib.suppress(RequestError):
        cluster.execute_sql("app", LARGE_WRITE, via=witness)
    while time.monotonic() < started_at + DURATION:
        try:
            cluster.execute_sql("app", "INSERT INTO events VALUES (1)", via=witness)
            return f"first write after {time.monotonic() - started_at:.1f} s, errors {dict(errors)}"
        except RequestError as error:
            errors[error.code] += 1
            time.sleep(0.2)
    raise BugFound(f"expected a failover; no write succeeded in {DURATION} s: {dict(errors)}")


run_case(check_failover)
