"""`Log::catch_up` never ends on a tenant that takes writes if the reader's store requests take over about 1 s.

By default, each store request of `pagefill restore` takes 1.3 s more, and the servers have no fault.
With `--sql-read`, every GET and listing takes 2.5 s more, and a client reads one local row from the owner.
`--control` keeps the delay, and has no writer. Otherwise there is 1, or 24 with `--sql-read`.
"""

import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, RequestError, Stream, run_case

CASES = [
    Case(bug=251),
    Case(bug=251, flags="--sql-read"),
]

TIMEOUT_S = 90


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(3, "--worker-threads", "3")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE events (id)", "CREATE TABLE settings AS SELECT 1 AS value")
    owner, stopped = cluster.wait_for_group("app")[0], threading.Event()

    def send_writes():
        while not stopped.wait(0.03):
            cluster.execute_sql("app", "INSERT INTO events VALUES (1)", via=owner)

    with ThreadPoolExecutor(24) as pool:
        writer_count = 0 if is_control else 24 if "--sql-read" in sys.argv else 1
        writers = [pool.submit(send_writes) for _ in range(writer_count)]
        try:
            if "--sql-read" in sys.argv:
                cluster.set_store_faults(
                    *({"kind": "slow", "delay_ms": 2500, "method": name} for name in ("GET", "LIST"))
                )
                time.sleep(5)
                start = time.monotonic()
                Stream(f"{owner.url}/t/app", timeout=TIMEOUT_S).execute_sql("SELECT * FROM settings", close=True)
            else:
                cluster.set_store_faults({"kind": "slow", "delay_ms": 1300, "client": "cli"})
                time.sleep(2)
                start = time.monotonic()
                cluster.run_cli("restore", "app", cluster.directory / "app.db", *cluster.store_flags, timeout=TIMEOUT_S)
            duration_s = time.monotonic() - start
        except (subprocess.TimeoutExpired, RequestError) as error:
            raise BugFound(f"expected a result within {TIMEOUT_S} s; got {str(error)[-80:]}") from error
        finally:
            stopped.set()
            for writer in writers:
                writer.result()
    return f"it took {duration_s:.1f} s"


run_case(run_scenario)
