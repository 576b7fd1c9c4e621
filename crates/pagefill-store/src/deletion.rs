//! Deletion, in batches where the store supports them.

use std::sync::atomic::Ordering::Relaxed;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;

use crate::{
    Priority, Store, StoreError,
    attempt::Attempt,
    error::Failure,
    request::{Operation, Request},
};

/// The most keys that S3 accepts in one `DeleteObjects` request.
const BATCH_KEY_COUNT: usize = 1000;
const CONCURRENT_SINGLE_DELETE_COUNT: usize = 32;

impl Store {
    /// Deletes objects, in no particular order. An absent key is no error.
    pub async fn delete(&self, keys: &[String], priority: Priority) -> Result<(), StoreError> {
        for batch in keys.chunks(BATCH_KEY_COUNT) {
            if self.client.has_bulk_delete.load(Relaxed) {
                match self
                    .send_deletion(Operation::BulkDelete, batch, priority)
                    .await
                {
                    Err(StoreError::Rejected { cause, .. }) if is_unsupported(&cause) => {
                        tracing::debug!(cause, "deleting objects one at a time");
                    }
                    result => {
                        result?;
                        continue;
                    }
                }
            }
            stream::iter((0..batch.len()).map(Ok))
                .try_for_each_concurrent(CONCURRENT_SINGLE_DELETE_COUNT, |index| {
                    self.send_deletion(Operation::Delete, &batch[index..=index], priority)
                })
                .await?;
            if self.client.has_bulk_delete.swap(false, Relaxed) {
                tracing::warn!(
                    "the store rejects DeleteObjects, so each deleted object takes a request"
                );
            }
        }
        Ok(())
    }

    async fn send_deletion(
        &self,
        operation: Operation,
        keys: &[String],
        priority: Priority,
    ) -> Result<(), StoreError> {
        let paths = keys.iter().map(|key| self.client.parse_path(key));
        let paths = paths.collect::<Result<Vec<_>, _>>()?;
        Request::new(&self.client, operation, &keys[0], 0, priority)?
            .execute(move |attempt| delete_paths(attempt, paths.clone()))
            .await
    }
}

/// Stores without DeleteObjects, or without its checksum header, answer with these statuses.
fn is_unsupported(cause: &str) -> bool {
    (["HTTP 400", "HTTP 405", "HTTP 501"].iter()).any(|status| cause.contains(status))
}

async fn delete_paths(attempt: Attempt, paths: Vec<Path>) -> Result<(), Failure> {
    let paths = stream::iter(paths).map(Ok).boxed();
    let mut results = attempt.start_request("delete").delete_stream(paths);
    while let Some(result) = attempt.await_progress(results.next()).await {
        match result.map_err(Failure::from) {
            Ok(_) | Err(Failure::NotFound) => {}
            Err(failure) => return Err(failure),
        }
    }
    Ok(())
}
