"""`@tursodatabase/serverless` loses `foreign_keys = OFF` in a network error, so a retried REPLACE deletes child rows.

A proxy closes the connection of the first REPLACE. `--control` forwards it.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, run_client

CASES = [Case(bug=216, expected_failure=r"got 0; the driver reported \['fetch failed', 'ok'\]$")]

CLIENT_SOURCE = """
import { connect } from "@tursodatabase/serverless";
import http from "node:http";
import { once } from "node:events";
import { text } from "node:stream/consumers";
let faultCount = Number(process.env.FAULT_COUNT);
const proxy = http.createServer(async (request, response) => {
  const body = await text(request);
  if (body.includes("REPLACE") && faultCount-- > 0) return request.socket.destroy();
  const options = { method: request.method, headers: request.headers };
  const forwardReply = (reply) => reply.pipe(response.writeHead(reply.statusCode, reply.headers));
  http.request(new URL(request.url, process.env.URL), options, forwardReply).end(body);
});
await once(proxy.listen(0, "127.0.0.1"), "listening");
const database = connect({ url: `http://127.0.0.1:${proxy.address().port}/t/acme/` });
await database.exec("PRAGMA foreign_keys = OFF");
const replaceRow = () => database.run("REPLACE INTO parent VALUES (1)").then(() => "ok", (error) => error.message);
console.log(JSON.stringify([await replaceRow(), await replaceRow()]));
process.exit(0);
"""
SCHEMA = [
    "CREATE TABLE parent (id INTEGER PRIMARY KEY)",
    "CREATE TABLE child (parent_id REFERENCES parent ON DELETE CASCADE)",
    "INSERT INTO parent VALUES (1)",
    "INSERT INTO child VALUES (1), (1), (1)",
]


def check_child_rows(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", *SCHEMA)
    command = build_node_command(cluster, CLIENT_SOURCE)
    results = run_client(command, URL=server.url, FAULT_COUNT="0" if is_control else "1")
    [(row_count,)] = cluster.execute_sql("acme", "SELECT count(*) FROM child")
    if row_count != 3:
        raise BugFound(f"expected 3 child rows, got {row_count}; the driver reported {results}")
    return f"{row_count=} {results=}"


run_case(check_child_rows)
