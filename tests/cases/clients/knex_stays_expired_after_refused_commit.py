"""After a COMMIT that fails as a statement, every query and transaction of a Knex instance fails permanently.

No server fails. By default the COMMIT violates a deferred foreign key, and the client is then idle for 7 s.
`--timeout` exceeds `--transaction-timeout` before the COMMIT. `--raise` ignores a trigger's RAISE(ROLLBACK).
`--control` makes the COMMIT fail with STREAM_EXPIRED instead, from which Knex recovers.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, create_tenant, run_client, start_cluster

CASES = [
    Case(bug=249, expected_failure=r"commit_code='SQLITE_CONSTRAINT' to succeed, got .*'STREAM_EXPIRED'\]"),
    Case(bug=249, flags="--timeout"),
    Case(bug=249, flags="--raise"),
]

CLIENT_SOURCE = """
import { setTimeout } from "node:timers/promises";
import client from "@libsql/knex-libsql";
import knex from "knex";
const { URL, MODE } = process.env;
const database = knex({ client, connection: { filename: URL }, useNullAsDefault: true });
const getCode = (query) => query.then(() => null, (error) => error.code ?? error.message);
const commitCode = await getCode(database.transaction(async (transaction) => {
  await transaction("child").insert({ parent_id: MODE === "deferred" ? 2 : 1 });
  if (MODE === "control") await setTimeout(7000);
  if (MODE === "timeout") await setTimeout(3500);
  if (MODE === "raise") await getCode(transaction("child").insert({ parent_id: -1 }));
}));
if (MODE === "deferred") await setTimeout(7000);
const codes = [];
for (const delayMs of [0, 1000, 1000, 7000, 1000, 1000]) {
  await setTimeout(delayMs);
  codes.push(await getCode(database.transaction((transaction) => transaction("child").insert({ parent_id: 1 }))));
  codes.push(await getCode(database("child").select()));
}
console.log(JSON.stringify([commitCode, codes]));
process.exit(0);
"""
SCHEMA = [
    "CREATE TABLE parent (id INTEGER PRIMARY KEY)",
    "INSERT INTO parent VALUES (1)",
    "CREATE TABLE child (parent_id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)",
    "CREATE TRIGGER check_id BEFORE INSERT ON child WHEN new.parent_id < 0 BEGIN SELECT RAISE(ROLLBACK, 'id'); END",
]


def check_recovery(cluster: Cluster, _is_control: bool) -> str:
    mode = next((mode for mode in ("control", "timeout", "raise") if f"--{mode}" in sys.argv), "deferred")
    servers = start_cluster(cluster, *(["--transaction-timeout", "3s"] if mode == "timeout" else []))
    token = create_tenant(cluster, "acme")
    cluster.execute_sql("acme", *SCHEMA, token=token)
    url = f"ws://{servers[0].host}:8080/t/acme/?authToken={token}"
    commit_code, codes = run_client(build_node_command(cluster, CLIENT_SOURCE), URL=url, MODE=mode)
    if any(codes[-2:]):
        raise BugFound(f"expected the sixth transaction after {commit_code=} to succeed, got {codes}")
    return f"{commit_code=} {codes=}"


run_case(check_recovery)
