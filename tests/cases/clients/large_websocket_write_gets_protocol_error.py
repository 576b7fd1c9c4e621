"""`@libsql/client` reports a protocol error instead of `OVERLOADED` for a large first write to a tenant over its quota.

The server refuses the token's confirmation with a `hello_error` after its `hello_ok`, which the client takes for a
violation of the protocol. Expected: success, or `OVERLOADED`, which tells the caller to retry.
`--control` sends a small write.
"""

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.authentication import create_tenant, start_cluster
from support.clients import build_node_command, run_client
from support.http import send_pipeline

CASES = [Case(bug=358)]
SLOW_QUERY = "WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < 100000) SELECT count(*) FROM c"
PROGRAM = """
import { createClient } from "@libsql/client";
const outcomes = await Promise.all(Array.from({ length: 10 }, async () => {
  const client = createClient({ url: process.env.URL, authToken: process.env.TOKEN });
  const statement = { sql: "INSERT INTO t VALUES (?)", args: ["x".repeat(Number(process.env.SIZE))] };
  return client.execute(statement).then(() => "ok", (error) => error.code == "OVERLOADED" ? error.code : error.message);
}));
console.log(JSON.stringify(outcomes));
process.exit(0);
"""


def check_error(cluster: Cluster, is_control: bool) -> str:
    [server] = start_cluster(cluster, 1, "--wal-size", "8MiB")
    token = create_tenant(cluster, "app")
    cluster.call_admin("PATCH", "tenants/app", {"cpu_quota": 0.01})
    command, size = build_node_command(cluster, PROGRAM), 10 if is_control else 200_000

    for _ in range(3):
        wait_until(lambda: send_pipeline(server, "app", SLOW_QUERY, token=token).status == 429, "the quota's use")
        outcomes = set(run_client(command, URL=f"ws://{server.host}:8080/t/app/", TOKEN=token, SIZE=str(size)))
        if not outcomes <= {"ok", "OVERLOADED"}:
            raise BugFound(f"expected success or OVERLOADED, got {outcomes}")
    return "each write succeeded or got OVERLOADED"


run_case(check_error)
