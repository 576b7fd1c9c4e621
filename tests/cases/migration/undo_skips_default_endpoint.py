"""The undo of `import --cutover` skips a recovered store that has the same bucket name at the default endpoint.

The import used `--store-endpoint`. The recovered cluster and the undo use the default endpoint, which
`AWS_ENDPOINT_URL` sets to a second stand-in store. `--control` passes that URL as `--store-endpoint` instead.
"""

from harness import BINARY, BugFound, Case, run_case, send_request, wait_until
from support.migration import open_database

CASES = [Case(bug=234)]

RECOVERY_URL = "http://127.0.0.1:9001"


def run_scenario(cluster, is_control):
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    store_command = [BINARY, "store", "--listen", "127.0.0.1:9001", "--dir", cluster.directory / "recovery"]
    cluster.start_process("recovery", store_command)
    wait_until(lambda: send_request("GET", f"{RECOVERY_URL}/_stats"), "the second store")
    (original,) = cluster.start_servers(1, "--wal-size", "8MiB")
    path = cluster.directory / "acme.db"
    source = open_database(path)
    source.executescript("CREATE TABLE orders (id); INSERT INTO orders VALUES (1)")
    cluster.run_cli("import", *cluster.store_flags, "acme", path, "--cutover")
    cluster.run_cli("copy", *cluster.store_flags, "--to", "s3://pagefill", "--to-endpoint", RECOVERY_URL)
    cluster.store_flags = ["--store", "s3://pagefill"] + ["--store-endpoint", RECOVERY_URL] * is_control
    environment = {"AWS_ENDPOINT_URL": RECOVERY_URL}
    cluster.start_server("recovered", "--wal-size", "8MiB", environment=environment)
    cluster.call_admin("DELETE", "tenants/acme", via=original)
    original.stop_process()
    cluster.execute_sql("acme", "INSERT INTO orders VALUES (2)")
    undo = cluster.start_process("undo", [BINARY, "cutover", "--undo", *cluster.store_flags, path], environment)
    if undo.wait() == 0:
        open_database(path).execute("INSERT INTO orders VALUES (3)")
        rows = cluster.execute_sql("acme", "INSERT INTO orders VALUES (4)", "SELECT id FROM orders")
        raise BugFound(f"the undo exited with 0, and the source accepted row 3; the recovered tenant has {rows}")
    output = (cluster.directory / "undo.log").read_text()
    assert "has created tenant acme" in output, output
    return "the undo refused"


run_case(run_scenario)
