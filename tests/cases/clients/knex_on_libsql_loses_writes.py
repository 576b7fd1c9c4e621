"""After a COMMIT that violates a deferred foreign key, Knex on Node.js's `libsql` loses its later writes.

No server fails. `--control` commits a valid row instead. `--mikro` uses `@mikro-orm/libsql` 6, which is that
combination, and which `CLIENT_NODE_MODULES` must then contain. With `--refused`, a proxy answers the COMMIT with
status 503, so the server never sees it.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, create_tenant, run_client, start_cluster, start_recording_proxy

CASES = [
    Case(bug=267),
    Case(bug=267, flags="--refused", expected_failure=r"acknowledged rows after commit_error=.*status=503.*, got 0$"),
]

KNEX_SOURCE = """
import knex from "knex";
import BetterSqliteClient from "knex/lib/dialects/better-sqlite3/index.js";
import Database from "libsql";
class Client extends BetterSqliteClient {
  _driver() { return Database; }
  async acquireRawConnection() { return new Database(URL, { authToken: TOKEN }); }
}
const database = knex({ client: Client, connection: { filename: URL }, useNullAsDefault: true });
const insertChild = () => database.transaction((transaction) => transaction("child").insert({ parent_id: PARENT_ID }));
const insertPayment = (amount) => database("payment").insert({ amount });
const closeDatabase = () => database.destroy();
"""
MIKRO_SOURCE = """
import { EntitySchema, MikroORM } from "@mikro-orm/libsql";
const id = { type: "number", primary: true };
const Child = new EntitySchema({ name: "Child", properties: { id, parentId: { type: "number" } } });
const Payment = new EntitySchema({ name: "Payment", properties: { id, amount: { type: "number" } } });
const orm = await MikroORM.init({ dbName: URL, password: TOKEN, entities: [Child, Payment] });
const insertChild = () => orm.em.fork().transactional((manager) => manager.insert(Child, { parentId: +PARENT_ID }));
const insertPayment = (amount) => orm.em.fork().insert(Payment, { amount });
const closeDatabase = () => orm.close();
"""
LOAD_SOURCE = """
import { setTimeout } from "node:timers/promises";
const getError = (query) => query.then(() => null, (error) => error.message);
const commitError = await getError(insertChild());
const errors = [];
for (let amount = 0; amount < 12; amount++) {
  errors.push(await getError(insertPayment(amount)));
  await setTimeout(Number(process.env.INTERVAL_MS));
}
await closeDatabase();
console.log(JSON.stringify([commitError, errors]));
"""
SCHEMA = [
    "CREATE TABLE parent (id INTEGER PRIMARY KEY)",
    "INSERT INTO parent VALUES (1)",
    "CREATE TABLE child (id INTEGER PRIMARY KEY, parent_id INTEGER REFERENCES parent DEFERRABLE INITIALLY DEFERRED)",
    "CREATE TABLE payment (id INTEGER PRIMARY KEY, amount)",
]


def check_writes(cluster: Cluster, is_control: bool) -> str:
    servers = start_cluster(cluster, "--worker-threads", "2", "--wal-size", "8MiB")
    token = create_tenant(cluster, "acme")
    cluster.execute_sql("acme", *SCHEMA, token=token)
    setup_source = MIKRO_SOURCE if "--mikro" in sys.argv else KNEX_SOURCE
    is_refused = "--refused" in sys.argv and not is_control
    url = start_recording_proxy(servers[0], refused_text=b"COMMIT;")[0] if is_refused else servers[0].url
    commit_error, errors = run_client(
        build_node_command(cluster, "const { URL, TOKEN, PARENT_ID } = process.env;" + setup_source + LOAD_SOURCE),
        URL=f"{url}/t/acme/",
        INTERVAL_MS="0" if is_refused else "1000",
        TOKEN=token,
        PARENT_ID="1" if is_control or is_refused else "2",
    )
    [(row_count,)] = cluster.execute_sql("acme", "SELECT count(*) FROM payment", token=token)
    if row_count != errors.count(None):
        raise BugFound(f"expected {errors.count(None)} acknowledged rows after {commit_error=}, got {row_count}")
    return f"{commit_error=} {row_count=} {set(errors)=}"


run_case(check_writes)
