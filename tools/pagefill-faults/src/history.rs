//! What the clients of one tenant sent and received. Times count from the start of the recording,
//! on the one monotonic clock of the recording process.

use std::{fmt, ops::Range, time::Duration};

use pagefill_testkit::HranaError;
use serde::{Deserialize, Serialize};

use crate::schema::AccessPath;

/// One row appended to `event`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Write {
    /// Positive, and unique in the history.
    pub id: i64,
    pub key: i64,
}

/// One row of `register` as a client received it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Register {
    pub key: i64,
    pub value: i64,
    pub payload_hash: u64,
}

/// The answer to one `SELECT`, which ran before its transaction's writes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub access_path: AccessPath,
    pub range: Range<i64>,
    pub completed_at: Duration,
    /// The number of events that the statement saw and the id of the newest (or 0), if it read them.
    pub newest_event: Option<(usize, i64)>,
    pub registers: Vec<Register>,
}

/// What a client learned about its transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Committed, with the `sequence` that the server returned for each write.
    Acknowledged { sequences: Vec<usize> },
    /// Definitely not committed: a definite error, a rollback, or no `COMMIT` sent.
    Refused { error: String },
    /// The transaction may commit: until the next read if it got `OUTCOME_UNKNOWN`, and at any later
    /// time after a transport error, as a paused server may still have the request.
    Unknown { error: String, has_response: bool },
}

impl Outcome {
    pub fn get_error(&self) -> Option<&str> {
        match self {
            Self::Acknowledged { .. } => None,
            Self::Refused { error } | Self::Unknown { error, .. } => Some(error),
        }
    }

    /// Classifies the error of a request. `may_commit` is whether its success would have been a commit.
    pub fn from_error(error: &HranaError, may_commit: bool) -> Self {
        let has_response = !matches!(error, HranaError::Transport(_));
        match (may_commit && error.is_outcome_unknown(), error.to_string()) {
            (true, error) => Self::Unknown {
                error,
                has_response,
            },
            (false, error) => Self::Refused { error },
        }
    }
}

/// One transaction.
#[derive(Clone, Serialize, Deserialize)]
pub struct Operation {
    /// The kind of request and the server, for diagnosis only.
    pub description: String,
    pub invoked_at: Duration,
    pub completed_at: Duration,
    /// Whether it is a restore from the bucket.
    pub is_backup_read: bool,
    pub reads: Vec<Read>,
    pub writes: Vec<Write>,
    pub outcome: Outcome,
}

/// It omits the reads, which can have thousands of rows.
impl fmt::Debug for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "[{}, {:?} to {:?}, {:?}, {:?}]",
            self.description, self.invoked_at, self.completed_at, self.writes, self.outcome
        )
    }
}

/// Everything that the checker needs for one tenant.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// The number of preloaded registers.
    pub row_count: i64,
    pub operations: Vec<Operation>,
    /// The `event` table in order, read after every operation completed.
    pub final_events: Vec<Write>,
}
