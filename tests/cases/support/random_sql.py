"""A schema with every kind of table, and random deterministic statements for it."""

import random
from pathlib import Path

from support.sql import generate_series
from support.stock_sqlite import StockConnection

ROW_COUNT = 1200
# With these in `sqlite_stat1`, a virtual table's first use runs long enough to be interrupted.
SMALL_TABLE_COUNT = 100
BOOT_PAGE_COUNT = 256
# They fit in the table's root page, which is never missing.
MEMBER_COUNT = 8
WORDS = [first + second for first in ("al", "be", "ca", "do", "Ém", "fo") for second in ("pha", "ta", "rn", "ve", "x")]
SUBJECTS = ("relations", "columns", "tables", "full_text", "rtree")
INDEX_DOCUMENT = "INSERT INTO external5(rowid, title, body) VALUES (new.id, new.title, new.body);"
UNINDEX_DOCUMENT = (
    "INSERT INTO external5(external5, rowid, title, body) VALUES ('delete', old.id, old.title, old.body);"
)
CREATE_MEMBER = [
    "CREATE TABLE member(id INTEGER PRIMARY KEY, c0, c1, c2, c3, team, level)",
    f"{generate_series(MEMBER_COUNT)} INSERT INTO member SELECT x, 'a' || x, 'b' || x, 'c' || x, 'd' || x, x, 0 FROM series",
    "CREATE INDEX member_team ON member(team)",
    "CREATE INDEX member_level ON member(level)",
]
SCHEMA = [
    "CREATE TABLE parent(id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT UNIQUE COLLATE NOCASE, score REAL, body)",
    """CREATE TABLE child(
        id INTEGER PRIMARY KEY, parent_id INTEGER REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE,
        amount INT CHECK (amount < 990), note TEXT, twice AS (amount * 2), tag TEXT AS (replace(note, 'a', 'b')) STORED
    )""",
    """CREATE TABLE pair(
        k TEXT, n INT, v, child_id INTEGER REFERENCES child ON DELETE SET NULL DEFERRABLE INITIALLY DEFERRED,
        PRIMARY KEY (k, n)
    ) WITHOUT ROWID""",
    "CREATE TABLE audit(what, change_count, last_id)",
    "CREATE TABLE document(id INTEGER PRIMARY KEY, title, body, data)",
    "CREATE INDEX child_parent ON child(parent_id)",
    "CREATE INDEX child_tag ON child(tag) WHERE amount > 100",
    "CREATE INDEX pair_child ON pair(child_id)",
    "CREATE INDEX document_title ON document(title COLLATE NOCASE)",
    "CREATE VIRTUAL TABLE search5 USING fts5(title, body, prefix=2)",
    "CREATE VIRTUAL TABLE external5 USING fts5(title, body, content=document, content_rowid=id)",
    "CREATE VIRTUAL TABLE bare5 USING fts5(title, content='', contentless_delete=1, tokenize=trigram)",
    "CREATE VIRTUAL TABLE search4 USING fts4(title, body)",
    "CREATE VIRTUAL TABLE terms5 USING fts5vocab(search5, row)",
    "CREATE VIRTUAL TABLE terms4 USING fts4aux(search4)",
    "CREATE VIRTUAL TABLE box USING rtree(id, x0, x1, +label)",
    f"CREATE TRIGGER document_insert AFTER INSERT ON document BEGIN {INDEX_DOCUMENT} END",
    f"CREATE TRIGGER document_delete AFTER DELETE ON document BEGIN {UNINDEX_DOCUMENT} END",
    f"CREATE TRIGGER document_update AFTER UPDATE ON document BEGIN {UNINDEX_DOCUMENT} {INDEX_DOCUMENT} END",
    """CREATE TRIGGER child_update AFTER UPDATE OF amount ON child WHEN new.id % 3 = 0 BEGIN
        INSERT INTO audit VALUES (new.id, changes(), last_insert_rowid());
        SELECT RAISE(FAIL, 'fail') WHERE new.amount % 50 = 7;
        SELECT RAISE(ROLLBACK, 'rollback') WHERE new.amount % 200 = 9;
    END""",
    "CREATE VIEW joined AS SELECT child.id, name, amount FROM child JOIN parent ON parent.id = parent_id",
    """CREATE TRIGGER joined_update INSTEAD OF UPDATE ON joined BEGIN
        UPDATE child SET amount = new.amount WHERE id = old.id;
    END""",
    "INSERT INTO search5(search5, rank) VALUES ('rank', 'bm25(10.0, 0.1)')",
    *CREATE_MEMBER,
]


