"""After OVERLOADED, ROLLBACK on a WebSocket stream silently resets its pragmas, and the retry cascades deletes.

Trigger: a WebSocket stream sets `PRAGMA foreign_keys = OFF`. Its BEGIN IMMEDIATE waits 8 s for another client's
transaction and fails with OVERLOADED. The client does what docs/orms.md says: it rolls back and runs the whole
transaction again. The server has replaced the stream's connection by a new one, with foreign keys on.

Expected: the child rows survive, as on one SQLite connection, or a request fails with STREAM_EXPIRED, as it does over
HTTP. In the control the other client keeps the write lock for 3 s, so no retry is needed.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, Stream, run_case
from support.websocket import HranaSocket

CASES = [Case(bug=19)]

TRANSACTION = ["BEGIN IMMEDIATE", "DELETE FROM parent", "INSERT INTO parent VALUES (1, 'reloaded')", "COMMIT"]


def hold_write_lock(stream: Stream, duration: float) -> None:
    deadline = time.monotonic() + duration
    while time.monotonic() < deadline:
        stream.execute_sql("SELECT 1")
        time.sleep(0.5)
    stream.execute_sql("COMMIT", close=True)


def check_retry(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    servers = cluster.start_servers(3)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql(
        "acme",
        "CREATE TABLE parent(id INTEGER PRIMARY KEY, name TEXT)",
        "CREATE TABLE child(parent_id REFERENCES parent ON DELETE CASCADE)",
        "INSERT INTO parent VALUES (1, 'initial')",
        "INSERT INTO child VALUES (1), (1), (1)",
    )
    cluster.wait_for_group("acme")
    client = HranaSocket(servers[0], "acme")
    client.open_stream()
    assert client.execute_sql("PRAGMA foreign_keys = OFF") == [[]]
    assert client.execute_sql("PRAGMA foreign_keys") == [[(0,)]]
    holder, history = cluster.open_stream("acme"), []
    holder.execute_sql("BEGIN IMMEDIATE")

    def execute_statement(sql: str) -> bool:
        (result,) = client.execute_sql(sql)
        history.append(f"{sql.split()[0]}: {result or 'ok'}")
        return result == []

    with ThreadPoolExecutor(1) as executor:
        executor.submit(hold_write_lock, holder, 3 if is_control else 10)
        for _ in range(3):
            if all(map(execute_statement, TRANSACTION)):
                break
            execute_statement("ROLLBACK")
    ((child_count,),) = cluster.execute_sql("acme", "SELECT count(*) FROM child")
    if child_count != 3 and not any("STREAM_EXPIRED" in entry for entry in history):
        setting = client.execute_sql("PRAGMA foreign_keys")
        raise BugFound(f"expected 3 child rows, got {child_count}; foreign_keys is now {setting}; requests: {history}")
    return f"{child_count} child rows; requests: {history}"


run_case(check_retry)
