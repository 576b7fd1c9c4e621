//! Fetches the replaced versions that a checkpoint has left in the bucket.

use std::{collections::BTreeMap, io, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use pagefill_format::{PageNumber, Txid};
use pagefill_storage::{FrameRun, Layer, run_blocking};
use pagefill_store::Priority;

use super::{ReplacedPages, SavedVersion};
use crate::{
    Volume,
    fetch::{BULK_GAP_BYTES, MAX_READ_BYTES},
};

const MAX_BATCH_BYTES: usize = 8 << 20;
const READ_CONCURRENCY: usize = 16;

/// The txid that replaced each page's version in one layer.
type Batch = BTreeMap<PageNumber, Txid>;

impl ReplacedPages {
    /// Returns the next remote version, with those among the next `max_count` that are in the same layer.
    fn select_batch(&mut self, max_count: usize) -> Option<(Arc<Layer>, Batch)> {
        let start = (self.next_page_number, Txid::ZERO);
        let keys = (self.remote_keys.range(start..)).chain(self.remote_keys.range(..start));
        let mut versions = (keys.take(max_count))
            .map(|key| match &self.versions[key] {
                SavedVersion::Remote(layer) => (*key, layer),
                SavedVersion::Local(_) => unreachable!("version {key:?} is listed as remote"),
            })
            .peekable();
        let layer = versions.peek()?.1.clone();
        let versions = versions.filter(|(_, other)| other.get_id() == layer.get_id());
        let batch = versions.map(|(key, _)| key).collect();
        Some((layer, batch))
    }
}

impl Volume {
    /// Waits until no replaced version of `page_number` is remote. Returns false if none was.
    pub async fn wait_for_replaced_page(&self, page_number: PageNumber) -> bool {
        let mut has_waited = false;
        loop {
            let fetch = self.replaced_pages_fetched.notified();
            {
                let mut pages = self.replaced_pages.lock();
                let keys = (page_number, Txid::ZERO)..=(page_number, Txid::MAX);
                if pages.remote_keys.range(keys).next().is_none() {
                    return has_waited;
                }
                (pages.next_page_number, has_waited) = (page_number, true);
            }
            if self.closing.run_until_cancelled(fetch).await.is_none() {
                return false;
            }
        }
    }

    fn save_fetched_versions(&self, frames: &FrameRun, batch: &Batch) -> io::Result<()> {
        for part in frames.split().map_err(io::Error::other)? {
            let pages = part.decode(|page_number| batch.contains_key(&page_number));
            let _file = self.file_lock.lock();
            for (page_number, page) in pages.map_err(io::Error::other)? {
                let key = (page_number, batch[&page_number]);
                if self.replaced_pages.lock().remote_keys.contains(&key) {
                    self.insert_replaced_page(key, &page)?;
                }
            }
        }
        self.replaced_pages_fetched.notify_waiters();
        Ok(())
    }

    async fn fetch_batch(self: &Arc<Self>, layer: &Layer, batch: &Arc<Batch>) -> io::Result<()> {
        let page_numbers = Vec::from_iter(batch.keys().copied());
        let frames = layer.locate_pages(&page_numbers, Priority::Prefetch).await;
        let frames = frames.map_err(io::Error::other)?;
        let ranges = layer.coalesce_frames(frames, BULK_GAP_BYTES, MAX_READ_BYTES);
        let mut reads = stream::iter(ranges)
            .map(|range| layer.read_frames(range, 0, Priority::Prefetch))
            .buffer_unordered(READ_CONCURRENCY);
        while let Some(frames) = reads.try_next().await.map_err(io::Error::other)? {
            let (volume, batch) = (self.clone(), batch.clone());
            run_blocking(move || volume.save_fetched_versions(&frames, &batch)).await?;
        }
        let remote_keys = &self.replaced_pages.lock().remote_keys;
        match (batch.iter()).find(|(number, txid)| remote_keys.contains(&(**number, **txid))) {
            Some((number, _)) => Err(io::Error::other(format!("its layer lacks page {number}"))),
            None => Ok(()),
        }
    }

    pub(crate) async fn run_replaced_page_fetches(self: &Arc<Self>) {
        let max_count = MAX_BATCH_BYTES / self.page_size.get();
        loop {
            let Some((layer, batch)) = self.replaced_pages.lock().select_batch(max_count) else {
                self.replaced_fetch_due.notified().await;
                continue;
            };
            let batch = Arc::new(batch);
            if let Err(error) = self.fetch_batch(&layer, &batch).await {
                tracing::warn!(tenant = %self.get_tenant(), %error, "long reads expire, as their pages cannot be fetched");
                let txid = *batch.values().max().expect("a batch is not empty");
                let mut state = self.state.write();
                state.min_readable_txid = state.min_readable_txid.max(txid);
            }
            // A reader may have ended while one of its versions was being saved.
            self.free_replaced_pages();
        }
    }
}
