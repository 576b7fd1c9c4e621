"""On a filling tenant, a read transaction on local pages waits for writers that hold the reserve permits (bug 222).

The store stalls GETs of layers while 400 requests miss pages. One client's write transactions miss a page and so hold
the write lock. 40 clients run BEGIN and an UPDATE of a local page. `--control` has 8, fewer than the 16 reserve permits.
"""

import contextlib
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, RequestError, Resources, run_case

CASES = [Case(bug=222)]

RESOURCES = Resources(seconds=70)

ROW_COUNT = 40_000
LOCAL_QUERY = "SELECT value FROM settings"


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(1, "--worker-threads", "2", "--fill-mb-per-s", "0.05")
    connection = sqlite3.connect(path := cluster.directory / "source.sqlite")
    connection.executescript(
        "CREATE TABLE settings (value); INSERT INTO settings VALUES (1); CREATE TABLE documents (body);"
        f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {ROW_COUNT}) "
        "INSERT INTO documents SELECT randomblob(1900) FROM n"
    )
    connection.close()
    cluster.run_cli("import", "app", path, *cluster.store_flags)
    cluster.execute_sql("app", "UPDATE settings SET value = 2")
    cluster.call_admin("POST", "tenants/app/fill/pause")
    cluster.set_store_faults({"kind": "stall", "method": "GET", "key_contains": "/layers/"})
    deadline = time.monotonic() + 40

    def measure_longest_latency(is_transaction):
        longest, errors = 0, set()
        while time.monotonic() < deadline:
            start, stream = time.monotonic(), cluster.open_stream("app")
            try:
                if is_transaction:
                    stream.execute_sql("BEGIN")
                assert stream.execute_sql(LOCAL_QUERY, close=not is_transaction) == [(2,)]
                if is_transaction:
                    stream.execute_sql("COMMIT", close=True)
            except RequestError as error:
                errors.add(error.code)
            longest = max(longest, time.monotonic() - start)
            time.sleep(0.1)
        return round(longest, 2), sorted(errors)

    def repeat_write(begin_sql, write_sql):
        while time.monotonic() < deadline:
            stream = cluster.open_stream("app")
            for sql in (begin_sql, write_sql, "ROLLBACK"):
                with contextlib.suppress(RequestError):
                    stream.execute_sql(sql, close=sql == "ROLLBACK")

    with ThreadPoolExecutor(450) as executor:
        executor.submit(repeat_write, "BEGIN IMMEDIATE", "DELETE FROM documents WHERE rowid = 30001")
        time.sleep(0.3)
        probes = [executor.submit(measure_longest_latency, is_transaction) for is_transaction in (False, True)]
        for index in range(400):
            executor.submit(cluster.execute_sql, "app", f"SELECT hex(body) FROM documents WHERE rowid = {index * 97}")
        time.sleep(1)
        for _ in range(8 if is_control else 40):
            executor.submit(repeat_write, "BEGIN", "UPDATE settings SET value = 2")
    autocommit, transaction = (probe.result() for probe in probes)
    summary = f"(longest latency in s, errors) of the local query: autocommit {autocommit}, transaction {transaction}"
    if transaction[0] > 3:
        raise BugFound(f"expected a transaction on local pages to take under 3 s; {summary}")
    return summary


run_case(run_scenario)
