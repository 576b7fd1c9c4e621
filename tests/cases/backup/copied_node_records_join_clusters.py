"""Two live clusters whose buckets receive each other's `nodes/` records act as one.

Trigger: a bucket is copied key by key, a server starts on the copy, and its record in `nodes/` is copied back.

Expected: a `DELETE` that is sent to the copy's server leaves the original's row.

With `--same-name` both clusters have one name, as they do by default if their endpoints and buckets have equal names.
`--control` does not copy the record back.
"""

import contextlib
import sys
import time

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.backup import COPY_BUCKET, SOURCE_BUCKET, query_backup
from support.store import build_store_flags, list_keys, send_object_request

CASES = [Case(bug=264), Case(bug=264, flags="--same-name", expected_failure=r"to keep its row; got \[\]")]


def copy_objects(source: str, destination: str, substring: str) -> None:
    for key in list_keys(source, substring):
        send_object_request("PUT", destination, key, send_object_request("GET", source, key))


def run_copied_records_case(cluster: Cluster, is_control: bool) -> None:
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    flags = ["--cluster-name", "shared"] if "--same-name" in sys.argv else []
    cluster.start_server("s1", *flags)
    cluster.call_admin("PUT", "tenants/t")
    cluster.execute_sql("t", "CREATE TABLE t AS SELECT 1 AS value")
    copy_objects(SOURCE_BUCKET, COPY_BUCKET, "")
    cluster.store_flags = build_store_flags(COPY_BUCKET)
    copy_server = cluster.start_server("s2", *flags)
    if not is_control:
        copy_objects(COPY_BUCKET, SOURCE_BUCKET, "nodes/")
    time.sleep(12)  # Each server lists `nodes/` at least once.
    with contextlib.suppress(RequestError):
        cluster.execute_sql("t", "DELETE FROM t", via=copy_server)
    rows = query_backup(cluster, SOURCE_BUCKET, "t", "SELECT value FROM t")
    if rows != [(1,)]:
        raise BugFound(f"expected the original to keep its row; got {rows}")


run_case(run_copied_records_case)
