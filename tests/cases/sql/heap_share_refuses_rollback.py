"""Another tenant's growth puts a tenant over its heap share, and then even its ROLLBACK fails with SQLITE_NOMEM.

Trigger: `acme` holds 101 of 128 MB in temporary views and has an open write. `other` then allocates 15 MB.
Expected: ROLLBACK and DROP VIEW succeed, as about 10 MB are free, and a new stream gets no UNAVAILABLE.
With `--control`, `other` allocates 1 MB.
"""

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=155)]


def check_rollback(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1", "--max-sqlite-heap-size", "128MB")
    for tenant in ("acme", "other"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE t (x)")
    writer, holder, other = (cluster.open_stream(tenant) for tenant in ("acme", "acme", "other"))
    for index in range(101):
        holder.execute_sql(f"CREATE TEMP VIEW v{index} AS SELECT 1 WHERE '{'x' * 1_000_000}'")
    writer.execute_sql("BEGIN", "INSERT INTO t VALUES (1)")
    for index in range(10 if is_control else 150):
        other.execute_sql(f"CREATE TEMP VIEW v{index} AS SELECT 1 WHERE '{'x' * 100_000}'")
    errors = {}
    for stream, sql in [(cluster.open_stream("acme"), "SELECT 1"), (writer, "ROLLBACK"), (holder, "DROP VIEW v0")]:
        try:
            stream.execute_sql(sql)
        except RequestError as error:
            assert error.code in ("SQLITE_NOMEM", "UNAVAILABLE"), error
            errors[sql] = str(error)[:50]
    if errors.keys() - {"SELECT 1"} or "UNAVAILABLE" in str(errors):
        raise BugFound(f"expected ROLLBACK and DROP VIEW to succeed, and no UNAVAILABLE; got {errors}")
    return f"ROLLBACK and DROP VIEW succeeded; other errors: {errors}"


run_case(check_rollback)
