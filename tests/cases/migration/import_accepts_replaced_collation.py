"""`import` accepts a file whose index was built with the application's own NOCASE collation.

Promise (docs/cli.md): `import` refuses a database whose tables "need a collation ... that servers lack". Bug 141 added
the same refusal for an index that servers compute differently.

The application replaces NOCASE with a Unicode-aware one. The schema
check passes by name, and `quick_check` does not compare the order of an index. The tenant then misses rows in lookups,
and its UNIQUE index accepts exact duplicates. With `--control`, the application keeps the built-in collation.
"""

import sqlite3

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=141)]

NAMES = [f"{name}{index}" for name in ("anna", "Émile", "élodie", "Østen", "ödön", "Zoe") for index in range(50)]


def compare_folded(left: str, right: str) -> int:
    return (left.casefold() > right.casefold()) - (left.casefold() < right.casefold())


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1)
    path = cluster.directory / "application.db"
    source = sqlite3.connect(path)
    if not is_control:
        source.create_collation("NOCASE", compare_folded)
    source.execute("CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT COLLATE NOCASE UNIQUE)")
    source.executemany("INSERT INTO users (name) VALUES (?)", [(name,) for name in NAMES])
    source.commit()
    assert source.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    source.close()
    result = cluster.run_cli("import", "shop", path, *cluster.store_flags, check=False)
    if result.returncode != 0:
        assert not is_control, result.stderr
        return f"the import was refused: {result.stderr}"
    missing = [name for name in NAMES if not cluster.execute_sql("shop", f"SELECT id FROM users WHERE name = '{name}'")]
    duplicate_count = 0
    for name in missing[:5] or NAMES[:5]:
        try:
            cluster.execute_sql("shop", f"INSERT INTO users (name) VALUES ('{name}')")
            duplicate_count += 1
        except RequestError as error:
            assert error.code == "SQLITE_CONSTRAINT", error
    summary = (
        f"import exited with 0; lookups missed {len(missing)} of {len(NAMES)} rows, "
        f"and UNIQUE accepted {duplicate_count} of 5 exact duplicates"
    )
    if missing or duplicate_count:
        raise BugFound(summary)
    return summary


run_case(run_scenario)
