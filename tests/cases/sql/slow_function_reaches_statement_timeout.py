"""One call of LIKE, GLOB, json_patch or trim runs past the statement timeout, after a commit in its request.

Each call takes many times the timeout of 1 s, so it must end in SQLITE_INTERRUPT and free the write lock.
`--full-text` calls FTS5's snippet() instead. `--control` runs an endless recursive query.
"""

import sys
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.sql import run_pipeline

CASES = [
    Case(bug=52),
    Case(bug=52, flags="--full-text"),
]

RESOURCES = Resources(cores=1)

NUMBERS = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {})"
PATTERN = "printf('%.*c', 1990, 'a') || 'b'"
CALLS = [
    f"body LIKE '%' || {PATTERN}",
    f"body LIKE '%' || {PATTERN} ESCAPE '!'",
    f"body GLOB '*[a]' || {PATTERN}",
    "json_patch('{}', members)",
    "jsonb_patch('{}', members)",
    "trim(body, printf('%.*c', 100000, 'b') || 'a')",
]
FULL_TEXT_CALL = "(SELECT snippet(words, 0, '[', ']', '...', 8) FROM words('a'))"
MAX_SECONDS = 8


def check_timeout(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1", "--statement-timeout", "1s")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql(
        "acme",
        "CREATE TABLE results (value)",
        "CREATE TABLE documents AS SELECT printf('%.*c', 8000000, 'a') AS body",
        f"CREATE TABLE objects AS {NUMBERS.format(200_000)} SELECT json_group_object(i, i) AS members FROM n",
        "CREATE VIRTUAL TABLE words USING fts5 (text)",
        "INSERT INTO words VALUES (replace(printf('%.*c', 200000, 'a'), 'a', 'a '))",
    )
    calls = [FULL_TEXT_CALL] if "--full-text" in sys.argv else CALLS
    durations = []
    for call in [f"({NUMBERS.format(-1)} SELECT max(i) FROM n)"] if is_control else calls:
        stream, started_at = cluster.open_stream("acme"), time.monotonic()
        stream.timeout = MAX_SECONDS
        slow_write = f"INSERT INTO results SELECT {call} FROM documents, objects"
        try:
            result = run_pipeline(stream, "INSERT INTO results VALUES (1)", slow_write, close=True)[1]
        except RequestError as error:
            result = error.code
        if result != "SQLITE_INTERRUPT":
            raise BugFound(f"expected SQLITE_INTERRUPT within {MAX_SECONDS} s from {call}; got {result}")
        cluster.execute_sql("acme", "INSERT INTO results VALUES (2)")
        durations.append(round(time.monotonic() - started_at, 1))
    return f"each call was interrupted, and another write had succeeded after {durations} s"


run_case(check_timeout)
