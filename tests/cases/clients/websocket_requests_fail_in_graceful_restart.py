"""A graceful shutdown fails plain `@libsql/client` reads on a WebSocket with `HRANA_PROTO_ERROR`.

Ten workers read 20 kB rows through nginx while one server after another gets SIGTERM and starts again. The server
must hold its responses until it closes the socket, but its write buffer releases them. `--control` reads 20 bytes.
`--transactions` runs short write transactions in place of the reads, and `--large` reads 1 MB.
With `--one-large`, one worker reads 1 MB and the others one value, all without pauses. That variant is for
measurements only, since its failure count varies too much to detect a regression.
"""

import json
import signal
import sys
import time

from harness import BugFound, Case, Cluster, Resources, run_case
from support.clients import build_node_command, create_tenant, start_cluster, start_nginx

CASES = [
    Case(bug=110),
    Case(bug=110, flags="--transactions"),
    Case(
        bug=110,
        flags="--large",
        expected_failure=r"got \{'ok': \d+, 'HRANA_PROTO_ERROR: Received a duplicated hello response': \d+\}",
        intermittent="a large response must be in flight when a server closes its WebSocket",
    ),
]

RESOURCES = Resources(cores=2)

CLIENT_SOURCE = """
import { createClient } from "@libsql/client";

const client = createClient({ url: process.env.URL, authToken: process.env.TOKEN });
const counts = {};
const hasOneReader = process.env.HAS_ONE_READER === "True";
let isStopping = false;
process.on("SIGTERM", () => (isStopping = true));

async function runOperation(index) {
  if (hasOneReader && index > 0) return client.execute("SELECT 1");
  if (process.env.USES_TRANSACTIONS !== "True") return client.execute("SELECT body FROM documents WHERE id = 1");
  const transaction = await client.transaction("write");
  try {
    await transaction.execute("INSERT INTO documents (body) VALUES ('new')");
    await transaction.commit();
  } finally {
    transaction.close();
  }
}

async function runWorker(_, index) {
  while (!isStopping) {
    const outcome = await runOperation(index).then(() => "ok", (error) => error.message);
    counts[outcome] = (counts[outcome] ?? 0) + 1;
    if (!hasOneReader) await new Promise((resolve) => setTimeout(resolve, 20));
  }
}
await Promise.all(Array.from({ length: 10 }, runWorker));
console.log(JSON.stringify(counts));
client.close();
"""


def check_rolling_restart(cluster: Cluster, is_control: bool) -> str:
    servers = start_cluster(cluster)
    token = create_tenant(cluster, "acme")
    has_one_reader = "--one-large" in sys.argv
    row_size = 20 if is_control else 1_000_000 if has_one_reader or "--large" in sys.argv else 20_000
    insert = f"INSERT INTO documents VALUES (1, printf('%.*c', {row_size}, 'x'))"
    cluster.execute_sql("acme", "CREATE TABLE documents (id INTEGER PRIMARY KEY, body TEXT)", insert, token=token)
    variables = {
        "URL": f"ws://{start_nginx(cluster)}/t/acme/",
        "TOKEN": token,
        "HAS_ONE_READER": str(has_one_reader),
        "USES_TRANSACTIONS": str("--transactions" in sys.argv and not is_control),
    }
    client = cluster.start_process("client", build_node_command(cluster, CLIENT_SOURCE), variables)
    for server in servers:
        time.sleep(2)
        server.stop_process(signal.SIGTERM)
        cluster.start_server(server.node_id)
    client.terminate()
    client.wait(60)
    counts = json.loads((cluster.directory / "client.log").read_text().splitlines()[-1])
    if set(counts) != {"ok"}:
        raise BugFound(f"expected no failed request in a rolling restart, got {counts}")
    return str(counts)


run_case(check_rolling_restart)
