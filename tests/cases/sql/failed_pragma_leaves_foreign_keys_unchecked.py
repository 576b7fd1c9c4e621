"""After one stream's `PRAGMA foreign_keys = ON` fails with ARGS_INVALID, other streams commit rows without a parent.

The pragma takes effect while it is prepared, but expires the cached statements only when it runs. `--control` sends
it without the surplus argument.
"""

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.cluster import SMALL_SERVER_FLAGS
from support.sql import CLOSE, build_execute, list_outcomes

CASES = [Case(bug=292, expected_failure=".")]

INSERT_SQL = "INSERT INTO orders(user_id) VALUES (?)"


def check_foreign_key(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    # An aborted inline run would compile the statement again by chance.
    cluster.start_servers(1, *SMALL_SERVER_FLAGS, "--disable", "inline")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql(
        "app",
        "CREATE TABLE users(id INTEGER PRIMARY KEY)",
        "CREATE TABLE orders(user_id REFERENCES users)",
        "INSERT INTO users VALUES (1)",
    )
    bulk_load = [
        build_execute("PRAGMA foreign_keys = OFF"),
        build_execute(INSERT_SQL, 1),
        build_execute("PRAGMA foreign_keys = ON", *([] if is_control else [1])),
    ]
    load_outcomes = list_outcomes(cluster.open_stream("app").send_pipeline([*bulk_load, CLOSE]))
    [outcome, _] = list_outcomes(cluster.open_stream("app").send_pipeline([build_execute(INSERT_SQL, 99), CLOSE]))
    if outcome == "ok":
        raise BugFound(
            f"after a stream with the outcomes {load_outcomes}, a new stream inserted an order of the missing user 99, "
            f"expected SQLITE_CONSTRAINT; PRAGMA foreign_keys is {cluster.execute_sql('app', 'PRAGMA foreign_keys')}, "
            f"and foreign_key_check returns {cluster.execute_sql('app', 'PRAGMA foreign_key_check')}"
        )
    if outcome != "SQLITE_CONSTRAINT":
        raise RequestError(outcome, "the INSERT failed for another reason")
    return "the row without a parent was refused"


run_case(check_foreign_key)
