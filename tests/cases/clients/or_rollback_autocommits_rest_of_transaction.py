"""After a failed `INSERT OR ROLLBACK`, the rest of an `@libsql/client` transaction commits although `commit()` fails.

On a local file the same client refuses the later statement. `--control` uses a plain INSERT and expects all rows.

"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, create_tenant, run_client, start_cluster

CASES = [Case(bug=106)]

CLIENT_SOURCE = """
import { createClient } from "@libsql/client";

const outcomes = {};
for (const url of JSON.parse(process.env.URLS)) {
  const client = createClient({ url, authToken: process.env.TOKEN });
  await client.executeMultiple("DROP TABLE IF EXISTS t; CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1)");
  const transaction = await client.transaction("write");
  let isCommitted = false;
  try {
    await transaction.execute("INSERT INTO t VALUES (2)");
    await transaction.execute(`${process.env.INSERT} INTO t VALUES (1)`).catch(() => {});
    await transaction.execute("INSERT INTO t VALUES (3)");
    await transaction.commit();
    isCommitted = true;
  } catch {
    await transaction.rollback().catch(() => {});
  }
  const { rows } = await client.execute("SELECT id FROM t ORDER BY id");
  outcomes[url.split(":")[0]] = [isCommitted, rows.map((row) => row.id)];
  client.close();
}
console.log(JSON.stringify(outcomes));
"""


def check_atomicity(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster)[0]
    token = create_tenant(cluster, "acme")
    urls = f'["file:{cluster.directory}/local.db", "{server.url}/t/acme/", "ws://{server.host}:8080/t/acme/"]'
    insert = "INSERT" if is_control else "INSERT OR ROLLBACK"
    outcomes = run_client(build_node_command(cluster, CLIENT_SOURCE), URLS=urls, TOKEN=token, INSERT=insert)
    if any(outcome != outcomes["file"] for outcome in outcomes.values()):
        raise BugFound(f"expected the [is_committed, ids] of the local file on every transport, got {outcomes}")
    return str(outcomes)


run_case(check_atomicity)
