"""Knex's own `PRAGMA foreign_keys = ON` enables the implicit DELETE if the program calls `commit()` itself.

A transaction with `enforceForeignCheck: false` drops a column. A later manual rebuild then deletes every child row.
The program sends no pragma. `--control` lets Knex commit.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, run_client

CASES = [Case(bug=266)]

CLIENT_SOURCE = """
import client from "@libsql/knex-libsql";
import knex from "knex";
const { URL, IS_CONTROL } = process.env;
const database = knex({ client, connection: { filename: URL }, useNullAsDefault: true });
const dropColumn = async (transaction) => {
  await transaction.schema.alterTable("customer", (table) => table.dropColumn("fax"));
  if (!IS_CONTROL) await transaction.commit();
};
const options = { enforceForeignCheck: false };
await database.transaction(dropColumn, options);
await database.transaction(async (transaction) => {
  await transaction.schema.createTable("new_customer", (table) => table.increments());
  await transaction.raw("INSERT INTO new_customer SELECT id FROM customer");
  await transaction.schema.dropTable("customer").renameTable("new_customer", "customer");
});
console.log("null");
process.exit(0);
"""
SCHEMA = [
    "CREATE TABLE customer (id INTEGER PRIMARY KEY, fax TEXT)",
    "CREATE TABLE invoice (customer_id INTEGER REFERENCES customer (id) ON DELETE CASCADE)",
    "INSERT INTO customer (id) VALUES (1), (2)",
    "INSERT INTO invoice VALUES (1), (1), (2)",
]


def check_child_rows(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", *SCHEMA)
    run_client(
        build_node_command(cluster, CLIENT_SOURCE),
        URL=f"ws://{server.host}:8080/t/acme/",
        IS_CONTROL="1" * is_control,
    )
    [(row_count,)] = cluster.execute_sql("acme", "SELECT count(*) FROM invoice")
    if row_count != 3:
        raise BugFound(f"expected 3 invoice rows after a rebuild, got {row_count}")
    return f"{row_count=}"


run_case(check_child_rows)
