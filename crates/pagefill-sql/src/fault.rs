//! Records each failure that the server gives SQLite, at the place that gives it.
//!
//! A result code is no evidence that none occurred: SQLite ignores the failure of some nested
//! statements. The allocator and the temporary files do not know their connection, so the record is
//! the thread's.

use std::cell::Cell;

use pagefill_hrana::Error;

/// In order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Allocation,
    Interrupt,
    /// Any call on a file, other than a read, has failed.
    Write,
    /// A read has failed, or run-ahead has answered it with a placeholder.
    Read,
}

impl Fault {
    const ALL: [Self; 4] = [Self::Allocation, Self::Interrupt, Self::Write, Self::Read];

    /// Returns the kind of fault for which SQLite reports `error`, and undoes its statement.
    pub(crate) fn from_error(error: &Error) -> Option<Self> {
        match error.code.as_str() {
            "SQLITE_FULL" => Some(Self::Write),
            code => (Self::ALL.into_iter()).find(|fault| fault.get_description().0 == code),
        }
    }

    pub(crate) fn create_error(self) -> Error {
        let (code, message) = self.get_description();
        Error::new(code, message)
    }

    /// Returns SQLite's result code and message.
    fn get_description(self) -> (&'static str, &'static str) {
        match self {
            Self::Allocation => ("SQLITE_NOMEM", "out of memory"),
            Self::Interrupt => ("SQLITE_INTERRUPT", "interrupted"),
            Self::Write | Self::Read => ("SQLITE_IOERR", "disk I/O error"),
        }
    }
}

thread_local! {
    static WORST_FAULT: Cell<Option<Fault>> = const { Cell::new(None) };
}

/// Must be called by whatever fails a call of SQLite's on this thread.
pub fn record_fault(fault: Fault) {
    WORST_FAULT.set(get_fault().max(Some(fault)));
}

/// Returns the most severe fault since the last [`take_fault`].
pub(crate) fn get_fault() -> Option<Fault> {
    WORST_FAULT.get()
}

pub(crate) fn take_fault() -> Option<Fault> {
    WORST_FAULT.take()
}

/// Separates the faults of one connection from the thread's earlier ones, until it is dropped.
/// Run-ahead uses its connection inside a read of another.
pub struct FaultScope {
    outer_fault: Option<Fault>,
}

impl FaultScope {
    pub fn enter() -> Self {
        Self {
            outer_fault: take_fault(),
        }
    }
}

impl Drop for FaultScope {
    fn drop(&mut self) {
        WORST_FAULT.set(self.outer_fault);
    }
}
