"""An `import --cutover` that a second import has superseded exits with 0, and the tenant has none of its rows.

The store delays the first import's activation (one PUT of the manifest). Meanwhile a second import of the same
name, from another file, takes over and finishes. Expected (docs/migration.md): "It takes over, and the first fails".
`--control` delays the request before the activation instead.
"""

import time

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.migration import open_database, start_import
from support.processes import read_log

CASES = [Case(bug=206)]


def run_import_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    cluster.start_servers(1)
    connections = {name: open_database(cluster.directory / f"{name}.db") for name in ("first", "second")}
    for name, connection in connections.items():
        connection.executescript(f"CREATE TABLE orders (source); INSERT INTO orders VALUES ('{name}')")

    def has_table(name: str) -> bool:
        return bool(connections["first"].execute("SELECT 1 FROM sqlite_schema WHERE name = ?", [name]).fetchall())

    stall = {"kind": "stall", "client": "first", "method": "PUT"}
    cluster.set_store_faults(stall | {"key_contains": "tenants/acme"})
    first_import = start_import(cluster, "first", "acme", cluster.directory / "first.db", "--cutover")
    wait_until(lambda: has_table("_pagefill_cutover"), "the fence")
    time.sleep(0.3)
    if not is_control:
        cluster.set_store_faults(stall | {"key_contains": "acme/manifest"})
        wait_until(lambda: has_table("_pagefill_cutover_activations"), "the activation")
        time.sleep(0.3)
    cluster.run_cli("import", "acme", cluster.directory / "second.db", "--cutover", *cluster.store_flags)
    cluster.set_store_faults()
    status, output = first_import.wait(60), read_log(cluster, "first").strip()
    rows = cluster.execute_sql("acme", "SELECT source FROM orders")
    if status == 0 and rows != [("first",)]:
        raise BugFound(f"the import of first.db exited with 0 ({output}); expected [('first',)], got {rows}")
    return f"the first import exited with {status}: {output}"


run_case(run_import_case)
