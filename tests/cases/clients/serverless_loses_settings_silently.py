"""`@tursodatabase/serverless` loses `foreign_keys = OFF` without STREAM_EXPIRED, so a retried REPLACE deletes child rows.

Another client holds the write lock for 10 s, so the REPLACE gets OVERLOADED and is retried. No fault is injected.
`--control` holds the lock for 3 s.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, create_tenant, run_client, start_cluster

CASES = [Case(bug=216)]

CLIENT_SOURCE = """
import { setTimeout } from "node:timers/promises";
import { connect } from "@tursodatabase/serverless";
const [database, other] = [0, 1].map(() => connect({ url: process.env.URL, authToken: process.env.TOKEN }));
await database.exec("PRAGMA foreign_keys = OFF");
await other.exec("BEGIN IMMEDIATE");
const lockHolder = (async () => {
  for (let second = 0; second < Number(process.env.LOCK_SECONDS); second++) {
    await setTimeout(1000);
    await other.get("SELECT 1");
  }
  await other.exec("COMMIT");
})();
const results = [];
do {
  const write = database.run("REPLACE INTO parent VALUES (1, 'new')");
  results.push(await write.then(() => "ok", (error) => error.code ?? error.message));
} while (results.at(-1) === "OVERLOADED");
await lockHolder;
console.log(JSON.stringify(results));
"""


def check_child_rows(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster)[0]
    token = create_tenant(cluster, "acme")
    cluster.execute_sql(
        "acme",
        "CREATE TABLE parent (id INTEGER PRIMARY KEY, name)",
        "CREATE TABLE child (parent_id REFERENCES parent ON DELETE CASCADE)",
        "INSERT INTO parent VALUES (1, 'old')",
        "INSERT INTO child VALUES (1), (1), (1)",
        token=token,
    )
    results = run_client(
        build_node_command(cluster, CLIENT_SOURCE),
        URL=f"{server.url}/t/acme/",
        TOKEN=token,
        LOCK_SECONDS="3" if is_control else "10",
    )
    [(row_count,)] = cluster.execute_sql("acme", "SELECT count(*) FROM child", token=token)
    if row_count != 3:
        raise BugFound(f"expected 3 child rows, got {row_count}; the driver reported {results}")
    return f"{row_count=} {results=}"


run_case(check_child_rows)
