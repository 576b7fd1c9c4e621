//! The `orm` schema.
//!
//! It resembles a database that an ORM has migrated for years: UTF-16 text, time-ordered text
//! keys, generated columns, expression and partial indexes, an audit log and running totals that
//! triggers maintain, and a schema of many pages.

use std::ops::Range;

pub(super) const PAGE_SIZE: u64 = 16_384;
pub(super) const BODY_LENGTH_RANGE: Range<u64> = 40..700;
const FIRST_KEY_TIME_MS: u64 = 1_600_000_000_000;
const SMALL_TABLE_COUNT: usize = 60;

const CORE_SQL: &str = "
    CREATE TABLE customers (id INTEGER NOT NULL, profile TEXT NOT NULL) STRICT;
    CREATE UNIQUE INDEX customers_by_id ON customers (id);
    CREATE TABLE orders (
        id TEXT PRIMARY KEY, ordinal INTEGER NOT NULL, version INTEGER NOT NULL,
        reference TEXT NOT NULL, customer_id INTEGER NOT NULL,
        amount INTEGER NOT NULL CHECK (amount >= 0), updated_at INTEGER NOT NULL,
        body TEXT NOT NULL,
        title TEXT AS (substr(body, 1, 24)) STORED,
        status TEXT AS (iif(ordinal < 0, 'draft', 'placed')) VIRTUAL) STRICT;
    CREATE UNIQUE INDEX orders_by_reference ON orders (upper(reference));
    CREATE INDEX orders_by_customer ON orders (customer_id, id DESC) WHERE status = 'placed';
    CREATE INDEX orders_by_amount ON orders (amount, status);
    CREATE INDEX large_orders_by_title ON orders (title COLLATE NOCASE) WHERE amount > 750000000;
    CREATE TABLE items (
        order_id TEXT NOT NULL REFERENCES orders (id) ON DELETE CASCADE,
        position INTEGER NOT NULL, note TEXT NOT NULL, UNIQUE (order_id, position)) STRICT;
    CREATE TABLE customer_totals (
        customer_id INTEGER PRIMARY KEY, total INTEGER NOT NULL) STRICT, WITHOUT ROWID;
    CREATE TABLE audit_log (
        id INTEGER PRIMARY KEY AUTOINCREMENT, order_id TEXT NOT NULL, change TEXT NOT NULL) STRICT;
    CREATE INDEX audit_log_by_order ON audit_log (order_id);
    CREATE TRIGGER orders_insert AFTER INSERT ON orders BEGIN
        INSERT INTO customer_totals VALUES (new.customer_id, new.amount)
        ON CONFLICT DO UPDATE SET total = total + new.amount;
    END;
    CREATE TRIGGER orders_update AFTER UPDATE ON orders BEGIN
        UPDATE customer_totals SET total = total + new.amount - old.amount
        WHERE customer_id = new.customer_id;
        INSERT INTO audit_log (order_id, change)
        VALUES (new.id, json_object('amount', old.amount, 'title', old.title));
    END;
    CREATE TRIGGER orders_delete AFTER DELETE ON orders BEGIN
        UPDATE customer_totals SET total = total - old.amount WHERE customer_id = old.customer_id;
    END;";

pub(super) fn format_creation_sql() -> String {
    let format_small_table = |index| {
        format!(
            "CREATE TABLE lookup_{index} (
                id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT NOT NULL UNIQUE COLLATE NOCASE,
                settings TEXT NOT NULL DEFAULT '{{}}' CHECK (json_valid(settings)));
            INSERT INTO lookup_{index} (name) VALUES ('default');"
        )
    };
    let small_tables: String = (0..SMALL_TABLE_COUNT).map(format_small_table).collect();
    format!(
        "PRAGMA page_size = {PAGE_SIZE}; PRAGMA encoding = 'UTF-16le'; {small_tables} {CORE_SQL}"
    )
}

pub(super) fn format_lookup_condition(column: &str) -> String {
    match column {
        "reference" => "upper(reference) = upper(?1)".to_owned(),
        _ => format!("{column} = ?1 AND status = 'placed'"),
    }
}

/// Formats a key that sorts by `ordinal`.
pub(super) fn format_key(ordinal: u64, random_bits: u64) -> String {
    format!(
        "{:012x}-{random_bits:016x}",
        FIRST_KEY_TIME_MS + 731 * ordinal
    )
}
