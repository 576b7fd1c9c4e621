"""A tenant is closed as idle while its only request runs, so that request starts again and again and never succeeds.

The statement takes about 6 s, and `--tenant-idle-timeout` is 2 s. It is a query, or with `--schema-change` a
`CREATE TABLE ... AS SELECT` that writes 8 MB. `--control` keeps the default timeout of 5 minutes.
"""

import sys
import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.http import build_pipeline, send_http

CASES = [Case(bug=386), Case(bug=386, flags="--schema-change")]
RESOURCES = Resources(seconds=80, cores=1.5)
STATEMENT_SECONDS, CLIENT_TIMEOUT, CALIBRATION_ROW_COUNT = 6, 70, 3_000_000


def build_query(row_count: int) -> str:
    return (
        f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {row_count}) SELECT count(*) FROM n"
    )


def check_request(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    cluster.start_servers(3, *SMALL_SERVER_FLAGS, "--tenant-idle-timeout", "5m" if is_control else "2s")
    owner, _, _ = create_tenant(cluster, "app")
    started_at = time.monotonic()
    cluster.execute_sql("app", build_query(CALIBRATION_ROW_COUNT), via=owner)
    sql = build_query(int(CALIBRATION_ROW_COUNT * STATEMENT_SECONDS / (time.monotonic() - started_at)))
    if "--schema-change" in sys.argv:
        sql = f"CREATE TABLE report AS SELECT randomblob(8000000), ({sql})"
    started_at = time.monotonic()
    response = send_http("POST", f"{owner.url}/t/app/v3/pipeline", build_pipeline(sql), timeout=CLIENT_TIMEOUT)
    duration = time.monotonic() - started_at
    closure_count = sum(server.log_path.read_text().count("no longer the owner") for server in cluster.servers.values())
    if (
        response.status != 200
        or response.decode_json()["results"][0]["type"] != "ok"
        or duration > 3 * STATEMENT_SECONDS
    ):
        raise BugFound(
            f"expected a result after about {STATEMENT_SECONDS} s, got {response.text[:200]} after {duration:.0f} s and "
            f"{closure_count} closures"
        )
    return f"the statement succeeded after {duration:.0f} s and {closure_count} closures"


run_case(check_request)
