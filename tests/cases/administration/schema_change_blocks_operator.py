"""A long schema change keeps a drain, a shutdown, a deletion or a restore in place from finishing.

The first argument is `drain`, `stop`, `delete` or `restore`. With `--transaction`, the schema change is the second
request of a transaction, and with `--script` it follows a commit of its request. `--control` cancels it first.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case, wait_until
from support.sql import generate_series
from support.tenant import start_group

CASES = [
    Case(bug=491, flags="drain --transaction"),
    Case(bug=491, flags="drain --script"),
    Case(bug=491, flags="stop"),
    Case(bug=491, flags="delete --transaction"),
    Case(bug=491, flags="restore"),
]
RESOURCES = Resources(cores=1)
SCHEMA_CHANGE = f"CREATE TABLE copy AS {generate_series(10**12)} SELECT count(*) FROM series"


def check_operation(cluster: Cluster, is_control: bool) -> str:
    owner, standby, _ = start_group(cluster)
    operation, statements = sys.argv[1], [SCHEMA_CHANGE]
    txid = cluster.call_admin("GET", "tenants/app")["txid"]
    stream = cluster.open_stream("app", owner)
    stream.timeout = 100
    if "--transaction" in sys.argv:
        stream.execute_sql("BEGIN IMMEDIATE", "CREATE TABLE first (value)")
    if "--script" in sys.argv:
        statements = ["CREATE TABLE first (value)", SCHEMA_CHANGE, "CREATE TABLE last (value)"]
    statement = ThreadPoolExecutor().submit(stream.execute_sql, *statements, close="--transaction" not in sys.argv)
    wait_until(
        lambda: (cluster.call_admin("GET", "tenants/app")["schema_change"] or {}).get("sql") == SCHEMA_CHANGE,
        "the schema change",
    )
    if is_control:
        cluster.call_admin("POST", "tenants/app/cancel")
    started_at = time.monotonic()
    try:
        if operation == "stop":
            owner.stop_process(signal.SIGTERM)
            if owner.process.returncode != 0:
                raise BugFound(f"expected exit status 0, got {owner.log_path.read_text().splitlines()[-1]}")
        elif operation == "drain":
            cluster.call_admin("POST", f"nodes/{owner.node_id}/drain", via=standby)
        elif operation == "delete":
            cluster.call_admin("DELETE", "tenants/app", via=standby)
        else:
            cluster.call_admin("POST", "tenants/app/restore", {"txid": txid}, via=standby)
    except RequestError as error:
        raise BugFound(f"expected the {operation} to succeed, got {error}") from None
    duration, error = time.monotonic() - started_at, statement.exception(10)
    expected_code = "STREAM_EXPIRED" if "--transaction" in sys.argv else "UNAVAILABLE"
    if operation in ("delete", "restore") or "--script" in sys.argv or is_control:
        expected_code = "SQLITE_INTERRUPT"
    if error.code != expected_code:
        raise BugFound(f"expected the schema change to get {expected_code}, got {error}")
    if operation != "delete":
        tables = cluster.execute_sql("app", "SELECT name FROM sqlite_schema ORDER BY 1", via=standby)
        if tables != [("first",)] * ("--script" in sys.argv) + [("t",)]:
            raise BugFound(f"expected only the committed tables, got {tables}")
        cluster.execute_sql("app", "CREATE TABLE copy (value)", via=standby)
    return f"the {operation} took {duration:.0f} s, and the schema change got {error}"


run_case(check_operation)
