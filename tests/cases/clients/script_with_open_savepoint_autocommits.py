"""Python and Node.js `libsql`: writes autocommit after a script that leaves a SAVEPOINT open.

The script debits an account and fails, or is discarded, and the program does not see or ignores that.
It then credits another account, and rolls back. Expected: no entry, as with a local file.
`--control` opens the transaction with BEGIN.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, build_python_command, run_client

CASES = [Case(bug=125)]

PYTHON_SOURCE = """
import os
from contextlib import suppress
import libsql

connection = libsql.connect(os.environ["URL"], isolation_level=None)
connection.executescript(os.environ["SCRIPT"])
with suppress(ValueError):
    connection.execute("INSERT INTO entries VALUES ('python', 10)")
with suppress(ValueError):
    connection.execute("ROLLBACK")
connection.execute("INSERT INTO later_entries VALUES (1)")
print("null")
"""
NODE_SOURCE = """
import Database from "libsql";

const database = new Database(process.env.URL);
for (const sql of [process.env.SCRIPT, "INSERT INTO entries VALUES ('node', 10)", "ROLLBACK"]) {
  try { database.exec(sql); } catch {}
}
database.exec("INSERT INTO later_entries VALUES (1)");
console.log("null");
"""


def check_autocommit(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE entries (client, amount CHECK (amount >= -10))")
    cluster.execute_sql("acme", "CREATE TABLE later_entries (id)")
    for command in build_python_command(cluster, PYTHON_SOURCE), build_node_command(cluster, NODE_SOURCE):
        for amount in -10, -20:
            script = f"{'BEGIN' if is_control else 'SAVEPOINT a'}; INSERT INTO entries VALUES ('script', {amount})"
            run_client(command, URL=f"{server.url}/t/acme/", SCRIPT=script)
    if rows := cluster.execute_sql("acme", "SELECT * FROM entries"):
        raise BugFound(f"expected no entry after ROLLBACK; got {rows}")
    assert len(cluster.execute_sql("acme", "SELECT * FROM later_entries")) == 4
    return "nothing of the transactions was committed"


run_case(check_autocommit)
