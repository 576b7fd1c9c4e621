"""After a failover, a list of 50 rows takes one store round trip for each row if it selects a JSON field.

The store's latency is 30 to 80 ms, so 600 ms is at least eight serial round trips. `--control` selects
the whole column instead of a field of it. `--survey` prints the times of several other expressions.
"""

import json
import random
import sqlite3
import statistics
import sys
import time
from pathlib import Path

from harness import BugFound, Case, Cluster, run_case, wait_until

CASES = [Case(bug=364, expected_failure="a cold list of")]
CUSTOMER_COUNT = 2_000
ORDER_COUNT = 300_000
LIMIT_MS = 600
LIST_SQL = "SELECT id, {} FROM orders WHERE customer_id = {} {} ORDER BY id DESC LIMIT 50"
SURVEY = [
    ("details", ""),
    ("details ->> 'state'", ""),
    ("json_array_length(details, '$.lines')", ""),
    ("id", "AND details ->> 'state' <> 'void'"),
    ("id", "AND state <> 'void'"),
    ("id", "AND state = 'paid'"),
    ("id", "AND deleted_at IS NULL"),
    ("id", "AND details LIKE '%paid%'"),
    ("date(created_at)", "AND created_at >= '2020-01-01'"),
]


def build_database(path: Path) -> sqlite3.Connection:
    generator = random.Random(1)
    connection = sqlite3.connect(path)
    connection.executescript("""
        CREATE TABLE orders (id INTEGER PRIMARY KEY, customer_id INT, state TEXT, created_at TEXT,
                             deleted_at TEXT, details TEXT);
        CREATE INDEX orders_by_customer ON orders (customer_id);""")
    for _ in range(ORDER_COUNT):
        state = generator.choice(["paid", "paid", "paid", "open"])
        details = json.dumps({"state": state, "lines": [1, 2], "note": generator.randbytes(250).hex()})
        created_at = f"2026-{generator.randint(1, 12):02}-{generator.randint(1, 28):02} 10:00:00"
        connection.execute(
            "INSERT INTO orders VALUES (NULL, ?, ?, ?, NULL, ?)",
            (generator.randrange(CUSTOMER_COUNT), state, created_at, details),
        )
    connection.commit()
    return connection


def check_list_latency(cluster: Cluster, is_control: bool) -> str:
    reference = build_database(cluster.directory / "shop.db")
    cluster.start_store()
    cluster.run_cli("import", "shop", cluster.directory / "shop.db", *cluster.store_flags)
    cluster.start_servers(4, "--fill-mb-per-s", "0.1")
    cluster.execute_sql("shop", "SELECT 1 FROM orders LIMIT 1")
    owner, standby, _ = cluster.wait_for_group("shop")
    wait_until(lambda: cluster.call_admin("GET", "tenants/shop").get("standby_has_hot_pages"), "the standby's cache")
    owner.stop_process(wipe_disk=True)
    customer_ids = iter(range(7, CUSTOMER_COUNT, 61))

    def measure_median_ms(column: str, condition: str) -> float:
        durations = []
        for _ in range(3):
            sql = LIST_SQL.format(column, next(customer_ids), condition)
            started_at = time.monotonic()
            rows = cluster.execute_sql("shop", sql, via=standby)
            durations.append((time.monotonic() - started_at) * 1000)
            assert rows == reference.execute(sql).fetchall(), sql
        return statistics.median(durations)

    if "--survey" in sys.argv:
        for column, condition in SURVEY:
            print(f"{measure_median_ms(column, condition):6.0f} ms  {column} {condition}", flush=True)
        return "survey"
    median_ms = measure_median_ms(*SURVEY[0 if is_control else 1])
    if median_ms > LIMIT_MS:
        raise BugFound(f"a cold list of 50 rows took {median_ms:.0f} ms at the median, expected at most {LIMIT_MS}")
    return f"{median_ms:.0f} ms at the median"


run_case(check_list_latency)
