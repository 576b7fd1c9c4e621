"""The asyncio interface."""

import asyncio
import os
import sqlite3

import pagefill.aio
import pytest
from dev_cluster import list_values
from fault_proxy import Fault, FaultProxy

INSERT = "INSERT INTO t (value) VALUES (?)"


def test_statements_and_transactions(url: str) -> None:
    async def run() -> None:
        async with pagefill.aio.connect(url) as connection:
            connection.row_factory = sqlite3.Row
            await connection.executescript("INSERT INTO t (value) VALUES (1)")
            assert (await connection.executemany(INSERT, [[2], [3]])).rowcount == 2
            with pytest.raises(sqlite3.IntegrityError):
                await connection.execute(INSERT, [1])
            with pytest.raises(sqlite3.ProgrammingError, match="await commit"):
                connection.isolation_level = None
            await connection.commit()
            async with connection.execute("SELECT value FROM t") as cursor:
                assert [row["value"] async for row in cursor] == [1, 2, 3]
            assert await connection.get_total_changes() == 3
            await asyncio.create_task(connection.execute(INSERT, [4]))

    asyncio.run(run())
    assert list_values(url) == [1, 2, 3]


def test_execute_insert_returns_the_rowid_of_its_own_task(url: str) -> None:
    async def run() -> None:
        async with pagefill.aio.connect(url) as connection:
            connection.row_factory = sqlite3.Row
            calls = [connection.execute_insert(INSERT, [value]) for value in range(5)]
            rowids = [row["last_insert_rowid()"] for row in await asyncio.gather(*calls)]
            rows = await connection.execute_fetchall("SELECT rowid, value FROM t ORDER BY value")
            assert list(map(tuple, rows)) == list(zip(rowids, range(5), strict=True))

    asyncio.run(run())


def test_closed_event_loop_keeps_no_descriptor(url: str) -> None:
    connection = asyncio.run(pagefill.aio.connect(url))
    assert asyncio.run(connection.execute_fetchall("SELECT 1")) == [(1,)]
    descriptor_count = len(os.listdir("/dev/fd"))
    for _ in range(50):
        assert asyncio.run(connection.execute_fetchall("SELECT 1")) == [(1,)]
    # The client may have opened a socket for a ping.
    assert len(os.listdir("/dev/fd")) < descriptor_count + 10


def test_waiting_writers_do_not_block_the_event_loop(url: str) -> None:
    async def insert_value(value: int) -> None:
        async with pagefill.aio.connect(url) as connection:
            await connection.execute(INSERT, [value])
            await connection.commit()

    async def run() -> None:
        await asyncio.gather(*map(insert_value, range(10)))

    asyncio.run(run())
    assert sorted(list_values(url)) == list(range(10))


@pytest.mark.parametrize("method", ["execute", "commit", "rollback"])
@pytest.mark.parametrize("autocommit", [pagefill.LEGACY_TRANSACTION_CONTROL, False])
def test_cancelled_call_commits_no_part_of_its_transaction(
    url: str, proxy: FaultProxy, method: str, autocommit: int
) -> None:
    async def run() -> None:
        connection = await pagefill.aio.connect(proxy.url, autocommit=autocommit)
        await connection.execute(INSERT, [1])
        arguments = [INSERT, [2]] if method == "execute" else []
        task = asyncio.ensure_future(getattr(connection, method)(*arguments))
        loop = asyncio.get_running_loop()
        proxy.fault = Fault(False, on_silence=lambda: loop.call_soon_threadsafe(task.cancel))
        with pytest.raises(asyncio.CancelledError):
            await task
        proxy.fault = None
        if method != "rollback":
            code = "OUTCOME_UNKNOWN" if method == "commit" else "TRANSACTION_ABORTED"
            with pytest.raises(sqlite3.OperationalError, match=f"^{code}"):
                await connection.commit()
            await connection.rollback()
        await connection.execute(INSERT, [3])
        assert list_values(url) == []
        await connection.commit()

    asyncio.run(run())
    assert list_values(url) == [3]


def test_stop_releases_the_write_lock_without_an_event_loop(url: str) -> None:
    async def begin_writing() -> pagefill.aio.Connection:
        connection = await pagefill.aio.connect(url)
        await connection.execute(INSERT, [1])
        return connection

    connection = asyncio.run(begin_writing())
    connection.stop()
    pagefill.connect(url, isolation_level=None).execute(INSERT, [2])
    assert list_values(url) == [2]
