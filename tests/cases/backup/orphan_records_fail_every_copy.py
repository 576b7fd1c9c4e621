"""After an upgrade, `copy` and `verify --all` always fail on a cluster that was recovered from an interrupted copy.

Trigger: `copy` of release 2c31e40 (`PAGEFILL_2C31E40_BINARY`) ends with SIGTERM while it copies a new tenant,
and leaves records without a manifest. A cluster of that release starts on the copy, and is then upgraded.

Expected: as before the upgrade, `copy` and `verify --all` of the recovered bucket exit with 0, since all its
tenants are intact; or `purge` removes the name's objects.

`--control` stops `copy` before its round has reached the new tenant.
"""

import os
import signal

from harness import BugFound, Case, Cluster, RequestError, run_case, wait_until
from support.backup import COPY_BUCKET, run_copy
from support.store import build_store_flags, list_keys

CASES = [Case(bug=101)]

PREVIOUS_BINARY = os.environ["PAGEFILL_2C31E40_BINARY"]


def run_orphan_records_case(cluster: Cluster, is_control: bool) -> str:
    # The link cap makes the copy of a 15 MB tenant take seconds. No fault is injected.
    cluster.start_store("--no-fsync", "--client-mb-per-s", "10")
    server = cluster.start_server("s1", binary=PREVIOUS_BINARY)
    cluster.call_admin("PUT", "tenants/other")
    copy_command = [PREVIOUS_BINARY, "copy", *cluster.store_flags, "--to", f"s3://{COPY_BUCKET}"]
    assert cluster.start_process("copier", copy_command).wait() == 0
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(value)", "INSERT INTO t VALUES (randomblob(15000000))")
    if not is_control:
        copier = cluster.start_process("copier", [*copy_command, "--interval", "1m"])
        wait_until(lambda: list_keys(COPY_BUCKET, "/acme/log/"), "the first copied record")
        copier.send_signal(signal.SIGTERM)
        copier.wait(10)
    server.stop_process()

    cluster.store_flags = build_store_flags(COPY_BUCKET)
    server = cluster.start_server("r1", binary=PREVIOUS_BINARY)
    for arguments in (["verify", "--all"], ["copy", "--to", "s3://before-upgrade"]):
        assert cluster.start_process("previous", [PREVIOUS_BINARY, *arguments, *cluster.store_flags]).wait() == 0
    server.stop_process(signal.SIGTERM)
    cluster.start_server("r1")
    errors = []
    for method, path in [("DELETE", "acme"), ("POST", "acme/purge"), ("PUT", "acme")]:
        try:
            cluster.call_admin(method, f"tenants/{path}")
        except RequestError as error:
            errors.append(f"{method} {path}: {error.code}")
    results = [
        cluster.run_cli("verify", "--all", *cluster.store_flags, check=False),
        run_copy(cluster, COPY_BUCKET, "after-upgrade")[0],
    ]
    if any(result.returncode for result in results):
        raise BugFound(f"expected status 0; got {[(r.returncode, r.stderr[-220:]) for r in results]} after {errors}")
    return "verify and copy succeed"


run_case(run_orphan_records_case)
