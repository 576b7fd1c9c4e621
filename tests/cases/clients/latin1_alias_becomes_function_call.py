"""The C library rewrites a Latin-1 alias without `AS` into a function call, and silently stores another value.

`SELECT date 'échéance'` runs as `SELECT date('échéance')`, which is NULL. Expected: the column's value, as on a file,
or an error. `--control` uses UTF-8.
"""

from harness import BugFound, Case, Cluster, run_case
from support.c_library import Database
from support.tenant import start_tenant

CASES = [Case(bug=526)]

SCRIPT = """
    CREATE TABLE invoices(date); CREATE TABLE archive(date); INSERT INTO invoices VALUES ('2020-01-01');
    INSERT INTO archive SELECT date 'échéance' FROM invoices
"""


def check_archive(cluster: Cluster, is_control: bool) -> str:
    sql = SCRIPT.encode("utf-8" if is_control else "latin-1")
    local, remote = Database(cluster.directory / "local.db"), Database(start_tenant(cluster))
    local.check_code(local.library.sqlite3_exec(local.handle, sql, None, None, None))
    if remote.library.sqlite3_exec(remote.handle, sql, None, None, None) != 0:
        return remote.get_error_message()
    expected, actual = (database.query_rows("SELECT date FROM archive") for database in (local, remote))
    if actual != expected:
        raise BugFound(f"expected {expected}, as on a file, or an error; got {actual}")
    return str(actual)


run_case(check_archive)
