"""On a tenant that lacks a column of the schema, Drizzle returns and stores the column's name as its value.

That is the state of every tenant between a deployment and its migration. On a file, `@libsql/client` fails each of
these queries with "no such column". `--control` adds the column first.
"""

import json

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, run_client
from support.proxy import start_tenant_proxy
from support.tenant import start_tenant

CASES = [Case(bug=329)]

NODE_PROGRAM = """
import { relations, sum } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { integer, sqliteTable } from "drizzle-orm/sqlite-core";

const defineColumns = () => ({ id: integer("id").primaryKey(), userId: integer("user_id"), amount: integer("amount") });
const users = sqliteTable("users", { id: integer("id").primaryKey() });
const [orders, archive] = ["orders", "archive"].map((name) => sqliteTable(name, defineColumns()));
const schema = {
  users,
  orders,
  userRelations: relations(users, ({ many }) => ({ orders: many(orders) })),
  orderRelations: relations(orders, ({ one }) => ({
    user: one(users, { fields: [orders.userId], references: [users.id] }),
  })),
};
const database = drizzle({ connection: { url: process.env.URL }, schema });
await database.$client.executeMultiple(`
  CREATE TABLE users (id INTEGER PRIMARY KEY);
  CREATE TABLE orders (id INTEGER PRIMARY KEY, user_id, ${process.env.COLUMN_NAME});
  CREATE TABLE archive (id INTEGER PRIMARY KEY, user_id, amount INTEGER);
  INSERT INTO users VALUES (1); INSERT INTO orders VALUES (1, 1, 50)`);
const oldOrders = database.$with("old_orders").as(database.select().from(orders));
const queries = {
  relation: database.query.users.findMany({ with: { orders: true } }),
  sum: database.select({ total: sum(orders.amount) }).from(orders),
  copy: database.with(oldOrders).insert(archive).select(database.select().from(oldOrders)),
  archive: database.select().from(archive),
};
const results = {};
for (const [name, query] of Object.entries(queries)) {
  results[name] = await query.then((result) => (Array.isArray(result) ? result : "success"), () => "error");
}
console.log(JSON.stringify(results));
"""


def check_results(cluster: Cluster, is_control: bool) -> str:
    start_tenant(cluster)
    command, column_name = build_node_command(cluster, NODE_PROGRAM), "amount" if is_control else "total"
    urls = (f"file:{cluster.directory}/local.db", start_tenant_proxy(cluster))
    expected, actual = (run_client(command, URL=url, COLUMN_NAME=column_name) for url in urls)
    if actual != expected:
        raise BugFound(f"a file gives {json.dumps(expected)}, and the tenant {json.dumps(actual)}")
    return f"both give {json.dumps(actual)}"


run_case(check_results)
