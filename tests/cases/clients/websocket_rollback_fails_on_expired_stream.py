"""ROLLBACK must succeed on a stream whose transaction has expired.

Trigger: a transaction of `@libsql/client` over `ws://` stays idle for 6.5 s, and then calls `rollback()`.
Expected: `rollback()` resolves. Otherwise Drizzle's `transaction()` throws the retryable STREAM_EXPIRED in place of
the error for which the application rolled back.
Control: the same program over `http://`.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, create_tenant, run_client, start_cluster

CASES = [Case(bug=85)]

PROGRAM = """
import { createClient } from "@libsql/client";
const client = createClient({ url: process.env.URL, authToken: process.env.TOKEN });
const transaction = await client.transaction("write");
await transaction.execute("CREATE TABLE notes (id)");
await new Promise((resolve) => setTimeout(resolve, 6500));
console.log(JSON.stringify(await transaction.rollback().then(() => null, (error) => error.code)));
client.close();
"""


def run_rollback_case(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster)[0]
    token = create_tenant(cluster, "acme")
    url = f"{'http' if is_control else 'ws'}://{server.host}:8080/t/acme/"
    if error_code := run_client(build_node_command(cluster, PROGRAM), URL=url, TOKEN=token):
        raise BugFound(f"expected rollback() to succeed, got {error_code}")
    return "rollback() succeeded"


if __name__ == "__main__":
    run_case(run_rollback_case)
