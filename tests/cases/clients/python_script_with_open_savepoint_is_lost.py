"""Python `libsql`: `Connection.executescript` with an open SAVEPOINT and then `commit()` store nothing, silently.

Expected: the row, as with a local file, or an error. `--control` opens the transaction with BEGIN.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, run_client

CASES = [Case(bug=161, expected_failure=r"commit.. returned without an error, and the script's row is missing")]

PYTHON_SOURCE = """
import json, os
import libsql

connection, message = libsql.connect(os.environ["URL"]), None
connection.execute("CREATE TABLE entries (amount)")
try:
    connection.executescript(os.environ["SCRIPT"])
    connection.commit()
except ValueError as error:
    message = str(error)
[(row_count,)] = libsql.connect(os.environ["URL"]).execute("SELECT count(*) FROM entries").fetchall()
print(json.dumps({"error": message, "row_count": row_count}))
"""


def check_script(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    script = f"{'BEGIN' if is_control else 'SAVEPOINT a'}; INSERT INTO entries VALUES (10)"
    command = build_python_command(cluster, PYTHON_SOURCE)
    expected = run_client(command, URL=str(cluster.directory / "local.sqlite"), SCRIPT=script)
    assert expected == {"error": None, "row_count": 1}, expected
    actual = run_client(command, URL=f"{server.url}/t/acme/", SCRIPT=script)
    if actual == {"error": None, "row_count": 0}:
        raise BugFound("commit() returned without an error, and the script's row is missing")
    return str(actual)


run_case(check_script)
