"""`import` accepts a full-text index whose terms the servers' SQLite does not produce, and so cannot remove.

Trigger: an older SQLite has indexed a long REAL, text with NUL, or a rounded number. `--sqlite=VERSION` selects the build.
Expected: the index matches its content before and after a deletion, with `--rebuild-fts` if it is refused. An index without
content is refused, unless it has `contentless_delete`. No index of plain text is refused. `--control` uses only those.
"""

import itertools
import sqlite3

from harness import BugFound, Case, Cluster, run_case
from support.migration import load_requested_sqlite
from support.sql import try_sql

CASES = [Case(bug=254), Case(bug=254, flags="--sqlite=3.46.1"), Case(bug=254, flags="--sqlite=3.50.4")]

EXTERNAL = "content=documents, content_rowid=id"
MODULES = [
    "fts5 (body)",
    f"fts5 (body, {EXTERNAL})",
    f"fts5 (body, {EXTERNAL}, detail=none, columnsize=0)",
    f"fts5 (body, {EXTERNAL}, tokenize=trigram, detail=column)",
    f"fts5 (body, {EXTERNAL}, tokenize=trigram, detail=none, columnsize=0)",
    "fts5 (body, content='')",
    "fts4 (body)",
    "fts4 (body, content=documents)",
]
if sqlite3.sqlite_version_info >= (3, 43):
    MODULES.append("fts5 (body, content='', contentless_delete=1, tokenize=trigram)")
PLAIN_CONTENT = ("value", "hello world")
CONTENTS = [
    ("value", 0.1 + 0.2),
    ("value", 5.931837303800575e199),
    ("value", "aaa\0aaa"),
    ("round(value, 2)", 2.675),
    ("printf('%.0f', value)", 0.49999999999999994),
    ("'Total ' || value || '.'", 1720980513.765625),
]
SCHEMA = """
CREATE TABLE notes (id INTEGER PRIMARY KEY, value);
CREATE VIEW documents AS SELECT id, id AS rowid, iif(id = 1, {expression}, value) AS body FROM notes;
CREATE VIRTUAL TABLE search USING {module};
"""


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--first-byte-ms", "1-2", "--no-fsync")
    cluster.start_servers(1, "--worker-threads", "2", "--wal-size", "8MiB")
    differences, rebuild_count = [], 0
    contents = [PLAIN_CONTENT] + ([] if is_control else CONTENTS)
    for index, (module, (expression, value)) in enumerate(itertools.product(MODULES, contents)):
        tenant, path = f"t{index}", cluster.directory / f"t{index}.db"
        source = sqlite3.connect(path, isolation_level=None)
        source.executescript(SCHEMA.format(expression=expression, module=module))
        source.execute("INSERT INTO notes VALUES (1, ?), (2, 'other')", (value,))
        source.execute("INSERT INTO search (rowid, body) SELECT id, body FROM documents")
        result = cluster.run_cli("import", tenant, path, *cluster.store_flags, check=False)
        if module.endswith("content='')"):
            if "--accept-unverified-fts" not in result.stderr:
                differences.append(f"{module} of {value!r} is accepted")
            continue
        if result.returncode != 0:
            assert "--rebuild-fts" in result.stderr and (expression, value) != PLAIN_CONTENT, result.stderr
            rebuild_count += 1
            cluster.run_cli("import", tenant, path, "--rebuild-fts", *cluster.store_flags)
        is_fts5 = module.startswith("fts5")
        check = "(search, rank) VALUES ('integrity-check', 1)" if is_fts5 else "(search) VALUES ('integrity-check')"
        actual = try_sql(
            cluster,
            tenant,
            f"INSERT INTO search {check}",
            "DELETE FROM search WHERE rowid = 1",
            "DELETE FROM notes WHERE id = 1",
            f"INSERT INTO search {check}",
            f"SELECT rowid FROM search WHERE search MATCH '{'oth' if 'trigram' in module else 'other'}'",
        )
        if "contentless_delete" in module:
            source.execute("CREATE VIRTUAL TABLE temp.terms USING fts5vocab (main, search, instance)")
            for (term,) in source.execute("SELECT term FROM terms WHERE doc = 1").fetchall():
                assert cluster.execute_sql(tenant, f"""SELECT rowid FROM search('"{term}"')""") == [], term
        if actual != [(2,)]:
            differences.append(f"{module} of {expression} for {value!r}: {actual}")
    if differences:
        raise BugFound(f"for files of SQLite {sqlite3.sqlite_version}: {'; '.join(differences)}")
    return f"each imported index matches its content, {rebuild_count} of them after a rebuild"


load_requested_sqlite()
run_case(run_scenario)
