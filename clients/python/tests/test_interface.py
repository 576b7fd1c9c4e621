"""What the driver has beyond `sqlite3`, and what CPython's tests do not cover."""

import gc
import sqlite3
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pagefill
import pytest
from dev_cluster import list_values
from fault_proxy import FaultProxy

INSERT = "INSERT INTO t (value) VALUES (?)"


def test_errors_are_those_of_sqlite3_with_codes(connection: pagefill.Connection) -> None:
    with pytest.raises(sqlite3.IntegrityError, match="^UNIQUE constraint failed") as caught:
        connection.executemany(INSERT, [[1], [1]])
    assert vars(caught.value) == {
        "code": "SQLITE_CONSTRAINT",
        "is_retryable": False,
        "sqlite_errorcode": 2067,
        "sqlite_errorname": "SQLITE_CONSTRAINT_UNIQUE",
    }


def test_sqlite_version_is_that_of_the_server(connection: pagefill.Connection) -> None:
    assert connection.execute("SELECT sqlite_version()").fetchone() == (pagefill.sqlite_version,)


@pytest.mark.parametrize("factory", [sqlite3.Row, pagefill.Row, lambda *row: pagefill.Row(*row)])
def test_row_has_the_names_of_its_columns(connection: pagefill.Connection, factory: type) -> None:
    connection.row_factory = factory
    row = connection.execute('SELECT 1 AS "a""b", 2 AS Id, 3 AS id, 1+3').fetchone()
    assert isinstance(row, sqlite3.Row)
    assert (row.keys(), row["ID"], tuple(row)) == (['a"b', "Id", "id", "1+3"], 2, (1, 2, 3, 4))


def test_executemany_needs_few_requests_and_can_return_rows(proxy: FaultProxy, url: str) -> None:
    with pagefill.connect(proxy.url) as connection:
        rows = ([f"{index:09}" * 100] for index in range(20_000))
        cursor = connection.cursor().executemany(f"{INSERT} RETURNING id", rows, returning=True)
        assert (cursor.rowcount, cursor.description[0][0]) == (20_000, "id")
        assert cursor.fetchall() == [(index + 1,) for index in range(20_000)]
    assert proxy.request_count < 20
    assert len(list_values(url)) == 20_000


def test_invalid_arguments_are_refused(url: str, tmp_path: Path) -> None:
    with pytest.raises(sqlite3.ProgrammingError, match="expected http://SERVER/t/TENANT/"):
        pagefill.connect("acme.sqlite")
    with pytest.raises(ValueError, match="must be positive"):
        pagefill.connect(url, timeout=0)
    (tmp_path / "ca.pem").write_text("not a certificate")
    with pytest.raises(sqlite3.ProgrammingError, match="no valid certificate"):
        pagefill.connect(url, ca_file=tmp_path / "ca.pem")
    with pytest.raises(sqlite3.OperationalError, match="^TENANT_NOT_FOUND"):
        pagefill.connect(f"{url.rstrip('/')}x", timeout=float("inf")).execute("SELECT 1")


def test_abandoned_connection_releases_the_write_lock(url: str) -> None:
    pagefill.connect(url).execute(INSERT, [1])
    gc.collect()
    program = f"import pagefill; c = pagefill.connect({url!r}); c.execute({INSERT!r}, [2])"
    subprocess.run([sys.executable, "-c", program], check=True)
    with pagefill.connect(url) as connection:
        connection.execute(INSERT, [3])
    assert list_values(url) == [3]


def test_threads_run_concurrently_on_own_and_shared_connections(url: str) -> None:
    shared = pagefill.connect(url, isolation_level=None, check_same_thread=False)

    def insert_value(value: int) -> object:
        connection = shared if value % 2 else pagefill.connect(url, isolation_level=None)
        return connection.execute(f"{INSERT} RETURNING value", [value]).fetchone()[0]

    with ThreadPoolExecutor(8) as pool:
        assert list(pool.map(insert_value, range(200))) == list(range(200))
    assert sorted(list_values(url)) == list(range(200))


def test_lastrowid_survives_transaction_statements(connection: pagefill.Connection) -> None:
    cursor = connection.execute("INSERT INTO t VALUES (41, 1)")
    for sql in ("COMMIT", "BEGIN", "ROLLBACK"):
        assert cursor.execute(sql).lastrowid == 41


def test_iterator_cannot_commit_rows_that_have_not_run(connection: pagefill.Connection) -> None:
    def generate_rows() -> Iterator[tuple[int]]:
        yield from connection.execute("VALUES (1), (2)")
        connection.commit()

    with pytest.raises(sqlite3.ProgrammingError, match="iterator of executemany"):
        connection.executemany(INSERT, generate_rows())
    assert connection.execute("SELECT value FROM t").fetchall() == [(1,), (2,)]
