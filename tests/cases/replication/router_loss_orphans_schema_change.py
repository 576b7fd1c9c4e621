"""After the loss of its router, a schema change without a client keeps the write lock for up to 6 h.

The client sends no key, and sees its connection close. The statement runs on, and each other write fails meanwhile.
With `--transaction` it is part of an open transaction. `--control` closes the client's connection to a live router.
"""

import http.client
import json
import sys
import time

from harness import BugFound, Case, Cluster, Resources, run_case, wait_until
from support.sql import generate_series
from support.tenant import start_group, try_statement

CASES = [Case(bug=539), Case(bug=539, flags="--transaction")]
RESOURCES = Resources(cores=1.2)
MAX_WAIT_SECONDS = 15
SLOW_STATEMENT = f"CREATE TABLE totals AS {generate_series(10**10)} SELECT count(*) FROM series"


def check_write(cluster: Cluster, is_control: bool) -> str:
    owner, _, router = start_group(cluster)

    def get_schema_change() -> dict | None:
        return cluster.call_admin("GET", "tenants/app", via=owner).get("schema_change")

    stream, requests = cluster.open_stream("app", via=router), [{"type": "execute", "stmt": {"sql": SLOW_STATEMENT}}]
    if "--transaction" in sys.argv:
        stream.execute_sql("BEGIN IMMEDIATE")
    else:
        requests.append({"type": "close"})
    connection = http.client.HTTPConnection(router.host, 8080)
    connection.request("POST", "/t/app/v3/pipeline", json.dumps({"baton": stream.baton, "requests": requests}))
    wait_until(get_schema_change, "the slow statement")
    if not is_control:
        router.stop_process()
    connection.close()
    started_at, errors = time.monotonic(), []
    while (result := try_statement(cluster, "INSERT INTO t VALUES (1, 'paid')", via=owner)) != []:
        errors.append(result)
        if time.monotonic() - started_at > MAX_WAIT_SECONDS:
            elapsed_ms = (get_schema_change() or {}).get("elapsed_ms")
            raise BugFound(
                f"expected a write within {MAX_WAIT_SECONDS} s of the disconnect, got {errors}; "
                f"the schema change has elapsed_ms={elapsed_ms}"
            )
    return f"a write succeeded {time.monotonic() - started_at:.1f} s after the disconnect"


run_case(check_write)
