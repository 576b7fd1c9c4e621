//! Stops a statement in its reads, which no progress callback interrupts: a wait for a missing page,
//! and an instruction that reads a whole tree, as that of `DROP TABLE` or `count(*)` does.

use std::{pin::pin, time::Duration};

use pagefill_sql::Pacer;
use pagefill_storage::block_on;
use tokio::time::timeout;

use crate::FileError;

/// About a millisecond of reads of local pages.
pub(crate) const READS_PER_STOP_CHECK: u64 = 512;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub(crate) struct StopCheck<'a> {
    pub pacer: Option<&'a dyn Pacer>,
    pub is_overdue: &'a dyn Fn() -> bool,
}

/// Returns the error of a request that `pacer` has stopped.
pub(crate) fn report_stop(pacer: Option<&dyn Pacer>) -> FileError {
    match pacer.filter(|pacer| pacer.is_cancelled()) {
        Some(pacer) => FileError::Cancelled(pacer.get_cancellation_cause()),
        None => FileError::Aborted,
    }
}

impl StopCheck<'_> {
    /// Fails if the request is cancelled, abandoned or past its deadline, or the statement is overdue.
    pub fn check_statement(self) -> Result<(), FileError> {
        if self.pacer.is_some_and(Pacer::is_stopped) {
            return Err(report_stop(self.pacer));
        }
        match (self.is_overdue)() {
            true => Err(FileError::ReadOverdue),
            false => Ok(()),
        }
    }

    /// Waits for `future`, and drops it once `check_statement` fails.
    pub fn block_on<T>(self, future: impl Future<Output = T>) -> Result<T, FileError> {
        block_on(async {
            let mut future = pin!(future);
            loop {
                self.check_statement()?;
                if let Ok(output) = timeout(POLL_INTERVAL, &mut future).await {
                    return Ok(output);
                }
            }
        })
    }
}
