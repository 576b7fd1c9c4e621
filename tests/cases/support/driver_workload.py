"""Sends deterministic transactions through driver programs, and records them for `replay_checker`."""

import hashlib
import itertools
import json
import os
import random
import sqlite3
import subprocess
import threading
import time
from pathlib import Path

from harness import Cluster
from support.c_library import build_library_environment
from support.replay_checker import UNKNOWN_OUTCOME, Operation, check_history

ACCOUNT_COUNT = 3000
# 37 MB, so that a write of every row spills with `--page-memory 256MiB`.
BULK_ROW_COUNT = 36_000
SCHEMA = """
    CREATE TABLE log (seq INTEGER PRIMARY KEY, write_id, account_id, bulk_row_count);
    CREATE TABLE account (id INTEGER PRIMARY KEY, balance, padding);
    CREATE INDEX account_balance ON account (balance);
    CREATE TABLE queue (id INTEGER PRIMARY KEY, name UNIQUE, write_id);
    CREATE TABLE bulk (id INTEGER PRIMARY KEY, version, body);
    CREATE VIEW release AS SELECT 0 AS write_id;
    CREATE TRIGGER apply_log AFTER INSERT ON log BEGIN
        UPDATE account SET balance = (balance * 31 + NEW.write_id) % 1000003 WHERE id = NEW.account_id;
        UPDATE bulk SET version = (version * 31 + NEW.write_id) % 1000003 WHERE id < NEW.bulk_row_count;
    END;
"""
READ_LOG = "SELECT max(seq) FROM log"
READ_QUEUE = "SELECT name, write_id FROM queue ORDER BY id"
READ_SCHEMA = "SELECT write_id, (SELECT count(*) FROM sqlite_schema WHERE name = 'bulk_body') FROM release"
READ_DIGEST = (
    "SELECT (SELECT max(seq) FROM log), (SELECT sum(id * balance + unicode(padding)) FROM account),"
    " (SELECT sum(id * version + unicode(substr(body, -1))) FROM bulk), (SELECT sum(id * write_id) FROM queue)"
)
SMALL_WEIGHTS = {"autocommit": 20, "transaction": 30, "read": 35, "read_log": 10, "read_transaction": 5}
LARGE_WEIGHTS = SMALL_WEIGHTS | {
    "large_autocommit": 0.6, "large_transaction": 0.9, "replace_view": 1, "rebuild_index": 0.6, "vacuum": 0.2,
}  # fmt: skip
SUPPORT_DIRECTORY = Path(__file__).resolve().parent
operation_ids = itertools.count(1)


