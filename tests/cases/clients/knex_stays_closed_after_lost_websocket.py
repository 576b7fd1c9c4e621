"""After the loss of its WebSocket, every query and transaction of a Knex instance fails.

A proxy closes the idle connection, and keeps accepting new ones. `--control` leaves it open.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, run_client

CASES = [
    Case(
        bug=249,
        expected_failure=r"got \[('[^']*Client is closed: WebSocketError: WebSocket was closed[^']*'(, )?){2}\]$",
    )
]

CLIENT_SOURCE = """
import { once } from "node:events";
import net from "node:net";
import { setTimeout } from "node:timers/promises";
import client from "@libsql/knex-libsql";
import knex from "knex";
const sockets = [];
const proxy = net.createServer((socket) => {
  sockets.push(socket);
  socket.pipe(net.connect(8080, process.env.HOST)).pipe(socket);
});
await once(proxy.listen(0, "127.0.0.1"), "listening");
const filename = `ws://127.0.0.1:${proxy.address().port}/t/acme/`;
const database = knex({ client, connection: { filename }, useNullAsDefault: true });
const getResult = (query) => query.then(() => "ok", (error) => error.message);
await database("note").select();
if (!process.env.IS_CONTROL) sockets.forEach((socket) => socket.destroy());
const results = [];
for (let attempt = 0; attempt < 3; attempt++) {
  await setTimeout(500);
  results.push(await getResult(database.transaction((transaction) => transaction("note").insert({ body: 1 }))));
  results.push(await getResult(database("note").select()));
}
console.log(JSON.stringify(results.slice(-2)));
process.exit(0);
"""


def check_recovery(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE note (body)")
    results = run_client(build_node_command(cluster, CLIENT_SOURCE), HOST=server.host, IS_CONTROL="1" * is_control)
    if results != ["ok", "ok"]:
        raise BugFound(f"expected the third transaction and query to succeed, got {results}")
    return str(results)


run_case(check_recovery)
