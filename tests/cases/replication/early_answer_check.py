"""Checks that an open transaction's answers show nothing of a commit that is not durable yet.

While the store stalls, a random commit is followed by a random transaction. Whatever that gets during the stall must
equal the result of stock SQLite without the commit, and all of it must equal the result with it. No statement returns
a generated rowid. Usage: early_answer_check.py [--seconds N]. `--control` ends each stall at once.
"""

import json
import random
import sqlite3
import time
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from typing import Any
from urllib.parse import urlsplit

from harness import BugFound, Case, Cluster, RequestError, Server, Stream, run_case
from support.cluster import SERVER_FLAGS
from support.processes import get_option

CASES = [Case(excluded="a randomized soak test")]

TENANT_COUNT = 48
STALL_SECONDS = 0.6
TABLES = ("plain", "counted", "keyed", "parent", "watched", "replacing")
SCHEMA = [
    "CREATE TABLE plain (name UNIQUE, value)",
    "CREATE TABLE counted (id INTEGER PRIMARY KEY AUTOINCREMENT, name UNIQUE, value)",
    "CREATE TABLE keyed (name PRIMARY KEY, value) WITHOUT ROWID",
    "CREATE TABLE parent (id INTEGER PRIMARY KEY, name UNIQUE, value)",
    "CREATE TABLE child (name REFERENCES parent (name) ON DELETE CASCADE, value)",
    "CREATE TABLE watched (id INTEGER PRIMARY KEY, name, value)",
    "CREATE TABLE replacing (id INTEGER PRIMARY KEY ON CONFLICT REPLACE, name UNIQUE ON CONFLICT REPLACE, value)",
    "CREATE TRIGGER copy_row AFTER INSERT ON watched BEGIN REPLACE INTO plain VALUES (NEW.name, NEW.value); END",
    (
        "CREATE TRIGGER trim_rows BEFORE INSERT ON watched WHEN (SELECT count(*) FROM watched) > 3 BEGIN"
        " DELETE FROM watched WHERE id = (SELECT max(id) FROM watched); END"
    ),
]


def draw_statement(table: str, may_read: bool) -> str:
    name, value = random.randrange(5), random.randrange(1000)
    verb = random.choice(("INSERT", "REPLACE", "INSERT OR IGNORE", "INSERT OR FAIL"))
    insert, order = f"{verb} INTO {table} (name, value)", "name" if table == "keyed" else "rowid"
    writes = [
        f"{insert} VALUES ({name}, {value})",
        f"{insert} VALUES ({name}, {value}), ({random.randrange(5)}, -{value})",
        f"{insert} VALUES ({name}, (SELECT count(*) FROM {table})) RETURNING value",
        f"{insert} VALUES ({name}, {value}) ON CONFLICT DO UPDATE SET value = value + 1 RETURNING value",
        f"{insert} SELECT {name}, total(value) > 900 FROM {table}",
        f"DELETE FROM {table} WHERE {order} = (SELECT max({order}) FROM {table})",
        f"DELETE FROM {table} WHERE name = {name}",
        f"UPDATE {table} SET value = value + 1 WHERE name = {name} RETURNING value",
        f"INSERT INTO child (name, value) VALUES ({name}, {value})",
    ]
    reads = [
        f"SELECT name, value FROM {table} ORDER BY {order}",
        f"SELECT count(*) FROM {table}",
        f"SELECT value FROM {table} WHERE name = {name} ORDER BY 1",
        "SELECT count(*), (SELECT count(*) FROM plain) FROM child",
    ]
    return random.choice(reads if may_read and random.random() < 0.4 else writes)


def run_remotely(stream: Stream, sql: str) -> Any:
    try:
        return stream.execute_sql(sql)
    except RequestError as error:
        if error.code != "SQLITE_CONSTRAINT":
            raise
        return error.code


