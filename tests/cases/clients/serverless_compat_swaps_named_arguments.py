"""`execute()` of `@tursodatabase/serverless/compat` binds named arguments by index, and so updates another row.

A proxy compares the requests with those of a program that means that other row. `--control` uses `batch()`.
"""

import json

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, run_client, start_recording_proxy

CASES = [Case(bug=269, expected_failure=r"got \[\(1, 50\), \(2, 1\)\]; the requests equal those for row 2")]

CLIENT_SOURCE = """
import { createClient } from "@tursodatabase/serverless/compat";
const { URL, ARGUMENTS, IS_CONTROL } = process.env;
const client = createClient({ url: URL });
const statement = { sql: "UPDATE stock SET quantity = :quantity WHERE id = :id", args: JSON.parse(ARGUMENTS) };
await (IS_CONTROL ? client.batch([statement]) : client.execute(statement));
console.log("null");
"""
SCHEMA = ["CREATE TABLE stock (id INTEGER PRIMARY KEY, quantity INTEGER)", "INSERT INTO stock VALUES (1, 50), (2, 60)"]


def check_update(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", *SCHEMA)
    proxy_url, requests = start_recording_proxy(server)

    def update_row(arguments: dict[str, int]) -> list[object]:
        requests.clear()
        command = build_node_command(cluster, CLIENT_SOURCE)
        run_client(command, URL=f"{proxy_url}/t/acme/", ARGUMENTS=json.dumps(arguments), IS_CONTROL="1" * is_control)
        return list(requests)

    actual = update_row({"id": 1, "quantity": 2})
    rows, expected_rows = cluster.execute_sql("acme", "SELECT * FROM stock"), [(1, 2), (2, 60)]
    if rows != expected_rows:
        relation = "equal" if actual == update_row({"quantity": 1, "id": 2}) else "differ from"
        raise BugFound(f"expected the rows {expected_rows}, got {rows}; the requests {relation} those for row 2")
    return f"{rows=}"


run_case(check_update)
