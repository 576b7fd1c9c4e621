"""Knex's second table rebuild deletes every child row, and the migration succeeds. No server fails.

Foreign keys are on by default, so Knex itself sends `PRAGMA foreign_keys = OFF` and `= ON` around a rebuild.
That gives its only stream the implicit DELETE. A later rebuild in a transaction cannot turn them off.
The first migration has `transaction: false`; `--control` gives it the default. `--http` uses HTTP.
`--alter` uses `.alter()` in place of `dropColumn()`.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, create_tenant, run_client, start_cluster

CASES = [
    Case(bug=266),
    Case(bug=266, flags="--alter"),
    Case(bug=266, flags="--http"),
]

CLIENT_SOURCE = """
import client from "@libsql/knex-libsql";
import knex from "knex";
const { URL, IS_CONTROL, USES_ALTER } = process.env;
const database = knex({ client, connection: { filename: URL }, useNullAsDefault: true });
const createMigration = (column, transaction) => ({
  config: { transaction },
  up: (database) => database.schema.alterTable("customer", (table) => {
    USES_ALTER ? table.string(column).alter() : table.dropColumn(column);
  }),
  down: async () => {},
});
const migrations = { first: createMigration("fax", Boolean(IS_CONTROL)), second: createMigration("pager", true) };
const migrationSource = {
  getMigrations: async () => Object.keys(migrations),
  getMigrationName: (name) => name,
  getMigration: async (name) => migrations[name],
};
console.log(JSON.stringify(await database.migrate.latest({ migrationSource })));
process.exit(0);
"""
SCHEMA = [
    "CREATE TABLE customer (id INTEGER PRIMARY KEY, fax TEXT, pager TEXT)",
    "CREATE TABLE invoice (customer_id INTEGER REFERENCES customer (id) ON DELETE CASCADE)",
    "INSERT INTO customer (id) VALUES (1), (2)",
    "INSERT INTO invoice VALUES (1), (1), (2)",
]


def check_child_rows(cluster: Cluster, is_control: bool) -> str:
    servers = start_cluster(cluster)
    token = create_tenant(cluster, "acme")
    cluster.execute_sql("acme", *SCHEMA, token=token)
    scheme = "http" if "--http" in sys.argv else "ws"
    result = run_client(
        build_node_command(cluster, CLIENT_SOURCE),
        URL=f"{scheme}://{servers[0].host}:8080/t/acme/?authToken={token}",
        IS_CONTROL="1" * is_control,
        USES_ALTER="1" * ("--alter" in sys.argv),
    )
    [(row_count,)] = cluster.execute_sql("acme", "SELECT count(*) FROM invoice", token=token)
    if row_count != 3:
        raise BugFound(f"expected 3 invoice rows after the migrations {result}, got {row_count}")
    return f"{result=} {row_count=}"


run_case(check_child_rows)
