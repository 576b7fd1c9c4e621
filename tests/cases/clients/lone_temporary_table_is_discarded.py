"""A lone CREATE TEMP TABLE is acknowledged and discarded, so later statements change the main table of that name.

The `@libsql/client` program makes a temporary copy of a table for a dry run, and deletes rows of the copy.
Expected: the main table keeps its rows, as on a file; an error is acceptable. `--control` uses one transaction.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, run_client

CASES = [Case(bug=149)]

NODE_SOURCE = """
import { createClient } from "@libsql/client";

const client = createClient({ url: process.env.URL });
await client.executeMultiple("DROP TABLE IF EXISTS users; CREATE TABLE users (id); INSERT INTO users VALUES (1), (2)");
const executor = process.env.IS_CONTROL === "True" ? await client.transaction("write") : client;
try {
  await executor.execute("CREATE TEMP TABLE users AS SELECT * FROM main.users");
  await executor.execute("DELETE FROM users");
  await executor.commit?.();
} catch {}
console.log(JSON.stringify((await client.execute("SELECT count(*) FROM main.users")).rows[0][0]));
client.close();
"""


def check_main_table(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    command = build_node_command(cluster, NODE_SOURCE)
    urls = [f"file:{cluster.directory}/local.sqlite", f"{server.url}/t/acme/", f"ws://{server.host}:8080/t/acme/"]
    expected, *row_counts = (run_client(command, URL=url, IS_CONTROL=str(is_control)) for url in urls)
    if row_counts != [expected] * 2:
        raise BugFound(f"expected {expected} rows in main.users as on a file; got {row_counts} over HTTP and WebSocket")
    return f"main.users has {expected} rows"


run_case(check_main_table)
