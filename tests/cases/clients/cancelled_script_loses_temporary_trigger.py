"""After a cancelled `executescript()` that was applied, its temporary objects vanish without `STATE_LOST`.

The script runs outside a transaction, creates a temporary audit trigger and inserts a row. A load balancer delays the
response, the program's timeout cancels the call, and a read shows the row. The next insertion then succeeds without its
audit row. Expected: that row, or `STATE_LOST`. `--control` does not delay the response.
"""

import time

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import run_python
from support.http_relay import HttpRelay, HttpRequest, HttpResponse
from support.tenant import start_tenant_server

CASES = [Case(bug=540)]

PROGRAM = """
import asyncio, contextlib, json, os
import pagefill, pagefill.aio

SCRIPT = '''
    BEGIN;
    CREATE TEMP TRIGGER log INSERT ON orders BEGIN INSERT INTO audit VALUES (new.id); END;
    INSERT INTO orders VALUES (1);
    COMMIT
'''

async def list_ids(connection, table):
    return [id for (id,) in await (await connection.execute(f"SELECT id FROM {table}")).fetchall()]

async def insert_orders():
    connection = await pagefill.aio.connect(os.environ["URL"], seeds_only=True, isolation_level=None)
    with contextlib.suppress(asyncio.TimeoutError):
        await asyncio.wait_for(connection.executescript(SCRIPT), 2)
    try:
        assert await list_ids(connection, "orders") == [1]
        await connection.execute("INSERT INTO orders VALUES (2)")
        return {table: await list_ids(connection, table) for table in ("orders", "audit")}
    except pagefill.Error as error:
        return error.code

print(json.dumps(asyncio.run(insert_orders())))
"""


def check_audit(cluster: Cluster, is_control: bool) -> str:
    server = start_tenant_server(cluster, "CREATE TABLE orders(id)", "CREATE TABLE audit(id)")
    relay = HttpRelay(f"{server.host}:8080")

    def delay_script(request: HttpRequest) -> HttpResponse:
        response = relay.forward_request(request)
        if b"COMMIT" in request.body and not is_control:
            time.sleep(3)
        return response

    relay.handle_request = delay_script
    result = run_python(cluster, PROGRAM, URL=f"{relay.url}/t/app/")
    if result not in ("STATE_LOST", {"orders": [1, 2], "audit": [1, 2]}):
        raise BugFound(f"expected an audit row for each order, or STATE_LOST; got {result}")
    return str(result)


run_case(check_audit)
