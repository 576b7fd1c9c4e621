"""`changes()` in a trigger returns the stream's previous count, where SQLite returns 0.

Trigger: a stream inserts 3 rows. Its next request runs on a pooled connection whose own last count is 0, and fires a
trigger whose first statement changes no row. The trigger's second statement stores `changes()`.

Expected: the value that Python's sqlite3 stores. `--control` sends both statements in one request.
"""

import sqlite3

from harness import BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS

CASES = [Case(bug=42)]

SCHEMA = [
    "CREATE TABLE items(id)",
    "CREATE TABLE counters(name, total)",
    "CREATE TABLE events(name)",
    "CREATE TABLE observed(change_count)",
    """CREATE TRIGGER count_event AFTER INSERT ON events BEGIN
        UPDATE counters SET total = total + 1 WHERE name = new.name;
        INSERT INTO observed VALUES (changes());
        INSERT INTO counters SELECT new.name, 1 WHERE (SELECT change_count FROM observed) = 0;
    END""",
]
STATEMENTS = ["INSERT INTO items VALUES (1), (2), (3)", "INSERT INTO events VALUES ('login')"]
RESULT_SQL = "SELECT change_count, (SELECT count(*) FROM counters) FROM observed"


def check_changes(cluster: Cluster, is_control: bool) -> str:
    reference = sqlite3.connect(":memory:", isolation_level=None)
    for sql in SCHEMA + STATEMENTS:
        reference.execute(sql)
    expected = reference.execute(RESULT_SQL).fetchall()
    cluster.start_store("--no-fsync")
    cluster.start_servers(1, *SMALL_SERVER_FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", *SCHEMA)
    stream = cluster.open_stream("app")
    if is_control:
        stream.execute_sql(*STATEMENTS)
    else:
        stream.execute_sql(STATEMENTS[0])
        # Another client's write that changes no row leaves the pooled connection's count at 0.
        cluster.execute_sql("app", "DELETE FROM items WHERE id = 99")
        stream.execute_sql(STATEMENTS[1])
    actual = cluster.execute_sql("app", RESULT_SQL)
    if actual != expected:
        raise BugFound(f"expected (changes(), counter rows) = {expected}, got {actual}")
    return str(actual)


run_case(check_changes)