def create_database(path: Path | str) -> sqlite3.Connection:
    def generate_rows(table: str, row_count: int, size: int) -> list[tuple[int, str]]:
        return [
            (index, hashlib.shake_128(f"{table}{index}".encode()).hexdigest(size // 16) * 8)
            for index in range(row_count)
        ]

    database = sqlite3.connect(path, isolation_level=None)
    database.executescript(f"{SCHEMA} BEGIN;")
    database.executemany("INSERT INTO account VALUES (?, 0, ?)", generate_rows("account", ACCOUNT_COUNT, 400))
    database.executemany("INSERT INTO bulk VALUES (?, 0, ?)", generate_rows("bulk", BULK_ROW_COUNT, 960))
    database.execute("COMMIT")
    return database


def draw_account() -> int:
    return random.randrange(random.choice((4, ACCOUNT_COUNT)))


def draw_read() -> str:
    first_id = random.randrange(BULK_ROW_COUNT)
    return random.choice(
        [
            f"SELECT balance, substr(padding, -8) FROM account WHERE id = {draw_account()}",
            f"SELECT id FROM account WHERE balance > {random.randrange(10**6)} ORDER BY balance, id LIMIT 3",
            f"SELECT sum(version), max(substr(body, -8)) FROM bulk WHERE id BETWEEN {first_id} AND {first_id + 40}",
            READ_QUEUE,
            READ_SCHEMA,
        ]
    )


def draw_step(write_id: int) -> list[str]:
    """Several steps reuse the rowid of a deleted last row, or depend on a commit only through a conflict."""
    name, verb = random.randrange(6), random.choice(("INSERT", "INSERT OR REPLACE", "INSERT OR IGNORE", "REPLACE"))
    insert = f"{verb} INTO queue (name, write_id) VALUES ({name}, {write_id})"
    update = f"UPDATE account SET balance = balance + {write_id} WHERE id = {draw_account()}"
    return random.choice(
        [
            [draw_read()],
            [update],
            [f"{update} RETURNING balance"],
            [insert],
            [insert, READ_QUEUE],
            [f"{insert}, ({random.randrange(6)}, -{write_id})", "SELECT changes()"],
            [f"{insert} ON CONFLICT (name) DO UPDATE SET write_id = write_id + 1", READ_QUEUE],
            ["DELETE FROM queue WHERE id = (SELECT max(id) FROM queue)"],
            [f"DELETE FROM queue WHERE name = {name} RETURNING write_id"],
            ["SAVEPOINT step", update, insert, "ROLLBACK TO step", "RELEASE step"],
        ]
    )


def draw_statements(kind: str, write_id: int) -> tuple[list[str], bool]:
    """Return the statements, and whether they form an interactive transaction."""
    row_count = random.choice((BULK_ROW_COUNT // 6, BULK_ROW_COUNT, BULK_ROW_COUNT)) if kind.startswith("large") else 0
    log = f"INSERT INTO log (write_id, account_id, bulk_row_count) VALUES ({write_id}, {draw_account()}, {row_count})"
    match kind:
        case "read":
            return [draw_read()], False
        case "read_log":
            return [READ_LOG], False
        case "read_transaction":
            return [draw_read() for _ in range(3)], True
        case "autocommit" | "large_autocommit":
            return [f"{log} RETURNING seq"], False
        case "vacuum":
            return ["VACUUM"], False
        case "replace_view" | "script":
            return ["DROP VIEW release", f"CREATE VIEW release AS SELECT {write_id} AS write_id", log], True
        case "rebuild_index":
            create_index = ["CREATE INDEX bulk_body ON bulk (body)"] * random.randrange(2)
            return [log, "DROP INDEX IF EXISTS bulk_body", *create_index], True
    steps = [draw_step(write_id) for _ in range(random.randint(1, 3))]
    if kind == "large_transaction":
        steps.append(["SAVEPOINT large", "UPDATE bulk SET version = -1", "ROLLBACK TO large", "RELEASE large"])
    steps.insert(random.randint(0, len(steps)), [log + random.choice(("", "", " RETURNING seq"))])
    return [sql for step in steps for sql in step], True


def start_program(cluster: Cluster, driver: str, url: str, timeout_seconds: float = 60) -> subprocess.Popen[str]:
    """Start `driver_program.cjs` or `driver_program.py`, whichever has `driver`."""
    if driver in ("knex", "libsql"):
        command = ["node", "driver_program.cjs"]
    else:
        command = [os.environ["CLIENT_PYTHON"], "-P", "driver_program.py"]
    environment = build_library_environment(cluster) if driver == "c" else os.environ
    process = subprocess.Popen(
        [*command, driver, url, str(timeout_seconds)],
        cwd=SUPPORT_DIRECTORY,
        env=environment | {"NODE_PATH": os.environ["CLIENT_NODE_MODULES"]},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    cluster.processes.append(process)
    return process


def run_client(
    client: str,
    process: subprocess.Popen[str],
    weights: dict[str, float],
    settles_writes: bool,
    operations: list[Operation],
    is_stopped: threading.Event,
) -> None:
    assert process.stdin and process.stdout
    while not is_stopped.wait(random.uniform(0, 0.06)):
        (kind,), operation_id = random.choices(list(weights), list(weights.values())), next(operation_ids)
        statements, is_interactive = draw_statements(kind, operation_id)
        begin = "BEGIN DEFERRED" if kind == "read_transaction" or random.random() < 0.4 else "BEGIN IMMEDIATE"
        pause = random.choice((0, 0, 0, 0.01)) if is_interactive else 0
        is_write = not kind.startswith(("read", "vacuum"))
        operation = Operation(operation_id, client, kind, statements, is_write, time.monotonic())
        command = {"begin": begin if is_interactive else None, "statements": statements, "pause": pause}
        if kind == "script":
            command |= {"begin": None, "statements": ["; ".join(["BEGIN IMMEDIATE", *statements, "COMMIT"])]}
        print(json.dumps(command), file=process.stdin, flush=True)
        line = process.stdout.readline()
        operation.end = time.monotonic()
        assert line, f"the program {client} has exited during {command}"
        vars(operation).update(json.loads(line))
        if kind in ("vacuum", "script"):
            operation.results = []
        is_unknown = operation.error == UNKNOWN_OUTCOME
        operation.is_settled_by_reads = is_unknown and settles_writes
        operations.append(operation)


def check_restore(path: Path, operations: list[Operation]) -> tuple[list[str], sqlite3.Connection, list[int]]:
    """Replay the commits of the restored file `path`. Return the violations, the replay and the order of the writes."""
    restored, replayed = sqlite3.connect(path), create_database(":memory:")
    order = [write_id for (write_id,) in restored.execute("SELECT write_id FROM log ORDER BY seq")]
    if violations := check_history(replayed, operations, order):
        return violations, replayed, order
    queries = [f"SELECT * FROM {name}" for name in ("log", "account", "queue", "bulk", "release")]
    for sql in [*queries, READ_SCHEMA, "PRAGMA integrity_check"]:
        if restored.execute(sql).fetchall() != replayed.execute(sql).fetchall():
            violations.append(f"{sql} differs between the restore and the replay")
    return violations, replayed, order
