"""`copy` exits with 0 although the source has lost the end of a retained epoch that is over 1,024 epochs old.

The script deletes the last commit and the seal of epoch 1, runs `copy`, puts both records back, and runs `copy` again.
Expected (docs/disaster-recovery.md): the first round fails the tenant, and the second copies every restore point.
`--control` adds 1,000 epochs in place of 1,040.
"""

from harness import BugFound, Case, Cluster, Resources, run_case
from support.backup import COPY_BUCKET, SOURCE_BUCKET, query_backup, run_copy
from support.store import list_keys, send_object_request

CASES = [Case(bug=209)]

RESOURCES = Resources(cores=2)


def run_copy_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "1-2", "--no-fsync")
    cluster.start_servers(1)
    cluster.call_admin("PUT", "tenants/acme")
    for sql in ("CREATE TABLE orders (id)", "INSERT INTO orders VALUES (1)", "INSERT INTO orders VALUES (2)"):
        cluster.execute_sql("acme", sql)
    txid = cluster.call_admin("GET", "tenants/acme")["txid"]
    prefix = list_keys(SOURCE_BUCKET, "acme/log/")[-1].rsplit("-", 1)[0]
    for index in range(1000 if is_control else 1040):
        cluster.call_admin("PATCH", "tenants/acme", {"durability": ("replicated", "bucket")[index % 2]})
    cluster.execute_sql("acme", "DELETE FROM orders")
    cluster.call_admin("POST", "tenants/acme/compact")
    lost_keys = list_keys(SOURCE_BUCKET, prefix)[-2:]
    records = {key: send_object_request("GET", SOURCE_BUCKET, key) for key in lost_keys}
    for key in records:
        send_object_request("DELETE", SOURCE_BUCKET, key)
    statuses = [run_copy(cluster)[0].returncode]
    for key, body in records.items():
        send_object_request("PUT", SOURCE_BUCKET, key, body)
    cluster.execute_sql("acme", "INSERT INTO orders VALUES (3)")
    statuses.append(run_copy(cluster)[0].returncode)
    query = ("acme", "SELECT id FROM orders", "--txid", txid)
    assert query_backup(cluster, SOURCE_BUCKET, *query) == [(1,), (2,)]
    try:
        assert query_backup(cluster, COPY_BUCKET, *query) == [(1,), (2,)]
    except RuntimeError as error:
        raise BugFound(f"expected exit statuses [1, 0], got {statuses}; the copy lacks txid {txid}: {error}") from None
    assert statuses == [1, 0], statuses
    return "the first round failed, and the second copied the records"


run_case(run_copy_case)
