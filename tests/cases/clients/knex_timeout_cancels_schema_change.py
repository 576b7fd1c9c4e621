"""Knex's `timeoutMs` cancels a schema change that a healthy server is running.

The statement runs until its server's `--schema-change-timeout` of 8 s, beyond the `timeoutMs` of 3 s: alone, in a transaction
and in a script of one, at the same time and each through the proxy and directly. Expected: the server's own error. With
`--silent` the servers and the proxy are frozen after 1 s, and `timeoutMs` must still end each call. `--control` sets it to 60 s.
"""

import signal
import sys
import threading

from harness import BugFound, Case, Cluster, Resources, run_case
from support.cluster import SMALL_SERVER_FLAGS
from support.driver_programs import run_knex
from support.proxy import start_proxy

CASES = [Case(bug=500), Case(bug=500, flags="--silent")]
RESOURCES = Resources(cores=3)

PROGRAM = """
const sql = "CREATE TABLE totals AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n";
const operations = [
  (database) => database.raw(sql),
  (database) => database.transaction((transaction) => transaction.raw(sql)),
  (database) => database.transaction(async ({ client }) => (await client.acquireConnection()).exec(sql)),
];
const calls = process.env.URLS.split(" ").map((url, index) => {
  const connection = { url, timeoutMs: Number(process.env.TIMEOUT_MS) };
  const database = knex({ client: PagefillClient, connection, useNullAsDefault: true });
  return operations[index % 3](database).catch((error) => `${error.code}: ${error.description}`);
});
return Promise.all(calls);
"""


def check_errors(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    flags = ["--statement-timeout", "2s", "--transaction-timeout", "4s", "--schema-change-timeout", "8s"]
    (server,) = cluster.start_servers(1, *SMALL_SERVER_FLAGS, *flags)
    origins = [server.url] * 3 + [f"http://{start_proxy(cluster, None)}"] * 3
    urls = [f"{origin}/t/app-{index}/" for index, origin in enumerate(origins)]
    for index in range(len(urls)):
        cluster.call_admin("PUT", f"tenants/app-{index}")
    is_silent = "--silent" in sys.argv
    if is_silent:
        for process in (server.process, cluster.processes[-1]):
            threading.Timer(1, process.send_signal, [signal.SIGSTOP]).start()
    errors = run_knex(cluster, PROGRAM, URLS=" ".join(urls), TIMEOUT_MS="60000" if is_control else "3000")
    expected = "no valid response" if is_silent else "schema-change-timeout"
    if not all(expected in error or (is_silent and "not sent" in error) for error in errors):
        raise BugFound(f"expected {expected!r} in each error, got {errors}")
    return str(errors)


run_case(check_errors)
