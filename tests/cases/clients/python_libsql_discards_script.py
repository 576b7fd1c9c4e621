"""Python's refused `libsql` discards a script that has `VACUUM`, without a request or an error.

No server can refuse that script. `--control` omits the `VACUUM`, and the script then raises.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, run_client

CASES = [Case(bug=161, expected_failure=r"expected an error or 1 row, got no error and 0 rows")]

SOURCE = """
import json, os, libsql

try:
    libsql.connect(os.environ["URL"]).executescript(os.environ["SCRIPT"])
    print(json.dumps(None))
except BaseException as error:
    print(json.dumps(type(error).__name__))
"""


def check_script(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t (x)")
    script = "INSERT INTO t VALUES (1)" + ("" if is_control else "; VACUUM")
    error_name = run_client(build_python_command(cluster, SOURCE), URL=f"{server.url}/t/app/", SCRIPT=script)
    [(row_count,)] = cluster.execute_sql("app", "SELECT count(*) FROM t")
    if error_name is None and row_count != 1:
        raise BugFound(f"expected an error or 1 row, got no error and {row_count} rows")
    return f"the script raises {error_name}"


run_case(check_script)
