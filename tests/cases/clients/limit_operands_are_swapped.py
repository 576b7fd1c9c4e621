"""The Python and Node.js `libsql` packages run `LIMIT offset, count` as `LIMIT offset OFFSET count`.

A page of a query has the wrong rows, and a DELETE that keeps the newest 3 rows deletes exactly those.
`--control` writes the same statements with `OFFSET`. `--node` uses the Node.js package.
`--script` sends the DELETE in a Python script, and `--rust` with Rust's `Connection::execute`.
A statement may be refused with an error that names `OFFSET`.
"""

import os
import sqlite3
import sys
from pathlib import Path

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, build_python_command, create_tenant, run_client, start_cluster

CASES = [
    Case(bug=214),
    Case(bug=214, flags="--node"),
    Case(bug=214, flags="--script", expected_failure=r"got \(None, \[1, 2, 3, 4, 5, 6, 7\]\)"),
    Case(bug=214, flags="--rust", expected_failure=r"got \(None, \[1, 2, 3, 4, 5, 6, 7\]\)$"),
]

PYTHON_SOURCE = """
import json, os, libsql
connection = libsql.connect(os.environ["URL"], auth_token=os.environ["TOKEN"])

def run_statement(execute, sql):
    try:
        return [row[0] for row in execute(sql).fetchall() or []]
    except ValueError as error:
        if "LIMIT count OFFSET offset" not in str(error):
            raise

page = run_statement(connection.execute, os.environ["QUERY"])
execute = connection.cursor().executescript if os.environ["IS_SCRIPT"] else connection.execute
is_deleted = run_statement(execute, os.environ["DELETION"]) is not None
connection.commit()
print(json.dumps([page, is_deleted]))
"""
NODE_SOURCE = """
import Database from "libsql";
const database = new Database(process.env.URL, { authToken: process.env.TOKEN });
function catchRefusal(run) {
  try {
    return run();
  } catch (error) {
    if (!error.message.includes("LIMIT count OFFSET offset")) throw error;
    return null;
  }
}
const page = catchRefusal(() => database.prepare(process.env.QUERY).all().map((row) => row.id));
const isDeleted = catchRefusal(() => database.prepare(process.env.DELETION).run()) !== null;
console.log(JSON.stringify([page, isDeleted]));
"""
SETUP = ["CREATE TABLE events (id INTEGER PRIMARY KEY)", "INSERT INTO events VALUES " + ",".join(["(NULL)"] * 10)]


def check_rows(cluster: Cluster, is_control: bool) -> str:
    if is_rust := "--rust" in sys.argv:
        # That client sends no token.
        cluster.start_store("--no-fsync")
        server, token = cluster.start_server("s1"), ""
        cluster.call_admin("PUT", "tenants/acme")
    else:
        server = start_cluster(cluster)[0]
        token = create_tenant(cluster, "acme")
    cluster.execute_sql("acme", *SETUP, token=token)
    page_limit, deletion_limit = ("5 OFFSET 2", "-1 OFFSET 3") if is_control else ("2, 5", "3, -1")
    query = f"SELECT id FROM events ORDER BY id LIMIT {page_limit}"
    deletion = f"DELETE FROM events WHERE id IN (SELECT id FROM events ORDER BY id DESC LIMIT {deletion_limit})"
    if "--node" in sys.argv:
        command = build_node_command(cluster, NODE_SOURCE)
    else:
        command = build_python_command(cluster, PYTHON_SOURCE)
    variables = {"QUERY": query, "DELETION": deletion, "IS_SCRIPT": "1" * ("--script" in sys.argv)}
    if is_rust:
        command = [str(Path(os.environ["RUST_CLIENT"]).with_name("script")), "execute"]
        page, is_deleted = None, run_client(command, DATABASE_URL=f"{server.url}/t/acme/", SCRIPT=deletion)
    else:
        page, is_deleted = run_client(command, URL=f"{server.url}/t/acme/", TOKEN=token, **variables)
    actual = page, [row[0] for row in cluster.execute_sql("acme", "SELECT id FROM events", token=token)]
    reference = sqlite3.connect(":memory:")
    reference.executescript(";".join(SETUP))
    expected_page = None if page is None else [row[0] for row in reference.execute(query)]
    assert not is_control or ((page or is_rust) and is_deleted), "a statement with OFFSET was refused"
    if is_deleted:
        reference.execute(deletion)
    expected = expected_page, [row[0] for row in reference.execute("SELECT id FROM events")]
    if actual != expected:
        raise BugFound(f"expected the page and the remaining rows {expected}, got {actual}")
    return f"the page and the remaining rows are {actual}"


run_case(check_rows)
