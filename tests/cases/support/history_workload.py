"""Sends every kind of SQL request to one tenant, and records it in the form that `history_checker` takes."""

import asyncio
import hashlib
import itertools
import random
import sqlite3
import time
from collections import Counter, defaultdict, deque
from typing import ClassVar

from support.history_client import CallError, HttpStream, WebSocket, WebSocketStream, decode_batch, decode_result

get_time = time.monotonic
REGISTER_COUNT = 4
identifiers = itertools.count(1)
SCHEMA = [
    "CREATE TABLE head (seq, op)",
    "INSERT INTO head VALUES (0, 0)",
    "CREATE TABLE log (seq INTEGER PRIMARY KEY, op, txn, key, claim)",
    "CREATE UNIQUE INDEX log_claim ON log (claim) WHERE claim IS NOT NULL",
    "CREATE TABLE documents (id INTEGER PRIMARY KEY, op, body)",
    "CREATE INDEX documents_op ON documents (op)",
    "CREATE TABLE blobs (id INTEGER PRIMARY KEY, op, body)",
    "INSERT INTO blobs VALUES (1, 0, '000000000000')",
    "CREATE VIRTUAL TABLE search USING fts5(body)",
    "INSERT INTO search (rowid, body) VALUES (1, 'marker 0')",
    "CREATE VIEW version AS SELECT 0 AS v0",
    *(f"CREATE TABLE r{index} AS SELECT 0 AS op" for index in range(REGISTER_COUNT)),
    "CREATE TRIGGER apply_log AFTER INSERT ON log BEGIN UPDATE head SET seq = NEW.seq, op = NEW.op; END",
    (
        "CREATE TRIGGER apply_document AFTER INSERT ON log WHEN NEW.key GLOB 'd[0-9]*' BEGIN"
        " UPDATE documents SET op = NEW.op WHERE id = CAST(substr(NEW.key, 2) AS INTEGER); END"
    ),
    *(
        f"CREATE TRIGGER apply_r{index} AFTER INSERT ON log WHEN NEW.key = 'r{index}' BEGIN UPDATE r{index} SET op = NEW.op; END"
        for index in range(REGISTER_COUNT)
    ),
]


def generate_body(row_id):
    return hashlib.shake_128(str(row_id).encode()).hexdigest(450)


def build_database(path, row_count, page_size=4096, auto_vacuum="NONE"):
    connection = sqlite3.connect(path)
    connection.executescript(f"PRAGMA page_size = {page_size}; PRAGMA auto_vacuum = {auto_vacuum}; " + ";".join(SCHEMA))
    connection.executemany(
        "INSERT INTO documents VALUES (?, 0, ?)", ((index, generate_body(index)) for index in range(row_count))
    )
    connection.commit()
    connection.close()


def get_outcome(result):
    if isinstance(result, CallError):
        return "unknown" if result.is_unknown else "failed"
    return "ok" if result else "failed"


def is_ok(result):
    return isinstance(result, dict)


