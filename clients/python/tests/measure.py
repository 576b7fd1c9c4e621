"""Times the driver on an empty tenant: `python measure.py URL`.

`crates/pagefill-client/examples/driver_speed.rs` runs the same operations.
"""

import asyncio
import sys
import time
from collections.abc import Callable
from functools import partial

import pagefill.aio

RUN_COUNT = 5
POINT_READ_COUNT = 2_000
POINT_READ = "SELECT * FROM measured WHERE id = ?"

url = sys.argv[1]
connection = pagefill.connect(url)


def measure_operation(name: str, run: Callable[[], object], setup_sql: str = "") -> None:
    """Prints the shortest, the median and the longest duration, and this process's CPU time."""
    durations, cpu_start = [], time.process_time()
    for _ in range(RUN_COUNT):
        connection.executescript(setup_sql)
        start = time.perf_counter()
        run()
        durations.append((time.perf_counter() - start) * 1000)
    shortest, median, longest = sorted(durations)[:: RUN_COUNT // 2]
    cpu_time = (time.process_time() - cpu_start) * 1000 / RUN_COUNT
    print(f"{name}: {shortest:.1f} / {median:.1f} / {longest:.1f} ms, CPU {cpu_time:.1f} ms")


def insert_rows(row_count: int) -> None:
    with connection:
        rows = ((index, f"name {index:020}", index / 7) for index in range(row_count))
        connection.executemany("INSERT INTO measured VALUES (?, ?, ?)", rows)


def read_points() -> None:
    for index in range(POINT_READ_COUNT):
        assert connection.execute(POINT_READ, [index * 97]).fetchone()[0] == index * 97


async def read_points_with_asyncio() -> None:
    async with pagefill.aio.connect(url) as connection:
        for index in range(POINT_READ_COUNT):
            cursor = await connection.execute(POINT_READ, [index * 97])
            assert (await cursor.fetchone())[0] == index * 97


def read_rows(copy_count: int) -> None:
    sql = " UNION ALL ".join(["SELECT * FROM measured"] * copy_count)
    assert sum(1 for _ in connection.execute(sql)) == 200_000 * copy_count


connection.execute("CREATE TABLE measured (id INTEGER PRIMARY KEY, name TEXT, score REAL)")
for count in (2_000, 200_000):
    measure_operation(f"insert {count} rows", partial(insert_rows, count), "DELETE FROM measured")
measure_operation(f"{POINT_READ_COUNT} point reads", read_points)
measure_operation("the same with asyncio", lambda: asyncio.run(read_points_with_asyncio()))
for count in (1, 5):
    measure_operation(f"read {200_000 * count} rows", partial(read_rows, count))
connection.execute("DROP TABLE measured")
