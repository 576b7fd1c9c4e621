"""While `copy` verifies a new fork, corrupt replies make it delete the origin's intact snapshot from the copy.

`acme` is copied and verified. It is forked. In the next round the destination's replies for layers have one
inverted bit; no stored byte changes. The fork is deleted and purged, and two clean rounds follow.
Expected: the fork fails in that round, and `acme` keeps its copy. `--control` makes no fork; the fault stays.

"""

from harness import BugFound, Case, Cluster, run_case
from support.backup import COPY_BUCKET, query_backup, run_copy

CASES = [Case(bug=92)]

DESTINATION_KEY_ID = "destination"


def run_copy_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    cluster.start_servers(1)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE files (body)", "INSERT INTO files VALUES (randomblob(1000000))")
    for operation in ("compact", "snapshot"):
        cluster.call_admin("POST", f"tenants/acme/{operation}")
    query = "SELECT length(body) FROM files"
    assert run_copy(cluster)[0].returncode == 0
    expected = query_backup(cluster, COPY_BUCKET, "acme", query)
    if not is_control:
        cluster.run_cli("fork", "acme", "staging", *cluster.store_flags)
    fault = {"kind": "corrupt_body", "method": "GET", "key_contains": "/layers/", "client": DESTINATION_KEY_ID}
    cluster.set_store_faults(fault | {"count": 4})
    credentials = ["--to-access-key-id", DESTINATION_KEY_ID, "--to-secret-access-key", "any"]
    destination = ["--to", f"s3://{COPY_BUCKET}", *credentials]
    faulty_round = cluster.run_cli("copy", *cluster.store_flags, *destination, "--json", check=False)
    cluster.set_store_faults()
    if not is_control:
        cluster.call_admin("DELETE", "tenants/staging")
        cluster.call_admin("POST", "tenants/staging/purge")
    statuses = [run_copy(cluster)[0].returncode for _ in range(2)]
    try:
        rows = query_backup(cluster, COPY_BUCKET, "acme", query)
    except RuntimeError as error:
        raise BugFound(
            f"the round with the fault reported {faulty_round.stdout}; later rounds exited with {statuses}; "
            f"expected {expected} from the copy of acme, got {str(error)[-120:]}"
        ) from error
    return f"{rows}"


run_case(run_copy_case)
