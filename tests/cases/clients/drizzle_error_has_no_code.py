"""Drizzle's errors have their code where docs/orms.md tells programs to read it before a retry.

A transaction expires, here after 1 idle second. With `--nested`, the failed `ROLLBACK TO` also removes `STREAM_EXPIRED`
from the chain of causes. `--control` uses `@libsql/client` alone.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, run_client
from support.driver_programs import REPOSITORY_ROOT
from support.proxy import start_tenant_proxy
from support.tenant import start_tenant

CASES = [Case(bug=414), Case(bug=414, flags="--nested")]

DOCUMENTED_EXPRESSION = "`error.code ?? error.cause?.code`"
NODE_PROGRAM = """
import { setTimeout as sleep } from "node:timers/promises";
import { drizzle } from "drizzle-orm/libsql";

const database = drizzle({ connection: { url: process.env.URL } });
async function insertRows(execute) {
  await execute("INSERT INTO events VALUES (1)");
  await sleep(2500);
  await execute("INSERT INTO events VALUES (2)");
}
const runJob = (transaction) => insertRows((sql) => transaction.run(sql));
const variants = {
  control: async () => {
    const transaction = await database.$client.transaction();
    await insertRows((sql) => transaction.execute(sql));
  },
  flat: () => database.transaction(runJob),
  nested: () => database.transaction((transaction) => transaction.transaction(runJob)),
};
const codes = [];
for (let error = await variants[process.env.VARIANT]().catch((error) => error); error; error = error.cause) {
  codes.push(error.code ?? null);
}
console.log(JSON.stringify(codes));
"""


def check_code(cluster: Cluster, is_control: bool) -> str:
    start_tenant(cluster, "CREATE TABLE events (id)", flags=("--transaction-idle-timeout", "1s"))
    variant = "control" if is_control else "nested" if "--nested" in sys.argv else "flat"
    codes = run_client(build_node_command(cluster, NODE_PROGRAM), URL=start_tenant_proxy(cluster), VARIANT=variant)
    expected_code = "TRANSACTION_CLOSED" if variant == "nested" else "STREAM_EXPIRED"
    manual = (REPOSITORY_ROOT / "docs/orms.md").read_text()
    if DOCUMENTED_EXPRESSION not in manual or (codes[0] or codes[1]) != expected_code:
        raise BugFound(
            f"expected the manual to lead to {expected_code}; the error and its causes have the codes {codes}"
        )
    return f"the codes are {codes}"


run_case(check_code)
