"""An RFC 2822 time with a zone such as CET or HST is read as UTC, so a restore silently selects another state.

Promise (docs/cli.md, Values): RFC 2822 is accepted, and "a time without a zone is refused".

Go's `time.RFC1123` and `strftime("%a, %d %b %Y %H:%M:%S %Z")` write this form. The script names a moment one hour
before the tenant was created, in CET, so the restore must be refused. With `--control`, it writes the zone as +0100.
"""

import time
from datetime import datetime, timedelta, timezone

from harness import BugFound, Case, run_case

CASES = [Case(bug=173)]


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    server = cluster.start_servers(1)[0]
    cluster.call_admin("PUT", "tenants/shop")
    cluster.execute_sql("shop", "CREATE TABLE orders (id)")
    time.sleep(2)
    moment = datetime.now(timezone(timedelta(hours=1), "CET")) - timedelta(hours=1)
    time.sleep(1)
    cluster.execute_sql("shop", "INSERT INTO orders VALUES (1)")
    text = moment.strftime("%a, %d %b %Y %H:%M:%S " + ("%z" if is_control else "%Z"))
    result = cluster.run_cli("restore-in-place", "shop", "--timestamp", text, "--url", server.url, check=False)
    summary = f"--timestamp {text!r} exited with {result.returncode}: {result.stdout}{result.stderr}"
    if result.returncode == 0:
        raise BugFound(f"expected a refusal, as the tenant did not exist then; {summary}")
    return summary


run_case(run_scenario)
