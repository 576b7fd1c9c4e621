"""`shell .dump | shell` fails if an index lists a double-quoted name that is no column, which SQLite takes for a string.

The Python driver creates such an index, as every client of the previous release did. `--control` names a column.
`--unmarked` loads the dump as `sqlite3` and earlier releases write it. `--sequence` loads it as a Hrana client.
"""

import sys

from harness import BugFound, Case, Cluster, run_case, send_request
from support.driver_programs import start_driver
from support.sql_tools import run_shell
from support.tenant import start_tenant

CASES = [Case(bug=447), Case(bug=447, flags="--unmarked"), Case(bug=447, flags="--sequence")]


def check_copy(cluster: Cluster, is_control: bool) -> str:
    url = start_tenant(cluster, "CREATE TABLE users (id, email)", "INSERT INTO users VALUES (1, 'ann')")
    name = "email" if is_control else "login"
    assert start_driver(cluster, url).exchange_line(f'CREATE INDEX "logins" ON "users" ("id", "{name}")') == []
    cluster.call_admin("PUT", "tenants/copy")
    dump = run_shell(cluster, ".dump\n").stdout
    if "--sequence" in sys.argv:
        body = {"requests": [{"type": "sequence", "sql": dump}, {"type": "close"}]}
        error = send_request("POST", f"{cluster.get_running_server().url}/t/copy/v3/pipeline", body)
    else:
        script = dump.replace(" /* dump */", "") if "--unmarked" in sys.argv else dump
        error = run_shell(cluster, script, tenant="copy").stderr
    if run_shell(cluster, ".schema\n", tenant="copy").stdout != run_shell(cluster, ".schema\n").stdout:
        raise BugFound(f"expected an empty tenant to load the dump, got {error!r}")
    return f"the copy has {cluster.execute_sql('copy', 'SELECT * FROM users')}"


run_case(check_copy)
