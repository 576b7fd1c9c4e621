"""A creation succeeds over the orphan records of an interrupted `copy` of 2c31e40, and the tenant is unusable.

This is backup/orphan_records_fail_every_copy.py with a fixed order of the copier's concurrent PUTs: the record
00000000-000000000000 has not been copied at the SIGTERM. Expected: the creation is refused or gives a usable tenant,
and `verify --all` and `copy` exit with 0. With `--control`, that record has been copied.
"""

import os
import signal

from harness import BugFound, Case, Cluster, RequestError, run_case, wait_until
from support.backup import COPY_BUCKET, run_copy
from support.store import build_store_flags, list_keys

CASES = [Case(bug=101)]

PREVIOUS_BINARY = os.environ["PAGEFILL_2C31E40_BINARY"]
FIRST_RECORD = "/acme/log/00000000-000000000000"


def run_orphan_records_case(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--client-mb-per-s", "10")
    server = cluster.start_server("s1", binary=PREVIOUS_BINARY)
    cluster.call_admin("PUT", "tenants/other")
    copy_command = [PREVIOUS_BINARY, "copy", *cluster.store_flags, "--to", f"s3://{COPY_BUCKET}"]
    assert cluster.start_process("copier", copy_command).wait() == 0
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(value)", "INSERT INTO t VALUES (randomblob(15000000))")
    if not is_control:
        cluster.set_store_faults({"kind": "unavailable", "method": "PUT", "key_contains": FIRST_RECORD})
    copier = cluster.start_process("copier", copy_command)
    wait_until(lambda: list_keys(COPY_BUCKET, FIRST_RECORD if is_control else "/acme/log/"), "a copied record")
    copier.send_signal(signal.SIGTERM)
    copier.wait(10)
    server.stop_process()
    cluster.set_store_faults()
    cluster.store_flags = build_store_flags(COPY_BUCKET)
    cluster.start_server("r1")
    outcome = "the creation"
    try:
        cluster.call_admin("PUT", "tenants/acme")
        outcome = "the creation succeeded; a query"
        outcome += f" returned {cluster.execute_sql('acme', 'SELECT name FROM sqlite_schema')}"
    except RequestError as error:
        outcome += f" failed with {error}"
    results = [
        cluster.run_cli("verify", "--all", *cluster.store_flags, check=False),
        run_copy(cluster, COPY_BUCKET, "next")[0],
    ]
    statuses = [result.returncode for result in results]
    if any(statuses) or "('t',)" in outcome:
        try:
            cluster.call_admin("DELETE", "tenants/acme")
            outcome += "; DELETE succeeded"
        except RequestError as error:
            outcome += f"; DELETE failed with {error.code}"
        raise BugFound(f"{outcome}; verify --all and copy exited with {statuses}")
    return outcome


run_case(run_orphan_records_case)
