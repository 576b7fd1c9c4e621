"""A cursor's `executescript` in Python `libsql` skips a malformed statement, and commits the rest without an error.

The debit of a transfer lacks its closing parenthesis. Expected: a syntax error and no entry, as with a local file.
A proxy compares the requests with those of a correct script that has no debit. `--rust` uses `execute_batch`, and
`--node` the `exec` of Node.js `libsql`. `--control` uses `executeMultiple` of `@libsql/client`, which does not parse SQL.
"""

import os
import sys
from pathlib import Path

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, build_python_command, run_client, start_recording_proxy

CASES = [
    Case(bug=176, expected_failure=r"got \[\(10,\)\]; the requests equal a correct script's"),
    Case(bug=176, flags="--rust", expected_failure=r"got \[\(10,\)\]; the requests equal a correct script's"),
    Case(bug=176, flags="--node", expected_failure=r"got \[\(10,\)\]; the requests equal a correct script's"),
]

PYTHON_SOURCE = """
import os
import libsql

try:
    libsql.connect(os.environ["DATABASE_URL"]).cursor().executescript(os.environ["SCRIPT"])
    print("true")
except ValueError:
    print("false")
"""
NODE_SOURCE = """
import Database from "libsql";

try {
  new Database(process.env.DATABASE_URL).exec(process.env.SCRIPT);
  console.log(true);
} catch {
  console.log(false);
}
"""
CONTROL_SOURCE = """
import { createClient } from "@libsql/client";

const client = createClient({ url: process.env.DATABASE_URL });
console.log(await client.executeMultiple(process.env.SCRIPT).then(() => true, () => false));
"""


def check_transfer(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE entries (amount)")
    proxy_url, requests = start_recording_proxy(server)
    if is_control or "--node" in sys.argv:
        command = build_node_command(cluster, CONTROL_SOURCE if is_control else NODE_SOURCE)
    elif "--rust" in sys.argv:
        command = [str(Path(os.environ["RUST_CLIENT"]).with_name("script"))]
    else:
        command = build_python_command(cluster, PYTHON_SOURCE)

    def run_transfer(debit: str) -> tuple[bool, list[object]]:
        requests.clear()
        script = f"BEGIN; {debit} INSERT INTO entries VALUES (10); COMMIT;"
        return run_client(command, DATABASE_URL=f"{proxy_url}/t/acme/", SCRIPT=script), list(requests)

    is_success, actual = run_transfer("INSERT INTO entries VALUES (-10;")
    rows = cluster.execute_sql("acme", "SELECT * FROM entries")
    if is_success or rows:
        relation = "equal" if actual == run_transfer("")[1] else "differ from"
        raise BugFound(f"expected an error and no row; got {rows}; the requests {relation} a correct script's")
    return "the script failed, and stored nothing"


run_case(check_transfer)
