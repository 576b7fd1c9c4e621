"""Prints the effects of the options and callbacks of SQLite's C API on the database in the argument."""

import ctypes
import sqlite3
import sys
from ctypes import CFUNCTYPE, byref, c_char_p, c_int, c_void_p

SCHEMA = """
    CREATE TABLE parent (id INTEGER PRIMARY KEY AUTOINCREMENT, old TEXT, name VARCHAR(9));
    CREATE TABLE child (id REFERENCES parent ON DELETE CASCADE);
    CREATE TABLE log (name);
    CREATE VIEW names AS SELECT upper(name) AS name FROM parent;
    CREATE TRIGGER copy AFTER UPDATE ON parent BEGIN INSERT INTO log VALUES (new.name); END;
    CREATE VIRTUAL TABLE notes USING fts5 (body);
    INSERT INTO parent VALUES (1, 'x', 'ann'), (2, 'y', 'bob');
"""
ENDLESS_QUERY = (
    "WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n"
)
ENABLE_FKEY, LEGACY_ALTER_TABLE, DQS_DML, DQS_DDL = 1002, 1012, 1013, 1014
SQLITE_ROW, SQLITE_DELETE, SQLITE_INSERT, SQLITE_PRAGMA = 100, 9, 18, 19

Authorizer = CFUNCTYPE(c_int, c_void_p, c_int, *[c_char_p] * 4)
library = ctypes.CDLL("libsqlite3.so.0")
for function in ("column_name", "column_text", "column_decltype", "expanded_sql", "sql"):
    getattr(library, f"sqlite3_{function}").restype = c_char_p


class Database:
    def __init__(self) -> None:
        self.handle = c_void_p()
        library.sqlite3_open(sys.argv[1].encode(), byref(self.handle))

    def run_script(self, sql: str) -> None:
        print(sql, library.sqlite3_exec(self.handle, sql.encode(), None, None, None))

    def prepare_statement(self, sql: str) -> c_void_p:
        statement = c_void_p()
        code = library.sqlite3_prepare_v2(self.handle, sql.encode(), -1, byref(statement), None)
        print(sql, code)
        return statement

    def run_query(self, sql: str) -> None:
        """Reads the columns before the first step."""
        if statement := self.prepare_statement(sql):
            indexes = range(library.sqlite3_column_count(statement))
            print([library.sqlite3_column_name(statement, index) for index in indexes])
            print([library.sqlite3_column_decltype(statement, index) for index in indexes])
            while library.sqlite3_step(statement) == SQLITE_ROW:
                print([library.sqlite3_column_text(statement, index) for index in indexes])
            print(library.sqlite3_finalize(statement))

    def configure_option(self, option: int, value: int) -> None:
        result = c_int()
        code = library.sqlite3_db_config(self.handle, option, value, byref(result))
        print(option, code, result.value)


def print_schema_changes() -> None:
    database, queries = Database(), ["SELECT p.* FROM parent p", "SELECT name FROM parent"]
    for change in (
        "ALTER TABLE parent DROP COLUMN old",
        "ALTER TABLE parent RENAME name TO former; ALTER TABLE parent ADD name INT DEFAULT 7",
        "SELECT 1",
    ):
        database.run_query("SELECT count(*) FROM parent")
        for sql in [*queries, "UPDATE parent SET id = id RETURNING *"]:
            database.run_query(sql)
        Database().run_script(change)


def print_strict_strings() -> None:
    for option in (DQS_DML, DQS_DDL):
        database = Database()
        database.configure_option(option, 0)
        database.run_query('SELECT "id", max("id") + 1, \'"a"\' FROM "parent" -- "b"')
        database.run_query('SELECT count(*) FROM parent WHERE "missing" IS NULL')
        database.run_script(
            'SELECT "id" FROM parent -- a\n; DELETE FROM log WHERE "missing" IS NULL'
        )
        database.run_script(f'CREATE TABLE "a{option}" ("b" CHECK ("b" > 0)); SELECT 1')
        database.run_script(
            f'CREATE TABLE b{option} (a); CREATE INDEX i{option} ON b{option} ("c")'
        )
        database.run_script(f'CREATE TABLE c{option} AS SELECT "missing" AS a')
    database.run_query("SELECT sql FROM sqlite_schema WHERE name GLOB '?10*'")


