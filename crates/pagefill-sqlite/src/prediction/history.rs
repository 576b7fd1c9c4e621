//! Remembers which statements a tenant has run, as a repeated one is no new evidence for a rule.
//!
//! Two popular statements that share a value by chance would otherwise look like a certain sequence.

const SLOT_COUNT: usize = 1024;

/// A direct-mapped cache of the high bits of statements' hashes. It is empty until the first insertion.
#[derive(Default)]
pub(super) struct StatementHistory(Vec<u16>);

fn split_hash(statement_hash: u64) -> (usize, u16) {
    let tag = (statement_hash >> 48) as u16;
    (statement_hash as usize % SLOT_COUNT, tag.max(1))
}

impl StatementHistory {
    pub fn contains(&self, statement_hash: u64) -> bool {
        let (index, tag) = split_hash(statement_hash);
        self.0.get(index) == Some(&tag)
    }

    pub fn insert(&mut self, statement_hash: u64) {
        let (index, tag) = split_hash(statement_hash);
        self.0.resize(SLOT_COUNT, 0);
        self.0[index] = tag;
    }
}
