"""Python's `libsql` commits half of a failed `with connection:` block together with the next block.

The client's server, which is not the owner, restarts inside the first block. The second UPDATE and the block's own
ROLLBACK get "Connection refused". The owner keeps the transaction for 5 s, and the retry continues it.
`--kill` uses SIGKILL instead of SIGTERM. `--control` restarts the server before the first block's first statement.
`--node` uses Node.js's `transaction()`. A later INSERT outside any block succeeds and is lost, and the retries fail
while they keep the abandoned transaction and its write lock alive.
`--network` resets the client's connections instead, while its server keeps running.
`--redirect` sends the client's later connections to another server instead of a restart, as a load balancer does.
`--upgrade` starts with PAGEFILL_PREVIOUS_BINARY, whose batons have no tag. `--wait` keeps the server stopped for 6 s.
"""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, run_case, wait_until
from support.clients import build_node_command, build_python_command, create_tenant, run_client

CASES = [
    Case(bug=247),
    Case(bug=247, flags="--node"),
    Case(bug=247, flags="--kill"),
    Case(bug=247, flags="--kill --node"),
    Case(bug=247, flags="--network", expected_failure=r"got \[\(80,\), \(110,\)\] and 0 after 1 failed attempts"),
    Case(
        bug=247,
        flags="--network --node",
        expected_failure=r"1 events, got \[\(100,\), \(100,\)\] and 0 after 10 failed attempts, the last with .*cannot start a transaction within a transaction",
    ),
    Case(bug=247, flags="--upgrade", expected_failure=r"got \[\(80,\), \(110,\)\] and 0 after 1 failed attempts"),
    Case(bug=247, flags="--upgrade --wait"),
    Case(
        bug=247, flags="--kill --redirect", expected_failure=r"got \[\(80,\), \(110,\)\] and 0 after 1 failed attempts"
    ),
]

PYTHON_SOURCE = """
import json, os, pathlib, time
import libsql

def wait_for_step(name):
    path = pathlib.Path(os.environ["DIRECTORY"], name)
    path.touch()
    while path.exists():
        time.sleep(0.01)

connection = libsql.connect(os.environ["URL"], auth_token=os.environ["TOKEN"])
stop_index, errors = int(os.environ["STOP_INDEX"]), []
for attempt in range(3):
    try:
        with connection:
            for index, amount in enumerate([-10, 10]):
                if (attempt, index) == (0, stop_index):
                    wait_for_step("stop")
                connection.execute("UPDATE account SET balance = balance + ? WHERE id = ?", (amount, index))
        break
    except ValueError as error:
        errors.append(str(error))
        if attempt == 0:
            wait_for_step("start")
print(json.dumps(errors))
"""
NODE_SOURCE = """
import { existsSync, writeFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import Database from "libsql";
const { URL, TOKEN, DIRECTORY, STOP_INDEX } = process.env;
const waitForStep = (name) => {
  writeFileSync(`${DIRECTORY}/${name}`, "");
  while (existsSync(`${DIRECTORY}/${name}`));
};
const database = new Database(URL, { authToken: TOKEN }), errors = [];
const transferAmount = database.transaction((attempt) => [-10, 10].forEach((amount, index) => {
  if (attempt === 0 && index === 1 && STOP_INDEX === "1") waitForStep("stop");
  database.exec(`UPDATE account SET balance = balance + ${amount} WHERE id = ${index}`);
}));
if (STOP_INDEX === "0") waitForStep("stop");
for (let attempt = 0; attempt < 10; attempt++) {
  try {
    transferAmount(attempt);
    break;
  } catch (error) {
    errors.push(error.message);
    // `transaction()` sends no ROLLBACK after a failed BEGIN, and only that ends an expired transaction.
    if (error.message.includes("STREAM_EXPIRED")) database.exec("ROLLBACK");
    if (attempt === 0) {
      waitForStep("start");
      try {
        database.prepare("INSERT INTO event VALUES ('the transfer failed')").run();
      } catch (error) {
        errors.push(`event: ${error.message}`);
      }
    }
    await setTimeout(2000);
  }
}
console.log(JSON.stringify(errors));
"""


def check_transfer(cluster: Cluster, is_control: bool) -> str:
    cluster.enable_authentication()
    cluster.start_store()
    if "--upgrade" in sys.argv:
        binary = os.environ["PAGEFILL_PREVIOUS_BINARY"]
        servers = [cluster.start_server(f"s{index}", binary=binary) for index in range(1, 5)]
    else:
        servers = cluster.start_servers(4)
    token = create_tenant(cluster, "acme")
    statements = ["CREATE TABLE account (id, balance)", "INSERT INTO account VALUES (0, 100), (1, 100)"]
    cluster.execute_sql("acme", *statements, "CREATE TABLE event (body)", token=token)
    group = cluster.wait_for_group("acme")
    [router] = [server for server in servers if server not in group]
    is_node = "--node" in sys.argv
    client = ThreadPoolExecutor().submit(
        run_client,
        build_node_command(cluster, NODE_SOURCE) if is_node else build_python_command(cluster, PYTHON_SOURCE),
        URL=f"{router.url}/t/acme/",
        TOKEN=token,
        DIRECTORY=str(cluster.directory),
        STOP_INDEX="0" if is_control else "1",
    )
    stop_path, start_path = cluster.directory / "stop", cluster.directory / "start"
    wait_until(stop_path.exists, "the client's first block")
    if "--network" in sys.argv:
        rule = f"ip daddr {router.host} tcp dport 8080 reject with tcp reset"
        script = f"table ip partition {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
    else:
        router.stop_process(signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
    stop_path.unlink()
    wait_until(start_path.exists, "the failure of the client's first block")
    if "--network" in sys.argv:
        cluster.heal_links()
    elif "--redirect" in sys.argv:
        rule = f"ip daddr {router.host} tcp dport 8080 dnat to {group[2].host}"
        script = f"table ip balancer {{ chain output {{ type nat hook output priority 0; {rule}; }}; }}"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
    else:
        time.sleep(6 if "--wait" in sys.argv else 0)
        cluster.start_server(router.node_id)
    start_path.unlink()
    write_error = None
    if is_node:
        try:
            cluster.execute_sql("acme", "CREATE TABLE other (value)", token=token)
        except RequestError as error:
            write_error = str(error)
    errors = client.result()
    balances = cluster.execute_sql("acme", "SELECT balance FROM account", token=token)
    [(event_count,)] = cluster.execute_sql("acme", "SELECT count(*) FROM event", token=token)
    expected_count = int(is_node and not any(error.startswith("event: ") for error in errors))
    if balances != [(90,), (110,)] or event_count != expected_count or write_error:
        raise BugFound(
            f"expected the balances 90 and 110 and {expected_count} events, got {balances} and {event_count} "
            f"after {len(errors)} failed attempts, the last with {errors[-1]!r}; another client's {write_error=}"
        )
    return f"{balances=} {errors=}"


run_case(check_transfer)
