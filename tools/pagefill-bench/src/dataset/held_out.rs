//! The `held-out` schema. Do not read this file, or time the schema, while tuning the product:
//! it estimates performance on a design that nobody has optimized for.
//!
//! It resembles a normalized back-office database: time-ordered 64-bit keys, big-endian UTF-16,
//! lookups through link tables and a view, a covering index, and an R-Tree that triggers maintain.

use std::ops::Range;

pub(super) const BODY_LENGTH_RANGE: Range<u64> = 10..2_400;
/// The low bits of a key are random, as a worker id and a sequence number would be.
const RANDOM_KEY_BIT_COUNT: u32 = 22;

const SCHEMA_SQL: &str = "
    CREATE TABLE customers (id INTEGER PRIMARY KEY, profile TEXT NOT NULL);
    CREATE TABLE orders (
        id INTEGER PRIMARY KEY, ordinal INTEGER NOT NULL, version INTEGER NOT NULL,
        reference TEXT NOT NULL, customer_id INTEGER NOT NULL, amount INTEGER NOT NULL,
        updated_at INTEGER NOT NULL, body TEXT NOT NULL);
    CREATE INDEX orders_by_amount ON orders (amount, version, updated_at, reference);
    CREATE TABLE items (
        order_id INTEGER NOT NULL REFERENCES orders ON DELETE CASCADE,
        position INTEGER NOT NULL, note TEXT NOT NULL);
    CREATE INDEX items_by_order ON items (order_id);
    CREATE TABLE identifiers (
        scheme INTEGER NOT NULL, value TEXT NOT NULL COLLATE RTRIM,
        target INTEGER NOT NULL UNIQUE REFERENCES orders ON DELETE CASCADE,
        PRIMARY KEY (scheme, value)) WITHOUT ROWID;
    CREATE TABLE roles (
        party INTEGER NOT NULL, role TEXT NOT NULL,
        target INTEGER NOT NULL REFERENCES orders ON DELETE CASCADE);
    CREATE INDEX roles_by_party ON roles (party);
    CREATE UNIQUE INDEX roles_by_target ON roles (target, role);
    CREATE VIEW buyers AS SELECT party, target FROM roles WHERE role = 'buyer';
    CREATE VIRTUAL TABLE extents USING rtree(target, min_amount, max_amount, min_time, max_time);
    CREATE TRIGGER orders_insert AFTER INSERT ON orders BEGIN
        INSERT INTO identifiers VALUES (new.ordinal % 3, new.reference, new.id);
        INSERT INTO roles VALUES (new.customer_id, 'buyer', new.id);
        INSERT INTO extents VALUES (new.id, new.amount, new.amount, new.ordinal, new.ordinal + 1);
    END;
    CREATE TRIGGER orders_update AFTER UPDATE OF amount ON orders BEGIN
        UPDATE extents SET min_amount = new.amount, max_amount = new.amount WHERE target = new.id;
    END;
    CREATE TRIGGER orders_delete AFTER DELETE ON orders BEGIN
        DELETE FROM identifiers WHERE target = old.id;
        DELETE FROM roles WHERE target = old.id;
        DELETE FROM extents WHERE target = old.id;
    END;";

pub(super) fn format_creation_sql(page_size: u64) -> String {
    format!("PRAGMA page_size = {page_size}; PRAGMA encoding = 'UTF-16be'; {SCHEMA_SQL}")
}

pub(super) fn format_lookup_condition(column: &str) -> String {
    match column {
        "reference" => {
            "id = (SELECT target FROM identifiers WHERE scheme IN (0, 1, 2) AND value = ?1)"
        }
        _ => "id IN (SELECT target FROM buyers WHERE party = ?1)",
    }
    .to_owned()
}

/// Returns a key that sorts by `ordinal`.
pub(super) fn compute_key(ordinal: u64, random_bits: u64) -> u64 {
    (ordinal + 1) << RANDOM_KEY_BIT_COUNT | random_bits >> (u64::BITS - RANDOM_KEY_BIT_COUNT)
}
