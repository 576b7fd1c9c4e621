"""A driver that loses data must get an error that names its replacement, from each entry point, and apply nothing.

The first argument selects the real package. The server must also count and log the refusals with the tenant.
`--control` runs `@libsql/client` over HTTP and WebSocket instead, which must never be refused.
"""

import os
import subprocess
import sys

from harness import BugFound, Case, Cluster, run_case, send_request
from support.clients import build_node_command, build_python_command, create_tenant

CASES = [
    Case(bug=161, flags="--python"),
    Case(bug=133, flags="--rust"),
    Case(bug=247, flags="--node"),
    Case(bug=216, flags="--serverless"),
    Case(bug=105, flags="--django"),
    Case(flags="--control"),
]

# Each program prints "NAME: ERROR" or "NAME: no error" for each entry point.
PYTHON_PRELUDE = """
import os
URL, TOKEN, INSERT = os.environ["URL"], os.environ["TOKEN"], "INSERT INTO t VALUES (1)"

def report_calls(**calls):
    for name, call in calls.items():
        try:
            call()
            print(f"{name}: no error")
        except BaseException as error:
            print(f"{name}: {error!r}")
"""
PYTHON_SOURCE = """
import libsql

for isolation_level in ("DEFERRED", None):
    connection = libsql.connect(URL, auth_token=TOKEN, isolation_level=isolation_level)
    report_calls(
        select=lambda: connection.execute("SELECT 1"),
        execute=lambda: connection.execute(INSERT),
        executemany=lambda: connection.executemany("INSERT INTO t VALUES (?)", [(1,), (2,)]),
        script=lambda: connection.executescript(INSERT),
        script_with_begin=lambda: connection.executescript(f"BEGIN; {INSERT}"),
        script_with_savepoint=lambda: connection.executescript(f"SAVEPOINT a; {INSERT}"),
        script_of_megabytes=lambda: connection.executescript(f"{INSERT};" * 20_000),
        script_of_cursor=lambda: connection.cursor().executescript(INSERT),
    )
    connection.commit()
"""
DJANGO_SOURCE = """
import django
from django.conf import settings

settings.configure(
    INSTALLED_APPS=["django.contrib.contenttypes"],
    DATABASES={"default": {"ENGINE": "django_libsql", "NAME": URL, "AUTH_TOKEN": TOKEN}},
)
django.setup()
from django.core.management import call_command
from django.db import connection, transaction

report_calls(
    select=lambda: connection.cursor().execute("SELECT 1"),
    execute=lambda: connection.cursor().execute(INSERT),
    executemany=lambda: connection.cursor().executemany("INSERT INTO t VALUES (%s)", [(1,), (2,)]),
    atomic=transaction.atomic(lambda: connection.cursor().execute(INSERT)),
    migrate=lambda: call_command("migrate", verbosity=0),
)
"""
NODE_PRELUDE = """
const { URL: url, TOKEN: authToken } = process.env;
const INSERT = "INSERT INTO t VALUES (1)";

async function reportCalls(calls) {
  for (const [name, call] of Object.entries(calls)) {
    try {
      await call();
      console.log(`${name}: no error`);
    } catch (error) {
      console.log(`${name}: ${error.message}`);
    }
  }
}
"""
NODE_SOURCE = """
import SyncDatabase from "libsql";
import AsyncDatabase from "libsql/promise";

for (const Database of [SyncDatabase, AsyncDatabase]) {
  const database = new Database(url, { authToken });
  await reportCalls({
    exec: () => database.exec(INSERT),
    run: async () => (await database.prepare(INSERT)).run(),
    all: async () => (await database.prepare("SELECT 1")).all(),
    transaction: database.transaction(() => database.exec(INSERT)),
  });
}
await reportCalls({ pragma: () => new SyncDatabase(url, { authToken }).pragma("user_version = 1") });
"""
SERVERLESS_SOURCE = """
import { connect } from "@tursodatabase/serverless";
import { createClient } from "@tursodatabase/serverless/compat";

const [connection, client] = [connect({ url, authToken }), createClient({ url, authToken })];
await reportCalls({
  run: () => connection.run(INSERT),
  get: () => connection.get("SELECT ?", 1),
  all: () => connection.all("SELECT :a", { a: 1 }),
  iterate: () => connection.iterate("SELECT 1").next(),
  exec: () => connection.exec(INSERT),
  batch: () => connection.batch([INSERT, INSERT]),
  atomicBatch: () => connection.batch([INSERT], "write"),
  prepare: () => connection.prepare(INSERT),
  pragma: () => connection.pragma("user_version = 1"),
  transaction: connection.transaction(() => connection.run(INSERT)),
  compatExecute: () => client.execute(INSERT),
  compatBatch: () => client.batch([INSERT], "write"),
  compatMigrate: () => client.migrate([INSERT]),
  compatExecuteMultiple: () => client.executeMultiple(INSERT),
  compatTransaction: () => client.transaction("write"),
});
"""
CONTROL_SOURCE = """
import { createClient } from "@libsql/client";

for (const scheme of ["http", "ws"]) {
  const client = createClient({ url: url.replace("http", scheme), authToken });
  await reportCalls({
    execute: () => client.execute(INSERT),
    batch: () => client.batch([INSERT], "write"),
    migrate: () => client.migrate([INSERT]),
    executeMultiple: () => client.executeMultiple(INSERT),
    transaction: async () => {
      const transaction = await client.transaction("write");
      await transaction.executeMultiple(INSERT);
      await transaction.commit();
    },
  });
  client.close();
}
"""


