"""After a client disconnects from a migration script, the index build goes on and every read of the tenant fails.

The script has two statements and no BEGIN. The first commits at once, and the second is a long CREATE INDEX.
With `--silent-router` the client stays, and the server that forwarded its request freezes. `--control` keeps the client connected.
"""

import http.client
import json
import signal
import sys
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case, wait_until
from support.cluster import SMALL_SERVER_FLAGS
from support.sql import CLOSE, generate_series, try_sql

CASES = [Case(bug=387), Case(bug=387, flags="--silent-router")]
RESOURCES = Resources(cores=1.5)

# The expression stands in for a large table: it takes about a millisecond for each row.
SCRIPT = """ALTER TABLE orders ADD COLUMN note TEXT;
CREATE INDEX orders_by_digest ON orders(length(hex(zeroblob(1000000 + id % 2))))"""


def check_reads(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(3, *SMALL_SERVER_FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql(
        "app",
        "CREATE TABLE users(name)",
        "INSERT INTO users VALUES ('first')",
        "CREATE TABLE orders(id INTEGER PRIMARY KEY)",
        f"{generate_series(500_000)} INSERT INTO orders SELECT x FROM series",
    )
    owner, standby, witness = cluster.wait_for_group("app")

    def get_running_sql() -> str:
        return (cluster.call_admin("GET", "tenants/app", via=owner)["schema_change"] or {}).get("sql", "")

    connection = http.client.HTTPConnection((witness if "--silent-router" in sys.argv else owner).host, 8080)
    body = json.dumps({"requests": [{"type": "sequence", "sql": SCRIPT}, CLOSE]})
    connection.request("POST", "/t/app/v3/pipeline", body, {"Content-Type": "application/json"})
    wait_until(lambda: get_running_sql().startswith("CREATE INDEX"), "the index build")
    if not is_control and "--silent-router" in sys.argv:
        witness.process.send_signal(signal.SIGSTOP)
    elif not is_control:
        connection.close()
    time.sleep(2)
    failures = []
    for server in (owner, standby):
        started_at = time.monotonic()
        result = try_sql(cluster, "app", "SELECT name FROM users", via=server)
        if isinstance(result, RequestError):
            failures.append(f"through {server.node_id} after {time.monotonic() - started_at:.0f} s: {result}")
    if failures:
        raise BugFound(
            f"expected the disconnect to cancel the schema change, or reads to go on; a read of another table failed "
            f"{'; '.join(failures)}; the status still shows {get_running_sql()[:29]!r}"
        )
    if not is_control:
        schema = cluster.execute_sql("app", "SELECT sql FROM sqlite_schema WHERE tbl_name = 'orders'", via=standby)
        assert schema == [("CREATE TABLE orders(id INTEGER PRIMARY KEY, note TEXT)",)], schema
    return "both reads succeeded"


run_case(check_reads)
