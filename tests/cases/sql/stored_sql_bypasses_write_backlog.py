"""Writes by `sql_id` are acknowledged without limit while the store is down.

Trigger: a `replicated` tenant; the store is down. One HTTP stream stores an INSERT once and executes it by its `sql_id`.
`classify_requests` cannot resolve the id, so the request is not a write, and `check_write_backlog` is skipped.

Expected: "Writes are refused once the bucket is 60 s or 128 MiB behind" (docs/guarantees.md). The control sends the text.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case, wait_until
from support.sql import build_execute, decode_result

CASES = [Case(bug=13)]

RESOURCES = Resources(memory_gib=2)

INSERT = "INSERT INTO files VALUES (randomblob(1 << 20))"
MAX_WRITE_COUNT = 400
ALLOWED_WRITE_COUNT = 160


def check_backlog_limit(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    cluster.start_servers(3)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE files(body BLOB)")
    cluster.call_admin("PATCH", "tenants/acme", {"durability": "replicated"})
    wait_until(lambda: cluster.call_admin("GET", "tenants/acme")["is_replicating"], "replication")
    stream = cluster.open_stream("acme")
    stream.send_pipeline([{"type": "store_sql", "sql_id": 1, "sql": INSERT}])
    request = build_execute(INSERT) if is_control else {"type": "execute", "stmt": {"sql_id": 1}}
    cluster.set_store_faults({"kind": "down"})
    write_count, result, started_at = 0, [], time.monotonic()
    while write_count < MAX_WRITE_COUNT and result == []:
        try:
            result = decode_result(stream.send_pipeline([request])[0])
        except RequestError as error:
            result = str(error)
        write_count += result == []
    summary = f"{write_count} writes of 1 MiB were acknowledged in {time.monotonic() - started_at:.0f} s; last result: {result or 'ok'}"
    if write_count > ALLOWED_WRITE_COUNT:
        raise BugFound(f"expected a refusal after about 128 MiB with the store down; {summary}")
    return summary


run_case(check_backlog_limit)
