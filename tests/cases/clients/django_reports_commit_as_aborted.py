"""`pagefill_django` raises `TRANSACTION_ABORTED` for a transaction that has committed, so the advised retry repeats it.

The program turns autocommit off, commits, and turns it on again in a `finally`. A slow store makes the COMMIT exceed
the connection's timeout. With `--signal` it uses `atomic()`, and a job's SIGALRM handler raises during the COMMIT.
Expected: one entry, as the retry follows only errors that docs/orms.md calls safe. `--control` leaves the store fast.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, run_client

CASES = [
    Case(bug=175),
    Case(bug=175, flags="--signal"),
]

PYTHON_SOURCE = """
import json, os, signal, time
import django
from django.conf import settings

uses_signal = bool(os.environ["USES_SIGNAL"])
options = {} if uses_signal else {"timeout": 1}
settings.configure(DATABASES={"default": {"ENGINE": "pagefill_django", "NAME": os.environ["URL"], "OPTIONS": options}})
django.setup()
from django.db import connection, transaction

def raise_timeout(*_):
    raise RuntimeError("the job exceeded its time limit")

def insert_entry():
    if uses_signal:
        with transaction.atomic():
            connection.cursor().execute("INSERT INTO entries VALUES (10)")
        return
    transaction.set_autocommit(False)
    try:
        connection.cursor().execute("INSERT INTO entries VALUES (10)")
        transaction.commit()
    finally:
        transaction.set_autocommit(True)

signal.signal(signal.SIGALRM, raise_timeout)
signal.alarm(int(uses_signal))
errors = []
for _ in range(2):
    try:
        insert_entry()
        break
    except Exception as error:
        errors.append(str(error))
        if "TRANSACTION_ABORTED" not in str(error):
            break
        connection.close()
        time.sleep(3)
signal.alarm(0)
print(json.dumps(errors))
"""


def check_retry(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE entries (amount)")
    if not is_control:
        cluster.set_store_faults({"kind": "slow", "delay_ms": 1500, "method": "PUT", "key_contains": "/log/"})
    errors = run_client(
        build_python_command(cluster, PYTHON_SOURCE),
        URL=f"{server.url}/t/acme/",
        USES_SIGNAL="1" * ("--signal" in sys.argv),
    )
    cluster.set_store_faults()
    ((entry_count,),) = cluster.execute_sql("acme", "SELECT count(*) FROM entries")
    if entry_count > 1:
        raise BugFound(f"expected 1 entry; got {entry_count} after the errors {errors}")
    return f"{entry_count} entry, errors {errors}"


run_case(check_retry)