def print_settings() -> None:
    database = Database()
    database.run_script("PRAGMA foreign_keys = ON")
    library.sqlite3_finalize(database.prepare_statement("PRAGMA foreign_keys = OFF"))
    database.run_script("INSERT INTO child VALUES (9); PRAGMA legacy_alter_table = ON")
    for option, pragma in (
        (ENABLE_FKEY, "foreign_keys"),
        (LEGACY_ALTER_TABLE, "legacy_alter_table"),
    ):
        for value in (-1, 1, 0):
            database.configure_option(option, value)
            database.run_query(f"PRAGMA {pragma}")
    library.sqlite3_set_last_insert_rowid(database.handle, ctypes.c_int64(77))
    for sql in ("DELETE FROM child", "INSERT INTO child VALUES (1)"):
        database.run_script(sql)
        print(library.sqlite3_last_insert_rowid(database.handle))


def print_authorizations() -> None:
    database, actions = Database(), set()

    @Authorizer
    def authorize(_: object, action: int, *names: bytes | None) -> int:
        if not (names[0] or b"").startswith((b"sqlite_", b"notes_", b"data_version")):
            actions.add(repr((action, names)))
        return (action, names[0]) in ((SQLITE_DELETE, b"child"), (SQLITE_INSERT, b"log"))

    database.run_script(
        "PRAGMA foreign_keys = ON; CREATE TEMP TABLE scratch (a); SELECT * FROM notes"
    )
    database.run_script("CREATE VIRTUAL TABLE temp.terms USING fts5vocab (main, notes, row)")
    earlier_statement = database.prepare_statement("DELETE FROM child")
    library.sqlite3_set_authorizer(database.handle, authorize, None)
    print(library.sqlite3_step(earlier_statement), library.sqlite3_finalize(earlier_statement))
    for sql in (
        "SELECT name FROM names",
        "SELECT a FROM scratch",
        "UPDATE parent SET name = 'c'",
        "DELETE FROM parent",
        "PRAGMA user_version = 3",
        "BEGIN; INSERT INTO scratch VALUES (1); COMMIT; DELETE FROM child",
    ):
        actions.clear()
        database.run_script(sql)
        print(sorted(actions))
    Database().run_script("CREATE TRIGGER purge AFTER INSERT ON child BEGIN DELETE FROM child; END")
    database.run_script("SELECT body FROM notes, child; INSERT INTO child VALUES (1)")
    database.run_query("SELECT term FROM terms")
    library.sqlite3_set_authorizer(database.handle, None, None)
    database.run_query("SELECT count(*) FROM child, scratch")


def print_denials_after_schema_changes() -> None:
    database = Database()
    denied_actions = ((SQLITE_DELETE, b"audit"), (SQLITE_PRAGMA, b"table_info"))
    authorize = Authorizer(lambda _, action, name, *names: (action, name) in denied_actions)
    library.sqlite3_set_authorizer(database.handle, authorize, None)
    trigger = "TRIGGER clear AFTER INSERT ON items BEGIN DELETE FROM audit; END"
    insert = "INSERT INTO items (id) VALUES (NULL)"
    for sql in (
        "CREATE TABLE audit (id); INSERT INTO audit VALUES (1); CREATE TABLE items (id)",
        f"{insert}; CREATE {trigger}; {insert}; DROP TABLE items",
        f"BEGIN; DROP TRIGGER clear; {insert}; ROLLBACK; {insert}",
        f"SAVEPOINT a; DROP TRIGGER clear; ROLLBACK TO a; {insert}",
        f"RELEASE a; DROP TRIGGER clear; {insert}; CREATE TEMP {trigger}; {insert}",
        "DROP TRIGGER clear; CREATE TABLE a AS SELECT 1 AS b; ALTER TABLE a RENAME TO c; SELECT b FROM c",
        "CREATE TABLE d (id REFERENCES audit); ALTER TABLE d ADD e; SELECT e FROM d; SELECT f FROM d",
        "CREATE VIRTUAL TABLE e USING fts4 (content=f_content); CREATE TABLE f_content (g)",
        "CREATE TABLE f_content (g); CREATE VIRTUAL TABLE f USING fts4 (content=f_content)",
        "ANALYZE; SELECT g FROM f; SELECT * FROM sqlite_stat1",
        "SELECT g FROM f, sqlite_stat1, sqlite_sequence",
        "SELECT count(*) FROM pragma_table_info('items')",
    ):
        database.run_script(sql)
    statement = database.prepare_statement(insert)
    for change in ("SELECT 1", f"CREATE {trigger}"):
        Database().run_script(change)
        database.run_script("BEGIN")
        print(library.sqlite3_step(statement), library.sqlite3_reset(statement))
        database.run_script("COMMIT")
        database.run_query("SELECT (SELECT count(*) FROM items), count(*) FROM audit")
    library.sqlite3_finalize(statement)
    library.sqlite3_set_authorizer(database.handle, None, None)


