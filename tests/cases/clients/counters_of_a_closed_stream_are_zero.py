"""`@libsql/client` stores 0 for `last_insert_rowid()` and reads 0 from `changes()`, as each `execute()` is a new stream.

Expected: both fail, and both work in a batch and in a transaction, also after a write that changed no row.
`--websocket` uses that transport.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, create_tenant, run_client, start_cluster

CASES = [Case(bug=270), Case(bug=270, flags="--websocket")]

CLIENT_SOURCE = """
import { createClient } from "@libsql/client";
const client = createClient({ url: process.env.URL, authToken: process.env.TOKEN });
const query = (target, sql) => target.execute(sql).then((result) => result.rows[0][0], (error) => error.code);
const [insertParent, insertChild] = [
  "INSERT INTO parent VALUES (NULL)",
  "INSERT INTO child VALUES (last_insert_rowid()) RETURNING parent_id",
];
await client.execute(insertParent);
const results = [await query(client, insertChild), await query(client, "SELECT changes()")];
results.push((await client.batch([insertParent, insertChild]))[1].rows[0][0]);
const transaction = await client.transaction();
await transaction.execute("DELETE FROM child WHERE parent_id < 0");
results.push(await query(transaction, "SELECT changes()"));
await transaction.execute(insertParent);
results.push(await query(transaction, insertChild));
await transaction.commit();
console.log(JSON.stringify(results));
client.close();
"""
EXPECTED_RESULTS = ["STREAM_STATE_DISCARDED", "STREAM_STATE_DISCARDED", 2, 0, 3]


def check_counters(cluster: Cluster, _is_control: bool) -> None:
    servers = start_cluster(cluster, "--worker-threads", "2", "--wal-size", "8MiB")
    token = create_tenant(cluster, "acme")
    cluster.execute_sql("acme", "CREATE TABLE parent (id INTEGER PRIMARY KEY)", token=token)
    scheme = "ws" if "--websocket" in sys.argv else "http"
    command = build_node_command(cluster, CLIENT_SOURCE)
    for server in servers:
        reset = ["DELETE FROM parent", "CREATE TABLE IF NOT EXISTS child (parent_id)"]
        cluster.execute_sql("acme", *reset, token=token)
        results = run_client(command, URL=f"{scheme}://{server.host}:8080/t/acme/", TOKEN=token)
        if results != EXPECTED_RESULTS:
            raise BugFound(f"expected {EXPECTED_RESULTS} through {server.host}, got {results}")


run_case(check_counters)
