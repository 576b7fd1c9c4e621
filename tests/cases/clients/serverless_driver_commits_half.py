"""A transaction of Turso's `@tursodatabase/serverless` 1.4.1 fails with an expired stream, and one of its writes commits.

The callback sends a debit and a credit with `Promise.all`. Before them the owner is killed or, with `--idle`,
the transaction is idle for 6 s. With `--transport`, a proxy closes the debit's connection instead.
With `--proxy` it answers the debit with HTTP 502. With `--token` or `--body` it corrupts that part, which the server
refuses. `--control` has no trigger.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, create_tenant, run_client, start_cluster

CASES = [
    Case(bug=216),
    Case(bug=216, flags="--idle"),
    Case(bug=216, flags="--transport", expected_failure=r"error='fetch failed', got \[100, 150\]"),
    Case(bug=216, flags="--proxy", expected_failure=r"error='HTTP error! status: 502', got \[100, 150\]$"),
    Case(bug=216, flags="--token", expected_failure=r'error="the token is malformed[^"]*", got \[100, 150\]$'),
    Case(bug=216, flags="--body", expected_failure=r"error='invalid Hrana message[^']*', got \[100, 150\]$"),
]

CLIENT_SOURCE = """
import { setTimeout } from "node:timers/promises";
import { connect } from "@tursodatabase/serverless";
import http from "node:http";
import { once } from "node:events";
import { text } from "node:stream/consumers";
const proxy = http.createServer(async (request, response) => {
  let body = await text(request);
  const fault = body.includes("balance - 50") && process.env.TRIGGER;
  if (fault === "transport") return request.socket.destroy();
  if (fault === "proxy") return response.writeHead(502).end();
  if (fault === "token") request.headers.authorization = "Bearer invalid";
  if (fault === "body") body = `${body.slice(0, -1)} `;
  const options = { method: request.method, headers: request.headers };
  const forwardReply = (reply) => reply.pipe(response.writeHead(reply.statusCode, reply.headers));
  http.request(new URL(request.url, process.env.URL), options, forwardReply).end(body);
});
await once(proxy.listen(0, "127.0.0.1"), "listening");
const hasProxy = ["transport", "proxy", "token", "body"].includes(process.env.TRIGGER);
const url = hasProxy ? `http://127.0.0.1:${proxy.address().port}/t/acme/` : process.env.URL;
const database = connect({ url, authToken: process.env.TOKEN });
const runTransfer = database.transactionAsync(async (transaction) => {
  await transaction.get("SELECT balance FROM accounts WHERE id = 1");
  if (process.env.TRIGGER === "kill") process.kill(Number(process.env.OWNER_PID), "SIGKILL");
  await setTimeout(process.env.TRIGGER === "idle" ? 6000 : 500);
  await Promise.all([
    transaction.run("UPDATE accounts SET balance = balance - 50 WHERE id = 1"),
    transaction.run("UPDATE accounts SET balance = balance + 50 WHERE id = 2"),
  ]);
});
console.log(JSON.stringify(await runTransfer.immediate().then(() => null, (error) => error.message)));
proxy.close();
"""


def check_balances(cluster: Cluster, is_control: bool) -> str:
    start_cluster(cluster)
    token = create_tenant(cluster, "acme")
    schema = "CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER)"
    cluster.execute_sql("acme", schema, "INSERT INTO accounts VALUES (1, 100), (2, 100)", token=token)
    owner, _, witness = cluster.wait_for_group("acme")
    trigger = next(
        (name for name in ("idle", "transport", "proxy", "token", "body") if f"--{name}" in sys.argv), "kill"
    )
    error = run_client(
        build_node_command(cluster, CLIENT_SOURCE),
        URL=f"{witness.url}/t/acme/",
        TOKEN=token,
        OWNER_PID=str(owner.process.pid),
        TRIGGER="none" if is_control else trigger,
    )
    rows = cluster.execute_sql("acme", "SELECT balance FROM accounts ORDER BY id", via=witness, token=token)
    balances = [row[0] for row in rows]
    if balances != (expected := [100, 100] if error else [50, 150]):
        raise BugFound(f"expected balances {expected} with {error=}, got {balances}")
    return f"{balances=} {error=}"


run_case(check_balances)
