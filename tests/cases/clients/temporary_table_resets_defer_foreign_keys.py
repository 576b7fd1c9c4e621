"""On a connection with a temporary table, the driver's own query resets `PRAGMA defer_foreign_keys`.

The same statements succeed in `sqlite3`. `--control` creates no temporary table.
"""

import json

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, run_client
from support.cluster import SMALL_SERVER_FLAGS

CASES = [Case(bug=424)]

CLIENT_SOURCE = """
import json, os, pagefill, sqlite3

def run_statements(connection):
    try:
        for sql in json.loads(os.environ["STATEMENTS"]):
            connection.execute(sql)
    except sqlite3.Error as error:
        return f"{sql}: {error}"

targets = [(sqlite3, ":memory:"), (pagefill, os.environ["URL"])]
print(json.dumps([run_statements(module.connect(name, isolation_level=None)) for module, name in targets]))
"""


def check_deferral(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    (server,) = cluster.start_servers(1, *SMALL_SERVER_FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    statements = [
        "PRAGMA foreign_keys = ON",
        "CREATE TABLE parent(id INTEGER PRIMARY KEY)",
        "CREATE TABLE child(parent_id REFERENCES parent)",
        *([] if is_control else ["CREATE TEMP TABLE scratch(id)"]),
        "PRAGMA defer_foreign_keys = ON",
        "BEGIN",
        "INSERT INTO child VALUES (1)",
        "INSERT INTO parent VALUES (1)",
        "COMMIT",
    ]
    command = build_python_command(cluster, CLIENT_SOURCE)
    local_error, tenant_error = run_client(command, URL=f"{server.url}/t/app/", STATEMENTS=json.dumps(statements))
    assert local_error is None, local_error
    if tenant_error:
        raise BugFound(f"expected a commit, as in sqlite3, got {tenant_error}")
    return "the transaction committed"


run_case(check_deferral)
