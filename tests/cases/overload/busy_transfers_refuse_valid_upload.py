"""A valid upload gets a final error, and not `OVERLOADED`, while other uploads hold most of the transfers' share.

Trigger: the file fits the share, but the temporary copy of its full-text index, which the checks make, does not. The
error advises to skip that check. With `--rebuild`, the journal of `rebuild_fts=true` does not fit. No fault.

Expected (docs/http-api.md, Uploading and downloading): 201, or `OVERLOADED`, which tells the client to retry.
`--control` has no other upload.
"""

import sys
import time

from harness import BugFound, Case, Cluster, run_case
from support.cluster import start_cluster
from support.http import start_partial_request
from support.upload import build_database, upload_database

CASES = [
    Case(bug=498),
    Case(bug=498, flags="--rebuild"),
]

ROWS_SCRIPT = """
    CREATE TABLE t(id INTEGER PRIMARY KEY, body);
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 60000)
    INSERT INTO t SELECT i, hex(randomblob(16)) || ' ' || hex(randomblob(16)) FROM n;
"""
INDEX_SCRIPT = """
    CREATE VIRTUAL TABLE f USING {module}(body, content=t);
    INSERT INTO f(f) VALUES ('rebuild');
"""
OTHER_UPLOAD_LENGTHS = [31 << 20, 20 << 20]


def check_upload(cluster: Cluster, is_control: bool) -> str:
    [server] = start_cluster(cluster, 1, "--max-temporary-size", "128MiB")
    script, query = ROWS_SCRIPT + INDEX_SCRIPT.format(module="fts5"), ""
    if "--rebuild" in sys.argv:
        script = ROWS_SCRIPT + INDEX_SCRIPT.format(module="fts4") + "UPDATE t SET body = 'changed' WHERE id = 1;"
        query = "?rebuild_fts=true"
    content, connections = build_database(cluster, script), []
    for index, length in enumerate([] if is_control else OTHER_UPLOAD_LENGTHS):
        request_line = f"PUT /admin/v1/tenants/other{index}/database"
        connections.append(start_partial_request(server.host, request_line, None, length, 1000))
        time.sleep(1)
    response = upload_database(cluster, "app", content, query)
    if response.status in (201, 429):
        return f"the upload got status {response.status}"
    for connection in connections:
        connection.close()
    time.sleep(1)
    assert upload_database(cluster, "app", content, query).status == 201
    raise BugFound(f"expected 201 or 429, got {response.status} for a file that is accepted alone: {response.text}")


run_case(check_upload)
