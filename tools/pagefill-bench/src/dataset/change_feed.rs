//! The `change-feed` schema.
//!
//! It resembles the database of an application that synchronizes with its clients: UUID keys,
//! indexes that lead with a constant workspace column, 2 KiB pages on which most bodies overflow,
//! full auto-vacuum, and triggers that keep each row's revisions and a change feed.

use std::ops::Range;

pub(super) const PAGE_SIZE: u64 = 2_048;
pub(super) const BODY_LENGTH_RANGE: Range<u64> = 100..5_000;

const SCHEMA_SQL: &str = "
    CREATE TABLE customers (id INTEGER PRIMARY KEY, profile TEXT NOT NULL) WITHOUT ROWID;
    CREATE TABLE orders (
        id TEXT NOT NULL UNIQUE, ordinal INTEGER NOT NULL, version INTEGER NOT NULL,
        reference TEXT NOT NULL COLLATE NOCASE, customer_id INTEGER NOT NULL,
        amount INTEGER NOT NULL, updated_at INTEGER NOT NULL, body TEXT NOT NULL,
        workspace TEXT AS (iif(ordinal < 0, 'sandbox', 'production')) VIRTUAL);
    CREATE UNIQUE INDEX orders_by_reference ON orders (workspace, reference);
    CREATE INDEX orders_by_customer ON orders (workspace, customer_id, amount DESC);
    CREATE INDEX orders_by_amount ON orders (amount);
    CREATE TABLE items (
        order_id TEXT NOT NULL, position INTEGER NOT NULL, note TEXT NOT NULL,
        PRIMARY KEY (order_id, position DESC)) WITHOUT ROWID;
    CREATE TABLE revisions (
        order_id TEXT NOT NULL, version INTEGER NOT NULL, summary TEXT NOT NULL,
        PRIMARY KEY (order_id, version)) WITHOUT ROWID;
    CREATE TABLE change_feed (sequence INTEGER PRIMARY KEY, order_id TEXT NOT NULL UNIQUE);
    CREATE TRIGGER orders_insert AFTER INSERT ON orders BEGIN
        INSERT INTO change_feed (order_id) VALUES (new.id);
    END;
    CREATE TRIGGER orders_update AFTER UPDATE ON orders BEGIN
        INSERT INTO revisions VALUES (old.id, old.version, substr(old.body, 1, 120));
        DELETE FROM change_feed WHERE order_id = new.id;
        INSERT INTO change_feed (order_id) VALUES (new.id);
    END;
    CREATE TRIGGER orders_delete AFTER DELETE ON orders BEGIN
        DELETE FROM revisions WHERE order_id = old.id;
    END;";

pub(super) fn format_creation_sql() -> String {
    format!("PRAGMA page_size = {PAGE_SIZE}; PRAGMA auto_vacuum = FULL; {SCHEMA_SQL}")
}

pub(super) fn format_lookup_condition(column: &str) -> String {
    format!("workspace = 'production' AND {column} = ?1")
}

/// Formats `bits` as a UUID, which sorts like `bits`.
pub(super) fn format_key(bits: u128) -> String {
    let mut key = format!("{bits:032x}");
    for offset in [8, 13, 18, 23] {
        key.insert(offset, '-');
    }
    key
}
