"""A read transaction of `@libsql/client` on local pages waits for the writers' reserve permits (bug 222).

The store stalls GETs of layers while 400 requests miss pages. One client's write transactions miss a page and so hold
the write lock. 12 clients (`--writers N`) run BEGIN and an UPDATE of a local page. `--control` has 4.
"""

import contextlib
import json
import os
import sqlite3
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, RequestError, Resources, run_case

CASES = [Case(bug=222)]

RESOURCES = Resources(seconds=70)

DURATION_SECONDS = 30
CLIENT_SOURCE = """
import { createClient } from "@libsql/client";
const client = createClient({ url: process.argv[2] }), deadline = Date.now() + 1000 * process.argv[3];
let longest = 0; const errors = new Set();
while (Date.now() < deadline) {
  const start = Date.now(), transaction = await client.transaction("read");
  try {
    await transaction.execute("SELECT value FROM settings");
    await transaction.execute("SELECT count(*) FROM settings");
    await transaction.commit();
  } catch (error) { errors.add(error.code); } finally { transaction.close(); }
  longest = Math.max(longest, Date.now() - start);
  await new Promise((resolve) => setTimeout(resolve, 100));
}
console.log(JSON.stringify([longest / 1000, [...errors]]));
"""


def run_scenario(cluster, is_control):
    writer_count = int(sys.argv[sys.argv.index("--writers") + 1]) if "--writers" in sys.argv else 12
    cluster.start_store("--no-fsync")
    [server] = cluster.start_servers(1, "--worker-threads", "2", "--fill-mb-per-s", "0.05")
    connection = sqlite3.connect(path := cluster.directory / "source.sqlite")
    connection.executescript(
        "CREATE TABLE settings (value); INSERT INTO settings VALUES (1); CREATE TABLE documents (body);"
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 40000) "
        "INSERT INTO documents SELECT randomblob(1900) FROM n"
    )
    connection.close()
    cluster.run_cli("import", "app", path, *cluster.store_flags)
    cluster.execute_sql("app", "UPDATE settings SET value = 2")
    cluster.call_admin("POST", "tenants/app/fill/pause")
    (cluster.directory / "node_modules").symlink_to(os.environ["CLIENT_NODE_MODULES"])
    (client_path := cluster.directory / "client.mjs").write_text(CLIENT_SOURCE)
    cluster.set_store_faults({"kind": "stall", "method": "GET", "key_contains": "/layers/"})
    deadline = time.monotonic() + DURATION_SECONDS

    def measure_client_latency():
        command = ["node", client_path, f"{server.url}/t/app/", str(DURATION_SECONDS)]
        return json.loads(subprocess.check_output(command, timeout=150))

    def measure_plain_latency():
        longest = 0
        while time.monotonic() < deadline:
            start, stream = time.monotonic(), cluster.open_stream("app")
            for sql in ("BEGIN READONLY", "SELECT value FROM settings", "SELECT count(*) FROM settings", "COMMIT"):
                stream.execute_sql(sql, close=sql == "COMMIT")
            longest = max(longest, time.monotonic() - start)
            time.sleep(0.1)
        return round(longest, 2)

    def repeat_write(begin_sql, write_sql):
        while time.monotonic() < deadline:
            stream = cluster.open_stream("app")
            for sql in (begin_sql, write_sql, "ROLLBACK"):
                with contextlib.suppress(RequestError):
                    stream.execute_sql(sql, close=sql == "ROLLBACK")

    with ThreadPoolExecutor(450) as executor:
        executor.submit(repeat_write, "BEGIN IMMEDIATE", "DELETE FROM documents WHERE rowid = 30001")
        time.sleep(0.3)
        probes = [executor.submit(measure) for measure in (measure_client_latency, measure_plain_latency)]
        for index in range(400):
            executor.submit(cluster.execute_sql, "app", f"SELECT hex(body) FROM documents WHERE rowid = {index * 97}")
        time.sleep(1)
        for _ in range(4 if is_control else writer_count):
            executor.submit(repeat_write, "BEGIN", "UPDATE settings SET value = 2")
    (latency, errors), plain_latency = (probe.result() for probe in probes)
    summary = f"@libsql/client took up to {latency} s with errors {errors}; without stored SQL, {plain_latency} s"
    if latency > 3:
        raise BugFound(f"expected a read transaction on local pages to take under 3 s; {summary}")
    return summary


run_case(run_scenario)
