"""Behind `pagefill proxy`, a driver's schema change that has outlasted its `timeout` does not survive a silent owner.

The owner is frozen, as after the loss of its host. The test uses a `timeout` of 4 s for the default of 60 s. `--control`
connects the driver to the servers.
"""

import signal
import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.driver_programs import start_driver
from support.proxy import start_tenant_proxy
from support.tenant import list_seed_urls, start_group

CASES = [Case(bug=460)]
RESOURCES = Resources(seconds=60, cores=1)

TIMEOUT_SECONDS = 4
SCHEMA_CHANGE = (
    "CREATE TABLE totals AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 160000000) "
    "SELECT count(*) AS total FROM n"
)


def check_schema_change(cluster: Cluster, is_control: bool) -> str:
    owner, standby, _ = start_group(cluster)
    url = list_seed_urls(cluster) if is_control else start_tenant_proxy(cluster)
    driver = start_driver(cluster, url, timeout=TIMEOUT_SECONDS)
    assert driver.exchange_line("INSERT INTO t VALUES (1, 'earlier')") == []
    driver.send_line(SCHEMA_CHANGE)
    time.sleep(TIMEOUT_SECONDS + 1)
    query = "SELECT name FROM sqlite_schema WHERE name = 'totals'"
    assert not cluster.execute_sql("app", query, via=standby), "the schema change is too short"
    owner.process.send_signal(signal.SIGSTOP)
    if (result := driver.read_json()) != []:
        raise BugFound(f"expected the schema change to continue on the new owner, got {result}")
    return "the schema change has run on the new owner"


run_case(check_schema_change)
