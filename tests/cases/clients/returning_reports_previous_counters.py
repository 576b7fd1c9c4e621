"""After a write with RETURNING, Python's `libsql` reports the previous write's `lastrowid` and `rowcount`.

`--control` omits RETURNING. The same package on a local database is the reference.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, create_tenant, run_client, start_cluster

CASES = [Case(bug=217, expected_failure=r"got \{'lastrowid': 1, 'rowcount': 1\}")]

CLIENT_SOURCE = """
import json, os, libsql

def read_counters(connection):
    connection.execute("CREATE TABLE users (id INTEGER PRIMARY KEY, name)")
    connection.execute("INSERT INTO users (name) VALUES ('ann')")
    cursor = connection.execute("INSERT INTO users (name) VALUES ('bob')" + os.environ["SUFFIX"])
    cursor.fetchall()
    row_id = cursor.lastrowid
    cursor = connection.execute("UPDATE users SET name = 'eve' WHERE id = 99" + os.environ["SUFFIX"])
    cursor.fetchall()
    return {"lastrowid": row_id, "rowcount": cursor.rowcount}

connections = libsql.connect(":memory:"), libsql.connect(os.environ["URL"], auth_token=os.environ["TOKEN"])
print(json.dumps(list(map(read_counters, connections))))
"""


def check_counters(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster)[0]
    expected, actual = run_client(
        build_python_command(cluster, CLIENT_SOURCE),
        URL=f"{server.url}/t/acme/",
        TOKEN=create_tenant(cluster, "acme"),
        SUFFIX="" if is_control else " RETURNING name",
    )
    if actual != expected:
        raise BugFound(f"expected {expected}, got {actual}")
    return str(actual)


run_case(check_counters)