def draw_text(generator: random.Random, word_count: int) -> str:
    return " ".join(generator.choices(WORDS, k=word_count)) + f" w{generator.randrange(300)}"


def add_analyzed_tables(connection: StockConnection, page_size: int) -> None:
    for index in range(SMALL_TABLE_COUNT):
        connection.execute_sql(
            f"CREATE TABLE small{index}(a UNIQUE, b UNIQUE)", f"INSERT INTO small{index} VALUES (1, 2)"
        )
    # The samples in `sqlite_stat4` exceed a backup's boot pages, so that loading the schema can miss a page.
    connection.execute_sql(
        "CREATE TABLE sampled(value UNIQUE)",
        f"{generate_series(10)} INSERT INTO sampled SELECT format('%*d', {BOOT_PAGE_COUNT * page_size // 8}, x) FROM series",
    )


def create_database(path: Path, generator: random.Random, has_large_statistics: bool) -> None:
    connection = StockConnection(path)
    connection.execute_sql(
        f"PRAGMA page_size = {(page_size := generator.choice([512, 1024, 4096]))}",
        f"PRAGMA encoding = '{generator.choice(['UTF-8', 'UTF-8', 'UTF-16le'])}'",
        f"PRAGMA auto_vacuum = {generator.randrange(3)}",
        "BEGIN",
        *SCHEMA,
    )
    for row in range(1, ROW_COUNT):
        title, body = draw_text(generator, 2), draw_text(generator, generator.choice([5, 20, 150]))
        connection.execute_sql(
            f"INSERT INTO parent VALUES ({row}, 'n{row}', {row % 97}, '{body}')",
            f"INSERT INTO child VALUES ({row}, {generator.randint(1, row)}, {row % 900}, '{title}')",
            f"INSERT INTO pair VALUES ('k{row % 500}', {row}, '{body}', {generator.randint(1, row)})",
            f"INSERT INTO document VALUES ({row}, '{title}', '{body}', json_object('a', {row}))",
            f"INSERT INTO box VALUES ({row}, {row * 7 % 5000}, {row * 7 % 5000 + 5}, '{title}')",
        )
    connection.execute_sql(
        "INSERT INTO search5(rowid, title, body) SELECT id, title, body FROM document",
        "INSERT INTO search4(docid, title, body) SELECT id, title, body FROM document",
        "INSERT INTO bare5(rowid, title) SELECT id, title FROM document",
    )
    if has_large_statistics:
        add_analyzed_tables(connection, page_size)
    connection.execute_sql("COMMIT", "ANALYZE")
    connection.close()


