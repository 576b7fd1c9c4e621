"""Another client commits after Knex's `BEGIN IMMEDIATE` has returned. `--control` runs a query after the BEGIN."""

import os
from pathlib import Path

import harness
from harness import BugFound, Case, Cluster, run_case
from support.clients import run_client
from support.cluster import SMALL_SERVER_FLAGS

CASES = [Case(bug=422)]

CLIENT_SOURCE = """
const knex = require("knex");
const { PagefillClient } = require(process.env.DIALECT_DIRECTORY);
const connect = (options) =>
  knex({ client: PagefillClient, connection: { url: process.env.URL, options }, useNullAsDefault: true });
(async () => {
  const [holder, writer, events] = [connect(), connect(), []];
  await holder.raw("BEGIN IMMEDIATE");
  if (process.env.IS_CONTROL) await holder.raw("SELECT 1");
  const write = writer("t").insert({ value: 1 }).then(() => events.push("other commit"));
  await Promise.race([write, new Promise((resolve) => setTimeout(resolve, 2000))]);
  events.push("holder commit");
  await holder.raw("COMMIT");
  await write;
  console.log(JSON.stringify(events));
  process.exit(0);
})();
"""


def check_lock(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    (server,) = cluster.start_servers(1, *SMALL_SERVER_FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(value)")
    path = cluster.directory / "client.cjs"
    path.write_text(CLIENT_SOURCE)
    result = run_client(
        ["node", str(path)],
        NODE_PATH=os.path.abspath(os.environ["CLIENT_NODE_MODULES"]),
        DIALECT_DIRECTORY=str(Path(harness.__file__).resolve().parents[2] / "clients" / "knex"),
        URL=f"{server.url}/t/app/",
        IS_CONTROL="1" if is_control else "",
    )
    if result != ["holder commit", "other commit"]:
        raise BugFound(f"expected the other commit to wait for the holder of BEGIN IMMEDIATE, got {result}")
    return "the other commit waited"


run_case(check_lock)
