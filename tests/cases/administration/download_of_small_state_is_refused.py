"""A download of a small earlier state fails with a retryable 503 because the tenant's latest state is large.

Trigger: the tenant has grown past the limit of a download, here 64 MiB in place of 4 GiB, since the requested txid.
`--control` leaves out the growth.
"""

from harness import BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS

CASES = [Case(bug=406, expected_failure="exceeds a quarter")]

INSERT = (
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {}) INSERT INTO t SELECT zeroblob(1e6) FROM n"
)


def check_download(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_servers(1, *SMALL_SERVER_FLAGS, "--max-temporary-size", "256MiB")[0]
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    txid = cluster.call_admin("GET", "tenants/app")["txid"]
    cluster.execute_sql("app", INSERT.format(1 if is_control else 80))
    output_path = cluster.directory / "restored.db"
    result = cluster.run_cli("restore", "app", output_path, "--txid", txid, "--url", server.url, check=False)
    if result.returncode != 0:
        message = result.stderr.rsplit(": ", 1)[-1]
        raise BugFound(f"expected the 8,192 bytes of txid {txid}, got: {message}")
    return f"downloaded {output_path.stat().st_size} bytes"


run_case(check_download)
