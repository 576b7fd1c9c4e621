"""Writes that name their SQL by `sql_id` are never refused, however far the bucket is behind.

Trigger: an HTTP stream stores an INSERT with `store_sql`, and executes it by `sql_id` in later requests.
The tenant is `replicated`, and the store is down.
Expected (docs/guarantees.md, Durability levels): writes are refused once the bucket is 60 s or 128 MiB behind.
`--control` sends the SQL text in each request. `--bytes` tests the limit of 128 MiB instead of that of 60 s.
"""

import sys
import time

from harness import BugFound, Case, RequestError, Resources, run_case, wait_until

CASES = [
    Case(bug=13),
    Case(bug=13, flags="--bytes"),
]

RESOURCES = Resources(seconds=70, memory_gib=3)

TESTS_BYTES = "--bytes" in sys.argv
ROW_BYTES, INTERVAL_SECONDS, MAX_WRITE_COUNT = (1 << 20, 0.05, 260) if TESTS_BYTES else (10, 1, 85)
INSERT = f"INSERT INTO events VALUES (randomblob({ROW_BYTES}))"


def check_backlog(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(3, "--worker-threads", "2", "--wal-size", "512MiB")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE events (body)")
    cluster.call_admin("PATCH", "tenants/acme", {"durability": "replicated"})
    cluster.wait_for_group("acme")
    wait_until(lambda: cluster.call_admin("GET", "tenants/acme")["is_replicating"], "replication")
    cluster.execute_sql("acme", INSERT)
    time.sleep(3)
    stream = cluster.open_stream("acme")
    stream.send_pipeline([{"type": "store_sql", "sql_id": 1, "sql": INSERT}])
    statement = {"sql": INSERT} if is_control else {"sql_id": 1}
    cluster.set_store_faults({"kind": "down"})
    started_at = time.monotonic()
    for write_count in range(MAX_WRITE_COUNT):
        try:
            [result] = stream.send_pipeline([{"type": "execute", "stmt": statement}])
            assert result["type"] == "ok", result
        except RequestError as error:
            if "the write was refused" not in str(error):
                raise
            return f"refused after {write_count} writes and {time.monotonic() - started_at:.0f} s: {error}"[:200]
        time.sleep(INTERVAL_SECONDS)
    status = cluster.call_admin("GET", "tenants/acme")
    raise BugFound(
        f"expected a refusal after 60 s or 128 MiB, but {MAX_WRITE_COUNT} writes of {ROW_BYTES} bytes were "
        f"acknowledged in {time.monotonic() - started_at:.0f} s without the store "
        f"(txid {status['txid']}, stored_txid {status['stored_txid']})"
    )


run_case(check_backlog)
