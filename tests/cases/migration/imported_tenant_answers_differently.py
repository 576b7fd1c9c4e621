"""`import` accepts a database whose tenant then gives other answers than the source.

By default the application defines its own `sha256`, which returns a blob, and a trigger and a view use it to store and
check passwords. With `--binary-collation` it replaces BINARY with a collation that ignores case, for a UNIQUE column.
With `--real-literal`, a row and a view have the literal 35.433643, which SQLite 3.40 parses to another double than
servers. With `--builtin-function` the application replaces `lower` with one that folds Unicode, and a view calls it.

Expected (docs/migration.md): the import refuses it, or the answers are equal. `--control` uses SQLite's own
definitions, or the literal 35.5.
"""

import hashlib
import sqlite3
import sys

from harness import BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS
from support.tenant import try_statement

CASES = [
    Case(bug=348),
    Case(bug=348, flags="--binary-collation"),
    Case(bug=348, flags="--real-literal"),
    Case(bug=348, flags="--builtin-function", expected_failure=r"expected \[\(1,\)\], got \[\]"),
]
NAMES = [f"{name}{index}" for name in ("anna", "Bert", "carl", "Dora") for index in range(75)]


def compare_folded(left: str, right: str) -> int:
    return (left.casefold() > right.casefold()) - (left.casefold() < right.casefold())


def create_source(source: sqlite3.Connection, is_control: bool) -> list[str]:
    """Return the queries to compare."""
    if "--binary-collation" in sys.argv:
        if not is_control:
            source.create_collation("BINARY", compare_folded)
        source.execute("CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT COLLATE BINARY UNIQUE)")
        source.executemany("INSERT INTO users (name) VALUES (?)", [(name,) for name in NAMES])
        return [f"SELECT id FROM users WHERE name = '{name}'" for name in NAMES]
    if "--real-literal" in sys.argv:
        assert source.execute("SELECT 35.433643 != ?", [35.433643]).fetchone() == (1,), "needs SQLite 3.40"
        literal = "35.5" if is_control else "35.433643"
        source.executescript(f"""
            CREATE TABLE places (name, latitude REAL); INSERT INTO places VALUES ('depot', {literal});
            CREATE VIEW depots AS SELECT name FROM places WHERE latitude = {literal};
        """)
        return ["SELECT name FROM depots"]
    if "--builtin-function" in sys.argv:
        if not is_control:
            source.create_function("lower", 1, str.lower, deterministic=True)
        source.executescript("""
            CREATE TABLE users (id INTEGER PRIMARY KEY, name); INSERT INTO users VALUES (1, 'Émile');
            CREATE VIEW matches AS SELECT id FROM users WHERE lower(name) = 'émile';
        """)
        return ["SELECT id FROM matches"]
    source.create_function("sha256", 1, lambda text: hashlib.sha256(text.encode()).digest(), deterministic=True)
    function = "hex" if is_control else "sha256"
    source.executescript(f"""
        CREATE TABLE users (name, password_hash);
        CREATE TRIGGER hash_password AFTER INSERT ON users BEGIN
            UPDATE users SET password_hash = {function}(password_hash) WHERE rowid = NEW.rowid; END;
        CREATE VIEW default_passwords AS SELECT name FROM users WHERE password_hash = {function}('changeme');
        INSERT INTO users VALUES ('first', 'changeme'), ('second', 'other');
    """)
    return ["SELECT name FROM default_passwords"]


def check_answers(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    cluster.start_server("s1", *SMALL_SERVER_FLAGS)
    path = cluster.directory / "app.db"
    source = sqlite3.connect(path)
    queries = create_source(source, is_control)
    source.commit()
    assert source.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    result = cluster.run_cli("import", "app", path, *cluster.store_flags, check=False)
    if result.returncode != 0:
        assert not is_control, result.stderr
        return f"the import was refused: {result.stderr}"
    answers = [(sql, source.execute(sql).fetchall(), try_statement(cluster, sql)) for sql in queries]
    if differences := [answer for answer in answers if answer[1] != answer[2]]:
        sql, expected, actual = differences[0]
        raise BugFound(
            f"{len(differences)} of {len(queries)} queries differ after an import with the warnings {result.stderr!r}; "
            f"`{sql}`: expected {expected}, got {actual}"
        )
    return f"{len(queries)} queries have the source's answers"


run_case(check_answers)
