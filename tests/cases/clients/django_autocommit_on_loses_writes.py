"""`pagefill_django` acknowledges and discards every write after `set_autocommit(True)`, if a read preceded that call.

The program turns autocommit off, writes, commits, reads, turns autocommit on, and writes again. The read sends BEGIN, and
nothing ends that transaction. `sqlite3` opens none for a read, and commits when autocommit is turned on. The same
program runs on a local file for the expected rows. `--control` leaves the read out.
"""

import sqlite3
import subprocess

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command

CASES = [Case(bug=123)]

CLIENT_SOURCE = """
import sys
import django
from django.conf import settings

settings.configure(DATABASES={"default": {"ENGINE": sys.argv[1], "NAME": sys.argv[2]}})
django.setup()
from django.db import connection, models, transaction

class Note(models.Model):
    class Meta:
        app_label = "notes"

with connection.schema_editor() as editor:
    editor.create_model(Note)
transaction.set_autocommit(False)
try:
    Note.objects.create(id=1)
    transaction.commit()
    if sys.argv[3] == "read":
        assert Note.objects.count() == 1
finally:
    transaction.set_autocommit(True)
assert transaction.get_autocommit()
Note.objects.create(id=2)
Note.objects.create(id=3)
connection.close()
"""


def check_autocommit(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    command, mode = build_python_command(cluster, CLIENT_SOURCE), "none" if is_control else "read"
    local_path = cluster.directory / "local.sqlite"
    subprocess.run([*command, "django.db.backends.sqlite3", local_path, mode], check=True, timeout=60)
    subprocess.run([*command, "pagefill_django", f"{server.url}/t/acme/", mode], check=True, timeout=60)
    query = "SELECT id FROM notes_note ORDER BY id"
    expected, rows = sqlite3.connect(local_path).execute(query).fetchall(), cluster.execute_sql("acme", query)
    if rows != expected:
        raise BugFound(f"expected the rows {expected}, as on a file; got {rows}, and no error")
    return f"rows {rows}"


run_case(check_autocommit)
