//! The ways in which a history can be wrong.

/// The promise that a history breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViolationKind {
    LostWrite,
    DuplicateWrite,
    RefusedWriteApplied,
    UnsentWriteApplied,
    /// A transaction's writes are applied in part, or not consecutively.
    TornTransaction,
    /// A write is at another position than the one that its acknowledgement named.
    WrongSequence,
    /// A transaction's reads and writes do not start from one state.
    BrokenIsolation,
    /// A read saw a write that is not in the final order at that position.
    UncommittedRead,
    /// A read returned rows that differ from the state that it claims to have seen.
    WrongRows,
    /// An operation is ordered before one that completed before it was invoked.
    RealTimeOrder,
    /// A write with an unknown outcome was applied, although a later read did not show it.
    UnsettledWrite,
    CorruptionError,
    /// Neither the workload nor a fault explains an error.
    UnexplainedError,
    /// A write was acknowledged while its tenant was deleted, or outlived its tenant's deletion.
    DeletionIgnored,
    /// A tenant's creation or deletion took effect although its error said otherwise.
    RefusedLifecycleChangeApplied,
}

/// One broken promise with its evidence.
#[derive(Clone, Debug)]
pub struct Violation {
    pub kind: ViolationKind,
    pub evidence: String,
}
