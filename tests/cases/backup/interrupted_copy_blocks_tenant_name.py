"""After a disaster during a round, the recovered cluster can never create the tenant that was being copied.

Trigger: `copy` ends (SIGTERM) while the store stalls some records of a tenant that is new to the copy. It has
copied the first log record, and not the tenant. A cluster starts on the copy. The tenant is absent, which is
allowed, so the operator creates it again.

Expected (docs/disaster-recovery.md): "You can stop it at any moment", and a tenant is copied "in one atomic
step". The name is free: the creation succeeds and gives an empty tenant.

`--control` stops `copy` before its round has reached the new tenant.
"""

import signal

from harness import BugFound, Case, Cluster, RequestError, run_case, wait_until
from support.backup import COPY_BUCKET, run_copy, start_copy, start_server_on_bucket
from support.store import build_store_flags, list_keys

CASES = [Case(bug=75)]


def run_interrupted_copy_case(cluster: Cluster, is_control: bool) -> str:
    # The link cap makes the copy of a 20 MB tenant take seconds.
    cluster.start_store("--no-fsync", "--client-mb-per-s", "10")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/other")
    assert run_copy(cluster)[0].returncode == 0
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE t(value)")
    cluster.execute_sql("acme", "INSERT INTO t SELECT randomblob(100000) FROM (WITH RECURSIVE n(i) AS "
                        "(SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200) SELECT i FROM n)")  # fmt: skip
    cluster.call_admin("POST", "tenants/acme/compact")
    if not is_control:
        cluster.set_store_faults(
            {"kind": "stall", "client": "copier", "method": "PUT", "key_contains": "/acme/log/00000001-"}
        )
        copier = start_copy(cluster, "copier", "--interval", "1m")
        wait_until(lambda: list_keys(COPY_BUCKET, "/acme/log/00000000-000000000000"), "the first copied record")
        copier.send_signal(signal.SIGTERM)
        assert copier.wait(10) == 0
    server.stop_process()

    recovered_server = start_server_on_bucket(cluster, "r1", COPY_BUCKET)
    assert [tenant["name"] for tenant in cluster.call_admin("GET", "tenants", via=recovered_server)] == ["other"]
    errors = []
    for method, path in [("PUT", "acme"), ("DELETE", "acme"), ("POST", "acme/purge"), ("PUT", "acme")]:
        try:
            cluster.call_admin(method, f"tenants/{path}", via=recovered_server)
            if method == "PUT":
                assert cluster.execute_sql("acme", "SELECT name FROM sqlite_schema", via=recovered_server) == []
                return "the name was free"
        except RequestError as error:
            errors.append(f"{method} {path}: {error}")
    fork = cluster.run_cli("fork", "other", "acme", *build_store_flags(COPY_BUCKET), check=False)
    raise BugFound(f"expected the creation to succeed; got {errors}; fork: {fork.stderr.strip()}")


run_case(run_interrupted_copy_case)
