"""Knex's own `PRAGMA foreign_keys = ON` still enables the implicit DELETE if its rebuild fails at CREATE TABLE.

A `dropColumn()` fails, as a CHECK constraint uses the column. The program then rebuilds the table itself, which
deletes every child row. It sends no pragma. `--control` omits the `dropColumn()`.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, create_tenant, run_client, start_cluster

CASES = [Case(bug=266)]

CLIENT_SOURCE = """
import client from "@libsql/knex-libsql";
import knex from "knex";
const { URL, IS_CONTROL } = process.env;
const database = knex({ client, connection: { filename: URL }, useNullAsDefault: true });
const dropColumn = () => database.schema.alterTable("customer", (table) => table.dropColumn("fax"));
const code = IS_CONTROL ? null : await dropColumn().catch((error) => error.code);
await database.transaction(async (transaction) => {
  await transaction.schema.createTable("new_customer", (table) => { table.increments(); table.text("pager"); });
  await transaction.raw("INSERT INTO new_customer SELECT id, pager FROM customer");
  await transaction.schema.dropTable("customer").renameTable("new_customer", "customer");
});
console.log(JSON.stringify(code));
process.exit(0);
"""
SCHEMA = [
    "CREATE TABLE customer (id INTEGER PRIMARY KEY, fax TEXT, pager TEXT, CHECK (fax <> pager))",
    "CREATE TABLE invoice (customer_id INTEGER REFERENCES customer (id) ON DELETE CASCADE)",
    "INSERT INTO customer (id) VALUES (1), (2)",
    "INSERT INTO invoice VALUES (1), (1), (2)",
]


def check_child_rows(cluster: Cluster, is_control: bool) -> str:
    servers = start_cluster(cluster, "--worker-threads", "2", "--wal-size", "8MiB")
    token = create_tenant(cluster, "acme")
    cluster.execute_sql("acme", *SCHEMA, token=token)
    error_code = run_client(
        build_node_command(cluster, CLIENT_SOURCE),
        URL=f"ws://{servers[0].host}:8080/t/acme/?authToken={token}",
        IS_CONTROL="1" * is_control,
    )
    [(row_count,)] = cluster.execute_sql("acme", "SELECT count(*) FROM invoice", token=token)
    if row_count != 3:
        raise BugFound(f"expected 3 invoice rows after {error_code=} and a rebuild, got {row_count}")
    return f"{row_count=}"


run_case(check_child_rows)
