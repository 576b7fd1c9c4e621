"""A write that `@libsql/client` rejects with AUTH_JWT_EXPIRED must not be applied.

Trigger: eight workers share one `ws://` client and insert rows while its token expires. The application has
more than 100 distinct SQL texts, so the client evicts stored SQL with `close_sql`. No fault is injected.
Expected: no row exists for an insert that failed with AUTH_JWT_EXPIRED.
Control: all inserts use one SQL text, so the client never sends `close_sql`.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, create_tenant, create_token, run_client, start_cluster

CASES = [Case(bug=32)]

PROGRAM = """
import { createClient } from "@libsql/client";
const client = createClient({ url: process.env.URL, authToken: process.env.TOKEN });
const [errorCodes, textCount] = [{}, Number(process.env.TEXT_COUNT)];
let nextId = 0;
async function insertUntilError() {
  while (nextId < 5000) {
    const id = nextId++;
    try {
      await client.execute({ sql: `INSERT INTO events VALUES (?, 'kind ${id % textCount}')`, args: [id] });
    } catch (error) {
      return (errorCodes[id] = error.code);
    }
    await new Promise((resolve) => setTimeout(resolve, Math.random() * 50));
  }
}
await Promise.all(Array.from({ length: 8 }, insertUntilError));
console.log(JSON.stringify(errorCodes));
client.close();
"""


def run_expiry_case(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster)[0]
    token = create_tenant(cluster, "acme")
    command = build_node_command(cluster, PROGRAM)
    for _ in range(3):
        setup = ["DROP TABLE IF EXISTS events", "CREATE TABLE events (id INTEGER PRIMARY KEY, kind TEXT)"]
        cluster.execute_sql("acme", *setup, token=token)
        error_codes = run_client(
            command,
            URL=f"ws://{server.host}:8080/t/acme/",
            TOKEN=create_token(cluster, "acme", "--expires-in", "8s"),
            TEXT_COUNT="1" if is_control else "120",
        )
        refused_ids = {int(row_id) for row_id, code in error_codes.items() if code == "AUTH_JWT_EXPIRED"}
        assert refused_ids, f"the token did not expire: {error_codes}"
        stored_ids = {row[0] for row in cluster.execute_sql("acme", "SELECT id FROM events", token=token)}
        if applied_ids := sorted(refused_ids & stored_ids):
            raise BugFound(
                f"expected none of the {len(refused_ids)} inserts that failed with AUTH_JWT_EXPIRED to be applied, "
                f"but rows {applied_ids} exist"
            )
    return "no refused insert was applied"


if __name__ == "__main__":
    run_case(run_expiry_case)
