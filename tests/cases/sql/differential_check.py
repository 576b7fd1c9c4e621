"""Runs random SQL on several streams of a tenant and on stock SQLite, and compares each result and the final tables.

The tenant has holes, as its fill is paused. Requests are abandoned, and at times the store refuses page reads. A
statement may fail only then, and must have no effect. Only abandoned requests overlap others, and they never commit.
`--control` abandons no request and injects no fault.
"""

import argparse
import contextlib
import functools
import http.client
import json
import random
import time
from collections import Counter, deque
from typing import NoReturn

from harness import BugFound, Case, Cluster, RequestError, Resources, Server, run_case
from support.cluster import SMALL_SERVER_FLAGS
from support.random_sql import SUBJECTS, create_database, draw_statement
from support.sql import CLOSE, build_count_query, build_requests
from support.stock_sqlite import DBCONFIG_ENABLE_FKEY, Result, StockConnection, TenantStream

CASES = [Case(flags="--seed 1"), Case(flags="--seed 101"), Case(flags="--seed 201")]
RESOURCES = Resources(seconds=100, cores=1)

parser = argparse.ArgumentParser()
parser.add_argument("--seed", type=int, default=1, help="that of the first tenant; the others have the following ones")
parser.add_argument("--tenant-count", type=int, default=4)
parser.add_argument("--step-count", type=int, default=300, help="for each tenant")
OPTIONS, _ = parser.parse_known_args()

# No timeout may end a statement or a stream on a slow machine.
TIMEOUT_FLAGS = ("--transaction-idle-timeout", "5m", "--statement-timeout", "5m")
SERVER_FLAGS = (*SMALL_SERVER_FLAGS, *TIMEOUT_FLAGS, "--fill-mb-per-s", "0.001")
PAGE_READ_FAULT = {"kind": "access_denied", "method": "GET", "key_contains": "layers/"}
STEPS_PER_SUBJECT = 20
MIXED_KINDS = ("read", "read", "write", "write", "schema", "schema")
COUNTER_SQL = "INSERT INTO audit VALUES (0, 0, 0)"
PLAN_SQL = "EXPLAIN QUERY PLAN SELECT id FROM member WHERE team = 0 + 0 AND level = 0 + 0"


def run_on_stock(connection: StockConnection, sql: str) -> Result:
    """Apply the documented differences: a stream has the latest schema, and `DROP TABLE` runs no action."""
    if not connection.is_in_transaction():
        connection.run_statement("SELECT 1 FROM sqlite_schema LIMIT 0")
    if not sql.startswith("DROP TABLE"):
        return connection.run_statement(sql)
    has_foreign_keys = connection.set_option(DBCONFIG_ENABLE_FKEY, -1)
    connection.set_option(DBCONFIG_ENABLE_FKEY, 0)
    result = connection.run_statement(sql)
    connection.set_option(DBCONFIG_ENABLE_FKEY, has_foreign_keys)
    return result


class Client:
    """One stream, and the stock connection that mirrors it."""

    def __init__(self, comparison: "Comparison", name: str):
        self.comparison, self.name = comparison, name
        self.stream = TenantStream(comparison.server, comparison.tenant)

    @functools.cached_property
    def stock(self) -> StockConnection:
        """It opens with the stream's first statement, since SQLite reads the statistics only then."""
        return StockConnection(self.comparison.path)

    def close_stream(self) -> None:
        """A failed read may have ended the stream already."""
        if self.stream.baton:
            with contextlib.suppress(RequestError):
                self.stream.run_statements(close=True)
        self.stream.baton = None
        if stock := vars(self).pop("stock", None):
            stock.close()

    def send_statements(self, statements: list[str], close: bool) -> list[Result] | None:
        """Return `None` if a fault has failed the whole request."""
        while True:
            try:
                return self.stream.run_statements(*statements, close=close)
            except RequestError as error:
                self.comparison.counts[error.code] += 1
                if error.code == "OVERLOADED":
                    time.sleep(0.1)
                elif error.code in ("UNAVAILABLE", "STREAM_EXPIRED") and self.comparison.has_store_fault:
                    return None
                else:
                    self.comparison.report_difference(f"{statements} failed with {error}")

    def compare_statements(self, *statements: str, close: bool = False) -> bool:
        """Return false if a fault has ended the stream."""
        comparison, has_failed = self.comparison, False
        # In SQLite, a `DROP TABLE` that flushes a full-text index sets `changes()`.
        pipeline = [item for sql in statements for item in [sql, *[COUNTER_SQL] * sql.startswith("DROP TABLE")]]
        results = self.send_statements(pipeline, close)
        for sql, actual in zip(pipeline, results or [], strict=False):
            comparison.history.append(f"{self.name}: {sql[:150]} -> {actual.code} {actual.message[:120]}")
            comparison.counts[actual.code or "ok"] += 1
            is_fault = actual.code == "SQLITE_IOERR" and comparison.has_store_fault
            if is_fault or (has_failed and actual.code == "TRANSACTION_ABORTED"):
                has_failed = True
                continue
            expected = run_on_stock(self.stock, sql)
            if actual._replace(message="") != expected._replace(message="") and not (has_failed and "changes()" in sql):
                comparison.report_difference(f"{sql[:200]}: expected {str(expected)[:400]}, got {str(actual)[:400]}")
        is_open = results is not None and not has_failed
        if close or not is_open:
            self.close_stream()
        return is_open


