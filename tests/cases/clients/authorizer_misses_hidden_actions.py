"""The C library runs an action that the authorizer denies on a file.

A temporary trigger on a table of the tenant deletes from `log`, and a later temporary table has that table's name.
With `--content`, a full-text table returns a denied column of its content table. `--control` gives the temporary
table another name, or reads the column directly.
"""

import ctypes
import sys

from harness import BugFound, Case, Cluster, run_case
from support.c_library import Database, SqliteError
from support.tenant import start_tenant

CASES = [Case(bug=552), Case(bug=553, flags="--content")]

SQLITE_DELETE, SQLITE_READ = 9, 20
AUTHORIZER = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_int, *[ctypes.c_char_p] * 4)(
    lambda _, action, table, column, schema, trigger: (
        (action, table, column) in ((SQLITE_DELETE, b"log", None), (SQLITE_READ, b"users", b"secret"))
    )
)
SCHEMA = """
    CREATE TABLE log(id); INSERT INTO log VALUES (1); CREATE TABLE users(secret); INSERT INTO users VALUES ('password');
    CREATE VIRTUAL TABLE search USING fts5(secret, content = users);
    CREATE VIRTUAL TABLE "Old search" USING fts4(content="users"); CREATE VIEW results AS SELECT * FROM search;
    CREATE VIEW secrets AS SELECT rowid AS id, secret AS word FROM users;
    CREATE VIRTUAL TABLE words USING fts5(word, content = secrets, content_rowid = id);
    CREATE VIRTUAL TABLE entries USING fts5(id, content = log); CREATE VIRTUAL TABLE terms USING fts5(id, content = '');
    INSERT INTO search(search) VALUES ('rebuild'); INSERT INTO entries(entries) VALUES ('rebuild')"""
CONTENT_STATEMENTS = [
    "SELECT secret FROM search",
    "SELECT secret FROM search",
    "SELECT highlight(search, 0, '', '') FROM SEARCH('password')",
    'SELECT * FROM "old search"',
    "SELECT * FROM results",
    "SELECT * FROM words",
    "INSERT INTO log SELECT secret FROM search",
    "SELECT * FROM entries('1')",
    "SELECT * FROM terms",
    "INSERT INTO search(rowid, secret) VALUES (2, 'word')",
    "INSERT INTO search(search) VALUES ('rebuild')",
    "INSERT INTO \"Old search\"('old search') VALUES ('rebuild')",
    "CREATE TEMP TRIGGER refresh INSERT ON log BEGIN INSERT INTO search(search) VALUES ('rebuild'); END",
    "INSERT INTO log VALUES (2)",
    "DELETE FROM search",
    "DROP TABLE words",
]


def run_statements(name: object, is_control: bool) -> object:
    Database(name).execute_script(SCHEMA)
    database = Database(name)
    database.library.sqlite3_set_authorizer(database.handle, AUTHORIZER, None)
    if "--content" in sys.argv:
        statements = ["SELECT secret FROM users"] if is_control else CONTENT_STATEMENTS
    else:
        database.execute_script("CREATE TEMP TRIGGER cleanup AFTER INSERT ON users BEGIN DELETE FROM log; END")
        database.execute_script(f"CREATE TEMP TABLE {'staging' if is_control else 'users'}(id)")
        statements = ["INSERT INTO main.users VALUES (1)"]
        if not is_control:
            database.execute_script("CREATE TEMP TRIGGER purge AFTER DELETE ON users BEGIN DELETE FROM log; END")
            statements += ["INSERT INTO users VALUES (1)", "DELETE FROM users", "DELETE FROM main.users"]
    results: list[object] = []
    for sql in statements:
        try:
            results.append(database.query_rows(sql))
        except SqliteError as error:
            results.append(str(error).split(":")[0])
    return results, database.query_rows("SELECT count(*) FROM log")


def check_denial(cluster: Cluster, is_control: bool) -> str:
    expected, actual = (
        run_statements(name, is_control) for name in (cluster.directory / "local.db", start_tenant(cluster))
    )
    if actual != expected:
        raise BugFound(f"expected {expected}, as on a file, got {actual}")
    return str(actual)


run_case(check_denial)
