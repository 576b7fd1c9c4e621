"""After a BEGIN through `all()` of Node.js's `libsql`, every `run()` fails with `STREAM_STATE_DISCARDED`.

In `2c31e40` only a connection's first transaction fails. `--control` sends BEGIN and COMMIT through `run()`.
`--mikro` uses `flush()` of `@mikro-orm/libsql` 6, which `CLIENT_NODE_MODULES` must then contain. Its control
sets `implicitTransactions: false`.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, run_client

CASES = [Case(bug=284, expected_failure=r"got balance=0 and codes=\[('STREAM_STATE_DISCARDED'(, )?){5}\]$")]

LIBSQL_SOURCE = """
import Database from "libsql";
const database = new Database(URL);
const executeControl = (sql) => database.prepare(sql)[IS_CONTROL ? "run" : "all"]();
async function incrementBalance() {
  executeControl("BEGIN");
  try {
    database.prepare("UPDATE account SET balance = balance + 1").run();
  } catch (error) {
    executeControl("ROLLBACK");
    throw error;
  }
  executeControl("COMMIT");
}
"""
MIKRO_SOURCE = """
import { EntitySchema, MikroORM } from "@mikro-orm/libsql";
const properties = { id: { type: "number", primary: true }, balance: { type: "number" } };
const Account = new EntitySchema({ name: "Account", properties });
const orm = await MikroORM.init({ dbName: URL, entities: [Account], implicitTransactions: !IS_CONTROL });
async function incrementBalance() {
  const manager = orm.em.fork();
  (await manager.findOne(Account, 1)).balance++;
  await manager.flush();
}
"""
LOAD_SOURCE = """
const codes = [];
for (let index = 0; index < 5; index++) {
  codes.push(await incrementBalance().then(() => null, (error) => error.message.match(/[A-Z]+_[A-Z_]+/)[0]));
}
console.log(JSON.stringify(codes));
process.exit(0);
"""


def check_updates(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql(
        "acme", "CREATE TABLE account (id INTEGER PRIMARY KEY, balance)", "INSERT INTO account VALUES (1, 0)"
    )
    setup_source = MIKRO_SOURCE if "--mikro" in sys.argv else LIBSQL_SOURCE
    codes = run_client(
        build_node_command(cluster, "const { URL, IS_CONTROL } = process.env;" + setup_source + LOAD_SOURCE),
        URL=f"{server.url}/t/acme/",
        IS_CONTROL="1" if is_control else "",
    )
    [(balance,)] = cluster.execute_sql("acme", "SELECT balance FROM account")
    if any(codes[1:]) or balance != codes.count(None):
        raise BugFound(f"expected at least 4 updates, got {balance=} and {codes=}")
    return f"{balance=} {codes=}"


run_case(check_updates)
