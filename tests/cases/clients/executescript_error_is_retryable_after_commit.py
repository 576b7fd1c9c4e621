"""`executescript()` commits the open transaction, fails, and reports `is_retryable`. The retry loop of docs/python.md
then applies that transaction twice.

The script opens a transaction that the `with` block commits. Another client takes the write lock directly after the
implicit commit, and holds it beyond the connection's timeout. `--control` ends the script with its own COMMIT.
"""

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import run_python
from support.tenant import list_seed_urls, start_group

CASES = [Case(bug=307)]

PROGRAM = """
import json, os, threading, time
import pagefill

def hold_write_lock():
    other = pagefill.connect(os.environ["URL"], isolation_level=None)
    other.execute("BEGIN IMMEDIATE")
    time.sleep(3)
    other.execute("ROLLBACK")

connection, errors = pagefill.connect(os.environ["URL"], timeout=2), []
for attempt_index in range(5):
    try:
        with connection:
            connection.execute("INSERT INTO t(value) VALUES ('payment')")
            if attempt_index == 0:
                threading.Thread(target=hold_write_lock).start()
                time.sleep(0.5)
            connection.executescript(os.environ["SCRIPT"])
        break
    except pagefill.OperationalError as error:
        errors.append({"code": error.code, "is_retryable": error.is_retryable})
        if not error.is_retryable:
            break
        time.sleep(2)
print(json.dumps(errors))
"""


def check_payment(cluster: Cluster, is_control: bool) -> str:
    start_group(cluster)
    script = "BEGIN; INSERT INTO t(value) VALUES ('audit');" + (" COMMIT;" if is_control else "")
    errors = run_python(cluster, PROGRAM, URL=list_seed_urls(cluster), SCRIPT=script)
    ((row_count,),) = cluster.execute_sql("app", "SELECT count(*) FROM t WHERE value = 'payment'")
    if row_count != 1:
        raise BugFound(f"expected 1 payment, got {row_count}, after the errors {errors}")
    return f"1 payment, after the errors {errors}"


run_case(check_payment)
