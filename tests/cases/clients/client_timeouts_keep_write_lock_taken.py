"""A tenant must take writes again once a slow transaction has ended, also if its clients have a request timeout.

Trigger: `@libsql/client` starts two short write transactions a second through nginx, with a timeout of 5 s for each
HTTP request and no retries. One other transaction holds the write lock for 7 s and commits. No fault is injected.
Expected: transactions commit at their earlier rate from 20 s after that transaction's end.
Control: the client has no timeout.
"""

from harness import BugFound, Case, Cluster, Resources, run_case
from support.clients import build_node_command, create_tenant, run_client, start_cluster, start_nginx

CASES = [Case(bug=61)]

RESOURCES = Resources(seconds=110)

PROGRAM = """
import { createClient } from "@libsql/client";
const { URL: url, TOKEN: authToken, TIMEOUT_MS: timeout } = process.env;
const fetchWithTimeout = (request) => fetch(request, { signal: AbortSignal.timeout(Number(timeout)) });
const client = createClient({ url, authToken, fetch: fetchWithTimeout });
const sleep = (duration) => new Promise((resolve) => setTimeout(resolve, duration));
await client.execute("CREATE TABLE orders (id INTEGER PRIMARY KEY)");
let counts = {};
async function placeOrder() {
  const transaction = await client.transaction("write");
  let outcome = "commit";
  try {
    await transaction.execute("INSERT INTO orders DEFAULT VALUES");
    await transaction.commit();
  } catch (error) {
    outcome = typeof error.code === "string" ? error.code : error.name;
    await transaction.rollback().catch(() => {});
  }
  transaction.close();
  counts[outcome] = (counts[outcome] ?? 0) + 1;
}
async function countOutcomes(duration) {
  counts = {};
  await sleep(duration);
  return { ...counts };
}
setInterval(placeOrder, 500);
const before = await countOutcomes(10_000);
const slowTransaction = await createClient({ url, authToken }).transaction("write");
for (let index = 0; index < 7; index++) {
  await slowTransaction.execute("INSERT INTO orders DEFAULT VALUES");
  await sleep(1000);
}
await slowTransaction.commit();
await sleep(20_000);
console.log(JSON.stringify({ before, after: await countOutcomes(60_000) }));
process.exit(0);
"""


def run_timeout_case(cluster: Cluster, is_control: bool) -> str:
    start_cluster(cluster)
    token = create_tenant(cluster, "acme")
    url = f"http://{start_nginx(cluster)}/t/acme/"
    command = build_node_command(cluster, PROGRAM)
    result = run_client(command, URL=url, TOKEN=token, TIMEOUT_MS="300000" if is_control else "5000")
    summary = f"{result['before']} in the 10 s before, and {result['after']} from 20 to 80 s after"
    if result["after"].get("commit", 0) < 3 * result["before"]["commit"]:
        raise BugFound(f"expected the commit rate to recover after the slow transaction, got {summary}")
    return summary


if __name__ == "__main__":
    run_case(run_timeout_case)
