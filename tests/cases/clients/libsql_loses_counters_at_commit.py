"""The `libsql` packages close their stream at a commit, after which `last_insert_rowid()` is silently 0.

`--node` stores that 0 in a row, from Node.js. `--changes` reads `changes()`. `--begin` reads the rowid in the
next transaction. `--control` omits the commit.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, build_python_command, run_client

CASES = [
    Case(bug=270),
    Case(bug=270, flags="--node"),
    Case(bug=270, flags="--changes", expected_failure=r"expected 1 from changes\(\), got 0$"),
    Case(bug=270, flags="--begin", expected_failure=r"expected 40 from last_insert_rowid\(\), got 0$"),
]

PYTHON_SOURCE = """
import json, os, libsql
connection = libsql.connect(os.environ["URL"])
connection.execute("INSERT INTO item VALUES (40, 1)")
if not os.environ["IS_CONTROL"]:
    connection.commit()
    if os.environ["HAS_BEGIN"]:
        connection.execute("BEGIN")
try:
    print(connection.execute("SELECT " + os.environ["EXPRESSION"]).fetchone()[0])
except ValueError as error:
    print(json.dumps(str(error)))
"""
NODE_SOURCE = """
import Database from "libsql";
const database = new Database(process.env.URL, { authToken: "" });
if (process.env.IS_CONTROL) database.exec("BEGIN");
database.prepare("INSERT INTO item VALUES (40, 1)").run();
try {
  database.prepare(`UPDATE item SET value = ${process.env.EXPRESSION}`).run();
  console.log(JSON.stringify(database.prepare("SELECT value FROM item").get().value));
} catch (error) {
  console.log(JSON.stringify(error.message));
}
"""


def check_counter(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE item (id INTEGER PRIMARY KEY, value)")
    expression, expected = ("changes()", 1) if "--changes" in sys.argv else ("last_insert_rowid()", 40)
    if "--node" in sys.argv:
        command = build_node_command(cluster, NODE_SOURCE)
    else:
        command = build_python_command(cluster, PYTHON_SOURCE)
    actual = run_client(
        command,
        URL=f"{server.url}/t/acme/",
        EXPRESSION=expression,
        IS_CONTROL="1" * is_control,
        HAS_BEGIN="1" * ("--begin" in sys.argv),
    )
    if actual != expected and (is_control or "STREAM_STATE_DISCARDED" not in str(actual)):
        raise BugFound(f"expected {expected} from {expression}, got {actual}")
    return str(actual)


run_case(check_counter)
