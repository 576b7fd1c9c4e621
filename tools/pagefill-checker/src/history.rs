//! What one client sent and received in a transaction.

use std::fmt::{Arguments, Debug};

use crate::{StateSet, Violation, ViolationKind};

/// A reading of the one clock or counter that orders a history's events.
pub type Time = u64;

/// The answer to a query that ran before its transaction's writes.
#[derive(Clone, Debug)]
pub struct Read {
    pub completed_at: Time,
    /// The states in which the query has that answer. The caller reports an answer that has none.
    pub states: StateSet,
}

/// What a client learned about its commit.
#[derive(Clone, Debug)]
pub enum Outcome {
    Acknowledged {
        completed_at: Time,
        /// The sequence number of each write, if the response has them.
        sequences: Option<Vec<usize>>,
    },
    /// Definitely not committed.
    Refused,
    /// A transaction that begins after `settled_from` must see the writes, unless they are never
    /// applied. Without that time, as after a client's own timeout, they may be applied at any time.
    Unknown { settled_from: Option<Time> },
}

/// A transaction whose writes are identified by values of `W`.
#[derive(Clone)]
pub struct Transaction<'a, W> {
    /// The caller's own record, for the evidence of a violation.
    pub description: &'a dyn Debug,
    pub invoked_at: Time,
    /// Whether it reads the backup, as a restore or a fork does. That settles no write.
    pub is_backup_read: bool,
    pub reads: Vec<Read>,
    pub writes: Vec<W>,
    pub outcome: Outcome,
}

impl<W> Transaction<'_, W> {
    pub(crate) fn report(&self, kind: ViolationKind, detail: Arguments) -> Violation {
        let evidence = format!("{detail}: {:?}", self.description);
        Violation { kind, evidence }
    }
}
