//! Physical designs of one logical model: customers, their orders, and the orders' items.

use std::ops::Range;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use super::{change_feed, held_out, orm};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Schema {
    /// Dense rowids and 4 KiB pages.
    Orders,
    /// Random text primary keys on rowid tables.
    TextKeys,
    /// WITHOUT ROWID tables clustered on random text keys.
    WithoutRowid,
    /// Bodies of 2 to 40 kB in overflow chains.
    Overflow,
    /// Lookups and lists go through an FTS5 index that triggers maintain.
    Fts5,
    /// Random 63-bit rowids.
    SparseRowids,
    /// 1 KiB pages, so trees are deep and some rows overflow.
    SmallPages,
    /// 32 KiB pages.
    LargePages,
    /// WITHOUT ROWID rows of up to 2.5 kB: 8 KiB pages, pointer maps, blob keys, descending indexes.
    WideRows,
    /// UTF-16, 16 KiB pages, expression and partial indexes, and triggers that write two tables.
    Orm,
    /// UUID keys, 2 KiB pages, full auto-vacuum, and triggers that keep revisions and a change feed.
    ChangeFeed,
    /// Never tune against this one.
    HeldOut,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum KeyType {
    DenseInteger,
    SparseInteger,
    Text,
    Blob,
    TimeOrderedText,
    Uuid,
    TimeOrderedInteger,
}

const FULL_TEXT_SQL: &str = "
    CREATE VIRTUAL TABLE search USING fts5(
        reference, customer_id, title, content='', contentless_delete=1);
    CREATE TRIGGER orders_insert AFTER INSERT ON orders BEGIN
        INSERT INTO search(rowid, reference, customer_id, title)
        VALUES (new.id, new.reference, new.customer_id, substr(new.body, 1, 200));
    END;
    CREATE TRIGGER orders_update AFTER UPDATE ON orders BEGIN
        UPDATE search SET reference = new.reference, customer_id = new.customer_id,
            title = substr(new.body, 1, 200) WHERE rowid = new.id;
    END;
    CREATE TRIGGER orders_delete AFTER DELETE ON orders BEGIN
        DELETE FROM search WHERE rowid = old.id;
    END;";

impl Schema {
    pub fn page_size(self) -> u64 {
        match self {
            Self::SmallPages => 1024,
            Self::LargePages => 32768,
            Self::WideRows => 8192,
            Self::Orm => orm::PAGE_SIZE,
            Self::ChangeFeed => change_feed::PAGE_SIZE,
            _ => 4096,
        }
    }

    pub(super) fn key_type(self) -> KeyType {
        match self {
            Self::TextKeys | Self::WithoutRowid => KeyType::Text,
            Self::SparseRowids => KeyType::SparseInteger,
            Self::WideRows => KeyType::Blob,
            Self::Orm => KeyType::TimeOrderedText,
            Self::ChangeFeed => KeyType::Uuid,
            Self::HeldOut => KeyType::TimeOrderedInteger,
            _ => KeyType::DenseInteger,
        }
    }

    pub(super) fn body_length_range(self) -> Range<u64> {
        match self {
            Self::Overflow => 2_000..40_000,
            Self::WithoutRowid => 50..500,
            Self::WideRows => 20..2_500,
            Self::Orm => orm::BODY_LENGTH_RANGE,
            Self::ChangeFeed => change_feed::BODY_LENGTH_RANGE,
            Self::HeldOut => held_out::BODY_LENGTH_RANGE,
            _ => 200..1_000,
        }
    }

    /// Returns the condition on `orders` that selects rows whose `column` equals `?1`.
    pub fn format_lookup_condition(self, column: &str) -> String {
        match self {
            Self::Fts5 => {
                format!("id IN (SELECT rowid FROM search WHERE search MATCH '{column}:' || ?1)")
            }
            Self::Orm => orm::format_lookup_condition(column),
            Self::ChangeFeed => change_feed::format_lookup_condition(column),
            Self::HeldOut => held_out::format_lookup_condition(column),
            _ => format!("{column} = ?1"),
        }
    }

    pub(super) fn format_creation_sql(self) -> String {
        let page_size = self.page_size();
        let key_type = match self.key_type() {
            KeyType::DenseInteger | KeyType::SparseInteger => "INTEGER",
            KeyType::Text => "TEXT",
            KeyType::Blob => "BLOB",
            KeyType::TimeOrderedText => return orm::format_creation_sql(),
            KeyType::TimeOrderedInteger => return held_out::format_creation_sql(page_size),
            KeyType::Uuid => return change_feed::format_creation_sql(),
        };
        let (auto_vacuum, direction) = match self {
            Self::WideRows => ("INCREMENTAL", "DESC"),
            _ => ("NONE", "ASC"),
        };
        let table_options = match self {
            Self::WithoutRowid | Self::WideRows => "WITHOUT ROWID",
            _ => "",
        };
        let full_text_sql = if self == Self::Fts5 {
            FULL_TEXT_SQL
        } else {
            ""
        };
        format!(
            "PRAGMA page_size = {page_size};
            PRAGMA auto_vacuum = {auto_vacuum};
            CREATE TABLE customers (id INTEGER PRIMARY KEY, profile TEXT NOT NULL);
            CREATE TABLE orders (
                id {key_type} PRIMARY KEY, ordinal INTEGER NOT NULL, version INTEGER NOT NULL,
                reference TEXT NOT NULL, customer_id INTEGER NOT NULL, amount INTEGER NOT NULL,
                updated_at INTEGER NOT NULL, body TEXT NOT NULL) {table_options};
            CREATE UNIQUE INDEX orders_by_reference ON orders (reference {direction});
            CREATE INDEX orders_by_customer ON orders (customer_id, updated_at {direction});
            CREATE INDEX orders_by_amount ON orders (amount);
            CREATE INDEX orders_by_update_time ON orders (updated_at {direction});
            CREATE TABLE items (
                order_id {key_type} NOT NULL, position INTEGER NOT NULL, note TEXT NOT NULL,
                PRIMARY KEY (order_id, position)) {table_options};
            {full_text_sql}"
        )
    }
}
