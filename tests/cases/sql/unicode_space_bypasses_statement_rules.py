"""DROP TABLE deletes the rows of a child table if a no-break space precedes the statement.

Text that is copied from a web page often has U+00A0 as its indentation. SQLite refuses such a statement. The server
runs it without knowing its kind. With `--count`, a successful UPDATE reports no changed row. `--control` uses a space.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS
from support.sql import CLOSE, build_requests

CASES = [Case(bug=323, expected_failure="."), Case(bug=323, flags="--count", expected_failure=".")]

MIGRATION_SQL = """BEGIN;
{indent}CREATE TABLE new_users(id INTEGER PRIMARY KEY, name TEXT NOT NULL);
{indent}INSERT INTO new_users SELECT * FROM users;
{indent}DROP TABLE users;
{indent}ALTER TABLE new_users RENAME TO users;
COMMIT;"""


def check_statements(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "0-1", "--no-fsync")
    cluster.start_servers(1, *SMALL_SERVER_FLAGS, "--disable", "inline")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql(
        "app",
        "CREATE TABLE users(id INTEGER PRIMARY KEY, name TEXT)",
        "CREATE TABLE orders(user_id REFERENCES users ON DELETE CASCADE)",
        "INSERT INTO users VALUES (1, 'first')",
        "INSERT INTO orders VALUES (1), (1)",
    )
    indent, stream = " " if is_control else "\u00a0", cluster.open_stream("app")
    if "--count" in sys.argv:
        result = stream.send_pipeline([*build_requests(f"{indent}UPDATE users SET name = 'second'"), CLOSE])[0]
        reported_count = result["response"]["result"]["affected_row_count"] if result["type"] == "ok" else 0
        [(changed_count,)] = cluster.execute_sql("app", "SELECT count(*) FROM users WHERE name = 'second'")
        if reported_count != changed_count:
            raise BugFound(f"the UPDATE changed {changed_count} row, and reported affected_row_count {reported_count}")
        return f"the UPDATE changed and reported {changed_count} rows"
    result = stream.send_pipeline([{"type": "sequence", "sql": MIGRATION_SQL.format(indent=indent)}, CLOSE])[0]
    [(order_count,)] = cluster.execute_sql("app", "SELECT count(*) FROM orders")
    if order_count != 2:
        raise BugFound(f"the rebuild of users returned {result['type']!r} and left {order_count} orders, expected 2")
    return f"the rebuild of users returned {result['type']!r} and kept the orders"


run_case(check_statements)
