"""One inverted bit in each listing of `cutovers/` makes `copy` omit a record and exit with 0.

Each attempt copies to a new prefix, since the store selects the bit at random. Expected (docs/disaster-recovery.md):
a complete round has the records of cutovers. `--control` omits the fault.
"""

import time

from harness import STORE_URL, BugFound, Case, Cluster, Resources, run_case, send_request, wait_until
from support.migration import open_database, run_cutover, start_import, start_litestream
from support.processes import read_log

CASES = [Case(bug=231)]

RESOURCES = Resources(seconds=100)


def run_listing_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "0-1", "--no-fsync")
    path, replica_path = cluster.directory / "acme.db", cluster.directory / "replica"
    source = open_database(path)
    source.executescript("CREATE TABLE orders (id); INSERT INTO orders VALUES (1)")
    start_litestream(cluster, {path: {"path": str(replica_path)}})
    time.sleep(3)
    importer = start_import(cluster, "importer", "acme", replica_path, "--follow")
    wait_until(lambda: "Following" in read_log(cluster, "importer"), "the line Following")
    run_cutover(cluster, path)
    assert importer.wait(60) == 0, read_log(cluster, "importer")
    for attempt in range(200):
        if not is_control:
            cluster.set_store_faults({"kind": "corrupt_body", "method": "LIST", "key_contains": "cutovers", "count": 2})
        destination = f"s3://recovery/{attempt}"
        result = cluster.run_cli("copy", *cluster.store_flags, "--to", destination, check=False)
        cluster.set_store_faults()
        if result.returncode != 0 and "the listed cutover record does not exist" in result.stderr:
            return f"attempt {attempt} failed for the corrupt key"
        _, listing = send_request("GET", f"{STORE_URL}/recovery?list-type=2&prefix={attempt}/cutovers/")
        if result.returncode == 0 and "<Key>" not in listing:
            cluster.store_flags = ["--store", destination, "--store-endpoint", STORE_URL]
            cluster.start_server("recovered", "--wal-size", "8MiB")
            cluster.run_cli("cutover", "--undo", *cluster.store_flags, path)
            open_database(path).execute("INSERT INTO orders VALUES (2)")
            cluster.execute_sql("acme", "INSERT INTO orders VALUES (3)")
            raise BugFound(f"attempt {attempt} exited with 0 without the record; after an undo, both accept writes")
    return "every successful round copied the record"


run_case(run_listing_case)