class Workload:
    WRITE_WEIGHTS: ClassVar[dict[str, float]] = {
        "write_single": 30, "write_conditional": 20, "write_pipeline": 8, "write_batch": 12,
        "write_interactive": 10, "write_special": 6, "write_large_response": 2, "write_stored_sql": 2,
    }  # fmt: skip
    READ_WEIGHTS: ClassVar[dict[str, float]] = {
        "read_single": 80,
        "read_special": 12,
        "read_snapshot": 5,
        "read_scan": 0.3,
    }

    def __init__(
        self, http, choose_host, tenant, row_count, write_rate, read_rate, blob_sizes=(10, 50_000), has_streams=True
    ):
        self.http, self.choose_host, self.tenant, self.row_count = http, choose_host, tenant, row_count
        self.write_rate, self.read_rate, self.blob_sizes = write_rate, read_rate, blob_sizes
        self.write_weights = self.WRITE_WEIGHTS | ({} if has_streams else {"write_interactive": 0})
        self.transactions, self.observations, self.requests, self.violations = [], [], [], []
        self.recent_keys, self.known_values, self.connect_locks = deque(["r0"], maxlen=6), {}, defaultdict(asyncio.Lock)
        self.tasks, self.sockets, self.is_running, self.counts = {"write": set(), "read": set()}, {}, True, Counter()

    async def open_stream(self):
        if random.random() < 0.3:
            host = self.choose_host()
            async with self.connect_locks[host]:
                if host not in self.sockets or self.sockets[host].is_closed:
                    self.sockets[host] = await WebSocket.connect(host, self.tenant)
            self.counts["websocket streams"] += 1
            return WebSocketStream(self.sockets[host])
        return HttpStream(self.http, self.choose_host, self.tenant)

    async def run_once(self, statements, is_chained=False):
        """Run `statements` in one request on a new stream, through a random endpoint."""
        start, choice = get_time(), random.random()
        if choice < 0.12 and (len(statements) == 1 or is_chained):
            stream, endpoint = HttpStream(self.http, self.choose_host, self.tenant), "v1"
            try:
                if len(statements) == 1:
                    results = [
                        decode_result((await stream.post("v1/execute", {"stmt": {"sql": statements[0]}}))["result"])
                    ]
                else:
                    steps = [{"stmt": {"sql": sql}} for sql in statements]
                    results = decode_batch((await stream.post("v1/batch", {"batch": {"steps": steps}}))["result"])
            except CallError as error:
                results = [error] * len(statements)
        else:
            stream = await self.open_stream()
            if choice < 0.25:
                results, endpoint = await stream.run_cursor(statements, is_chained), "cursor"
                if isinstance(stream, WebSocketStream) or not is_ok(results[-1]):
                    asyncio.create_task(stream.close_stream())
            elif is_chained or choice < 0.35 or (len(statements) > 1 and isinstance(stream, WebSocketStream)):
                results, endpoint = await stream.run_batch(statements, is_chained, close=True), "batch"
            else:
                results, endpoint = await stream.run_statements(statements, close=True), "pipeline"
        self.counts[endpoint] += 1
        self.record_request(start, results, endpoint)
        return results

    def record_request(self, start, results, endpoint):
        error = next((result for result in results if isinstance(result, CallError)), None)
        self.requests.append(
            (start, get_time(), f"{asyncio.current_task().get_name()}/{endpoint}", error and str(error)[:400])
        )

    def choose_key(self, is_write):
        choice = random.random()
        if not is_write and choice < 0.35:
            return random.choice(self.recent_keys)
        if self.row_count and choice > 0.7:
            return f"d{random.randrange(self.row_count)}"
        return f"r{min(random.randrange(REGISTER_COUNT), random.randrange(REGISTER_COUNT))}"

    def build_lookup(self, key):
        if key[0] == "d":
            return f"SELECT op FROM documents WHERE id = {key[1:]}"
        return f"SELECT op FROM {key}"

    def build_read(self, keys):
        columns = [f"({self.build_lookup(key)})" for key in keys]
        return "SELECT " + ", ".join(
            columns + [f"(SELECT body FROM documents WHERE id = {key[1:]})" for key in keys if key[0] == "d"]
        )

    def decode_read(self, keys, result):
        [row] = result["rows"]
        if row[len(keys) :] != [generate_body(key[1:]) for key in keys if key[0] == "d"]:
            self.violations.append(("wrong document body", (keys, str(row)[:200])))
        self.known_values.update(zip(keys, row))
        return [[key, True, value] for key, value in zip(keys, row)]

    def observe(self, start, conditions):
        kind = asyncio.current_task().get_name()
        self.observations.append({"kind": kind, "start": start, "end": get_time(), "conditions": conditions})

    def begin_transaction(self, **fields):
        transaction = {
            "id": next(identifiers),
            "kind": asyncio.current_task().get_name(),
            "start": get_time(),
            "end": None,
            "commit": "failed",
            "rows": [],
            "reads": [],
        }
        self.transactions.append(transaction | fields)
        return self.transactions[-1]

    def add_row(self, transaction, key=None, claim="NULL", verb="INSERT", condition="1", returning="seq"):
        """Return the row's record and its statement."""
        row = {"op": next(identifiers), "key": key or self.choose_key(True), "outcome": "failed"}
        transaction["rows"].append(row)
        if key is None:
            self.recent_keys.append(row["key"])
        values = f"NULL, {row['op']}, {transaction['id']}, '{row['key']}', {claim}"
        return row, f"{verb} INTO log SELECT {values} WHERE {condition} RETURNING {returning}"

    def finish_row(self, row, result):
        row["outcome"] = get_outcome(result)
        if is_ok(result) and result["rows"]:
            row["seq"] = result["rows"][0][0]
        elif is_ok(result):
            row["outcome"] = "failed"
        else:
            row["error"] = str(result)[:200]

    def finish_transaction(self, transaction, result):
        transaction.update(end=get_time(), commit=get_outcome(result))
        if isinstance(result, CallError):
            transaction["error"] = str(result)[:300]

    async def write_single(self, returning="seq"):
        transaction = self.begin_transaction()
        row, sql = self.add_row(transaction, returning=returning)
        [result] = await self.run_once([sql])
        self.finish_row(row, result)
        self.finish_transaction(transaction, result)

    async def write_large_response(self):
        await self.write_single(
            f"seq, printf('%.*c', {random.choice([15_000, 20_000, 20_000, 20_000, 2_500_000])}, 'x')"
            + ", printf('%.*c', 10, 'y')"
        )

    async def write_stored_sql(self):
        stream, start = HttpStream(self.http, self.choose_host, self.tenant), get_time()
        transaction = self.begin_transaction()
        row, sql = self.add_row(transaction)
        [result] = await stream.send_requests([{"type": "store_sql", "sql_id": 1, "sql": sql}], False)
        if not isinstance(result, CallError):
            [result] = await stream.send_requests([{"type": "execute", "stmt": {"sql_id": 1}}], True)
            result = result if isinstance(result, CallError) else decode_result(result["result"])
            self.finish_row(row, result)
            self.finish_transaction(transaction, result)
        self.record_request(start, [result], "stream")

    async def write_conditional(self):
        """A write that may fail or change nothing. Its result is then a read."""
        transaction, variant = self.begin_transaction(), random.choice(["claim", "ignore", "compare", "update"])
        claim, key = int(get_time() * max(self.write_rate / 25, 0.3)), self.choose_key(False)
        expected = self.known_values.get(key, 0)
        if variant == "update":
            table, condition = ("documents", f"id = {key[1:]}") if key[0] == "d" else (key, "1")
            [result] = await self.run_once([f"UPDATE {table} SET op = op WHERE {condition} AND op = {expected}"])
            if is_ok(result):
                self.observe(transaction["start"], [[key, result["count"] == 1, expected]])
            return
        if variant == "compare":
            row, sql = self.add_row(transaction, key, condition=f"({self.build_lookup(key)}) = {expected}")
            transaction["reads"], refusal = [[key, True, expected]], [[key, False, expected]]
        else:
            row, sql = self.add_row(
                transaction, claim=claim, verb="INSERT" if variant == "claim" else "INSERT OR IGNORE"
            )
            transaction["reads"], refusal = [[f"claim{claim}", True, 0]], [[f"claim{claim}", True, 1]]
        [result] = await self.run_once([sql])
        self.finish_row(row, result)
        self.finish_transaction(transaction, result)
        if result["rows"] == [] if is_ok(result) else result.code == "SQLITE_CONSTRAINT":
            self.observe(transaction["start"], refusal)
            self.counts["writes judged as reads"] += 1

    async def write_pipeline(self):
        pipeline_id = next(identifiers)
        transactions = [self.begin_transaction(pipeline=pipeline_id) for _ in range(random.choice([2, 3]))]
        rows, statements = zip(*map(self.add_row, transactions))
        keys = [self.choose_key(False)]
        *results, read = await self.run_once([*statements, self.build_read(keys)])
        for transaction, row, result in zip(transactions, rows, results):
            self.finish_row(row, result)
            self.finish_transaction(transaction, result)
        if is_ok(read):
            self.observe(transactions[0]["start"], self.decode_read(keys, read))

    async def write_batch(self, key=None, build_extra=lambda op: []):
        transaction, keys = self.begin_transaction(), [self.choose_key(False)]
        rows, inserts = zip(*(self.add_row(transaction, key) for _ in range(1 if key else random.choice([1, 2, 3]))))
        begin = random.choice(["BEGIN", "BEGIN IMMEDIATE"])
        results = await self.run_once(
            [begin, self.build_read(keys), *inserts, *build_extra(rows[0]["op"]), "COMMIT"], True
        )
        self.finish_transaction(transaction, results[-1] or next(result for result in results if not is_ok(result)))
        if any("another transaction has committed" in str(result) for result in results if not is_ok(result)):
            self.violations.append(("conflict within one request", str(results)))
        for row, result in zip(rows, results[2:]):
            self.finish_row(row, result)
            if transaction["commit"] == "unknown":
                row["outcome"] = "ok"
        if is_ok(results[1]):
            transaction["reads"] = self.decode_read(keys, results[1])

    async def write_special(self):
        size = random.choice(self.blob_sizes)
        key, build_extra = random.choice([
            ("view", lambda op: ["DROP VIEW version", f"CREATE VIEW version AS SELECT {op} AS v{op}"]),
            ("user_version", lambda op: [f"PRAGMA user_version = {op}"]),
            ("search", lambda op: [f"UPDATE search SET body = 'marker {op}' WHERE rowid = 1"]),
            ("blob", lambda op: [f"UPDATE blobs SET op = {op}, body = hex(randomblob({size // 2})) || printf('%012d', {op})"]),
        ])  # fmt: skip
        await self.write_batch(key, build_extra)

    async def write_interactive(self):
        """After an error the client goes on in half of the transactions, and still sends COMMIT."""
        stream, transaction = await self.open_stream(), self.begin_transaction()
        begin, goes_on = random.choice(["BEGIN", "BEGIN", "BEGIN IMMEDIATE", "SAVEPOINT outer"]), random.random() < 0.5
        keys = [self.choose_key(False) for _ in range(random.choice([1, 2]))]

        async def send_statements(*statements, close=False):
            start = get_time()
            results = await stream.run_statements(statements, close)
            self.record_request(start, results, "stream")
            if begin == "BEGIN IMMEDIATE" and any(
                "SQLITE_BUSY" in str(result) and "write lock" not in str(result)
                for result in results
                if not is_ok(result)
            ):
                self.violations.append(("conflict after BEGIN IMMEDIATE", str(results)))
            return results

        results = await send_statements(begin, self.build_read(keys))
        if not all(map(is_ok, results)):
            return await stream.close_stream()
        transaction["reads"] = self.decode_read(keys, results[1])
        self.observe(transaction["start"], transaction["reads"])
        for step in random.sample(["row", "row", "savepoint", "constraint"], random.choice([1, 2, 3])):
            await asyncio.sleep(random.random() * 0.004)
            row, sql = self.add_row(transaction)
            if step == "row":
                results = await send_statements(sql)
                self.finish_row(row, results[0])
            elif step == "savepoint":
                results = await send_statements("SAVEPOINT nested", sql, "ROLLBACK TO nested", "RELEASE nested")
                row["outcome"] = "failed" if all(map(is_ok, results)) else "unknown"
            else:
                results = await send_statements(sql.replace("SELECT NULL,", "SELECT 'text',"))
                results = [] if not is_ok(results[0]) and results[0].code == "SQLITE_MISMATCH" else results
            if not goes_on and not all(map(is_ok, results)):
                return await stream.close_stream()
        [result] = await send_statements("RELEASE outer" if begin[0] == "S" else "COMMIT", close=True)
        self.finish_transaction(transaction, result)

    async def read_single(self):
        start, keys = get_time(), [self.choose_key(False) for _ in range(random.choice([1, 1, 1, 2, 3]))]
        keys += ["head"] * (random.random() < 0.2)
        [result] = await self.run_once([self.build_read(keys)])
        if is_ok(result):
            self.observe(start, self.decode_read(keys, result))

    async def read_special(self):
        start = get_time()
        key, sql = random.choice([
            ("view", "SELECT * FROM version"),
            ("view", "SELECT CAST(substr(name, 2) AS INTEGER) FROM pragma_table_info('version')"),
            ("user_version", "PRAGMA user_version"),
            ("search", "SELECT CAST(substr(body, 8) AS INTEGER) FROM search WHERE search MATCH 'marker'"),
            ("blob", "SELECT op, CAST(substr(body, -12) AS INTEGER) FROM blobs"),
            ("seq", "SELECT coalesce(max(seq), 0) FROM log"),
        ])  # fmt: skip
        [result] = await self.run_once([sql])
        if is_ok(result):
            self.observe(
                start,
                [[key, True, value] for row in result["rows"] or [[0 if key == "view" else None]] for value in row],
            )

    async def read_scan(self):
        if not self.row_count:
            return
        start, first_id = get_time(), random.randrange(self.row_count)
        [result] = await self.run_once(
            [f"SELECT id, op, body FROM documents WHERE id >= {first_id} LIMIT {random.choice([50, 1300])}"]
        )
        if is_ok(result):
            if any(
                row[0] != row_id or row[2] != generate_body(row_id)
                for row_id, row in enumerate(result["rows"], first_id)
            ):
                self.violations.append(("wrong scan", first_id))
            self.observe(start, [[f"d{row[0]}", True, row[1]] for row in result["rows"]])

    async def read_snapshot(self):
        stream, start, conditions = await self.open_stream(), get_time(), []
        for index in range(3):
            keys, request_start = [self.choose_key(False)], get_time()
            begin = [random.choice(["BEGIN", "BEGIN READONLY"])] * (index == 0)
            results = await stream.run_statements(begin + [self.build_read(keys)])
            self.record_request(request_start, results, "stream")
            if not all(map(is_ok, results)):
                break
            conditions = conditions + self.decode_read(keys, results[-1])
            self.observe(start, conditions)
            await asyncio.sleep(random.random() * 0.1)
        await stream.close_stream()

    async def run_operation(self, name):
        try:
            await getattr(self, name)()
        except CallError as error:
            assert error.code == "NOT_SENT", error

    async def run_generator(self, category, weights, rate, limit):
        tasks, next_time = self.tasks[category], get_time()
        while self.is_running:
            next_time = max(next_time, get_time() - 0.2) + random.expovariate(rate)
            await asyncio.sleep(min(next_time - get_time(), 6))
            if len(tasks) < limit:
                [name] = random.choices(list(weights), list(weights.values()))
                self.counts[name] += 1
                task = asyncio.create_task(self.run_operation(name), name=name)
                tasks.add(task)
                task.add_done_callback(tasks.discard)
        await asyncio.gather(*tasks)

    async def run_requests(self):
        await asyncio.gather(
            self.run_generator("write", self.write_weights, self.write_rate, 120),
            self.run_generator("read", self.READ_WEIGHTS, self.read_rate, 200),
        )
