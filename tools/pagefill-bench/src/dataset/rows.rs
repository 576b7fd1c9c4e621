//! Row contents as pure functions of seed, ordinal and version.
//!
//! An order's ordinal is its position in insertion order. Order `ordinal` belongs to customer
//! `ordinal % customer_count`, so a customer's orders are spread over the whole table.

use pagefill_testkit::{Statement, Value};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::schema::KeyType;
use super::{Schema, change_feed, held_out, orm};

pub const ORDERS_PER_CUSTOMER: u64 = 20;
pub const ITEMS_PER_ORDER: u64 = 3;
/// Two of each customer's orders are deleted some time after their insertion.
pub(super) const INSERTS_PER_CUSTOMER: u64 = ORDERS_PER_CUSTOMER + 2;
/// The columns of [`Dataset::build_order`].
pub const ORDER_COLUMNS: &str =
    "id, ordinal, version, reference, customer_id, amount, updated_at, body";
/// Sixteen equally likely symbols carry four bits a byte, so text compresses about 2x.
const ALPHABET: &[u8; 16] = b" etaoinshrdlucmf";

/// Separates the hash inputs of unrelated properties.
#[derive(Clone, Copy)]
pub(super) enum Property {
    Key,
    Reference,
    CustomerId,
    Amount,
    BodyLength,
    Body,
    Note,
    Profile,
    Deletion,
    UpdateCount,
    BackupAging,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Dataset {
    pub schema: Schema,
    pub seed: u64,
    pub customer_count: u64,
    /// About this many orders got one more update through a server, after the import.
    pub aged_order_count: u64,
}

impl Dataset {
    pub(super) fn hash(&self, property: Property, ordinal: u64, version: u64) -> u64 {
        let input = (u128::from(ordinal) << 64 | u128::from(version)).to_le_bytes();
        xxh3_64_with_seed(&input, self.seed << 8 | property as u64)
    }

    /// Returns the number of orders ever inserted.
    pub fn ordinal_count(&self) -> u64 {
        self.customer_count * INSERTS_PER_CUSTOMER
    }

    pub fn is_live(&self, ordinal: u64) -> bool {
        let offset = self.hash(Property::Deletion, ordinal % self.customer_count, 0) >> 1;
        !(ordinal / self.customer_count + offset).is_multiple_of(INSERTS_PER_CUSTOMER / 2)
    }

    pub fn list_live_ordinals(&self) -> impl Iterator<Item = u64> {
        (0..self.ordinal_count()).filter(|&ordinal| self.is_live(ordinal))
    }

    /// Maps any `number` to the ordinal of an order that exists, uniformly.
    pub fn select_live_ordinal(&self, number: u64) -> u64 {
        let mut ordinals = self.list_customer_ordinals(number);
        let index = number / self.customer_count % ORDERS_PER_CUSTOMER;
        let ordinal = ordinals.nth(index as usize);
        ordinal.expect("each customer has ORDERS_PER_CUSTOMER live orders")
    }

    /// Lists, in ascending order, the live orders of the customer who owns `ordinal`.
    pub fn list_customer_ordinals(&self, ordinal: u64) -> impl Iterator<Item = u64> {
        (ordinal % self.customer_count..self.ordinal_count())
            .step_by(self.customer_count as usize)
            .filter(|&ordinal| self.is_live(ordinal))
    }

    /// Returns the version of an order in the generated file.
    pub(super) fn get_generated_version(&self, ordinal: u64) -> u64 {
        match self.hash(Property::UpdateCount, ordinal, 0) % 20 {
            0 => 2,
            1..=4 => 1,
            _ => 0,
        }
    }

    pub fn is_aged(&self, ordinal: u64) -> bool {
        self.hash(Property::BackupAging, ordinal, 0) % self.ordinal_count() < self.aged_order_count
    }

    /// Returns the version of an order before any benchmark traffic.
    pub fn get_initial_version(&self, ordinal: u64) -> u64 {
        self.get_generated_version(ordinal) + u64::from(self.is_aged(ordinal))
    }

