"""`sqlite3` loads a dump with exit status 0, and the result differs from the tenant.

Trigger: the dump copies schema SQL verbatim. (1) A view whose text ends in an unterminated `/*` comment, which SQLite
accepts, comments out the rest of the dump and its COMMIT, so the loaded database is empty. (2) The shell drops the
carriage return of a CRLF inside a string literal of the schema; the dump escapes it only in rows.

Expected: the loaded database answers as the tenant does. The control has a closed comment and a plain line feed.
Needs the `sqlite3` shell.
"""

import sqlite3
import subprocess

from harness import BugFound, Case, Cluster, run_case, send_request

CASES = [Case(bug=44)]

QUERY = "SELECT * FROM greeting"


def check_dumps(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    (server,) = cluster.start_servers(1)
    views = {
        "comment": "SELECT body FROM notes /* all notes" + (" */" if is_control else ""),
        "line-end": "SELECT body || '" + ("\n" if is_control else "\r\n") + "' FROM notes",
    }
    failures = []
    for tenant, view_sql in views.items():
        cluster.call_admin("PUT", f"tenants/{tenant}")
        setup = [
            "CREATE TABLE notes(body)",
            "INSERT INTO notes VALUES ('hello')",
            f"CREATE VIEW greeting AS {view_sql}",
        ]
        expected = cluster.execute_sql(tenant, *setup, QUERY)
        status, dump = send_request("GET", f"{server.url}/t/{tenant}/dump")
        assert status == 200, dump
        path = cluster.directory / f"{tenant}.sqlite"
        subprocess.run(["sqlite3", path], input=dump.encode(), check=True)
        try:
            actual = sqlite3.connect(path).execute(QUERY).fetchall()
        except sqlite3.Error as error:
            actual = f"{error}, in a file of {path.stat().st_size} bytes"
        if actual != expected:
            failures.append(f"{tenant}: expected {expected}, got {actual}")
    if failures:
        raise BugFound("; ".join(failures))
    return "both dumps load to the same result"


run_case(check_dumps)