def select_program(cluster: Cluster) -> tuple[list[str], str]:
    """Return the program's command, and the text that each of its lines must contain."""
    match "--control" if "--control" in sys.argv else sys.argv[1]:
        case "--python":
            return build_python_command(cluster, PYTHON_PRELUDE + PYTHON_SOURCE), "Use the `pagefill` package"
        case "--django":
            return build_python_command(cluster, PYTHON_PRELUDE + DJANGO_SOURCE), "`pagefill_django`"
        case "--rust":
            return [os.environ["RUST_CLIENT"]], "`pagefill-client`"
        case "--node":
            return build_node_command(cluster, NODE_PRELUDE + NODE_SOURCE), "`@libsql/client`"
        case "--serverless":
            return build_node_command(cluster, NODE_PRELUDE + SERVERLESS_SOURCE), "`@libsql/client`"
    return build_node_command(cluster, NODE_PRELUDE + CONTROL_SOURCE), "no error"


def check_refusals(cluster: Cluster, is_control: bool) -> str:
    cluster.enable_authentication()
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    token = create_tenant(cluster, "acme")
    cluster.execute_sql("acme", "CREATE TABLE t (x)", token=token)
    initial_txid = cluster.call_admin("GET", "tenants/acme")["txid"]
    command, expected_text = select_program(cluster)
    variables = os.environ | {"URL": f"{server.url}/t/acme/", "TOKEN": token}
    result = subprocess.run(command, env=variables, capture_output=True, text=True, timeout=120, check=False)
    lines = result.stdout.splitlines()
    assert result.returncode == 0 and lines, result.stderr[-2000:]
    for line in lines:
        # Python's `executescript` hides every error but a panic.
        if ("PanicException" if line.startswith("script") else expected_text) not in line:
            raise BugFound(f"expected {expected_text!r} from each entry point, got {line!r}")
    metrics = send_request("GET", f"{server.url}/metrics", token=cluster.admin_token)[1]
    actual = {
        "commit_count": cluster.call_admin("GET", "tenants/acme")["txid"] - initial_txid,
        "is_counted": 'pagefill_refused_client_requests_total{tenant="acme"' in metrics,
        "log_line_count": server.log_path.read_text().count("refused a client tenant=acme"),
    }
    expected = dict(zip(actual, (len(lines), False, 0) if is_control else (0, True, 1), strict=True))
    if actual != expected:
        raise BugFound(f"expected {expected}, got {actual}")
    return f"{len(lines)} entry points; {actual}"


run_case(check_refusals)
