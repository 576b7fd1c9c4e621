"""Drives pagefill with the libsql package. See run_failovers.py for the protocol."""

import os
from collections.abc import Callable
from typing import Any

import libsql

ROW_COUNT = 30_000


def connect(token_variable: str = "AUTH_TOKEN") -> Any:
    return libsql.connect(os.environ["DATABASE_URL"], auth_token=os.environ[token_variable])


def assert_fails(operation: Callable[[], object], expected_text: str) -> None:
    try:
        operation()
    except ValueError as error:
        assert expected_text in str(error), error
    else:
        raise AssertionError(f"expected an error that contains {expected_text!r}")


def main() -> None:
    connection = connect()
    connection.executescript(f"""
        CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT UNIQUE, score REAL, data BLOB);
        CREATE TABLE numbers AS
            WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT {ROW_COUNT})
            SELECT i FROM n;
    """)
    note = (2**62, "héllo", 0.1, b"\x00\xff")
    connection.execute("INSERT INTO notes VALUES (?, ?, ?, ?)", note)
    connection.commit()
    connection.executemany("INSERT INTO notes (body) VALUES (?)", [("rolled",), ("back",)])
    connection.rollback()
    assert_fails(lambda: connect("READ_ONLY_TOKEN").execute("DROP TABLE notes"), "read-only")
    interrupted = connect()
    interrupted.execute("DELETE FROM notes")

    print("failover", flush=True)
    input()

    assert_fails(interrupted.commit, "STREAM_EXPIRED")
    assert connection.execute("SELECT * FROM notes").fetchall() == [note]
    numbers = connection.execute("SELECT i FROM numbers").fetchall()
    assert numbers == [(i,) for i in range(1, ROW_COUNT + 1)]
    assert connection.execute("INSERT INTO notes (body) VALUES ('new')").lastrowid == 2**62 + 1
    assert_fails(lambda: connection.execute("INSERT INTO notes (body) VALUES ('new')"), "UNIQUE")
    connection.commit()
    assert connect("READ_ONLY_TOKEN").execute("SELECT count(*) FROM notes").fetchone() == (2,)


if __name__ == "__main__":
    main()
