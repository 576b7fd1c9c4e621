"""After a schema change, a statement of a Knex transaction whose connection falls silent never times out.

A load balancer holds that one request, as for a frozen backend, and forwards all others. No server runs the statement,
so `timeoutMs` must end it. `--control` starts the transaction with a query instead of `CREATE TABLE`.
With `--proxy` the load balancer is in front of a proxy.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import run_knex
from support.http_relay import DelayedRequest, HttpRelay, hold_connection
from support.proxy import start_proxy
from support.tenant import start_tenant_server

CASES = [Case(bug=525), Case(bug=525, flags="--proxy")]

PROGRAM = """
const connection = { url: process.env.URL, timeoutMs: 3000 };
const database = knex({ client: PagefillClient, connection, useNullAsDefault: true });
const migration = database.transaction(async (transaction) => {
  await transaction.raw(process.env.FIRST_SQL);
  await transaction("t").insert({ value: "delayed" });
});
const timeout = require("node:timers/promises").setTimeout(20000, "no result in 20 s");
return Promise.race([migration.then(() => "committed", (error) => error.code), timeout]);
"""


def check_timeout(cluster: Cluster, is_control: bool) -> str:
    server = start_tenant_server(cluster, "CREATE TABLE t(value)")
    relay = HttpRelay(start_proxy(cluster, None) if "--proxy" in sys.argv else f"{server.host}:8080")
    request = DelayedRequest(relay, "delayed", hold_connection)
    first_sql = "SELECT 1" if is_control else "CREATE TABLE orders(id)"
    outcome = run_knex(cluster, PROGRAM, URL=f"{relay.url}/t/app/", FIRST_SQL=first_sql)
    assert request.arrived.is_set(), "the INSERT was not sent"
    if outcome != "UNAVAILABLE":
        raise BugFound(f"expected UNAVAILABLE after timeoutMs=3000, got {outcome}")
    return outcome


run_case(check_timeout)
