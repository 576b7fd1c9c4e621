"""`@libsql/client`: after `transaction.execute("COMMIT")`, the object's statements autocommit and survive `rollback()`.

With `--batch` the COMMIT is a statement of `transaction.batch()`. Expected: the same rows as with a local file, where
the next statement fails with `TRANSACTION_CLOSED`. `--control` leaves the COMMIT out.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, run_client
from support.http import get_address
from support.proxy import start_proxy
from support.tenant import start_group

CASES = [Case(bug=318), Case(bug=318, flags="--batch")]

NODE_SOURCE = """
import { createClient } from "@libsql/client";

const { URL: url, STATEMENT: statement, MODE: mode } = process.env;
const client = createClient({ url });
await client.executeMultiple("DROP TABLE IF EXISTS entries; CREATE TABLE entries (amount)");
const transaction = await client.transaction("write");
try {
  const statements = [statement, "INSERT INTO entries VALUES (-10)", "INSERT INTO missing VALUES (10)"];
  if (mode === "batch") await transaction.batch(statements);
  else for (const sql of statements) await transaction.execute(sql);
  await transaction.commit();
} catch {
  await transaction.rollback().catch(() => {});
}
console.log(JSON.stringify((await client.execute("SELECT amount FROM entries")).rows.map((row) => row.amount)));
client.close();
"""


def check_rollback(cluster: Cluster, is_control: bool) -> str:
    owner, _, _ = start_group(cluster)
    urls = {
        "file": f"file:{cluster.directory}/local.db",
        "http": f"{owner.url}/t/app/",
        "ws": f"ws://{get_address(owner)}/t/app/",
        "proxy": f"http://{start_proxy(cluster, owner.url)}/t/app/",
    }
    command = build_node_command(cluster, NODE_SOURCE)
    variables = {"STATEMENT": "SELECT 1" if is_control else "COMMIT", "MODE": "batch" if "--batch" in sys.argv else ""}
    amounts = {name: run_client(command, URL=url, **variables) for name, url in urls.items()}
    if any(rows != amounts["file"] for rows in amounts.values()):
        raise BugFound(f"expected the rows of the local file after the rollback, got {amounts}")
    return f"rows after the rollback: {amounts}"


run_case(check_rollback)
