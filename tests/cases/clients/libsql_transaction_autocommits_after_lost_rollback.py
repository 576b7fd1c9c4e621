"""`@libsql/client`: after a ROLLBACK as SQL on a transaction that has lost its owner, the object's statements autocommit.

Expected: the next statement fails, as it does on a local file. With `--execute` the ROLLBACK is an argument of
`execute()` instead of `executeMultiple()`. `--control` leaves the owner running.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, run_client
from support.http import get_address
from support.tenant import start_group

CASES = [Case(bug=463), Case(bug=463, flags="--execute")]

NODE_SOURCE = """
import { createClient } from "@libsql/client";

const { ADDRESS: address, OWNER_PID: ownerPid, METHOD: method } = process.env;
const clients = ["http", "ws"].map((scheme) => createClient({ url: `${scheme}://${address}/t/app/` }));
const transactions = await Promise.all(clients.map((client) => client.transaction("deferred")));
for (const transaction of transactions) await transaction.executeMultiple("SELECT count(*) FROM t");
if (ownerPid) process.kill(Number(ownerPid), "SIGKILL");
await clients[0].execute("INSERT INTO t VALUES (1, 'outside')").catch(() => {});
for (const [index, transaction] of transactions.entries()) {
  await transaction[method]("ROLLBACK").catch(() => {});
  await transaction.executeMultiple(`INSERT INTO t VALUES (${index + 2}, '${clients[index].protocol}')`).catch(() => {});
  await transaction.rollback().catch(() => {});
}
console.log(JSON.stringify((await clients[0].execute("SELECT value FROM t WHERE rowid > 1")).rows.map((row) => row.value)));
for (const client of clients) client.close();
"""


def check_rollback(cluster: Cluster, is_control: bool) -> str:
    owner, standby, _ = start_group(cluster)
    values = run_client(
        build_node_command(cluster, NODE_SOURCE),
        ADDRESS=get_address(standby),
        OWNER_PID="" if is_control else str(owner.process.pid),
        METHOD="execute" if "--execute" in sys.argv else "executeMultiple",
    )
    if values != []:
        raise BugFound(f"expected no row of a transaction that was rolled back, got {values}")
    return "no statement has autocommitted"


run_case(check_rollback)
