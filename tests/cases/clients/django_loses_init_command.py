"""`pagefill_django` goes on without its `init_command` after its stream has expired, and a DELETE cascades.

The connection is configured with `PRAGMA foreign_keys = OFF`. The server restarts gracefully (60 idle seconds have the
same effect, with `--idle`). The program retries after the one error. `--control` leaves the restart out.

"""

import signal
import subprocess
import sys
import time

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command

CASES = [Case(bug=120)]

CLIENT_SOURCE = """
import sys
import django
from django.conf import settings

settings.configure(DATABASES={"default": {
    "ENGINE": "pagefill_django", "NAME": sys.argv[1], "CONN_MAX_AGE": None, "CONN_HEALTH_CHECKS": True,
    "OPTIONS": {"init_command": "PRAGMA foreign_keys = OFF"},
}})
django.setup()
from django.db import OperationalError, close_old_connections, connection, transaction

connection.cursor().execute("SELECT 1")
print("connected", flush=True)
input()
for attempt in range(3):
    close_old_connections()  # What Django does between two requests.
    try:
        with transaction.atomic():
            connection.cursor().execute("DELETE FROM parent")
        break
    except OperationalError as error:
        print(error)
"""


def check_init_command(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql(
        "acme",
        "CREATE TABLE parent (id INTEGER PRIMARY KEY)",
        "CREATE TABLE child (parent_id REFERENCES parent ON DELETE CASCADE)",
        "INSERT INTO parent VALUES (1)",
        "INSERT INTO child VALUES (1)",
    )
    command = [*build_python_command(cluster, CLIENT_SOURCE), f"{server.url}/t/acme/"]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert client.stdout.readline() == "connected\n"
    if "--idle" in sys.argv:
        time.sleep(65)
    elif not is_control:
        server.stop_process(signal.SIGTERM)
        cluster.start_server("s1")
    output = client.communicate("\n", timeout=60)[0]
    assert client.returncode == 0
    counts = cluster.execute_sql("acme", "SELECT (SELECT count(*) FROM parent), (SELECT count(*) FROM child)")[0]
    if counts[1] != 1:
        raise BugFound(f"expected the child row to stay, with foreign keys off; got counts {counts} after {output!r}")
    return f"row counts {counts}"


run_case(check_init_command)
