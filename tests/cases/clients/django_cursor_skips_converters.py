"""`pagefill_django`: a raw cursor returns date, time and boolean columns as strings and integers.

Expected: the values of Django's SQLite backend, which applies converters by declared type.
`--control` declares the columns with types that have no converter.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, run_client

CASES = [Case(bug=147)]

PYTHON_SOURCE = """
import json, os
from django.conf import settings
from django.db import connection

settings.configure(DATABASES={"default": {"ENGINE": os.environ["ENGINE"], "NAME": os.environ["NAME"]}})
cursor = connection.cursor()
cursor.execute(f"CREATE TABLE events ({os.environ['COLUMN_LIST']})")
cursor.execute("INSERT INTO events VALUES ('2026-01-02 03:04:05', '2026-01-02', 1)")
cursor.execute("SELECT * FROM events")
print(json.dumps(repr(cursor.fetchone())))
"""


def check_values(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    command = build_python_command(cluster, PYTHON_SOURCE)
    columns = "a text, b text, c integer" if is_control else "a datetime, b date, c bool"
    variables = {"COLUMN_LIST": columns}
    path = str(cluster.directory / "local.sqlite")
    expected = run_client(command, ENGINE="django.db.backends.sqlite3", NAME=path, **variables)
    actual = run_client(command, ENGINE="pagefill_django", NAME=f"{server.url}/t/acme/", **variables)
    if actual != expected:
        raise BugFound(f"expected {expected} as on a file; got {actual}")
    return actual


run_case(check_values)
