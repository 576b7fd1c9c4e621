"""A DROP TABLE after a Knex rebuild and the program's own `PRAGMA foreign_keys = ON` commits orphans.

Expected: it fails, and the parent and its child rows stay. `--control` omits the rebuild.
`--transaction` runs the rebuild in a transaction. `--check` also ends that with `PRAGMA foreign_key_check`.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, run_client

CASES = [
    Case(bug=266),
    Case(bug=266, flags="--transaction"),
    Case(bug=266, flags="--check"),
]

CLIENT_SOURCE = """
import client from "@libsql/knex-libsql";
import knex from "knex";
const database = knex({ client, connection: { filename: process.env.URL }, useNullAsDefault: true });
await database.raw("PRAGMA foreign_keys = OFF");
const { IS_CONTROL, HAS_TRANSACTION, HAS_CHECK } = process.env;
const rebuildTable = async (connection) => {
  await connection.schema.alterTable("note", (table) => table.dropColumn("title"));
  if (HAS_CHECK) await connection.raw("PRAGMA foreign_key_check");
};
if (!IS_CONTROL) await (HAS_TRANSACTION || HAS_CHECK ? database.transaction(rebuildTable) : rebuildTable(database));
await database.raw("PRAGMA foreign_keys = ON");
console.log(JSON.stringify(await database.schema.dropTable("customer").catch((error) => error.code)));
process.exit(0);
"""
SCHEMA = [
    "CREATE TABLE note (id INTEGER PRIMARY KEY, title TEXT)",
    "CREATE TABLE customer (id INTEGER PRIMARY KEY)",
    "CREATE TABLE invoice (customer_id INTEGER REFERENCES customer (id) ON DELETE CASCADE)",
    "INSERT INTO customer VALUES (1), (2)",
    "INSERT INTO invoice VALUES (1), (1), (2)",
]


def check_orphans(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", *SCHEMA)
    command = build_node_command(cluster, CLIENT_SOURCE)
    error_code = run_client(
        command,
        URL=f"ws://{server.host}:8080/t/acme/",
        IS_CONTROL="1" * is_control,
        HAS_TRANSACTION="1" * ("--transaction" in sys.argv),
        HAS_CHECK="1" * ("--check" in sys.argv),
    )
    if error_code != "SQLITE_CONSTRAINT":
        raise BugFound(f"expected DROP TABLE customer to fail with SQLITE_CONSTRAINT, got {error_code}")
    [(row_count,)] = cluster.execute_sql("acme", "SELECT count(*) FROM invoice JOIN customer ON id = customer_id")
    if row_count != 3:
        raise BugFound(f"expected 3 invoice rows with a customer, got {row_count}")
    return f"{row_count=}"


run_case(check_orphans)