def list_statements(generator: random.Random, subject: str) -> dict[str, list[str]]:
    """Return statements about `subject` by kind. Many of them fail in some states."""
    row, number, word = generator.randrange(ROW_COUNT + 50), generator.randrange(1000), generator.choice(WORDS)
    span = f"BETWEEN {row} AND {row + generator.choice([0, 1, 5, 40])}"
    title, body, term = draw_text(generator, 2), draw_text(generator, generator.choice([5, 200])), f"w{number % 300}"
    conflict = generator.choice(["", "", "OR IGNORE", "OR REPLACE", "OR FAIL", "OR ROLLBACK"])
    table, column = f"extra{generator.randrange(3)}", f"c{generator.randrange(4)}"
    return {
        "relations": {
            "read": [
                f"SELECT * FROM parent WHERE id {span} ORDER BY id",
                f"SELECT * FROM child WHERE parent_id {span} ORDER BY id",
                f"SELECT * FROM joined WHERE id {span} ORDER BY id",
                f"SELECT * FROM pair WHERE k = 'k{number % 500}' ORDER BY n",
                f"SELECT id FROM parent WHERE name LIKE 'N{number}%' ORDER BY id",
                "SELECT * FROM audit ORDER BY rowid DESC LIMIT 3",
                "SELECT changes(), last_insert_rowid()",
                "SELECT * FROM sqlite_sequence",
            ],
            "write": [
                f"INSERT {conflict} INTO parent(name, body) VALUES ('m{number}', '{body}'), ('n{row * 2}', 2) RETURNING id",
                f"INSERT INTO parent(name, score) VALUES ('N{row}', changes()) ON CONFLICT DO UPDATE SET score = score + 1",
                f"UPDATE {conflict} parent SET id = id + {ROW_COUNT} WHERE id = {row}",
                f"UPDATE parent SET body = '{body}' WHERE id {span}",
                f"DELETE FROM parent WHERE id = {row} RETURNING *",
                f"INSERT {conflict} INTO child(parent_id, amount, note) VALUES ({row}, {number}, '{title}')",
                f"UPDATE {conflict} child SET amount = amount + {number % 300} WHERE id {span}",
                f"UPDATE joined SET amount = {number} WHERE id = {row}",
                f"DELETE FROM child WHERE id {span}",
                f"REPLACE INTO pair VALUES ('k{number % 500}', {row}, '{body}', {row + number})",
                f"DELETE FROM pair WHERE k = 'k{number % 500}'",
                f"INSERT INTO audit VALUES ({number}, changes(), last_insert_rowid())",
            ],
            "schema": [
                f"ALTER TABLE parent ADD COLUMN {column} DEFAULT {number}",
                f"ALTER TABLE parent RENAME COLUMN {column} TO c{number % 4}",
                "ANALYZE child",
                "PRAGMA incremental_vacuum(20)",
            ],
        },
        "columns": {
            "read": [
                "SELECT * FROM member ORDER BY id",
                f"SELECT id, {column}, team, level FROM member WHERE id = {number % MEMBER_COUNT}",
                f"SELECT id FROM member WHERE {column} = 'v{number % 3}' ORDER BY id",
            ],
            "write": [
                f"UPDATE {conflict} member SET {column} = 'v{number % 3}' WHERE id = {row % MEMBER_COUNT}",
                f"UPDATE member SET (team, level) = ({generator.choice(['id, 0', '0, id'])})",
            ],
            "schema": [
                *[f"ALTER TABLE member DROP COLUMN {column}"] * 4,
                *[f"ALTER TABLE member ADD COLUMN {column} DEFAULT {number}"] * 3,
                f"CREATE VIEW member_view AS SELECT {column} FROM member",
                "ALTER TABLE member DROP COLUMN team",
                "DROP VIEW member_view",
                f"CREATE UNIQUE INDEX member_index ON member({column})",
                "DROP INDEX member_index",
                "ANALYZE member",
                "ANALYZE member",
            ],
        },
        "tables": {
            "read": [
                f"SELECT * FROM {table} ORDER BY 1 LIMIT 5",
                f"SELECT * FROM {table}_view",
                "SELECT * FROM scratch ORDER BY 1 LIMIT 5",
                "SELECT name, type FROM pragma_table_list ORDER BY 1, schema",
                f"PRAGMA table_xinfo({table})",
                "PRAGMA user_version",
            ],
            "write": [
                f"INSERT INTO {table}(id) VALUES ({number})",
                f"INSERT INTO scratch SELECT id FROM child WHERE id {span}",
            ],
            "schema": [
                f"CREATE TABLE {table} AS SELECT id, amount AS c0, note AS c1 FROM child WHERE id {span} ORDER BY id",
                f"DROP TABLE IF EXISTS {table}",
                f"ALTER TABLE {table} DROP COLUMN {column}",
                f"ALTER TABLE {table} RENAME TO extra{number % 3}",
                f"CREATE UNIQUE INDEX extra_index{number % 3} ON {table}(id)",
                f"CREATE VIEW {table}_view AS SELECT {number} AS value",
                f"DROP VIEW IF EXISTS {table}_view",
                f"ANALYZE {table}",
                f"PRAGMA user_version = {number}",
            ],
        },
        "full_text": {
            "read": [
                f"SELECT id, data FROM document WHERE title LIKE '{word} {word}%' ORDER BY id",
                *[f"SELECT rowid, rank, highlight(search5, 0, '[', ']') FROM search5('{term}') ORDER BY rank, rowid"]
                * 3,
                f"SELECT rowid, snippet(external5, 1, '[', ']', '.', 5) FROM external5('{term}') ORDER BY rowid DESC",
                f"SELECT rowid, bm25(bare5) FROM bare5('\"{word} {term}\"') ORDER BY rank, rowid LIMIT 4",
                f"SELECT count(*) FROM search5('w{number % 30}*')",
                f"SELECT docid, offsets(search4), matchinfo(search4, 'nx') FROM search4 WHERE body MATCH '{term}' ORDER BY 1",
                f"SELECT snippet(search4) FROM search4 WHERE search4 MATCH '{term} NEAR {word}' ORDER BY docid DESC",
                f"SELECT * FROM terms5 WHERE term = '{term}'",
                f"SELECT * FROM terms4 WHERE term BETWEEN '{term}' AND '{term}9'",
            ],
            "write": [
                f"INSERT INTO document SELECT NULL, title, '{body}', json_set(data, '$.b', 1) FROM document WHERE id {span}",
                f"UPDATE document SET title = '{title}' WHERE id {span}",
                f"DELETE FROM document WHERE id {span}",
                f"INSERT {conflict} INTO search5(rowid, body) VALUES ({row + ROW_COUNT}, '{body}'), ({row}, 'a')",
                f"UPDATE search5 SET title = '{title}' WHERE rowid {span}",
                f"DELETE FROM search5 WHERE rowid {span}",
                f"INSERT INTO search4(title, body) VALUES ('{title}', '{body}')",
                f"UPDATE search4 SET title = '{title}' WHERE docid {span}",
                f"DELETE FROM search4 WHERE docid = {row}",
                f"DELETE FROM bare5 WHERE rowid {span}",
                f"REPLACE INTO bare5(rowid, title) SELECT id, title FROM document WHERE id {span} ORDER BY id DESC",
            ],
            "schema": [
                f"INSERT INTO search5(search5, rank) VALUES ('rank', 'bm25(1.0, {number % 9}.5)')",
                f"INSERT INTO search5(search5, rank) VALUES ('secure-delete', {number % 2})",
                "INSERT INTO search5(search5, rank) VALUES ('merge', 20)",
                "INSERT INTO search4(search4) VALUES ('merge=20,2')",
            ],
        },
        "rtree": {
            "read": [
                f"SELECT * FROM box WHERE id = {row}",
                f"SELECT * FROM box WHERE x0 > {number * 5} AND x1 < {number * 5 + 30} ORDER BY id",
                f"SELECT id, bm25(search5) FROM box, search5('{word}') WHERE id = {row} AND search5.rowid = id",
            ],
            "write": [
                f"INSERT {conflict} INTO box VALUES ({row + number}, {number}, {number + 9}, '{title}')",
                f"UPDATE box SET x1 = x1 + 1, label = '{title}' WHERE id = {row}",
                f"DELETE FROM box WHERE id = {row}",
            ],
            "schema": [f"CREATE VIEW box_view AS SELECT {number}", "DROP VIEW box_view"],
        },
    }[subject] | {
        "state": [
            "CREATE TEMP TABLE scratch(id)",
            "DROP TABLE IF EXISTS scratch",
            f"CREATE TEMP TRIGGER watch AFTER INSERT ON child BEGIN INSERT INTO audit VALUES ('temp', {number}, 0); END",
            *[
                f"PRAGMA {name} = {number % 2}"
                for name in ("foreign_keys", "recursive_triggers", "case_sensitive_like")
            ],
            f"PRAGMA defer_foreign_keys = {number % 2}",
        ],
        "savepoint": [f"{verb} s{number % 3}" for verb in ("SAVEPOINT", "SAVEPOINT", "ROLLBACK TO", "RELEASE")],
    }


def draw_statement(generator: random.Random, subject: str, *kinds: str) -> str:
    """One statement in 50 begins with a no-break space, which is a syntax error."""
    sql = generator.choice(list_statements(generator, subject)[generator.choice(kinds)])
    return "\u00a0" * (generator.random() < 0.02 and ";" not in sql) + sql
