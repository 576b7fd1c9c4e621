"""`@libsql/client`: the statements after a COMMIT inside `client.batch()` autocommit, although the batch fails.

Expected: the statement after the COMMIT is not applied, as with a local file. `--control` omits the COMMIT.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, run_client

CASES = [Case(bug=125)]

NODE_SOURCE = """
import { createClient } from "@libsql/client";

const client = createClient({ url: process.env.URL });
const statements = [process.env.STATEMENT, "INSERT INTO entries VALUES (-10)", "INSERT INTO missing VALUES (10)"];
console.log(JSON.stringify(await client.batch(statements, "write").catch((error) => error.code)));
client.close();
"""


def check_autocommit(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE entries (amount)")
    command, statement = build_node_command(cluster, NODE_SOURCE), "SELECT 1" if is_control else "COMMIT"
    codes = [
        run_client(command, URL=f"{scheme}://{server.host}:8080/t/acme/", STATEMENT=statement)
        for scheme in ("http", "ws")
    ]
    if rows := cluster.execute_sql("acme", "SELECT * FROM entries"):
        raise BugFound(f"expected no entry of the batches, which failed with {codes}; got {rows}")
    return f"the batches failed with {codes}, and committed nothing"


run_case(check_autocommit)
