"""Two short pauses of a router split a script, although no request has waited 5 s for it and its client is connected.

The script has an INSERT, an endless schema change and another INSERT. Another client reads through the owner. The router
is paused for 2.7 s, runs for 1.3 s, and is paused for 4 s. `--control` omits the first pause.
"""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, Resources, run_case, wait_until
from support.http import build_pipeline, send_http
from support.sql import generate_series, list_outcomes, try_sql
from support.tenant import start_group

CASES = [Case(bug=537)]
RESOURCES = Resources(cores=1)
ENDLESS_STATEMENT = f"CREATE TABLE totals AS {generate_series(10**10)} SELECT count(*) FROM series"
PIPELINE = build_pipeline("INSERT INTO t VALUES (1, 'first')", ENDLESS_STATEMENT, "INSERT INTO t VALUES (2, 'last')")
PAUSE_SECONDS, INTERVAL_SECONDS = (2.7, 4), 1.3


def check_script(cluster: Cluster, is_control: bool) -> str:
    owner, _, router = start_group(cluster)
    pool, stopped, read_durations = ThreadPoolExecutor(), threading.Event(), []

    def send_reads() -> None:
        while not stopped.wait(0.1):
            start_time = time.monotonic()
            try_sql(cluster, "app", "SELECT count(*) FROM t", via=owner)
            read_durations.append(time.monotonic() - start_time)

    request = pool.submit(send_http, "POST", f"{router.url}/t/app/v3/pipeline", PIPELINE)
    wait_until(lambda: cluster.call_admin("GET", "tenants/app", via=owner)["schema_change"], "the schema change")
    reader = pool.submit(send_reads)
    for seconds in PAUSE_SECONDS[1:] if is_control else PAUSE_SECONDS:
        router.process.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        router.process.send_signal(signal.SIGCONT)
        time.sleep(INTERVAL_SECONDS)
    stopped.set()
    reader.result()
    if request.done():
        outcomes = list_outcomes(request.result().decode_json()["results"])
        rows = cluster.execute_sql("app", "SELECT value FROM t", via=owner)
        raise BugFound(
            f"expected the script to outlast pauses of under 5 s, got the results {outcomes} and the rows {rows}; "
            f"the longest read took {max(read_durations):.1f} s"
        )
    return f"the script is still running, and the longest read took {max(read_durations):.1f} s"


run_case(check_script)
