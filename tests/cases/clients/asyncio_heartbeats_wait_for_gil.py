"""A `pagefill.aio` transaction is lost after 2 idle seconds, because its heartbeats wait for the GIL.

While a writer waits for the transaction's lock, the program spends 2 s in one C call that keeps the GIL, as
`json.loads` does on a large document. Meanwhile a read of a third connection ends. Expected: the transaction commits,
since the idle timeout is 5 s. `--control` leaves the read out.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, run_client
from support.tenant import start_tenant

CASES = [Case(bug=390)]

PYTHON_SOURCE = """
import asyncio, ctypes, json, os
import pagefill, pagefill.aio

READ_SQL = "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 500000) SELECT count(*) FROM c"

async def insert_row(connection):
    await connection.execute("INSERT INTO t VALUES ('second writer')")
    await connection.commit()

async def run_transaction():
    first_writer, second_writer, reader = [await pagefill.aio.connect(os.environ["URL"]) for _ in range(3)]
    await first_writer.execute("CREATE TABLE t (value)")
    await first_writer.execute("INSERT INTO t VALUES ('first writer')")
    tasks = [asyncio.create_task(insert_row(second_writer))]
    await asyncio.sleep(0.3)
    if not os.environ["IS_CONTROL"]:
        tasks.append(asyncio.create_task(reader.execute(READ_SQL)))
        await asyncio.sleep(0)
    ctypes.PyDLL(None).sleep(2)  # A function of PyDLL does not release the GIL.
    try:
        await first_writer.commit()
        outcome = "committed"
    except pagefill.Error as error:
        outcome = str(error)
    await asyncio.gather(*tasks)
    print(json.dumps(outcome), flush=True)
    os._exit(0)

asyncio.run(run_transaction())
"""


def check_commit(cluster: Cluster, is_control: bool) -> str:
    url = start_tenant(cluster)
    outcome = run_client(build_python_command(cluster, PYTHON_SOURCE), URL=url, IS_CONTROL="1" * is_control)
    if outcome != "committed":
        raise BugFound(f"expected a commit after 2.3 idle seconds; got {outcome}")
    return outcome


run_case(check_commit)
