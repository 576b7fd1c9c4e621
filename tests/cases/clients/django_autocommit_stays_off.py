"""After a lost transaction, `pagefill_django` leaves autocommit off, and later acknowledged writes are discarded.

A manual transaction with `finally: set_autocommit(True)` exceeds the idle timeout. The caller rolls back, as the error
advises, and records the failure with a plain INSERT, which succeeds. Expected: that row.
`--control` fails the transaction with a constraint violation instead, which keeps its stream.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, run_client

CASES = [Case(bug=175)]

PYTHON_SOURCE = """
import json, os, time
import django
from django.conf import settings

settings.configure(DATABASES={"default": {"ENGINE": "pagefill_django", "NAME": os.environ["URL"]}})
django.setup()
from django.db import DatabaseError, connection, transaction

def run_job():
    transaction.set_autocommit(False)
    try:
        connection.cursor().execute("SELECT count(*) FROM entries")
        time.sleep(int(os.environ["IDLE_SECONDS"]))
        connection.cursor().execute("INSERT INTO entries VALUES (NULL)")
        transaction.commit()
    finally:
        transaction.set_autocommit(True)

try:
    run_job()
except DatabaseError as error:
    transaction.rollback()
    connection.cursor().execute("INSERT INTO failures VALUES (%s)", [str(error)])
    print(json.dumps({"error": str(error), "autocommit": transaction.get_autocommit()}))
connection.close()
"""


def check_write(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE entries (amount NOT NULL)", "CREATE TABLE failures (message)")
    result = run_client(
        build_python_command(cluster, PYTHON_SOURCE),
        URL=f"{server.url}/t/acme/",
        IDLE_SECONDS="0" if is_control else "7",
    )
    if not cluster.execute_sql("acme", "SELECT * FROM failures"):
        raise BugFound(f"expected the row of the successful INSERT into failures; got none after {result}")
    return str(result)


run_case(check_write)
