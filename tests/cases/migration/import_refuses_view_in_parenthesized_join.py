"""`import` refuses a view that uses only a table's rowid, if another view is inside a parenthesized join.

Expected: the import succeeds, since every version of SQLite resolves the name alike. `--control` omits the parentheses.
"""

import sqlite3

from harness import BugFound, Case, Cluster, run_case

CASES = [Case(bug=274)]

SCHEMA = """
CREATE TABLE items (name); CREATE TABLE sales (name);
CREATE VIEW totals AS SELECT name, count(*) AS total FROM sales GROUP BY name;
CREATE VIEW report AS SELECT items.rowid, total FROM items LEFT JOIN {} USING (name);
"""


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "1-2", "--no-fsync")
    path = cluster.directory / "acme.db"
    join = "totals USING (name) JOIN sales" if is_control else "(totals JOIN sales USING (name))"
    sqlite3.connect(path).executescript(SCHEMA.format(join))
    result = cluster.run_cli("import", "acme", path, *cluster.store_flags, check=False)
    if result.returncode != 0:
        raise BugFound(result.stderr)
    return "the import succeeded"


run_case(run_scenario)
