"""One slow, corrupt reply makes `copy` overwrite a layer that it has verified, and exit with 0.

Trigger: `acme` has a good copy. It gets a new snapshot and a fork before the next round, so both tenants copy the
snapshot's segment. One of the two GETs takes 2 s longer and has one inverted bit. A clean round follows, and a
server starts on the copy.

Expected (docs/disaster-recovery.md): a round "reads back every layer that it copies", so it repairs the layer or
fails. The recovered tenants return their rows.

`--control` leaves out the fork, with the same faults.
"""

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.backup import SOURCE_BUCKET, run_copy, start_server_on_bucket
from support.store import list_keys

CASES = [Case(bug=98)]

QUERY = "SELECT length(hex(body)) / 2 FROM files"


def run_overwritten_layer_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE files (body)")
    assert run_copy(cluster)[0].returncode == 0
    cluster.execute_sql("acme", "INSERT INTO files VALUES (randomblob(3000000))")
    cluster.call_admin("POST", "tenants/acme/compact")
    earlier_keys = set(list_keys(SOURCE_BUCKET, "/layers/"))
    cluster.execute_sql("acme", "UPDATE files SET body = randomblob(3000000)")
    cluster.call_admin("POST", "tenants/acme/snapshot")
    snapshot_keys = set(list_keys(SOURCE_BUCKET, "/layers/")) - earlier_keys
    tenants = ["acme"]
    if not is_control:
        cluster.run_cli("fork", "acme", "staging", *cluster.store_flags)
        tenants.append("staging")
    filters = [{"method": "GET", "key_contains": key, "client": "cli", "count": 1} for key in snapshot_keys]
    kinds = [{"kind": "slow", "delay_ms": 2000}, {"kind": "corrupt_body"}]
    cluster.set_store_faults(*[kind | request_filter for kind in kinds for request_filter in filters])
    first_round, _ = run_copy(cluster)
    cluster.set_store_faults()
    second_round, _ = run_copy(cluster)
    server.stop_process()

    start_server_on_bucket(cluster, "recovered", "recovery")
    errors = []
    for tenant in tenants:
        try:
            assert cluster.execute_sql(tenant, QUERY) == [(3000000,)]
        except RequestError as error:
            errors.append(f"{tenant}: {error}")
    if errors:
        statuses = [first_round.returncode, second_round.returncode]
        raise BugFound(f"the rounds exited with {statuses}; expected 1 row in each tenant, got {errors}")
    return "the recovered tenants have their rows"


run_case(run_overwritten_layer_case)
