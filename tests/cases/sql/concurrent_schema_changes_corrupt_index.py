"""After two concurrent schema changes, a pooled connection keeps an uncommitted schema and corrupts an index.

The tenant has run ANALYZE. One client's ADD COLUMN ends its inline run while SQLite reloads sqlite_stat1, and another
client's CREATE UNIQUE INDEX commits next. No fault is injected. `--control` starts the server with `--disable inline`.
"""

import random
import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.pipeline_client import PipelineClient, start_single_server
from support.sql import decode_result, list_outcomes

CASES = [Case(bug=286)]
RESOURCES = Resources(seconds=40, cores=1)

SEARCH_SECONDS = 30
MAX_DELAY_SECONDS = 0.0004


def check_index(cluster: Cluster, is_control: bool) -> str:
    client = start_single_server(cluster, "app", is_inline_disabled=is_control)
    client.execute_sql(
        "CREATE TABLE users(id INTEGER PRIMARY KEY, email, login_count UNIQUE)",
        "CREATE TABLE notes(id INTEGER PRIMARY KEY)",
        "INSERT INTO users VALUES (1, 'first@example.com', 1)",
        "ANALYZE",
    )
    # A stream with a setting keeps a connection of its own.
    other_client = PipelineClient(cluster.get_running_server(), "app", keeps_stream=True)
    other_client.execute_sql("PRAGMA recursive_triggers = ON")
    generator, deadline, attempt_count = random.Random(1), time.monotonic() + SEARCH_SECONDS, 0
    while time.monotonic() < deadline:
        attempt_count += 1
        client.execute_sql("SELECT * FROM notes")
        other_client.execute_sql("UPDATE users SET login_count = login_count + 1")
        client.send_short_requests()
        # The earlier statements vary the point at which the budget of 300 microseconds ends.
        client.start_request(*["SELECT * FROM notes"] * generator.randint(0, 12), "ALTER TABLE notes ADD COLUMN title")
        send_at = time.perf_counter() + generator.uniform(0, MAX_DELAY_SECONDS)
        while time.perf_counter() < send_at:
            pass
        other_client.execute_sql("CREATE UNIQUE INDEX users_by_email ON users(email)")
        alter_result = client.read_results()[-1]
        insert_results = client.send_statements(
            "INSERT INTO users(email) VALUES ('first@example.com')",
            "INSERT INTO users(email) VALUES ('second@example.com')",
        )
        outcomes = list_outcomes([alter_result, *insert_results])
        rows = other_client.execute_sql("SELECT id FROM users WHERE email = 'second@example.com'")
        if (outcomes, rows) != (["ok", "SQLITE_CONSTRAINT", "ok"], [(2,)]):
            raise BugFound(
                f"in attempt {attempt_count}, ADD COLUMN returned "
                f"{alter_result.get('error', {}).get('message') or decode_result(alter_result)!r}; after CREATE UNIQUE "
                f"INDEX was acknowledged, a duplicate INSERT and a new one returned {outcomes[1:]}, expected "
                f"['SQLITE_CONSTRAINT', 'ok']; a lookup of the new row returns {rows}; integrity_check returns "
                f"{other_client.execute_sql('PRAGMA integrity_check')}"
            )
        other_client.execute_sql(
            "DROP INDEX users_by_email", "ALTER TABLE notes DROP COLUMN title", "DELETE FROM users WHERE id > 1"
        )
    return f"the index was enforced in all {attempt_count} attempts"


run_case(check_index)
