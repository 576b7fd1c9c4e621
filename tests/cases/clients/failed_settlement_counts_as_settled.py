"""A cancelled write commits after the same connection has read it as absent, so the retry applies it twice.

A load balancer delays an INSERT, and the asyncio call is cancelled. It answers the driver's settlement with 403, which
the driver takes for final. The connection reads no row and inserts it again. The first INSERT then arrives.

Expected (docs/failover.md): "the client settles the write before its next request". `--control` forwards the
settlement.
"""

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import PythonClient
from support.http import get_address
from support.http_relay import DelayedRequest, HttpRelay
from support.tenant import start_group

CASES = [Case(bug=301)]

PROGRAM = """
import asyncio, json, sys
import pagefill, pagefill.aio

async def main():
    connection = await pagefill.aio.connect(sys.argv[1], isolation_level=None, seeds_only=True)
    await connection.execute("INSERT INTO t(value) VALUES ('earlier')")
    try:
        await asyncio.wait_for(connection.execute("INSERT INTO t(value) /* first */ VALUES ('payment')"), 1)
    except asyncio.TimeoutError:
        pass
    try:
        rows = await (await connection.execute("SELECT id FROM t WHERE value = 'payment'")).fetchall()
        if not rows:
            await connection.execute("INSERT INTO t(value) VALUES ('payment')")
    except pagefill.Error as error:
        rows = error.code
    print(json.dumps(rows))

asyncio.run(main())
"""


def check_payment(cluster: Cluster, is_control: bool) -> str:
    owner, _, _ = start_group(cluster)
    relay = HttpRelay(get_address(owner))
    refusal = (403, [("Content-Type", "text/html")], b"<html><body>403 Forbidden</body></html>")
    delayed = DelayedRequest(relay, "/* first */", relay.forward_request if is_control else lambda _: refusal)
    rows = PythonClient(cluster, PROGRAM, f"{relay.url}/t/app/").read_json()
    outcome = delayed.deliver_request()
    [(row_count,)] = cluster.execute_sql("app", "SELECT count(*) FROM t WHERE value = 'payment'")
    summary = f"the read returned {rows}, the delayed INSERT then got {outcome}, and the table has {row_count} payments"
    if row_count > 1:
        raise BugFound(f"expected at most 1 payment: {summary}")
    return summary


run_case(check_payment)
