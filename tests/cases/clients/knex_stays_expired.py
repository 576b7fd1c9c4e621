"""After one expired transaction, every query of a Knex instance fails with STREAM_EXPIRED for good.

The owner is killed before the COMMIT; the client's own server stays up. `--http` uses HTTP instead of a WebSocket.
`--pragma` first sets a pragma.
`--control` kills the owner before the transaction. CLIENT_NODE_MODULES needs `knex` and `@libsql/knex-libsql`.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, create_tenant, run_client, start_cluster

CASES = [
    Case(bug=249),
    Case(
        bug=249,
        flags="--http",
        expected_failure=r"got \['BEGIN; - Stream is closed: ResponseError: COMMIT; - the stream has expired",
    ),
    Case(bug=249, flags="--pragma", expected_failure=r"got \[('STREAM_EXPIRED'(, )?){10}\]$"),
]

CLIENT_SOURCE = """
import { setTimeout } from "node:timers/promises";
import client from "@libsql/knex-libsql";
import knex from "knex";
const { URL, OWNER_PID, IS_CONTROL, HAS_PRAGMA } = process.env;
const database = knex({ client, connection: { filename: URL }, useNullAsDefault: true });
const killOwner = () => process.kill(Number(OWNER_PID), "SIGKILL") && setTimeout(500);
const getCode = (query) => query.then(() => null, (error) => error.code ?? error.message);
await database("note").select();
if (HAS_PRAGMA) await database.raw("PRAGMA foreign_keys = OFF");
if (IS_CONTROL) await killOwner();
await getCode(database.transaction(async (transaction) => {
  await transaction("note").insert({ body: 1 });
  if (!IS_CONTROL) await killOwner();
}));
const codes = [];
for (let attempt = 0; attempt < 5; attempt++) {
  await setTimeout(2000);
  codes.push(await getCode(database.transaction((transaction) => transaction("note").insert({ body: 2 }))));
  codes.push(await getCode(database("note").select()));
}
console.log(JSON.stringify(codes));
process.exit(0);
"""


def check_recovery(cluster: Cluster, is_control: bool) -> str:
    start_cluster(cluster)
    token = create_tenant(cluster, "acme")
    cluster.execute_sql("acme", "CREATE TABLE note (body)", token=token)
    owner, _, witness = cluster.wait_for_group("acme")
    codes = run_client(
        build_node_command(cluster, CLIENT_SOURCE),
        URL=f"{'http' if '--http' in sys.argv else 'ws'}://{witness.host}:8080/t/acme/?authToken={token}",
        OWNER_PID=str(owner.process.pid),
        IS_CONTROL="1" * is_control,
        HAS_PRAGMA="1" * ("--pragma" in sys.argv and not is_control),
    )
    if any(codes[-2:]):
        raise BugFound(f"expected success 10 s after the failover, got {codes}")
    return str(codes)


run_case(check_recovery)
