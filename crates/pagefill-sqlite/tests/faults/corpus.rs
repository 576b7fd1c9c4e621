//! Every kind of table, and every kind of statement on them.

pub const SCHEMA: &str = "
    CREATE TABLE users (id INTEGER PRIMARY KEY, fax, email, balance);
    CREATE INDEX users_by_email ON users (email);
    CREATE TABLE orders (id INTEGER PRIMARY KEY AUTOINCREMENT, note, length AS (length(note)),
        user_id REFERENCES users ON DELETE CASCADE);
    CREATE TABLE tags (name PRIMARY KEY, count) WITHOUT ROWID;
    CREATE VIEW totals (email, count) AS
        SELECT email, count(*) FROM users JOIN orders ON user_id = users.id GROUP BY 1;
    CREATE TRIGGER count_orders AFTER INSERT ON orders
        BEGIN INSERT INTO tags VALUES ('orders', 1) ON CONFLICT DO UPDATE SET count = count + 1; END;
    CREATE VIRTUAL TABLE places USING rtree (id, low, high, +name);
    CREATE VIRTUAL TABLE documents USING fts5 (title, body);
    CREATE VIRTUAL TABLE pages USING fts4 (body);
    CREATE VIRTUAL TABLE letters USING fts3 (body);
    INSERT INTO letters VALUES ('first');
    INSERT INTO letters VALUES ('second');
    CREATE VIEW place_names AS SELECT id, name FROM places;
    CREATE TABLE posts (body);
    CREATE TRIGGER index_posts AFTER INSERT ON posts
        BEGIN INSERT INTO documents VALUES ('post', new.body); END;
    WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 8)
    INSERT INTO users SELECT id, '555', 'user' || id, 100 FROM ids;
    INSERT INTO orders (user_id, note) SELECT id, printf('%.*c', id * 150, 'x') FROM users;
    INSERT INTO places SELECT id, id, id + 1, email FROM users;
    INSERT INTO pages SELECT email FROM users;
    INSERT INTO documents VALUES ('word', 'other'), ('other', 'word'), ('a', 'b'), ('c', 'd'), ('e', 'f');
    INSERT INTO documents (documents, rank) VALUES ('rank', 'bm25(1, 100)'), ('secure-delete', 1);
    ANALYZE;";

/// After a fault in one of these, the connection is still reused.
pub const PLAIN_STATEMENTS: &[&str] = &[
    "SELECT * FROM users WHERE email = 'user3'",
    "SELECT * FROM totals",
    "SELECT note FROM orders ORDER BY length DESC LIMIT 2",
    "INSERT INTO orders (user_id, note) VALUES (2, zeroblob(3000)) RETURNING id",
    "UPDATE users SET email = upper(email), balance = balance + 1",
    "DELETE FROM users WHERE id > 5",
    "BEGIN; UPDATE users SET balance = 0; SAVEPOINT a; DELETE FROM orders; ROLLBACK TO a; COMMIT",
    "BEGIN IMMEDIATE; DELETE FROM tags; ROLLBACK",
];

pub const OTHER_STATEMENTS: &[&str] = &[
    "SELECT * FROM places WHERE id = 7",
    "SELECT * FROM place_names",
    "SELECT rtreecheck('places')",
    "INSERT INTO places VALUES (20, 1, 2, 'new')",
    "SELECT rowid FROM documents ('word') ORDER BY rank",
    "DELETE FROM documents WHERE rowid = 3",
    "INSERT INTO posts VALUES ('text')",
    "SELECT rowid FROM pages WHERE pages MATCH 'user2'",
    "UPDATE pages SET body = 'changed' WHERE rowid = 2",
    "INSERT INTO letters (letters) VALUES ('automerge=2')",
    "INSERT INTO letters (letters) VALUES ('merge=8,2')",
    "INSERT INTO letters (letters) VALUES ('optimize'), ('rebuild'), ('integrity-check')",
    "BEGIN; INSERT INTO letters (letters) VALUES ('automerge=2'); ROLLBACK",
    "SELECT value FROM json_each('[1, 2]')",
    "SELECT count(*) FROM dbstat WHERE name = 'tags'",
    "EXPLAIN QUERY PLAN DROP TABLE IF EXISTS places",
    "PRAGMA table_info(places)",
    "PRAGMA user_version = 7",
    "PRAGMA foreign_keys = OFF",
    "CREATE TABLE copies AS SELECT * FROM users",
    "CREATE UNIQUE INDEX users_by_id ON users (id, balance)",
    "CREATE VIRTUAL TABLE boxes USING rtree (id, low, high, +name)",
    "ALTER TABLE users DROP COLUMN fax",
    "ALTER TABLE users ADD COLUMN age DEFAULT 5 CHECK (age > 0)",
    "ALTER TABLE users RENAME COLUMN fax TO phone",
    "ALTER TABLE tags ALTER COLUMN count TO count TEXT",
    "DROP TABLE orders",
    "DROP TABLE pages",
    "REINDEX users",
    "ANALYZE users",
    "VACUUM",
    "BEGIN; CREATE TABLE undone (id); DROP INDEX users_by_email; ROLLBACK",
    "BEGIN; INSERT INTO posts VALUES ('a'); SAVEPOINT a; DELETE FROM places; ROLLBACK TO a; COMMIT",
];

/// Reads and writes whose results, or pages, show each kind of damage.
pub const PROBES: &[&str] = &[
    "SELECT * FROM users",
    "SELECT * FROM totals",
    "SELECT * FROM places WHERE id = 7",
    "SELECT rowid FROM documents ('word OR text OR pending') ORDER BY rank",
    "SELECT rowid FROM pages WHERE pages MATCH 'user2'",
    "EXPLAIN QUERY PLAN SELECT * FROM users, orders WHERE email > 'a' AND note = email",
    "SELECT * FROM undone",
    "UPDATE users SET email = 'changed' WHERE id = 1",
    "INSERT INTO orders (user_id, note) VALUES (99, 'orphan')",
    "DELETE FROM places WHERE id = 7",
    "DELETE FROM documents WHERE rowid = 1",
    "INSERT INTO tags VALUES ('probe', 1) RETURNING *",
    "SELECT * FROM letters_stat",
];
