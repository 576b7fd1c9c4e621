"""`shell .dump | shell` fails if a string literal in the schema contains CRLF. `--control` uses LF.

The shell reads CRLF as LF. The dump's UPDATE of sqlite_schema would restore it, but a tenant refuses that.
"""

from harness import BINARY, BugFound, Case, Cluster, run_case

CASES = [Case()]


def check_dump(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    url_flags = ("--url", cluster.start_server("s1").url)
    for tenant in ("source", "copy"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
    expected_default = "first\nsecond" if is_control else "first\r\nsecond"
    cluster.execute_sql("source", f"CREATE TABLE t(value DEFAULT '{expected_default}')")

    # The text mode of `run_cli` would remove the CR.
    dump_process = cluster.start_process("dump", [BINARY, "shell", "source", ".dump", *url_flags])
    assert dump_process.wait(60) == 0
    result = cluster.run_cli("shell", "copy", f".read {cluster.directory / 'dump.log'}", *url_flags, check=False)
    if result.returncode != 0:
        raise BugFound(f"expected the dump to load, got {result.stderr}")
    rows = cluster.execute_sql("copy", "INSERT INTO t DEFAULT VALUES RETURNING value")
    if rows != [(expected_default,)]:
        raise BugFound(f"expected the default {expected_default!r}, got {rows}")
    return "the copy has the source's default"


run_case(check_dump)
