//! Shows an operator the progress of a schema change or a VACUUM, and lets them cancel it.

use std::sync::{
    Arc, OnceLock, Weak,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use tokio::time::{Duration, Instant, sleep};

use crate::{execution::cancellation::CancellationCause, message::status::SchemaChangeStatus};

const MAX_REPORTED_SQL_BYTES: usize = 1000;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The progress of one request. Its counts begin again with each statement.
#[derive(Default)]
pub(crate) struct RequestProgress {
    /// The latest statement with the timeout of a schema change, and when it began.
    statement: Mutex<Option<(String, Instant)>>,
    pub read_page_count: AtomicU64,
    pub written_page_count: AtomicU64,
    /// The uploaded pages and all pages of the commit, once its upload has begun.
    pub upload: Mutex<Option<(u64, u64)>>,
    pub cancellation: OnceLock<CancellationCause>,
}

impl RequestProgress {
    pub fn has_schema_change(&self) -> bool {
        self.statement.lock().is_some()
    }
}

/// A tenant's running requests that have begun such a statement. Normally only one holds the write lock.
#[derive(Default)]
pub(crate) struct SchemaChanges(Mutex<Vec<Weak<RequestProgress>>>);

impl SchemaChanges {
    /// Reports `progress`, with the statement `sql`, until `end_request`.
    pub fn begin_statement(&self, progress: &Arc<RequestProgress>, sql: &str) {
        let sql = sql[..sql.floor_char_boundary(MAX_REPORTED_SQL_BYTES)].to_owned();
        progress.read_page_count.store(0, Relaxed);
        progress.written_page_count.store(0, Relaxed);
        *progress.upload.lock() = None;
        let previous = progress.statement.lock().replace((sql, Instant::now()));
        if previous.is_none() {
            let mut requests = self.0.lock();
            requests.retain(|request| request.strong_count() > 0);
            requests.push(Arc::downgrade(progress));
        }
    }

    pub fn end_request(&self, progress: &Arc<RequestProgress>) {
        if progress.statement.lock().take().is_some() {
            (self.0.lock()).retain(|request| request.as_ptr() != Arc::as_ptr(progress));
        }
    }

    pub fn is_running(&self) -> bool {
        self.0
            .lock()
            .iter()
            .any(|request| request.strong_count() > 0)
    }

    /// Returns once no schema change is running.
    pub async fn wait_for_end(&self) {
        while self.is_running() {
            sleep(POLL_INTERVAL).await;
        }
    }

    pub fn get_status(&self) -> Option<SchemaChangeStatus> {
        let progress = self.0.lock().iter().find_map(Weak::upgrade)?;
        let (sql, started_at) = progress.statement.lock().clone()?;
        let (uploaded_page_count, upload_page_count) = progress.upload.lock().unzip();
        Some(SchemaChangeStatus {
            sql,
            elapsed_ms: started_at.elapsed().as_millis() as u64,
            read_page_count: progress.read_page_count.load(Relaxed),
            written_page_count: progress.written_page_count.load(Relaxed),
            uploaded_page_count,
            upload_page_count,
        })
    }

    /// Makes the running statement fail, and its request commit nothing more. Returns once that has ended.
    pub async fn cancel_requests(&self) {
        let requests = Vec::from_iter(self.0.lock().iter().filter_map(Weak::upgrade));
        for progress in &requests {
            progress
                .cancellation
                .get_or_init(|| CancellationCause::Operator);
        }
        while (requests.iter()).any(|progress| progress.has_schema_change()) {
            sleep(POLL_INTERVAL).await;
        }
    }
}
