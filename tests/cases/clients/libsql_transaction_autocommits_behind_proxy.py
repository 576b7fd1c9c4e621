"""`@libsql/client` behind `pagefill proxy`: after a ROLLBACK as SQL on a lost transaction, the object's statements autocommit.

This is bug 463 with the proxy in the path. Expected: the next statement fails, as it does on a local file and without
the proxy. With `--idle`, no server fails, and the transaction exceeds the idle timeout. `--control` omits the loss.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, run_client
from support.proxy import start_proxy
from support.tenant import start_group

CASES = [Case(bug=465), Case(bug=465, flags="--idle")]

NODE_SOURCE = """
import { setTimeout } from "node:timers/promises";
import { createClient } from "@libsql/client";

const { ADDRESS: address, OWNER_PID: ownerPid, LOSS: loss } = process.env;
const clients = ["http", "ws"].map((scheme) => createClient({ url: `${scheme}://${address}/t/app/` }));
const transactions = await Promise.all(clients.map((client) => client.transaction("deferred")));
for (const transaction of transactions) await transaction.executeMultiple("SELECT count(*) FROM t");
if (loss === "failover") process.kill(Number(ownerPid), "SIGKILL");
if (loss === "idle") await setTimeout(12000);
await clients[0].execute("INSERT INTO t VALUES (1, 'outside')");
for (const [index, transaction] of transactions.entries()) {
  await transaction.executeMultiple("ROLLBACK").catch(() => {});
  await transaction.executeMultiple(`INSERT INTO t VALUES (${index + 2}, '${clients[index].protocol}')`).catch(() => {});
  await transaction.rollback().catch(() => {});
}
console.log(JSON.stringify((await clients[0].execute("SELECT value FROM t WHERE rowid > 1")).rows.map((row) => row.value)));
for (const client of clients) client.close();
"""


def check_rollback(cluster: Cluster, is_control: bool) -> str:
    owner, _, _ = start_group(cluster)
    values = run_client(
        build_node_command(cluster, NODE_SOURCE),
        ADDRESS=start_proxy(cluster, None),
        OWNER_PID=str(owner.process.pid),
        LOSS="" if is_control else "idle" if "--idle" in sys.argv else "failover",
    )
    if values != []:
        raise BugFound(f"expected no row of a transaction that was rolled back, got {values}")
    return "no statement has autocommitted"


run_case(check_rollback)
