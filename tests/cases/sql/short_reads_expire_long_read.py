"""Short read transactions make a long one expire, although it needs only 41 MB of a 256 MiB file in TMPDIR.

Trigger: one client updates a table of 41 MB in a loop, beside one long read transaction. Another client runs read
transactions of 1.5 s, one at a time. --max-temporary-size is lowered to 1 GiB, and --page-memory to 256 MiB.

Expected: the two open readers need at most 82 MB, so the long one completes. `--control` leaves out the short reads.
"""

import contextlib
import threading
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case

CASES = [Case(bug=88)]

RESOURCES = Resources(seconds=50, cores=1)

COUNTER = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000)"
QUERY = "SELECT sum(value) FROM counters"


def check_long_read(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1", "--page-memory", "256MiB", "--max-temporary-size", "1GiB")
    cluster.call_admin("PUT", "tenants/acme")
    insert = f"{COUNTER} INSERT INTO counters SELECT 1000, zeroblob(1800) FROM n"
    cluster.execute_sql("acme", "CREATE TABLE counters (value, padding)", insert)
    reader = cluster.open_stream("acme")
    expected = reader.execute_sql("BEGIN", QUERY)

    def update_counters() -> None:
        with contextlib.suppress(RequestError):
            while True:
                cluster.execute_sql("acme", "UPDATE counters SET value = value + 1")

    def run_short_reads() -> None:
        with contextlib.suppress(RequestError):
            while not is_control:
                stream = cluster.open_stream("acme")
                stream.execute_sql("BEGIN", QUERY)
                time.sleep(1.5)
                stream.execute_sql("COMMIT", close=True)

    for target in (update_counters, run_short_reads):
        threading.Thread(target=target, daemon=True).start()
    for second in range(40):
        time.sleep(1)
        try:
            assert reader.execute_sql(QUERY) == expected
        except RequestError as error:
            causes = [line.split("error=")[1] for line in server.log_path.read_text().splitlines() if "expire," in line]
            raise BugFound(
                f"expected the read to last 40 s; got {error.code} after {second} s, with {causes}"
            ) from error
    return "the read lasted 40 s"


run_case(check_long_read)
