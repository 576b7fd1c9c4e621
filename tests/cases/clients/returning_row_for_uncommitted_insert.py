"""An `INSERT ... RETURNING` whose commit fails must not give the client a row in place of the error.

Trigger: Python `libsql` in autocommit mode runs `execute("INSERT ... RETURNING id").fetchone()` until the
tenant's size quota is reached. No fault is injected.
Expected: each call that returns an id has stored its row, and the other calls raise SQLITE_FULL.
Control: the same inserts without RETURNING, with the id taken from `lastrowid`.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, create_tenant, run_client, start_cluster

CASES = [Case(bug=17)]

PROGRAM = """
import json, os
import libsql

connection = libsql.connect(os.environ["URL"], auth_token=os.environ["TOKEN"], isolation_level=None)
connection.execute("CREATE TABLE documents (id INTEGER PRIMARY KEY, body BLOB)")
sql, returned_ids, errors = "INSERT INTO documents (body) VALUES (?)", [], []
for _ in range(20):
    try:
        if os.environ["IS_CONTROL"]:
            returned_ids.append(connection.execute(sql, (bytes(100_000),)).lastrowid)
        else:
            returned_ids.append(connection.execute(sql + " RETURNING id", (bytes(100_000),)).fetchone()[0])
    except ValueError as error:
        errors.append(str(error))
row_count = connection.execute("SELECT count(*) FROM documents").fetchone()[0]
print(json.dumps({"returned_ids": returned_ids, "error_count": len(errors), "row_count": row_count}))
"""


def run_quota_case(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster)[0]
    token = create_tenant(cluster, "acme")
    cluster.run_cli("quota", "acme", "1MiB", "--url", server.url, *cluster.auth_flags)
    command = build_python_command(cluster, PROGRAM)
    result = run_client(command, URL=f"{server.url}/t/acme/", TOKEN=token, IS_CONTROL="1" * is_control)
    assert result["row_count"] < 20, f"the quota was not reached: {result}"
    if len(result["returned_ids"]) != result["row_count"]:
        raise BugFound(
            f"expected one stored row for each of {len(result['returned_ids'])} successful inserts, got {result}"
        )
    return str(result)


if __name__ == "__main__":
    run_case(run_quota_case)
