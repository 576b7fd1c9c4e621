"""`import` of one Litestream replica exits with 0 and creates the tenant with another replica's rows.

One Litestream process replicates many databases of one schema, so some first files have the same millisecond
and page count. The operator starts `import --follow` with the wrong replica, interrupts it, and imports the
right one. Expected: the right database's rows. `--control` leaves the first import out.
"""

import itertools
import signal
import time

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.migration import open_database, start_import, start_litestream
from support.processes import read_log

CASES = [Case(bug=111)]

DATABASE_COUNT = 60
FIRST_FILE = "ltx/0/0000000000000001-0000000000000001.ltx"


def run_import_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1)
    names = [f"customer{index}" for index in range(DATABASE_COUNT)]
    replicas = {name: cluster.directory / "replicas" / name for name in names}
    connections = [open_database(cluster.directory / f"{name}.db") for name in names]
    for name, connection in zip(names, connections):
        connection.execute("CREATE TABLE accounts (owner)")
        connection.execute("INSERT INTO accounts VALUES (?)", [name])
    settings = {cluster.directory / f"{name}.db": {"type": "file", "path": str(replicas[name])} for name in names}
    start_litestream(cluster, settings)
    wait_until(lambda: all((path / FIRST_FILE).exists() for path in replicas.values()), "the replicas")
    # Bytes 32 to 40 of an LTX header are its timestamp.
    timestamps = {name: (path / FIRST_FILE).read_bytes()[32:40] for name, path in replicas.items()}
    pairs = [pair for pair in itertools.combinations(names, 2) if timestamps[pair[0]] == timestamps[pair[1]]]
    assert pairs, "no two replicas have the same timestamp; run again"
    tenant, other_name = pairs[0]
    if not is_control:
        process = start_import(cluster, "first", tenant, replicas[other_name], "--follow")
        wait_until(lambda: "Following" in read_log(cluster, "first"), "the first import")
        process.send_signal(signal.SIGINT)
        process.wait(10)
    time.sleep(1)
    cluster.run_cli("import", tenant, replicas[tenant], "--accept-missing-commits", *cluster.store_flags)
    rows = cluster.execute_sql(tenant, "SELECT owner FROM accounts")
    if rows != [(tenant,)]:
        raise BugFound(f"import exited with 0; expected {[(tenant,)]}, got {rows} ({len(pairs)} such pairs)")
    return f"{rows}"


run_case(run_import_case)
