//! Bounds what predictions read from the store, and keeps a statement from being predicted twice.

use std::{collections::HashMap, time::Duration};

use tokio::time::Instant;

/// The bytes of pages that may have been read for statements that no client has sent yet.
const MAX_BALANCE_BYTES: f64 = (1 << 20) as f64;
/// Wrong predictions read this much, before compression. A lost tenant has about 0.7 MB/s.
const REFILL_BYTES_PER_SECOND: f64 = (128 << 10) as f64;
const MAX_STATEMENT_COUNT: usize = 1024;
const MAX_STATEMENT_AGE: Duration = Duration::from_secs(5);

struct Entry {
    created_at: Instant,
    charged_bytes: u64,
    /// A client has sent it, so its pages are needed in any case.
    is_confirmed: bool,
}

pub(super) struct PredictionBudget {
    balance_bytes: f64,
    refilled_at: Instant,
    /// The statements that were predicted or sent lately, by their hashes.
    statements: HashMap<u64, Entry>,
}

impl Default for PredictionBudget {
    fn default() -> Self {
        Self {
            balance_bytes: MAX_BALANCE_BYTES,
            refilled_at: Instant::now(),
            statements: HashMap::new(),
        }
    }
}

impl PredictionBudget {
    fn refill_balance(&mut self, refund_bytes: u64) {
        let now = Instant::now();
        let seconds = (now - std::mem::replace(&mut self.refilled_at, now)).as_secs_f64();
        let byte_count = seconds * REFILL_BYTES_PER_SECOND + refund_bytes as f64;
        self.balance_bytes = (self.balance_bytes + byte_count).min(MAX_BALANCE_BYTES);
    }

    /// Returns false if the statement was predicted or sent lately.
    pub fn add_statement(&mut self, statement_hash: u64) -> bool {
        if self.statements.len() >= MAX_STATEMENT_COUNT {
            let mut times = Vec::from_iter(self.statements.values().map(|entry| entry.created_at));
            let median_time = *times.select_nth_unstable(MAX_STATEMENT_COUNT / 2).1;
            self.statements
                .retain(|_, entry| entry.created_at > median_time);
        }
        let entry = self.statements.get(&statement_hash);
        let is_new = entry.is_none_or(|entry| entry.created_at.elapsed() > MAX_STATEMENT_AGE);
        if is_new {
            let entry = Entry {
                created_at: Instant::now(),
                charged_bytes: 0,
                is_confirmed: false,
            };
            self.statements.insert(statement_hash, entry);
        }
        is_new
    }

    /// Records that a client has sent the statement, and refunds the bytes that were read for it.
    pub fn confirm_statement(&mut self, statement_hash: u64) {
        self.add_statement(statement_hash);
        let refund_bytes = self.statements.get_mut(&statement_hash).map_or(0, |entry| {
            entry.is_confirmed = true;
            std::mem::take(&mut entry.charged_bytes)
        });
        self.refill_balance(refund_bytes);
        metrics::counter!("pagefill_prediction_used_bytes_total").increment(refund_bytes);
    }

    /// Returns whether a prediction may read `byte_count` more bytes.
    pub fn charge_statement(&mut self, statement_hash: u64, byte_count: u64) -> bool {
        self.refill_balance(0);
        match self.statements.get_mut(&statement_hash) {
            Some(entry) if entry.is_confirmed => true,
            Some(entry) if byte_count as f64 <= self.balance_bytes => {
                self.balance_bytes -= byte_count as f64;
                entry.charged_bytes += byte_count;
                metrics::counter!("pagefill_prediction_read_bytes_total").increment(byte_count);
                true
            }
            _ => false,
        }
    }
}
