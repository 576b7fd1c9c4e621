"""`import` accepts rows that precede an added column whose default the servers' SQLite reads differently.

Trigger: an older SQLite has run `ADD COLUMN` with each default for each type. `--sqlite=VERSION` selects the build.
Expected: the tenant has the source's values, after the `UPDATE` that a refusal names. No default of `USUAL_DEFAULTS`
is refused. `--control` uses only those.
"""

import re
import sqlite3

from harness import BugFound, Case, Cluster, run_case
from support.migration import load_requested_sqlite
from support.sql import try_sql

CASES = [Case(bug=253), Case(bug=253, flags="--sqlite=3.46.1"), Case(bug=253, flags="--sqlite=3.50.4")]

TYPES = ["", "TEXT", "INTEGER", "REAL", "DECIMAL(10, 2)"]
USUAL_DEFAULTS = [
    "NULL", "0", "-1", "2147483648", "-2147483648", "-999999999999999", "'0'", "'-999999999999999'", "''", "'new'",
    '"new"', "x'3130'", "'2020-01-01 00:00:00'", "'1e'", "'0.002877.'", "'0x10'", "'1_000'", "'.'", "'1 2'",
    """'{"color":"#1e293b"}'""",
]  # fmt: skip
OTHER_DEFAULTS = [
    "TRUE", "false", "0.00", "1.0", "-0", "+1", "003000000000", "0x100000000", "9007199254740993", "0.002877", "0.11657",
    "0.116_57", "1e-250", "3e200", "'0.00'", "' 0.002877 '", '"0.11657"', "'1.'", "'.11657'", "(-x'3130')",
    "(CAST('0.002877.' AS REAL))", "(CAST('1e3' AS INTEGER))", "(CAST(1e15 AS REAL))", "(0.00 /* user's price */)",
    "(- -0.30000000000000004)",
]  # fmt: skip


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "1-2", "--no-fsync")
    cluster.start_servers(1, "--worker-threads", "2", "--wal-size", "8MiB")
    differences, refusal_count = [], 0
    defaults = USUAL_DEFAULTS + ([] if is_control else OTHER_DEFAULTS)
    for index, default in enumerate(defaults):
        if default == "0.116_57" and sqlite3.sqlite_version_info < (3, 46):
            continue
        tenant, path = f"t{index}", cluster.directory / f"t{index}.db"
        source = sqlite3.connect(path, isolation_level=None)
        for table, declared_type in enumerate(TYPES):
            source.executescript(
                f"CREATE TABLE t{table} AS SELECT 1; ALTER TABLE t{table} ADD c {declared_type} DEFAULT {default}"
            )
        values = (
            f"(SELECT typeof(c) FROM t{table}), (SELECT iif(typeof(c) = 'blob', hex(c), c) FROM t{table})"
            for table in range(len(TYPES))
        )
        query = f"SELECT {', '.join(values)}"
        result = cluster.run_cli("import", tenant, path, *cluster.store_flags, check=default in USUAL_DEFAULTS)
        if result.returncode != 0:
            refusal_count += 1
            source.executescript("".join(re.findall(r"^  UPDATE .*;$", result.stderr, re.MULTILINE)))
            cluster.run_cli("import", tenant, path, *cluster.store_flags)
        expected, actual = source.execute(query).fetchall(), try_sql(cluster, tenant, query)
        if actual != expected:
            differences.append(f"DEFAULT {default}: expected {expected}, actual {actual}")
    if differences:
        raise BugFound(f"for files of SQLite {sqlite3.sqlite_version}: {'; '.join(differences)}")
    return f"all {len(defaults)} defaults are exact, {refusal_count} of them after the UPDATE"


load_requested_sqlite()
run_case(run_scenario)
