//! The check that a store behaves as pagefill requires.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::{future::try_join_all, try_join};

use crate::{
    Priority, Store, StoreError, Version,
    request::{Operation, Request},
    store::{CONFLICT_CAUSE, select_put_mode},
};

/// A store that checks a condition and writes in two steps lets several of these writers win.
const RACING_WRITER_COUNT: usize = 16;

fn require(is_met: bool, describe: impl FnOnce() -> String) -> Result<(), StoreError> {
    (is_met.then_some(())).ok_or_else(|| StoreError::Incompatible(describe()))
}

impl Store {
    /// Runs `work`. Meanwhile a call that reaches its timeout logs a warning and goes on, if the
    /// store is slow or throttles it. One that the store or the network refuses still fails.
    pub async fn run_without_timeouts<T>(&self, work: impl Future<Output = T>) -> T {
        self.client.waits_for_slow_store.store(true, Relaxed);
        let output = work.await;
        self.client.waits_for_slow_store.store(false, Relaxed);
        output
    }

    /// Fails, naming the operation, unless the store has atomic conditional writes, reads and
    /// listings that see the latest write, ranged reads, `NoSuchKey` replies and deletion.
    ///
    /// It takes six round trips, on random keys under `probes/` that it deletes afterwards.
    pub async fn check_requirements(&self) -> Result<(), StoreError> {
        let prefix = format!("probes/{:032x}", fastrand::u128(..));
        let keys = [0, 1].map(|index| format!("{prefix}/{index}"));
        let result = self.check_operations(&prefix, &keys).await;
        if let Err(StoreError::Unavailable { .. }) = result {
            return result;
        }
        if self.client.backends.is_remote() && !self.client.backends.clock.is_synchronized() {
            tracing::warn!(
                "the store sends no Date header, so restore points rely on this server's clock"
            );
        }
        result.and(self.delete(&keys, Priority::Commit).await)
    }

    async fn check_operations(&self, prefix: &str, keys: &[String; 2]) -> Result<(), StoreError> {
        // This write has the shorter timeout, so an unreachable store is reported sooner.
        self.put(&keys[1], Bytes::new(), Priority::Commit).await?;
        let version = self.race_writes(&keys[0], None).await?;
        // No check is cancelled by the failure of another, or its writes could follow the deletion.
        let (replacement, reads) = futures::join!(
            self.race_writes(&keys[0], Some(version)),
            self.check_reads(prefix, keys)
        );
        replacement.and(reads)
    }

    /// Sends concurrent writes with one true condition, and returns the version that results.
    async fn race_writes(
        &self,
        key: &str,
        expected: Option<Version>,
    ) -> Result<Version, StoreError> {
        let header = expected.as_ref().map_or("If-None-Match", |_| "If-Match");
        let write = async |index| {
            let mode = select_put_mode(expected.as_ref());
            let bytes = Bytes::from(format!("{header} {index}"));
            let operation = Operation::ConditionalPut;
            // A background write has no hedge that could recreate the key after its deletion.
            Request::new(&self.client, operation, key, 0, Priority::Bulk)?
                .execute(move |attempt| {
                    let (bytes, mode) = (bytes.clone(), mode.clone());
                    async move { attempt.write_object(bytes, mode).await }
                })
                .await
        };
        let outcomes = try_join_all((0..RACING_WRITER_COUNT).map(write)).await?;
        let winners = Vec::from_iter(outcomes.into_iter().flatten());
        require(winners.len() <= 1, || {
            format!(
                "{} of {RACING_WRITER_COUNT} concurrent writes with {header} succeeded; \
                 pagefill requires atomic conditional writes",
                winners.len()
            )
        })?;
        if winners.is_empty() {
            // The winner's reply was lost, or all writes conflicted. This call retries conflicts,
            // so it returns only once some write with the condition has been applied.
            match (self.replace(key, header.into(), expected.as_ref(), Priority::Commit)).await {
                // No other write of this key is in flight.
                Err(StoreError::Unavailable { cause, .. }) if cause.contains(CONFLICT_CAUSE) => {
                    return Err(StoreError::Incompatible(format!(
                        "every write with {header} was refused although its condition held; \
                         pagefill requires conditional writes, and sends an ETag in quotes"
                    )));
                }
                result => drop(result?),
            }
        }
        let actual = (self.get(key, Priority::Commit).await?).map(|object| object.version);
        let is_latest = |version: &Version| {
            Some(version) != expected.as_ref() && winners.iter().all(|winner| winner == version)
        };
        actual.clone().filter(is_latest).ok_or_else(|| {
            StoreError::Incompatible(format!(
                "GetObject returned {actual:?} after a write with {header} returned {winners:?}; \
                 pagefill requires a read to return the latest write and its ETag"
            ))
        })
    }

    async fn check_reads(&self, prefix: &str, keys: &[String; 2]) -> Result<(), StoreError> {
        let absent_key = format!("{prefix}/absent");
        let (absent, entries, _) = try_join!(
            self.get(&absent_key, Priority::Commit),
            self.list_page(prefix, Some(&keys[0]), Priority::Commit),
            self.get_range(&keys[0], 1..3, Priority::Commit),
        )?;
        require(absent.is_none(), || {
            format!("GetObject returned an object for the absent key {absent_key}")
        })?;
        let actual = Vec::from_iter(entries.into_iter().map(|entry| entry.key));
        require(actual == keys[1..], || {
            format!(
                "ListObjectsV2 returned {actual:?}, expected {:?}; \
                 pagefill requires a listing to include every completed write",
                &keys[1..]
            )
        })
    }
}
