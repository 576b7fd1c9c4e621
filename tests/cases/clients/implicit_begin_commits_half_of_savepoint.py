"""Python `libsql` with its default isolation level commits half a transaction that a script's SAVEPOINT opened.

`executescript("SAVEPOINT a; INSERT debit")`, `execute("INSERT credit")` and `commit()` all return without an error.
The driver's implicit BEGIN before the second INSERT ends the server's refusal of writes.
Expected: both entries, as with a local file, or an error and none. `--control` opens the transaction with BEGIN.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, run_client

CASES = [Case(bug=146)]

PYTHON_SOURCE = """
import json, os
import libsql

connection, message = libsql.connect(os.environ["URL"]), None
try:
    connection.executescript(os.environ["SCRIPT"])
    connection.execute("INSERT INTO entries VALUES (10)")
    connection.commit()
except ValueError as error:
    message = str(error)
rows = libsql.connect(os.environ["URL"]).execute("SELECT amount FROM entries").fetchall()
print(json.dumps({"error": message, "amounts": [amount for (amount,) in rows]}))
"""


def check_transfer(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    script = (
        f"CREATE TABLE entries (amount); {'BEGIN' if is_control else 'SAVEPOINT a'}; INSERT INTO entries VALUES (-10)"
    )
    command = build_python_command(cluster, PYTHON_SOURCE)
    expected = run_client(command, URL=str(cluster.directory / "local.sqlite"), SCRIPT=script)
    assert expected == {"error": None, "amounts": [-10, 10]}, expected
    actual = run_client(command, URL=f"{server.url}/t/acme/", SCRIPT=script)
    if actual != expected and (actual["amounts"] or not actual["error"]):
        raise BugFound(f"expected {expected} as on a file, or an error and no entry; got {actual}")
    return str(actual)


run_case(check_transfer)
