"""`pagefill.aio` runs another task's call in the middle of a large `executemany()`. A `commit()` that was issued
after it commits only its first 16 MiB, and `close()` discards the rest without an error. `aiosqlite` commits all rows.

`--control` sends 10 MB instead of 20 MB.
"""

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import run_python
from support.tenant import list_seed_urls, start_group

CASES = [Case(bug=316)]

PROGRAM = """
import asyncio, json, os
import pagefill.aio

async def insert_rows():
    async with pagefill.aio.connect(os.environ["URL"]) as connection:
        rows = [("x" * 1000,)] * int(os.environ["ROW_COUNT"])
        insert = asyncio.ensure_future(connection.executemany("INSERT INTO t(value) VALUES (?)", rows))
        await asyncio.sleep(0)
        await connection.commit()
        return (await insert).rowcount

print(json.dumps(asyncio.run(insert_rows())))
"""


def check_rows(cluster: Cluster, is_control: bool) -> str:
    start_group(cluster)
    expected = run_python(cluster, PROGRAM, URL=list_seed_urls(cluster), ROW_COUNT="10000" if is_control else "20000")
    ((row_count,),) = cluster.execute_sql("app", "SELECT count(*) FROM t")
    if row_count != expected:
        raise BugFound(f"expected the {expected} rows of executemany() after commit(), got {row_count}")
    return f"all {row_count} rows are committed"


run_case(check_rows)
