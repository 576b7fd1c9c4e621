//! Seeded random SQL whose effect is the same on every run of the same SQLite version.

use fastrand::Rng;

use crate::scenario::build_series;

const ROW_COUNT: u32 = 6000;
const WORDS: [&str; 8] = [
    "page",
    "fill",
    "größe",
    "日本語",
    "log",
    "seal",
    "epoch",
    "𝄞clef",
];

/// Returns SQL that creates an aged database with a large table that no random statement reads.
pub fn build_setup() -> String {
    format!(
        "CREATE TABLE item(id INTEGER PRIMARY KEY, tag INTEGER UNIQUE, body BLOB);
         CREATE TABLE pair(name TEXT, rank INTEGER, note TEXT, PRIMARY KEY (name, rank)) WITHOUT ROWID;
         CREATE INDEX pair_by_note ON pair(note COLLATE NOCASE);
         CREATE TABLE audit(id INTEGER PRIMARY KEY AUTOINCREMENT, item_id INTEGER);
         CREATE VIRTUAL TABLE document USING fts5(text);
         CREATE TABLE cold(body BLOB);
         {series} INSERT INTO item SELECT n, n * 7919 % 100003, randomblob(iif(n % 200 = 0, 70000, n % 700)) FROM series;
         {series} INSERT INTO pair SELECT 'name' || (n % 500), n, printf('%.*c', n * 13 % 400, 'é') || n FROM series;
         {series} INSERT INTO document SELECT 'word' || (n % 97) || ' term' || (n * 31 % 1000) || ' fill' FROM series;
         {series} INSERT INTO cold SELECT randomblob(600) FROM series;
         DELETE FROM item WHERE id % 1000 BETWEEN 100 AND 300;
         CREATE TRIGGER record_deletion AFTER DELETE ON item BEGIN INSERT INTO audit(item_id) VALUES (old.id); END;",
        series = build_series(ROW_COUNT)
    )
}

/// Returns the statements of one autocommit statement or one transaction.
pub fn generate_step(rng: &mut Rng) -> Vec<String> {
    match rng.usize(..100) {
        0 => vec!["VACUUM".into()],
        1..5 => vec![format!("PRAGMA incremental_vacuum({})", rng.u32(..300))],
        5..13 => generate_schema_change(rng),
        13..35 => generate_transaction(rng),
        _ => vec![generate_statement(rng)],
    }
}

fn generate_transaction(rng: &mut Rng) -> Vec<String> {
    let mut statements =
        vec![["BEGIN", "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE"][rng.usize(..3)].to_owned()];
    let mut savepoint_count = 0;
    for _ in 0..rng.usize(1..12) {
        statements.push(match rng.usize(..7) {
            0 => {
                savepoint_count += 1;
                format!("SAVEPOINT s{savepoint_count}")
            }
            1 if savepoint_count > 0 => format!("ROLLBACK TO s{savepoint_count}"),
            2 if savepoint_count > 0 => {
                savepoint_count -= 1;
                format!("RELEASE s{}", savepoint_count + 1)
            }
            _ => generate_statement(rng),
        });
    }
    statements.push(
        if rng.usize(..4) == 0 {
            "ROLLBACK"
        } else {
            "COMMIT"
        }
        .into(),
    );
    statements
}

fn generate_schema_change(rng: &mut Rng) -> Vec<String> {
    let (table, column) = (
        format!("extra{}", rng.u8(..3)),
        format!("column{}", rng.u32(..)),
    );
    let create = format!(
        "CREATE TABLE IF NOT EXISTS {table} AS SELECT id, body FROM item WHERE id < {}",
        rng.u32(..800)
    );
    let change = match rng.usize(..4) {
        0 => format!("DROP TABLE {table}"),
        1 => format!("CREATE INDEX {column}_index ON {table}(length(body), id)"),
        2 => format!("ALTER TABLE {table} ADD COLUMN {column} DEFAULT 7"),
        _ => format!("ANALYZE {table}"),
    };
    vec![
        create,
        change,
        "SELECT * FROM sqlite_schema ORDER BY name".into(),
    ]
}

fn generate_statement(rng: &mut Rng) -> String {
    let (id, tag, name) = (
        rng.u32(..ROW_COUNT + 500),
        rng.u32(..100_003),
        format!("'name{}'", rng.u32(..520)),
    );
    let (span, word) = (
        [1, 5, 40, 400][rng.usize(..4)],
        WORDS[rng.usize(..WORDS.len())],
    );
    let size = [0, 20, 900, 5000, 70_000][rng.usize(..5)] + rng.u32(..50);
    let (text, range) = (
        format!("printf('%.*c', {size}, '{word}')"),
        format!("BETWEEN {id} AND {id} + {span}"),
    );
    match rng.usize(..19) {
        0 => format!("SELECT * FROM item WHERE id {range}"),
        1 => format!(
            "SELECT id, length(body) FROM item WHERE tag >= {tag} ORDER BY tag LIMIT {span}"
        ),
        2 => format!("SELECT * FROM item WHERE id < {id} ORDER BY id DESC LIMIT 20"),
        3 => format!(
            "SELECT rank, note, tag FROM pair LEFT JOIN item ON id = rank WHERE name = {name} ORDER BY rank"
        ),
        4 => format!(
            "SELECT rowid, text FROM document WHERE document MATCH 'term{} OR {word}' ORDER BY rowid",
            id % 1000
        ),
        5 => format!("INSERT INTO item VALUES ({id}, {tag}, CAST({text} AS BLOB))"),
        6 => format!(
            "INSERT OR REPLACE INTO item VALUES ({id}, {tag}, {text}) RETURNING id, length(body)"
        ),
        7 => format!(
            "INSERT INTO item(body) VALUES (CAST(printf('%.*c', {}, 'L') AS BLOB))",
            rng.u32(..2_000_000)
        ),
        8 => format!(
            "{} INSERT INTO item(body) SELECT printf('%.*c', n % 900, 'g') FROM series",
            build_series(span * 4)
        ),
        9 => format!("UPDATE item SET body = substr({text}, 1, 3000) WHERE id {range}"),
        // This can violate the unique index after some rows, which rolls back the statement only.
        10 => format!("UPDATE item SET tag = tag + 1 WHERE id {range}"),
        11 => format!("DELETE FROM item WHERE id {range}"),
        12 => format!("DELETE FROM item WHERE id > {ROW_COUNT}"),
        13 => format!(
            "INSERT INTO pair VALUES ({name}, {id}, {text}) ON CONFLICT DO UPDATE SET note = excluded.note"
        ),
        14 => format!("UPDATE pair SET note = '{word}' || rank WHERE name = {name}"),
        15 => format!("DELETE FROM pair WHERE name = {name}"),
        16 => format!(
            "INSERT INTO document VALUES ('{word} term{} ' || substr({text}, 1, 200))",
            id % 1000
        ),
        17 => format!("DELETE FROM document WHERE rowid {range}"),
        _ => format!("INSERT INTO document(document, rank) VALUES ('merge', {span})"),
    }
}
