"""A read transaction expires far below `--max-temporary-size`, if the database shrinks by over 64 MiB.

Trigger: beside the transaction, a client drops a table of 80 MB and runs VACUUM, which rewrites the other 140 MB.
That exceeds half of --page-memory, which is lowered to its minimum of 256 MiB.

Expected (docs/sql.md, Limits): the replaced pages go to a temporary file. `--control` drops no table.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case

CASES = [Case(bug=88)]

RESOURCES = Resources(cores=1)

SERIES = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {})"
QUERY = "SELECT count(*) FROM kept WHERE body = zeroblob(1000000)"


def check_read(cluster: Cluster, is_control: bool) -> str:
    def vacuum_database() -> None:
        if not is_control:
            cluster.execute_sql("acme", "DROP TABLE dropped")
        cluster.execute_sql("acme", "VACUUM")
        # This write waits for the checkpoint that frees the page memory.
        cluster.execute_sql("acme", "INSERT INTO kept VALUES (1)")
        time.sleep(2)

    cluster.start_store("--no-fsync")
    cluster.start_servers(1, "--page-memory", "256MiB", "--transaction-idle-timeout", "60s")
    cluster.call_admin("PUT", "tenants/acme")
    for table, row_count in (("dropped", 80), ("kept", 140)):
        rows = f"{SERIES.format(row_count)} SELECT zeroblob(1000000) AS body FROM n"
        cluster.execute_sql("acme", f"CREATE TABLE {table} AS {rows}")
    reader = cluster.open_stream("acme")
    assert reader.execute_sql("BEGIN", QUERY) == [(140,)]
    vacuum_database()
    try:
        rows = reader.execute_sql(QUERY)
    except RequestError as error:
        raise BugFound(f"expected the read to outlast the VACUUM, got {error}") from error
    assert rows == [(140,)], rows
    return "the read outlasted the VACUUM"


run_case(check_read)
