"""If a transaction's owner is lost just before `rollback()`, `last_insert_rowid()`, `changes()` and `total_changes()`
silently return to their values from before the transaction. `--control` keeps the owner running.
"""

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import run_python
from support.tenant import list_seed_urls, start_group

CASES = [Case(bug=321)]

PROGRAM = """
import json, os, signal, sqlite3
import pagefill

def read_counters(connection, process_id):
    connection.execute("INSERT INTO t VALUES (1, 'committed')")
    connection.commit()
    connection.execute("INSERT INTO t VALUES (2, 'rolled back'), (3, 'rolled back')")
    if process_id:
        os.kill(process_id, signal.SIGKILL)
    connection.rollback()
    try:
        return connection.execute("SELECT last_insert_rowid(), changes(), total_changes()").fetchone()
    except pagefill.Error as error:
        return error.code

local = sqlite3.connect(":memory:")
local.execute("CREATE TABLE t(id INTEGER PRIMARY KEY, value)")
print(json.dumps([read_counters(local, 0), read_counters(pagefill.connect(os.environ["URL"]), int(os.environ["OWNER_ID"]))]))
"""


def check_counters(cluster: Cluster, is_control: bool) -> str:
    owner, _, _ = start_group(cluster)
    process_id = 0 if is_control else owner.process.pid
    expected, actual = run_python(cluster, PROGRAM, URL=list_seed_urls(cluster), OWNER_ID=str(process_id))
    if actual not in (expected, "STATE_LOST"):
        raise BugFound(f"expected last_insert_rowid(), changes() and total_changes() to be {expected}, got {actual}")
    return f"the counters are {actual}"


run_case(check_counters)
