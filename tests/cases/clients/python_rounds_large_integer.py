"""Python's `libsql` binds an integer outside 32 bits as a float, so 2**53 + 1 is stored as 2**53.

A proxy compares the requests with those of a program that binds that float. `--control` binds the integer as text.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, run_client, start_recording_proxy

CASES = [Case(bug=226, expected_failure=r"got \[\(9007199254740992,\)\]; the requests equal those for a float")]

CLIENT_SOURCE = """
import json, os, libsql

connection = libsql.connect(os.environ["URL"], isolation_level=None)
connection.execute("INSERT INTO events VALUES (?)", (json.loads(os.environ["VALUE"]),))
print("null")
"""
EVENT_ID = 2**53 + 1


def check_integer(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE events (id INTEGER)")
    proxy_url, requests = start_recording_proxy(server)

    def insert_value(value_json: str) -> list[object]:
        requests.clear()
        run_client(build_python_command(cluster, CLIENT_SOURCE), URL=f"{proxy_url}/t/acme/", VALUE=value_json)
        return list(requests)

    actual = insert_value(f'"{EVENT_ID}"' if is_control else str(EVENT_ID))
    rows = cluster.execute_sql("acme", "SELECT id FROM events")
    if rows != [(EVENT_ID,)]:
        relation = "equal" if actual == insert_value(str(float(EVENT_ID))) else "differ from"
        raise BugFound(f"expected {EVENT_ID}; got {rows}; the requests {relation} those for a float")
    return str(rows)


run_case(check_integer)
