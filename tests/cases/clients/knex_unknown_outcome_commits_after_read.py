"""Knex reports `OUTCOME_UNKNOWN`, a read shows the write absent, and the write commits later. The retry that the
manual prescribes therefore applies it twice.

The proxy's packets are dropped for 4 s while it forwards an INSERT, and the proxy is killed and restarted meanwhile.
The kernel retransmits the old proxy's request after the new proxy has served the read. `--control` keeps the proxy
running.
"""

import json
import subprocess
import time

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import build_knex_command
from support.proxy import start_tenant_proxy
from support.tenant import start_group

CASES = [Case(bug=300)]

PROGRAM = """
const lines = require("node:readline").createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const database = knex({ client: PagefillClient, connection: { url: process.env.URL }, useNullAsDefault: true });
for (let index = 0; index < 5; index++) await database("t").insert({ value: "earlier" });
console.log("ready");
await lines.next();
const code = await database("t").insert({ value: "payment" }).then(() => "success", (error) => error.code);
await lines.next();
const rowCount = (await database("t").where({ value: "payment" })).length;
if (code !== "success" && rowCount === 0) await database("t").insert({ value: "payment" });
return { code, rowCount };
"""


def drop_client_packets(table_name: str, condition: str = "") -> None:
    rule = f"ip daddr 127.0.1.0/24 tcp dport 8080 {condition} drop"
    chain = f"chain input {{ type filter hook input priority 0; {rule}; }}"
    subprocess.run(["nft", "-f", "-"], input=f"table ip {table_name} {{ {chain}; }}", text=True, check=True)


def check_payment(cluster: Cluster, is_control: bool) -> str:
    start_group(cluster)
    url, proxy = start_tenant_proxy(cluster), cluster.processes[-1]
    command = ["env", f"URL={url}", *build_knex_command(cluster, PROGRAM)]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    cluster.processes.append(client)
    assert client.stdout.readline() == "ready\n"

    drop_client_packets("partition")
    # In a network, the old proxy's FIN follows the retransmitted request by one round trip. On loopback it follows
    # within microseconds, and withdraws the write in two of three runs.
    drop_client_packets("latency", "tcp flags & fin == fin meta length < 100")
    client.stdin.write("insert\n")
    time.sleep(3.5)
    if not is_control:
        proxy.kill()
        proxy.wait()
        start_tenant_proxy(cluster)
    time.sleep(0.5)
    cluster.heal_links()
    client.stdin.write("read\n")
    result = json.loads(client.stdout.readline())

    # TCP retransmits the request about 6.5 s after its first transmission.
    time.sleep(12)
    ((row_count,),) = cluster.execute_sql("app", "SELECT count(*) FROM t WHERE value = 'payment'")
    summary = f"Knex reported {result['code']}, and its next read returned {result['rowCount']} rows"
    if row_count != 1:
        raise BugFound(f"expected 1 payment, got {row_count}: {summary}")
    return f"1 payment: {summary}"


run_case(check_payment)
