"""`PRAGMA auto_vacuum` and a later `VACUUM` both succeed through `@libsql/client`, and the mode stays 0.

The mode waits on the connection, which the client closes; other such pragmas fail with `STREAM_STATE_DISCARDED`.
`--control` sends both statements in one script.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, create_tenant, run_client, start_cluster

CASES = [Case(bug=108)]

CLIENT_SOURCE = """
import { createClient } from "@libsql/client";

const client = createClient({ url: process.env.URL, authToken: process.env.TOKEN });
const statements = ["PRAGMA auto_vacuum = FULL", "CREATE TABLE t (x)", "VACUUM"];
try {
  if (process.env.IS_CONTROL === "True") await client.executeMultiple(statements.join(";"));
  else for (const sql of statements) await client.execute(sql);
  console.log((await client.execute("SELECT * FROM sqlite_schema, pragma_auto_vacuum")).rows[0].auto_vacuum);
} catch (error) {
  console.log(JSON.stringify(error.code));
}
"""


def check_auto_vacuum(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster)[0]
    token = create_tenant(cluster, "acme")
    command = build_node_command(cluster, CLIENT_SOURCE)
    outcome = run_client(command, URL=f"{server.url}/t/acme/", TOKEN=token, IS_CONTROL=str(is_control))
    if outcome not in (1, "STREAM_STATE_DISCARDED"):
        raise BugFound(f"expected auto_vacuum 1 or STREAM_STATE_DISCARDED, got {outcome}")
    return f"outcome {outcome}"


run_case(check_auto_vacuum)
