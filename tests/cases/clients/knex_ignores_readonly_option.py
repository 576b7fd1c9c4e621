"""Knex deletes rows on a connection with `options.readonly`. `--control` sets `PRAGMA query_only` instead."""

import os
from pathlib import Path

import harness
from harness import BugFound, Case, Cluster, run_case
from support.clients import run_client
from support.cluster import SMALL_SERVER_FLAGS

CASES = [Case(bug=421)]

CLIENT_SOURCE = """
const knex = require("knex");
const { PagefillClient } = require(process.env.DIALECT_DIRECTORY);
const connect = (options) =>
  knex({ client: PagefillClient, connection: { url: process.env.URL, options }, useNullAsDefault: true });
(async () => {
  const database = connect({ readonly: !process.env.IS_CONTROL });
  if (process.env.IS_CONTROL) await database.raw("PRAGMA query_only = ON");
  return database("t").del();
})()
  .catch((error) => error.code ?? error.message)
  .then((result) => { console.log(JSON.stringify(result)); process.exit(0); });
"""


def check_rows(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    (server,) = cluster.start_servers(1, *SMALL_SERVER_FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(value)", "INSERT INTO t VALUES (1), (2)")
    path = cluster.directory / "client.cjs"
    path.write_text(CLIENT_SOURCE)
    result = run_client(
        ["node", str(path)],
        NODE_PATH=os.path.abspath(os.environ["CLIENT_NODE_MODULES"]),
        DIALECT_DIRECTORY=str(Path(harness.__file__).resolve().parents[2] / "clients" / "knex"),
        URL=f"{server.url}/t/app/",
        IS_CONTROL="1" if is_control else "",
    )
    if (rows := cluster.execute_sql("app", "SELECT value FROM t")) != [(1,), (2,)]:
        raise BugFound(f"expected SQLITE_READONLY and two rows, got the result {result!r} and the rows {rows}")
    return f"the DELETE failed with {result}"


run_case(check_rows)
