"""`usage TENANT` shows the operator a tenant's literal values, if its SQL has them in double quotes.

Expected (docs/operations.md): `?` in place of each value. `--control` uses single quotes.
"""

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import start_driver
from support.tenant import start_group

CASES = [Case(bug=359)]
VALUE = "card 0000-1111-2222-3333"


def check_report(cluster: Cluster, is_control: bool) -> str:
    owner, _, _ = start_group(cluster)
    quote = "'" if is_control else '"'
    driver = start_driver(cluster, f"{owner.url}/t/app/")
    assert driver.exchange_line(f"INSERT INTO t(value) VALUES ({quote}{VALUE}{quote})") == []
    assert cluster.execute_sql("app", "SELECT value FROM t") == [(VALUE,)]
    lines = cluster.run_cli("usage", "app", "--url", owner.url).stdout.splitlines()
    if leaked_lines := [line for line in lines if VALUE in line]:
        raise BugFound(f"expected no value in the report, got {leaked_lines}")
    return f"the report has {[line for line in lines if 'INSERT' in line]}"


run_case(check_report)
