"""`import` accepts further files of SQLite 3.40.1 for which the tenant answers differently (bugs 253, 254).

Default trigger: an added column's default has a comment that is not its first token, or casts 1e15.
With `--full-text`, a `detail=column` index of a view has a row with NUL in one column and a long decimal in another.
Expected: the import is refused, or the tenant answers as the source does. `--control` uses plain values.
"""

import sys

from harness import BugFound, Case, run_case
from support.migration import open_database
from support.sql import try_sql

CASES = [
    Case(bug=253),
    Case(bug=254, flags="--full-text"),
]

DEFAULTS = ["(0.00 /* user's price */)", "((/* v2 */ 0.00))", "(FALSE /* don't */)", "(CAST(1e15 AS REAL))"]
ADD_COLUMN = "CREATE TABLE t (a); INSERT INTO t VALUES (1); ALTER TABLE t ADD COLUMN c TEXT DEFAULT "
FULL_TEXT_SCHEMA = """
CREATE TABLE t (id INTEGER PRIMARY KEY, a, b);
CREATE VIEW v AS SELECT * FROM t;
CREATE VIRTUAL TABLE s USING fts5(a, b, content=v, content_rowid=id, tokenize=trigram, detail=column);
INSERT INTO t VALUES (1, 'aaa' || char(0) || 'aaa', '{}');
INSERT INTO s (s) VALUES ('rebuild');
"""


def run_scenario(cluster, is_control):
    cluster.start_store("--first-byte-ms", "1-2", "--no-fsync")
    cluster.start_servers(1, "--worker-threads", "2", "--wal-size", "8MiB")
    if "--full-text" in sys.argv:
        schemas = [FULL_TEXT_SCHEMA.format("at 37.77" if is_control else "at 37.774929500000006")]
        sql = "INSERT INTO s (s, rowid, a, b) SELECT 'delete', * FROM v"
    else:
        schemas = [ADD_COLUMN + default for default in (["('0.00' /* user's price */)"] if is_control else DEFAULTS)]
        sql = "SELECT c FROM t"
    differences = []
    for index, schema in enumerate(schemas):
        source = open_database(path := cluster.directory / f"t{index}.db")
        source.executescript(schema)
        if cluster.run_cli("import", f"t{index}", path, *cluster.store_flags, check=is_control).returncode == 0:
            expected, actual = source.execute(sql).fetchall(), try_sql(cluster, f"t{index}", sql)
            if actual != expected:
                differences.append(f"`{sql}`: expected {expected}, actual {actual}")
    if differences:
        raise BugFound("; ".join(differences))


run_case(run_scenario)
