"""After a `BEGIN; ...; COMMIT` script has failed, a Python `libsql` transaction must still be atomic.

Trigger: an application runs its schema script a second time, so that the script fails between BEGIN and
COMMIT. It then starts a transfer in `with connection:`, whose credit violates a CHECK constraint.
No fault is injected.
Expected: the rollback undoes the debit, and the balances sum to 200, as they do with a local file.
Control: the script uses IF NOT EXISTS and succeeds.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, create_tenant, run_client, start_cluster

CASES = [Case(bug=14)]

PROGRAM = """
import json, os
import libsql

def open_connection():
    return libsql.connect(os.environ["URL"], auth_token=os.environ["TOKEN"])

SCHEMA = f'''
    BEGIN;
    CREATE TABLE {os.environ["CLAUSE"]} accounts (id INTEGER PRIMARY KEY, balance INTEGER CHECK (balance <= 120));
    INSERT OR IGNORE INTO accounts VALUES (1, 100), (2, 100);
    COMMIT;
'''
open_connection().executescript(SCHEMA)

connection = open_connection()
connection.executescript(SCHEMA)
error = None
try:
    with connection:
        connection.execute("UPDATE accounts SET balance = balance - 50 WHERE id = 1")
        connection.execute("UPDATE accounts SET balance = balance + 50 WHERE id = 2")
except ValueError as exception:
    error = str(exception)
balances = [row[0] for row in open_connection().execute("SELECT balance FROM accounts").fetchall()]
print(json.dumps({"error": error, "balances": balances}))
"""


def run_transfer_case(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster)[0]
    token = create_tenant(cluster, "acme")
    command = build_python_command(cluster, PROGRAM)
    local, remote = (
        run_client(command, URL=url, TOKEN=token, CLAUSE="IF NOT EXISTS" * is_control)
        for url in (f"{cluster.directory}/local.db", f"{server.url}/t/acme/")
    )
    assert local["balances"] == [100, 100] and "CHECK" in local["error"], local
    if remote["balances"] != [100, 100]:
        raise BugFound(f"expected balances [100, 100] after the rolled-back transfer, got {remote}")
    return "the transfer was rolled back whole"


if __name__ == "__main__":
    run_case(run_transfer_case)
