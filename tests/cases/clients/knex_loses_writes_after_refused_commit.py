"""After a COMMIT that violates a deferred foreign key, Knex's later writes succeed and are lost. No server fails.

`--control` commits a valid row instead. `--http` uses HTTP.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, create_tenant, run_client, start_cluster

CASES = [
    Case(bug=267),
    Case(bug=267, flags="--http"),
]

CLIENT_SOURCE = """
import { setTimeout } from "node:timers/promises";
import client from "@libsql/knex-libsql";
import knex from "knex";
const { URL, PARENT_ID } = process.env;
const database = knex({ client, connection: { filename: URL }, useNullAsDefault: true });
const getCode = (query) => query.then(() => null, (error) => error.code ?? error.message);
const insertChild = (transaction) => transaction("child").insert({ parent_id: PARENT_ID });
const commitCode = await getCode(database.transaction(insertChild));
const codes = [];
for (let amount = 0; amount < 12; amount++) {
  codes.push(await getCode(database("payment").insert({ amount })));
  await setTimeout(1000);
}
await database.destroy();
console.log(JSON.stringify([commitCode, codes]));
"""
SCHEMA = [
    "CREATE TABLE parent (id INTEGER PRIMARY KEY)",
    "INSERT INTO parent VALUES (1)",
    "CREATE TABLE child (parent_id INTEGER REFERENCES parent DEFERRABLE INITIALLY DEFERRED)",
    "CREATE TABLE payment (amount)",
]


def check_writes(cluster: Cluster, is_control: bool) -> str:
    servers = start_cluster(cluster)
    token = create_tenant(cluster, "acme")
    cluster.execute_sql("acme", *SCHEMA, token=token)
    scheme = "http" if "--http" in sys.argv else "ws"
    commit_code, codes = run_client(
        build_node_command(cluster, CLIENT_SOURCE),
        URL=f"{scheme}://{servers[0].host}:8080/t/acme/?authToken={token}",
        PARENT_ID="1" if is_control else "2",
    )
    [(row_count,)] = cluster.execute_sql("acme", "SELECT count(*) FROM payment", token=token)
    if row_count != codes.count(None):
        raise BugFound(f"expected {codes.count(None)} acknowledged rows after {commit_code=}, got {row_count}")
    return f"{commit_code=} {row_count=}"


run_case(check_writes)