def print_denials_after_concurrent_schema_changes() -> None:
    """Another connection changes the schema after the authorizer has permitted an action."""
    database, pending_changes = Database(), []

    @Authorizer
    def authorize(
        _: object, action: int, table: bytes | None, column: bytes | None, *rest: object
    ) -> int:
        if (table or b"").startswith(b"race") and pending_changes:
            Database().run_script(pending_changes.pop())
        return (action, table) == (SQLITE_DELETE, b"audit") or column == b"secret"

    library.sqlite3_set_authorizer(database.handle, authorize, None)
    trigger = "CREATE TRIGGER purge_audit AFTER INSERT ON race BEGIN DELETE FROM audit; END"
    column, insert = "ALTER TABLE race ADD secret", "INSERT INTO race (id) VALUES (1)"
    for change, sql in (
        (trigger, f"{insert}; {insert}"),
        (trigger, f"BEGIN; {insert}; COMMIT"),
        (column, "CREATE TABLE leak AS SELECT * FROM race"),
        (column, "CREATE TEMP TABLE leak AS SELECT * FROM race"),
        ("CREATE INDEX harmless ON audit (id)", f"{insert}; {insert}"),
    ):
        Database().run_script("DROP TABLE IF EXISTS race; CREATE TABLE race (id)")
        database.run_query("SELECT count(*) FROM race")
        pending_changes.append(change)
        database.run_script(sql)
        database.run_script("ROLLBACK")
        database.run_query("SELECT (SELECT count(*) FROM race), count(*) FROM audit")
    library.sqlite3_set_authorizer(database.handle, None, None)


def print_latin1_literals() -> None:
    database = Database()
    script = "/* é */ CREATE TABLE latin (a); INSERT INTO latin VALUES ('l''été;'), (1) -- é"
    print(library.sqlite3_exec(database.handle, script.encode("latin-1"), None, None, None))
    sql = "SELECT hex(a), typeof(a), 'é' > a AS b, ? FROM latin WHERE a IN ('l''été;', 1); -- é"
    text, statement, tail = sql.encode("latin-1"), c_void_p(), c_char_p()
    print(library.sqlite3_prepare_v2(database.handle, text, -1, byref(statement), byref(tail)))
    print(library.sqlite3_sql(statement), tail.value)
    while library.sqlite3_step(statement) == SQLITE_ROW:
        print([library.sqlite3_column_text(statement, index) for index in range(3)])
    print(library.sqlite3_finalize(statement))


def print_expanded_sql() -> None:
    statement = Database().prepare_statement("SELECT ?2, '?', ?, :a, ?1, :a /* ? */, ?")
    library.sqlite3_bind_text(statement, 1, b"it's (a)", -1, c_void_p(-1))
    library.sqlite3_bind_double(statement, 2, ctypes.c_double(-1.5))
    library.sqlite3_bind_blob(statement, 4, b"\1", 1, c_void_p(-1))
    print(library.sqlite3_expanded_sql(statement), library.sqlite3_finalize(statement))


def print_cancellation() -> None:
    connection = sqlite3.connect(sys.argv[1])
    connection.set_progress_handler(lambda: 1, 10_000)
    try:
        connection.execute(ENDLESS_QUERY)
    except sqlite3.OperationalError as error:
        print(error)


Database().run_script(SCHEMA)
print_schema_changes()
print_strict_strings()
print_settings()
print_authorizations()
print_denials_after_schema_changes()
print_denials_after_concurrent_schema_changes()
print_latin1_literals()
print_expanded_sql()
print_cancellation()
