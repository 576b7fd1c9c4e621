"""A pooled connection stops finding the rows of an R-Tree, and acknowledges a DELETE or UPDATE that it does not apply.

The R-Tree has an auxiliary column, and the tenant has run ANALYZE. The time budget of an inline run ends while the
connection first opens the table. No fault is injected. `--control` starts the server with `--disable inline`.
"""

import random
import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.pipeline_client import start_single_server

CASES = [Case(bug=289)]
RESOURCES = Resources(seconds=70, cores=1)

SEARCH_SECONDS = 60
LOOKUP_SQL = "SELECT name FROM places WHERE id = 7"


def check_lookups(cluster: Cluster, is_control: bool) -> str:
    client = start_single_server(cluster, "app", is_inline_disabled=is_control)
    client.execute_sql(
        "CREATE VIRTUAL TABLE places USING rtree(id, min_x, max_x, min_y, max_y, +name)",
        "CREATE TABLE visits(id INTEGER PRIMARY KEY, total UNIQUE)",
        "INSERT INTO visits VALUES (1, 1)",
        "INSERT INTO places VALUES (7, 1, 2, 1, 2, 'shop')",
        "ANALYZE",
    )
    generator, deadline, attempt_count = random.Random(1), time.monotonic() + SEARCH_SECONDS, 0
    while time.monotonic() < deadline:
        attempt_count += 1
        # The server discards a connection with a temporary table, so the next request opens a new one.
        client.execute_sql("CREATE TEMP TABLE report(line)", "SELECT count(*) FROM report")
        client.execute_sql("UPDATE visits SET total = total + 1")
        client.send_short_requests()
        # The earlier statements vary the point at which the budget of 300 microseconds ends.
        earlier_statements = ["SELECT total FROM visits"] * generator.randint(0, 10)
        rows = client.execute_sql(*earlier_statements, LOOKUP_SQL)
        if rows == [("shop",)]:
            continue
        later_rows = [client.execute_sql(LOOKUP_SQL) for _ in range(3)]
        results = client.send_statements(
            "UPDATE places SET name = 'cafe' WHERE id = 7", "DELETE FROM places WHERE id = 7"
        )
        outcomes = [result.get("error", {}).get("code", "ok") for result in results]
        [insert_result] = client.send_statements("INSERT INTO places VALUES (8, 1, 2, 1, 2, 'park')")
        raise BugFound(
            f"in attempt {attempt_count}, `{LOOKUP_SQL}` returned {rows} and then {later_rows}, expected [('shop',)]; "
            f"an UPDATE and a DELETE of id 7 then returned {outcomes}, and a scan shows "
            f"{client.execute_sql('SELECT id, name FROM places')}; "
            f"an INSERT returned {insert_result.get('error', {}).get('code', 'ok')}"
        )
    return f"all {attempt_count} lookups returned the row"


run_case(check_lookups)
