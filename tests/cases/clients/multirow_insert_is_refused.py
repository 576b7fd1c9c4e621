"""A multi-row INSERT whose later rows read the rowid of its own earlier rows gets `STREAM_STATE_DISCARDED`.

Earlier builds store the correct ids. `--python` uses Python's `libsql` in autocommit mode instead of Node.js's.
`--control` runs the statement in a transaction. `--trigger` adds a trigger, so SQLite evaluates every row before
it inserts one, and the statement reads the rowid of an earlier INSERT.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, build_python_command, run_client

CASES = [
    Case(bug=270),
    Case(bug=270, flags="--python"),
    Case(bug=270, flags="--trigger", expected_failure=r"got \[\(1, None\), \(2, 0\)\] and error=None$"),
]

INSERT_SQL = "INSERT INTO category (name, parent_id) VALUES ('root', NULL), ('child', last_insert_rowid())"
NODE_SOURCE = """
import Database from "libsql";
const database = new Database(process.env.URL, { authToken: "" });
const insertRows = () => database.prepare(process.env.SQL).run();
let message = null;
try {
  if (process.env.HAS_TRIGGER) database.prepare("INSERT INTO item VALUES (1)").run();
  (process.env.IS_CONTROL ? database.transaction(insertRows) : insertRows)();
} catch (error) { message = error.message; }
console.log(JSON.stringify(message));
"""
PYTHON_SOURCE = """
import json, os, libsql
connection = libsql.connect(os.environ["URL"], isolation_level="DEFERRED" if os.environ["IS_CONTROL"] else None)
try:
    connection.execute(os.environ["SQL"])
    connection.commit()
    print("null")
except ValueError as error:
    print(json.dumps(str(error)))
"""


def check_insert(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE category (id INTEGER PRIMARY KEY, name, parent_id)")
    has_trigger = "--trigger" in sys.argv and not is_control
    if has_trigger:
        trigger_sql = "CREATE TRIGGER audit AFTER INSERT ON category BEGIN SELECT 1; END"
        cluster.execute_sql("acme", "CREATE TABLE item (value)", trigger_sql)
    if "--python" in sys.argv:
        command = build_python_command(cluster, PYTHON_SOURCE)
    else:
        command = build_node_command(cluster, NODE_SOURCE)
    error = run_client(
        command, URL=f"{server.url}/t/acme/", SQL=INSERT_SQL, IS_CONTROL="1" * is_control, HAS_TRIGGER="1" * has_trigger
    )
    rows = cluster.execute_sql("acme", "SELECT id, parent_id FROM category")
    if rows != [(1, None), (2, 1)]:
        raise BugFound(f"expected [(1, None), (2, 1)], got {rows} and {error=}")
    return f"{rows=}"


run_case(check_insert)
