"""`shell .dump | shell` fails with STREAM_EXPIRED if one text value has many lines with a semicolon.

Trigger: a style sheet of 2 MB in 64,000 lines. The shell scans the whole pending statement again for each such
line, and the dump's transaction exceeds its idle timeout of 5 s meanwhile.
`--control` uses the same text with commas instead of the semicolons.
"""

import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.sql_tools import run_shell
from support.tenant import start_tenant_server

CASES = [Case(bug=412)]

RESOURCES = Resources(seconds=120, cores=1)

LINE_COUNT = 64_000


def check_copy(cluster: Cluster, is_control: bool) -> str:
    line = f"  border-bottom-width: 0.125rem{',' if is_control else ';'}\n"
    start_tenant_server(cluster, "CREATE TABLE assets(body TEXT)", f"INSERT INTO assets VALUES ('{line * LINE_COUNT}')")
    cluster.call_admin("PUT", "tenants/copy")
    dump = run_shell(cluster, ".dump\n")
    assert dump.returncode == 0, dump.stderr
    started_at = time.monotonic()
    result = run_shell(cluster, dump.stdout, tenant="copy")
    duration = time.monotonic() - started_at
    if result.returncode != 0:
        raise BugFound(
            f"expected the dump of {len(dump.stdout)} bytes to load, got after {duration:.0f} s: {result.stderr}"
        )
    assert cluster.execute_sql("copy", "SELECT body FROM assets") == [(line * LINE_COUNT,)]
    return f"the dump loaded in {duration:.1f} s"


run_case(check_copy)