    /// Returns a number that sorts like the order's primary key.
    pub fn get_key_rank(&self, ordinal: u64) -> u64 {
        match self.schema.key_type() {
            KeyType::DenseInteger | KeyType::TimeOrderedText => ordinal + 1,
            KeyType::TimeOrderedInteger => {
                held_out::compute_key(ordinal, self.hash(Property::Key, ordinal, 0))
            }
            _ => self.hash(Property::Key, ordinal, 0) >> 1,
        }
    }

    pub fn get_key(&self, ordinal: u64) -> Value {
        let rank = self.get_key_rank(ordinal);
        let wide_key = || u128::from(rank) << 64 | u128::from(self.hash(Property::Key, ordinal, 1));
        match self.schema.key_type() {
            KeyType::DenseInteger | KeyType::SparseInteger | KeyType::TimeOrderedInteger => {
                to_integer(rank)
            }
            KeyType::Text => format!("{:032x}", wide_key()).into(),
            KeyType::Blob => wide_key().to_be_bytes().to_vec().into(),
            KeyType::TimeOrderedText => orm::format_key(ordinal, wide_key() as u64).into(),
            KeyType::Uuid => change_feed::format_key(wide_key()).into(),
        }
    }

    pub fn get_reference(&self, ordinal: u64) -> Value {
        format!("{:016x}", self.hash(Property::Reference, ordinal, 0)).into()
    }

    /// Returns a unique id with random high bits, so that index insertions are scattered.
    pub fn get_customer_id(&self, ordinal: u64) -> Value {
        let customer = ordinal % self.customer_count;
        to_integer(self.hash(Property::CustomerId, customer, 0) >> 45 << 28 | customer)
    }

    pub fn get_amount(&self, ordinal: u64, version: u64) -> u64 {
        self.hash(Property::Amount, ordinal, 0) % 1_000_000_000 + version % 101
    }

    pub fn build_body(&self, ordinal: u64, version: u64) -> String {
        let range = self.schema.body_length_range();
        let excess = self.hash(Property::BodyLength, ordinal, version) % (range.end - range.start);
        build_text(
            self.hash(Property::Body, ordinal, version),
            range.start + excess,
        )
    }

    /// Returns the values of [`ORDER_COLUMNS`].
    pub fn build_order(&self, ordinal: u64, version: u64) -> Vec<Value> {
        vec![
            self.get_key(ordinal),
            to_integer(ordinal),
            to_integer(version),
            self.get_reference(ordinal),
            self.get_customer_id(ordinal),
            to_integer(self.get_amount(ordinal, version)),
            to_integer(ordinal + version * 1_000),
            self.build_body(ordinal, version).into(),
        ]
    }

    /// Returns `position` and `note` of an item.
    pub fn build_item(&self, ordinal: u64, position: u64) -> [Value; 2] {
        let note = build_text(self.hash(Property::Note, ordinal, position), 80);
        [to_integer(position), note.into()]
    }

    /// Returns `id` and `profile` of the customer who owns `ordinal`.
    pub fn build_customer(&self, ordinal: u64) -> Vec<Value> {
        let seed = self.hash(Property::Profile, ordinal % self.customer_count, 0);
        vec![self.get_customer_id(ordinal), build_text(seed, 300).into()]
    }

    /// Builds an update of one row and three indexes. It does not replace a newer version.
    pub fn build_update(&self, ordinal: u64, version: u64) -> Statement {
        Statement::new(
            "UPDATE orders SET version = ?3, amount = ?6, updated_at = ?7, body = ?8 \
             WHERE id = ?1 AND version < ?3",
            self.build_order(ordinal, version),
        )
    }
}

fn to_integer(value: u64) -> Value {
    Value::Integer(value as i64)
}

/// Expands `seed` with SplitMix64, which no dependency upgrade can change under cached files.
pub fn build_text(seed: u64, length: u64) -> String {
    let mut text = vec![0; length.next_multiple_of(16) as usize];
    let mut state = seed;
    for chunk in text.chunks_exact_mut(16) {
        state = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mut bits = (state ^ state >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^= bits >> 31;
        for (index, byte) in chunk.iter_mut().enumerate() {
            *byte = ALPHABET[(bits >> (index * 4) & 15) as usize];
        }
    }
    text.truncate(length as usize);
    String::from_utf8(text).expect("ALPHABET is ASCII")
}
