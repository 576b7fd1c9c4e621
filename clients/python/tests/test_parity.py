"""Runs the same calls on `sqlite3` and on a tenant, and compares everything that they report."""

import random
import sqlite3
from collections import defaultdict
from collections.abc import Iterator
from contextlib import closing
from typing import Any

import pagefill
import pytest
from dev_cluster import list_values

INSERT = "INSERT INTO t (value) VALUES (?)"


def observe_call(cursor: Any, method: str, *arguments: Any) -> tuple[object, ...]:
    try:
        getattr(cursor.connection if method in ("commit", "rollback") else cursor, method)(
            *arguments
        )
        rows = cursor.fetchall()
        outcome = ([(row, list(map(type, row))) for row in rows], cursor.rowcount)
    except (sqlite3.Error, OverflowError) as error:
        outcome = (type(error), str(error))
    return outcome, cursor.description, cursor.connection.in_transaction


CALLS = [
    ("commit",),
    ("rollback",),
    ("execute", "BEGIN"),
    ("execute", "begin immediate;"),
    ("execute", "COMMIT"),
    ("execute", "ROLLBACK"),
    ("execute", "SAVEPOINT a"),
    ("execute", "RELEASE a"),
    ("execute", "ROLLBACK TO a"),
    ("execute", "-- nothing"),
    ("execute", "SELECT 1; SELECT 2"),
    ("execute", "SELECT count(*), sum(value), changes(), total_changes() FROM t"),
    ("execute", "SELECT last_insert_rowid()"),
    ("execute", "SELECT * FROM t ORDER BY id LIMIT 1, 2"),
    ("execute", "PRAGMA foreign_keys = OFF"),
    ("execute", "PRAGMA foreign_keys = ON"),
    ("execute", "PRAGMA foreign_keys"),
    ("execute", "CREATE TABLE IF NOT EXISTS u (a)"),
    ("execute", "CREATE TEMP TABLE v (a)"),
    ("execute", "DROP TABLE v"),
    ("execute", "INSERT INTO missing VALUES (1)"),
    ("execute", "INSERT INTO t (value) VALUES (abs(-9223372036854775808))"),
    ("execute", INSERT, [1]),
    ("execute", INSERT, [2**53 + 1]),
    ("execute", INSERT, []),
    ("execute", "/* a */ REPLACE INTO t (value) VALUES (:a) RETURNING id", {"a": 2, "b": 3}),
    ("execute", "INSERT OR ROLLBACK INTO t (value) VALUES (1)"),
    ("execute", "INSERT OR FAIL INTO t (value) VALUES (3), (1)"),
    ("execute", "WITH a AS (SELECT 4) INSERT INTO t (value) SELECT * FROM a"),
    ("execute", "UPDATE t SET value = value + 10 WHERE value < 2"),
    ("execute", "DELETE FROM t WHERE id % 2"),
    ("executemany", INSERT, [[5], [1], [6]]),
    ("executemany", "DELETE FROM t WHERE value = ?", [[5], [1], [7]]),
    ("executemany", INSERT, []),
    ("executemany", "SELECT ?", [[1]]),
    ("executescript", "SAVEPOINT a; INSERT INTO t (value) VALUES (7)"),
    ("executescript", "BEGIN; DELETE FROM t WHERE value = 7; INSERT INTO t VALUES -10; END"),
]


@pytest.mark.parametrize("isolation_level", ["", "IMMEDIATE", None])
@pytest.mark.parametrize("seed", range(5))
def test_random_calls_agree_with_sqlite3(
    url: str,
    connection: pagefill.Connection,
    local: sqlite3.Connection,
    seed: int,
    isolation_level: str | None,
) -> None:
    connection.isolation_level = local.isolation_level = isolation_level
    actual, expected = connection.cursor(), local.cursor()
    for call in random.Random(seed).choices(CALLS, k=300):
        observation = observe_call(expected, *call)
        assert observe_call(actual, *call) == observation, call
        if call[0] == "execute" and expected.rowcount > 0:
            assert actual.lastrowid == expected.lastrowid, call
    local.rollback()
    connection.close()
    assert list_values(url) == [row[0] for row in local.execute("SELECT value FROM t ORDER BY id")]


@pytest.mark.parametrize(
    ("sql", "parameters"),
    [
        ("SELECT ?, ?, ?, ?", [2**63 - 1, -(2**63), True, None]),
        ("SELECT ?", [2**63]),
        ("SELECT ?, ?, ?, ?", [float("nan"), float("inf"), -0.0, 0.1 + 0.2]),
        ("SELECT ?, ?, ?, ?", ["a\0\U0001f600", b"", bytearray(b"a"), memoryview(b"abc")[1:]]),
        ("SELECT ?", [object()]),
        ("SELECT ?", None),
        ("SELECT ?", {"a": 1}),
        ("SELECT :a, @a, $b, :a, ':c' -- :d", {"a": 1, "b": 2}),
        ("SELECT :a, :b", {"a": 1}),
        ("SELECT :a", defaultdict(int)),
        ("SELECT ?2, ?1, :a", {"1": 1, "2": 2, "a": 3}),
        ("SELECT ?2", {"2": 2}),
        ("SELECT CAST(x'ff' AS TEXT) AS a", []),
        ('SELECT "not a column"', []),
    ],
)
def test_parameters_and_values_agree_with_sqlite3(
    connection: pagefill.Connection, local: sqlite3.Connection, sql: str, parameters: Any
) -> None:
    expected = observe_call(local.cursor(), "execute", sql, parameters)
    actual = observe_call(connection.cursor(), "execute", sql, parameters)
    assert repr(actual[0]) == repr(expected[0])


def test_converters_and_text_factory_get_the_same_bytes(
    url: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setitem(sqlite3.converters, "RAW", repr)
    values = [1, 0.1, 100.0, 1e20, 1.5e-7, float("-inf"), "é", "", b"\0", None]
    columns = ", ".join('? AS "a [raw]"' for _ in values)
    rows = []
    for connect, database in [(pagefill.connect, url), (sqlite3.connect, ":memory:")]:
        with closing(connect(database, detect_types=sqlite3.PARSE_COLNAMES)) as connection:
            connection.text_factory = bytes
            cursor = connection.execute(f"SELECT {columns}, CAST(x'ff' AS TEXT), 'é'", values)
            rows.append((cursor.fetchall(), cursor.description))
    assert rows[0] == rows[1]


def test_rows_before_a_failed_iterator_are_inserted(
    connection: pagefill.Connection, local: sqlite3.Connection
) -> None:
    def generate_rows() -> Iterator[list[int]]:
        yield [1]
        raise KeyError

    for database in (connection, local):
        with pytest.raises(KeyError):
            database.executemany(INSERT, generate_rows())
        assert database.execute("SELECT value FROM t").fetchall() == [(1,)]
