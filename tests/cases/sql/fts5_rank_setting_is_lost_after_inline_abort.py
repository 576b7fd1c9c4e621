"""A pooled connection ignores the stored settings of an FTS5 table, so `ORDER BY rank` returns another row.

After a rollback, FTS5 loads its settings again. The time budget of an inline run ends during that load, which
leaves the defaults in place. No fault is injected. `--control` starts the server with `--disable inline`.
"""

import random
import time
from typing import Any

from harness import BugFound, Case, Cluster, Resources, run_case
from support.pipeline_client import PipelineClient, start_single_server
from support.sql import decode_result

CASES = [Case(bug=291)]
RESOURCES = Resources(seconds=40, cores=1)

SEARCH_SECONDS = 30
SECRET = "zzconfidentialzz"
# One table is enough. With several, the budget ends during some table's load much more often.
TABLES = [f"articles_{index}" for index in range(6)]


def build_search(table: str) -> str:
    return f"SELECT rowid FROM {table}('invoice') ORDER BY rank LIMIT 1"


def describe_failure(client: PipelineClient, table: str, rows: Any) -> str:
    later_rows = [client.execute_sql(build_search(table)) for _ in range(3)]
    settings = client.execute_sql(f"SELECT k, v FROM {table}_config WHERE k != 'version'")
    # A read after the commit keeps this request off the inline path, whose rollback would load the settings again.
    [(block_count,)] = client.execute_sql(
        f"DELETE FROM {table} WHERE rowid = 6",
        f"SELECT count(*) FROM {table}_data WHERE instr(block, CAST('{SECRET}' AS BLOB))",
    )
    return (
        f"`{build_search(table)}` returned {rows} and then {later_rows}, expected [(1,)] under the stored settings "
        f"{settings}; after a DELETE, {block_count} index blocks contain the deleted term, expected 0"
    )


def check_ranking(cluster: Cluster, is_control: bool) -> str:
    client = start_single_server(cluster, "app", is_inline_disabled=is_control)
    client.execute_sql("CREATE TABLE visits(total)", "INSERT INTO visits VALUES (0)")
    for table in TABLES:
        client.execute_sql(
            f"CREATE VIRTUAL TABLE {table} USING fts5(title, body)",
            # A match in the title outweighs any in the body, so row 1 is first. With the default weights, row 2 is.
            f"INSERT INTO {table}({table}, rank) VALUES ('rank', 'bm25(100.0, 1.0)')",
            f"INSERT INTO {table}({table}, rank) VALUES ('secure-delete', 1)",
            f"INSERT INTO {table}(rowid, title, body) VALUES (1, 'invoice', 'one two three'), "
            "(2, 'other', 'invoice invoice invoice'), (3, 'a', 'b'), (4, 'a', 'b'), "
            f"(5, 'a', 'b'), (6, 'a', '{SECRET}')",
        )
    # A stream with a setting keeps a connection of its own. Its commits empty the pooled connection's page cache.
    writer = cluster.open_stream("app")
    writer.execute_sql("PRAGMA recursive_triggers = ON")
    generator, deadline, attempt_count = random.Random(1), time.monotonic() + SEARCH_SECONDS, 0
    while time.monotonic() < deadline:
        attempt_count += 1
        client.execute_sql("BEGIN", *(f"INSERT INTO {table} VALUES ('draft', 'draft')" for table in TABLES), "ROLLBACK")
        writer.execute_sql("UPDATE visits SET total = total + 1")
        client.send_short_requests()
        # The earlier statements vary the point at which the budget of 300 microseconds ends.
        earlier_statements = ["SELECT total FROM visits"] * generator.randint(0, 15)
        results = client.send_statements(*earlier_statements, *map(build_search, TABLES))
        for table, result in zip(TABLES, results[len(earlier_statements) :]):
            if (rows := decode_result(result)) != [(1,)]:
                raise BugFound(f"in attempt {attempt_count}, {describe_failure(client, table, rows)}")
    return f"all searches of {attempt_count} attempts returned the best match"


run_case(check_ranking)
