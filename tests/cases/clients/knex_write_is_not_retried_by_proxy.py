"""`pagefill proxy` does not repeat a Knex write outside a transaction after `OVERLOADED` with `Retry-After`.

A relay between the proxy and the server refuses the first copy as a server does. `--control` sends the write in a
transaction.
"""

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import run_knex
from support.http import get_address
from support.http_relay import DelayedRequest, HttpRelay
from support.proxy import start_proxy
from support.tenant import start_group

CASES = [Case(bug=461)]

PROGRAM = """
const database = knex({ client: PagefillClient, connection: { url: process.env.URL }, useNullAsDefault: true });
const insertRow = (target) => target("t").insert({ value: "payment" });
const operation = process.env.IS_CONTROL ? database.transaction(insertRow) : insertRow(database);
return operation.then(() => "success", (error) => error.code);
"""
REFUSAL = (429, [("Content-Type", "application/json"), ("Retry-After", "1")], b'{"code":"OVERLOADED","message":"busy"}')


def check_retry(cluster: Cluster, is_control: bool) -> str:
    owner, _, _ = start_group(cluster)
    relay = HttpRelay(get_address(owner))
    DelayedRequest(relay, "payment", relay.forward_request, lambda request: REFUSAL)
    url = f"http://{start_proxy(cluster, relay.url, '--seeds-only')}/t/app/"
    if (outcome := run_knex(cluster, PROGRAM, URL=url, IS_CONTROL="1" * is_control)) != "success":
        raise BugFound(f"expected the proxy to repeat the write after one refusal, got {outcome}")
    return "the proxy has repeated the write"


run_case(check_retry)
