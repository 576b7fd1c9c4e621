"""A connection of `@tursodatabase/serverless` with no open transaction fails every statement after its stream expires.

It has committed one batch with `PRAGMA defer_foreign_keys = ON`, which that commit has cleared, so no state is lost.
Then the owner is killed or, with `--idle`, the connection is idle for 63 s. `--control` leaves the pragma out.
One failed statement is accepted, as in 8bebdd9.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, create_tenant, run_client, start_cluster

CASES = [Case(bug=216)]

CLIENT_SOURCE = """
import { setTimeout } from "node:timers/promises";
import { connect } from "@tursodatabase/serverless";
const database = connect({ url: process.env.URL, authToken: process.env.TOKEN });
await database.batch([process.env.FIRST_SQL, "CREATE TABLE item (body)"], "write");
if (process.env.OWNER_PID) process.kill(Number(process.env.OWNER_PID), "SIGKILL");
await setTimeout(process.env.OWNER_PID ? 2000 : 63000);
const insertRow = () => database.run("INSERT INTO item VALUES (1)");
const operations = [
  () => database.get("SELECT count(*) FROM item"),
  insertRow,
  () => database.batch(["INSERT INTO item VALUES (1)"], "write"),
  database.transaction(insertRow),
];
const results = [];
for (const runOperation of [...operations, ...operations]) {
  results.push(await runOperation().then(() => "ok", (error) => error.code ?? error.message.slice(0, 22)));
  await setTimeout(500);
}
console.log(JSON.stringify({ results, inTransaction: database.inTransaction }));
"""


def check_recovery(cluster: Cluster, is_control: bool) -> str:
    start_cluster(cluster)
    token = create_tenant(cluster, "acme")
    cluster.execute_sql("acme", "CREATE TABLE other (body)", token=token)
    owner, _, witness = cluster.wait_for_group("acme")
    report = run_client(
        build_node_command(cluster, CLIENT_SOURCE),
        URL=f"{witness.url}/t/acme/",
        TOKEN=token,
        OWNER_PID="" if "--idle" in sys.argv else str(owner.process.pid),
        FIRST_SQL="SELECT 1" if is_control else "PRAGMA defer_foreign_keys = ON",
    )
    if set(report["results"][1:]) != {"ok"}:
        raise BugFound(f"expected at most the first statement to fail, got {report}")
    return str(report)


run_case(check_recovery)