class Comparison:
    def __init__(self, cluster: Cluster, server: Server, seed: int, counts: Counter[str]):
        self.cluster, self.server, self.counts = cluster, server, counts
        self.tenant, self.path = f"seed{seed}", cluster.directory / f"seed{seed}.sqlite"
        self.generator, self.subject, self.has_store_fault = random.Random(seed), "columns", False
        self.history: deque[str] = deque(maxlen=25)
        create_database(self.path, self.generator, has_large_statistics=seed % 2 == 1)
        cluster.run_cli("import", self.tenant, self.path, *cluster.store_flags)
        self.reference = StockConnection(self.path)
        self.reference.execute_sql("PRAGMA journal_mode = WAL", "SELECT * FROM audit")
        # Its stream closes with each request, so it gets connections that other streams have used.
        self.stateless_client = Client(self, "stateless")
        self.clients = [Client(self, f"stream {index}") for index in range(3)]

    def report_difference(self, message: str) -> NoReturn:
        print("\n".join(self.history))
        raise BugFound(f"{self.tenant}: {message}")

    def draw_statements(self, count: int, *kinds: str) -> list[str]:
        return [draw_statement(self.generator, self.subject, *kinds) for _ in range(count)]

    def set_store_fault(self, is_active: bool) -> None:
        self.has_store_fault = is_active
        self.history.append(f"store fault: {is_active}")
        self.cluster.set_store_faults(*[PAGE_READ_FAULT] * is_active)

    def abandon_request(self) -> None:
        """Disconnect or reach the deadline, mostly during a slow query that precedes the statements."""
        generator, count = self.generator, self.generator.randint(1, 4)
        if generator.random() < 0.5:
            statements = self.draw_statements(count, "read")
        else:
            statements = [sql.replace("OR ROLLBACK", "") for sql in self.draw_statements(count, *MIXED_KINDS)]
            statements = ["BEGIN", *(sql for sql in statements if "SET amount" not in sql), "ROLLBACK"]
        if generator.random() < 0.7:
            statements.insert(generator.randrange(len(statements)), build_count_query(300_000))
        delay_ms, has_deadline = generator.randint(1, 20), generator.random() < 0.5
        self.history.append(f"abandoned after {delay_ms} ms: {[sql[:60] for sql in statements]}")
        stream = self.stateless_client.stream
        headers = stream.headers | ({"Pagefill-Timeout-Ms": str(delay_ms)} if has_deadline else {})
        connection = http.client.HTTPConnection(self.server.host, 8080)
        connection.request(
            "POST", stream.path, json.dumps({"requests": [*build_requests(*statements), CLOSE]}), headers
        )
        if has_deadline:
            connection.getresponse().read()
        else:
            time.sleep(delay_ms / 1000)
        connection.close()
        self.counts["abandoned"] += 1

    def run_transaction(self, client: Client) -> None:
        """Every value is drawn first, so that a fault does not change the later steps."""
        generator = self.generator
        statements = [
            generator.choice(["BEGIN", "BEGIN IMMEDIATE", "SAVEPOINT s0"]),
            *self.draw_statements(generator.randrange(10), *MIXED_KINDS, "state", "savepoint"),
            generator.choice(["COMMIT", "COMMIT", "ROLLBACK"]),
        ]
        other_reads = [self.draw_statements(generator.random() < 0.3, "read") for _ in statements]
        for sql, reads in zip(statements, other_reads, strict=True):
            if not client.compare_statements(sql):
                return
            if reads:
                self.stateless_client.compare_statements(*reads, close=True)
        if client.stock.is_in_transaction():
            client.compare_statements("ROLLBACK")

    def run_step(self, is_control: bool) -> None:
        generator, stateless_client = self.generator, self.stateless_client
        client, choice = generator.choice(self.clients), generator.random()
        if generator.random() < 0.5:
            # A tenant runs requests inline only while most of them are short.
            for _ in range(4):
                stateless_client.compare_statements("SELECT 1", close=True)
        if generator.random() < 0.8 and not client.stream.baton:
            # With a setting, the stream keeps a connection of its own.
            client.compare_statements("PRAGMA recursive_triggers = ON")
        if choice < 0.15:
            for kind in ("read", "schema", "read", "schema", "read"):
                stateless_client.compare_statements(*self.draw_statements(1, kind), close=True)
        elif choice < 0.35:
            reads = self.draw_statements(generator.choice([0, 0, 1, 3]), "read")
            stateless_client.compare_statements(*reads, *self.draw_statements(1, *MIXED_KINDS), close=True)
        elif choice < 0.52:
            statements = self.draw_statements(generator.randint(1, 3), "read", "schema", "schema")
            end = generator.choice(["COMMIT", "ROLLBACK"])
            stateless_client.compare_statements("BEGIN", *statements, end, close=True)
            client.compare_statements(*self.draw_statements(1, "schema"))
        elif choice < 0.8:
            client.compare_statements(*self.draw_statements(1, *MIXED_KINDS, "state"))
            if generator.random() < 0.2:
                client.close_stream()
        elif choice < 0.88:
            self.run_transaction(client)
        elif not is_control:
            self.abandon_request()
        if self.subject == "columns":
            stateless_client.compare_statements(PLAN_SQL, "SELECT * FROM member ORDER BY id", close=True)

    def compare_tables(self) -> None:
        for client in self.clients:
            client.close_stream()
        download_path = self.path.with_suffix(".download")
        self.cluster.run_cli("restore", self.tenant, download_path, *self.cluster.store_flags)
        actual, expected = StockConnection(download_path), self.reference
        tables = expected.execute_sql("SELECT name FROM sqlite_schema WHERE rootpage > 0 AND type = 'table'")
        queries = ["PRAGMA integrity_check", "SELECT name, sql FROM sqlite_schema ORDER BY 1"]
        for sql in queries + [f"SELECT * FROM {name}" for (name,) in tables]:
            if (result := actual.run_statement(sql)) != expected.run_statement(sql):
                self.report_difference(f"a restore differs in {sql}: {str(result)[:200]}")

    def run_steps(self, is_control: bool) -> None:
        # The first connections open while the pages of the statistics cannot be read.
        self.set_store_fault(not is_control)
        self.cluster.call_admin("POST", f"tenants/{self.tenant}/fill/pause")
        for index in range(OPTIONS.step_count):
            if index % STEPS_PER_SUBJECT == 0 and index:
                self.subject = self.generator.choice([*SUBJECTS, "columns", "columns"])
                self.set_store_fault(self.generator.random() < 0.25 and not is_control)
            elif index % STEPS_PER_SUBJECT == 8:
                self.set_store_fault(False)
            self.run_step(is_control)
        self.set_store_fault(False)
        status = self.cluster.call_admin("GET", f"tenants/{self.tenant}")
        self.counts["tenants with holes at the end"] += status["state"] == "incomplete"
        self.compare_tables()


def compare_tenants(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "0-1", "--no-fsync", "--worker-threads", 2)
    [server], counts = cluster.start_servers(1, *SERVER_FLAGS), Counter[str]()
    for seed in range(OPTIONS.seed, OPTIONS.seed + OPTIONS.tenant_count):
        Comparison(cluster, server, seed, counts).run_steps(is_control)
    return str(dict(counts))


run_case(compare_tenants)