def send_commit(stream: Stream) -> HTTPConnection:
    """Return without the response."""
    url, commit = urlsplit(stream.url), {"type": "execute", "stmt": {"sql": "COMMIT"}}
    connection = HTTPConnection(url.netloc, timeout=60)
    body = json.dumps({"baton": stream.baton, "requests": [commit, {"type": "close"}]})
    connection.request("POST", f"{url.path}/v3/pipeline", body.encode(), {"Content-Type": "application/json"})
    return connection


def run_locally(database: sqlite3.Connection, statements: list[str], ending: str) -> list[Any]:
    results: list[Any] = []
    database.execute("BEGIN")
    for sql in statements:
        try:
            results.append(database.execute(sql).fetchall())
        except sqlite3.IntegrityError:
            results.append("SQLITE_CONSTRAINT")
    database.execute(ending)
    return results


def check_transaction(
    owner: Server, tenant: str, database: sqlite3.Connection, stall_end: Future[float]
) -> Counter[str]:
    """The streams go to the owner, because a router that stalls would lose its transaction's write lock."""
    table, first, second = random.choice(TABLES), *(Stream(f"{owner.url}/t/{tenant}") for _ in range(2))
    pending = [draw_statement(table, False) for _ in range(random.randint(1, 2))]
    statements = [draw_statement(table, index > 0) for index in range(4)]
    for sql in ("BEGIN IMMEDIATE", *pending):
        run_remotely(first, sql)
    with closing(send_commit(first)) as connection:
        second.execute_sql("BEGIN IMMEDIATE")
        answers = [(run_remotely(second, sql), time.monotonic()) for sql in statements]
        second.execute_sql("ROLLBACK", close=True)
        response = connection.getresponse().read()
    assert json.loads(response)["results"][0]["type"] == "ok", response
    durable_results, change_count = run_locally(database, statements, "ROLLBACK"), database.total_changes
    run_locally(database, pending, "COMMIT")
    has_changes, later_results = database.total_changes > change_count, run_locally(database, statements, "ROLLBACK")
    results, early_count = [result for result, _ in answers], sum(end < stall_end.result() for _, end in answers)
    if results != later_results or results[:early_count] != durable_results[:early_count]:
        raise BugFound(
            f"after {pending}, {statements} got {results}, the first {early_count} during the stall; "
            f"expected {later_results}, and during the stall only {durable_results}"
        )
    return Counter({"early answers": early_count, "later answers": len(answers) - early_count} if has_changes else {})


def create_tenant(cluster: Cluster, tenant: str) -> tuple[Server, str, sqlite3.Connection]:
    database = sqlite3.connect(":memory:", isolation_level=None, check_same_thread=False)
    database.executescript(";".join(["PRAGMA foreign_keys = ON", *SCHEMA]))
    cluster.call_admin("PUT", f"tenants/{tenant}")
    cluster.execute_sql(tenant, *SCHEMA)
    return cluster.wait_for_group(tenant)[0], tenant, database


def check_early_answers(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(3, *SERVER_FLAGS, "--takeover-timeout", "3s", "--rebalance-interval", "0s")
    counts = Counter[str]()
    with ThreadPoolExecutor(TENANT_COUNT) as pool:
        tenants = list(pool.map(lambda index: create_tenant(cluster, f"t{index}"), range(TENANT_COUNT)))
        deadline = time.monotonic() + float(get_option("--seconds", "30"))
        while time.monotonic() < deadline:
            stall_end = Future[float]()
            cluster.set_store_faults({"kind": "stall", "method": "PUT", "key_contains": "/log/"})
            tasks = [pool.submit(check_transaction, *tenant, stall_end) for tenant in tenants]
            time.sleep(0 if is_control else STALL_SECONDS)
            stall_end.set_result(time.monotonic())
            cluster.set_store_faults()
            counts = sum((task.result() for task in tasks), counts)
    assert is_control or counts["early answers"], counts
    return str(dict(counts))


run_case(check_early_answers)
