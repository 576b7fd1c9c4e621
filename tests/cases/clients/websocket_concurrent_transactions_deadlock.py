"""Concurrent transactions with large parameters on one WebSocket must make progress.

Trigger: `@libsql/client` over `ws://` runs 60 concurrent transactions, each of which inserts a 2 MB blob and
commits. A failed one is rolled back and run again, as docs/orms.md advises. No fault is injected.
Expected: all 60 commit within 60 s, and none fails with STREAM_EXPIRED, because the client is never idle.
Control: the same program over `http://`.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, create_tenant, run_client, start_cluster

CASES = [Case(bug=62)]

PROGRAM = """
import { createClient } from "@libsql/client";
const client = createClient({ url: process.env.URL, authToken: process.env.TOKEN });
const RETRY_CODES = ["STREAM_EXPIRED", "SQLITE_BUSY", "TRANSACTION_ABORTED", "OVERLOADED", "UNAVAILABLE"];
await client.execute("CREATE TABLE files (id INTEGER PRIMARY KEY, content BLOB)");
const [startTime, errorCounts] = [Date.now(), {}];
let commitCount = 0;
async function storeFile(id) {
  for (;;) {
    const transaction = await client.transaction("write");
    try {
      await transaction.execute({ sql: "INSERT INTO files VALUES (?, ?)", args: [id, new Uint8Array(2e6).fill(id)] });
      await transaction.commit();
      return commitCount++;
    } catch (error) {
      errorCounts[error.code] = (errorCounts[error.code] ?? 0) + 1;
      if (!RETRY_CODES.includes(error.code)) throw error;
      await transaction.rollback().catch(() => {});
      await new Promise((resolve) => setTimeout(resolve, 100 + Math.random() * 400));
    } finally {
      transaction.close();
    }
  }
}
const uploads = Promise.all(Array.from({ length: 60 }, (_, id) => storeFile(id)));
await Promise.race([uploads, new Promise((resolve) => setTimeout(resolve, 60_000))]);
console.log(JSON.stringify({ commit_count: commitCount, seconds: (Date.now() - startTime) / 1000, errors: errorCounts }));
process.exit(0);
"""


def run_upload_case(cluster: Cluster, is_control: bool) -> str:
    # The first COMMIT travels behind 160 MB of requests, which can take more than the default of 5 s.
    server = start_cluster(cluster, "--transaction-idle-timeout", "20s")[0]
    token = create_tenant(cluster, "acme")
    url = f"{'http' if is_control else 'ws'}://{server.host}:8080/t/acme/"
    result = run_client(build_node_command(cluster, PROGRAM), URL=url, TOKEN=token)
    if result["commit_count"] < 60 or "STREAM_EXPIRED" in result["errors"]:
        raise BugFound(f"expected 60 commits and no STREAM_EXPIRED, got {result}")
    return str(result)


if __name__ == "__main__":
    run_case(run_upload_case)
