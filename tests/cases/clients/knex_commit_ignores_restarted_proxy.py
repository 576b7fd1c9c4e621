"""A Knex `COMMIT` whose proxy dies waits beyond `timeoutMs`, although another proxy has the same address at once.

The proxy is frozen before the `COMMIT`, and replaced 0.5 s later. Expected: a result within `timeoutMs`. `--control`
resumes the proxy instead.
"""

import signal
import subprocess
import time

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import build_knex_command
from support.proxy import start_tenant_proxy
from support.tenant import start_group

CASES = [
    Case(
        bug=300,
        expected_failure="expected a result within",
        intermittent="the COMMIT must leave before the proxy is replaced",
    )
]
TIMEOUT_SECONDS = 8

PROGRAM = """
const connection = { url: process.argv[2], timeoutMs: process.argv[3] * 1000 };
const database = knex({ client: PagefillClient, connection, useNullAsDefault: true });
// Without an earlier write, the COMMIT would first ask for the store's time, and never be sent.
await database.raw("DELETE FROM t");
const transaction = await database.transaction();
await transaction.raw("INSERT INTO t VALUES (1, 'paid')");
console.log("inserted");
await require("node:events").once(process.stdin, "data");
transaction.executionPromise.catch(() => {});
return transaction.commit().then(() => "success", (error) => error.code);
"""


def check_commit(cluster: Cluster, is_control: bool) -> str:
    start_group(cluster)
    command = [*build_knex_command(cluster, PROGRAM), start_tenant_proxy(cluster), str(TIMEOUT_SECONDS)]
    proxy = cluster.processes[-1]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    cluster.processes.append(client)
    assert client.stdout.readline() == "inserted\n"
    proxy.send_signal(signal.SIGSTOP)
    started_at = time.monotonic()
    print(file=client.stdin)
    time.sleep(0.5)
    if is_control:
        proxy.send_signal(signal.SIGCONT)
    else:
        proxy.kill()
        proxy.wait()
        start_tenant_proxy(cluster)
    outcome, seconds = client.stdout.readline().strip(), time.monotonic() - started_at
    if seconds > TIMEOUT_SECONDS:
        raise BugFound(f"expected a result within {TIMEOUT_SECONDS} s, got {outcome} after {seconds:.0f} s")
    return f"{outcome} after {seconds:.1f} s"


run_case(check_commit)
