"""A full-text table returns a column of its content table that the authorizer denies.

By default, a temporary full-text table has a temporary content view over `users`. With `--using`, a join names the
column only in `USING`. With `--nested`, the content view joins another full-text table. `--control` reads a plain
full-text table with external content.

`--fts4` is the default with FTS4. `--rebuild` abbreviates the option, and names the table before its command.
`--insert` shows the opposite: a direct INSERT is refused because a value equals the table's name.
"""

import ctypes
import sys

from harness import BugFound, Case, Cluster, run_case
from support.c_library import Database, SqliteError
from support.tenant import start_tenant

CASES = [
    Case(bug=553),
    *(Case(bug=553, flags=flag) for flag in ("--fts4", "--nested", "--rebuild", "--insert")),
    Case(bug=553, flags="--using", expected_failure="as on a file, got .*password"),
]

SQLITE_READ = 20
AUTHORIZER = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_int, *[ctypes.c_char_p] * 4)(
    lambda _, action, table, column, schema, trigger: (action, table, column) == (SQLITE_READ, b"users", b"secret")
)
SCHEMA = """
    CREATE TABLE users(secret); INSERT INTO users VALUES ('password');
    CREATE TABLE guesses(secret); INSERT INTO guesses VALUES ('password'), ('other');
    CREATE VIRTUAL TABLE search USING fts5(secret, content = users)"""
VARIANTS = {
    "--temporary": [
        "CREATE TEMP VIEW source AS SELECT rowid AS id, secret FROM users",
        "CREATE VIRTUAL TABLE temp.words USING fts5(secret, content = source, content_rowid = id)",
        "SELECT secret FROM words",
    ],
    "--fts4": [
        "CREATE TEMP VIEW source AS SELECT rowid AS rowid, secret FROM users",
        "CREATE VIRTUAL TABLE temp.words USING fts4(secret, content=source)",
        "SELECT secret FROM words",
    ],
    "--rebuild": [
        "CREATE VIRTUAL TABLE words USING fts5(secret, Con = 'users')",
        "WITH unused AS (SELECT 'words') INSERT INTO main.words(words) VALUES ('rebuild')",
    ],
    "--using": ["SELECT guesses.secret FROM guesses JOIN search USING (secret)"],
    "--nested": [
        "CREATE VIEW source AS SELECT s.rowid AS id, s.secret FROM guesses g CROSS JOIN search s ON s.rowid = g.rowid",
        "CREATE VIRTUAL TABLE words USING fts5(secret, content = source, content_rowid = id)",
        "SELECT secret FROM words",
    ],
    "--insert": ["INSERT INTO search(rowid, secret) VALUES (2, 'search')"],
    "--control": ["INSERT INTO search(rowid, secret) VALUES (2, 'word')", "SELECT secret FROM search"],
}


def run_statements(name: object, statements: list[str]) -> object:
    Database(name).execute_script(SCHEMA)
    database = Database(name)
    database.library.sqlite3_set_authorizer(database.handle, AUTHORIZER, None)
    for sql in statements[:-1]:
        database.execute_script(sql)
    try:
        return database.query_rows(statements[-1])
    except SqliteError as error:
        return str(error).split(":")[0]


def check_denial(cluster: Cluster, is_control: bool) -> str:
    statements = VARIANTS["--control" if is_control else next((f for f in sys.argv if f in VARIANTS), "--temporary")]
    names = cluster.directory / "local.db", start_tenant(cluster)
    expected, actual = (run_statements(name, statements) for name in names)
    if actual != expected:
        raise BugFound(f"expected {expected}, as on a file, got {actual}")
    return str(actual)


run_case(check_denial)
