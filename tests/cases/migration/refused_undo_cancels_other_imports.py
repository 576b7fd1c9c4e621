"""A refused `cutover --undo` of several files cancels the imports of the others, and leaves them read-only.

Trigger: `import --all --follow` and `cutover a.db b.db`. Tenant `a` exists, and the store delays the import of `b`.
`cutover --undo a.db b.db` exits with 1, names only `a`, and advises to point the application at it.

Expected (docs/migration.md: the undo "refuses while ... the tenant exists"): the refused command changes nothing, or
reports what it has changed, so `b` accepts writes in its source or in its tenant. `--control` undoes only `a.db`.
"""

import sqlite3
import time

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.migration import open_database, run_cutover, start_import, start_litestream
from support.processes import read_log
from support.sql import try_sql

CASES = [Case(bug=192)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1)
    paths, replicas = [cluster.directory / f"{name}.db" for name in "ab"], cluster.directory / "replicas"
    sources = [open_database(path) for path in paths]
    for source in sources:
        source.executescript("CREATE TABLE orders (id); INSERT INTO orders VALUES (1)")
    start_litestream(cluster, {path: {"path": str(replicas / path.stem)} for path in paths})
    time.sleep(3)
    follower = start_import(cluster, "follower", "--all", replicas, "--follow")
    wait_until(lambda: read_log(cluster, "follower").count("Following") == 2, "the follower")
    cluster.set_store_faults({"kind": "stall", "client": "follower", "method": "PUT", "key_contains": "/b/"})
    run_cutover(cluster, *paths)
    wait_until(lambda: "Imported a." in read_log(cluster, "follower"), "tenant a")
    undo = cluster.run_cli("cutover", "--undo", *cluster.store_flags, *paths[: 1 if is_control else 2], check=False)
    assert undo.returncode == 1 and "created tenant a" in undo.stderr, undo
    cluster.set_store_faults()
    time.sleep(10)
    tenant_result = try_sql(cluster, "b", "INSERT INTO orders VALUES (2)")
    if tenant_result == []:
        return "the import of b has finished"
    try:
        open_database(paths[1]).execute("INSERT INTO orders VALUES (2)")
        return "b.db accepts writes"
    except sqlite3.OperationalError as error:
        if "b.db" in undo.stderr:
            return "the undo has reported b.db"
        retry = cluster.run_cli("import", "b", replicas / "b", *cluster.store_flags, check=False)
        raise BugFound(
            f"after a refused undo that names only a.db, b.db gives `{error}` and tenant b `{tenant_result}`; the "
            f"import's exit status is {follower.poll()}; a new import of b's replica gives `{retry.stderr.strip()}`"
        ) from error


run_case(run_scenario)
