"""`import --all` prints "Skipped acme, which already exists" and exits with 0, but there is no such tenant.

Trigger: the command is started again while its first run is still uploading, as after a lost terminal, and the
second run is then interrupted. The second run has only reserved the name. The first takes that for an existing tenant.

Expected (M24, M25): exit status 0 means that each source is a tenant; only tenants that exist are skipped.
`--control` starts no second run.
"""

import signal
import time

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.migration import open_database, start_import
from support.processes import read_log
from support.sql import try_sql

CASES = [Case(bug=46)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1)
    location = cluster.directory / "sources"
    location.mkdir()
    open_database(location / "acme.db").execute("CREATE TABLE orders AS SELECT 1 AS total").connection.close()
    # The delay stands for the upload of a large database.
    cluster.set_store_faults({"kind": "slow", "delay_ms": 4000, "key_contains": "/layer", "method": "PUT"})
    first_run = start_import(cluster, "import1", "--all", location)
    if not is_control:
        time.sleep(1.5)
        second_run = start_import(cluster, "import2", "--all", location)
        time.sleep(1.5)
        second_run.send_signal(signal.SIGINT)
    status = first_run.wait(60)
    cluster.set_store_faults()
    time.sleep(5)
    result = try_sql(cluster, "acme", "SELECT * FROM orders")
    if status == 0 and isinstance(result, RequestError):
        raise BugFound(
            f"expected a tenant or exit status 1; got status 0, {read_log(cluster, 'import1')!r}, and {result}"
        )
    return f"exit status {status}, and the tenant returns {result}"


run_case(run_scenario)
