//! Copies a working set between two servers, which saves the store's egress and a request for each page.
//!
//! Whatever the other server lacks, or cannot prove to be the same version, comes from the bucket.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use pagefill_format::{HistoryMark, LayerId, PageNumber, Txid};
use pagefill_storage::BlockSource;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{Volume, VolumeError};

pub(crate) const MAX_BATCH_BYTES: usize = 1 << 20;
const PAGE_READ_BYTES: usize = 256 << 10;
const PAGE_READ_CONCURRENCY: usize = 4;
/// A batch that waits this long for a write has no contents, which then come from the bucket.
pub(crate) const FILE_LOCK_TIMEOUT: Duration = Duration::from_millis(500);

/// Another server that has the tenant open.
pub trait WorkingSetPeer: BlockSource {
    /// Returns the result of `Volume::read_page_batch` on that server.
    fn read_pages(&self, page_numbers: Vec<PageNumber>) -> BoxFuture<'_, Option<PageBatch>>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct PeerPage {
    page_number: PageNumber,
    /// The page did not change between this txid and the batch's.
    unchanged_since: Txid,
    /// Empty if the sender does not have the page, or has sent it before.
    contents: Bytes,
}

/// Pages as they were at one durable state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PageBatch {
    mark: HistoryMark,
    pages: Vec<PeerPage>,
}

impl PageBatch {
    pub(crate) fn iter_page_numbers(&self) -> impl Iterator<Item = PageNumber> {
        self.pages.iter().map(|page| page.page_number)
    }

    /// Names pages without their contents.
    pub(crate) fn add_page_numbers(&mut self, page_numbers: Vec<PageNumber>) {
        let create_page = |page_number| PeerPage {
            page_number,
            unchanged_since: Txid::MAX,
            contents: Bytes::new(),
        };
        self.pages.extend(page_numbers.into_iter().map(create_page));
    }

    pub fn count_bytes(&self) -> usize {
        self.pages.iter().map(|page| page.contents.len()).sum()
    }
}

impl Volume {
    /// Returns `range` of a layer's index or sketches, if they are local. It reads the disk.
    pub fn read_local_blocks(&self, layer_id: LayerId, range: Range<u64>) -> Option<Bytes> {
        let stack = self.get_base_stack();
        let layer = (stack.layers.iter()).find(|layer| layer.get_id() == layer_id)?;
        layer.read_local_blocks(range)
    }

    /// Returns the base versions of `page_numbers`, as far as they are local and fit in 1 MiB. It reads the disk.
    pub fn read_page_batch(&self, mut page_numbers: Vec<PageNumber>) -> PageBatch {
        page_numbers.truncate(MAX_BATCH_BYTES / self.page_size.get());
        // The lock keeps checkpoints out, so every page is read at the same base.
        let file = self.file_lock.try_lock_for(FILE_LOCK_TIMEOUT);
        let (base, base_revision) = {
            let state = self.state.read();
            (state.base.clone(), state.base_revision)
        };
        let read_page = |page_number: PageNumber| {
            let (mut page, state) = (vec![0; self.page_size.get()], self.state.read());
            let is_exact = file.is_some()
                && state.base_revision == base_revision
                && state.find_version(page_number, Txid::MAX).is_none();
            let is_read = is_exact
                && matches!(
                    self.read_local_page(state, page_number, base.mark.txid, &mut page),
                    Ok(Some(_))
                );
            let unchanged_since = base
                .stack
                .find_layer(page_number)
                .map_or(Txid::MAX, |layer| layer.get_id().last_txid);
            PeerPage {
                page_number,
                unchanged_since,
                contents: if is_read { page.into() } else { Bytes::new() },
            }
        };
        PageBatch {
            mark: base.mark,
            pages: page_numbers.into_iter().map(read_page).collect(),
        }
    }

    /// Stages each absent page of `batch` that is provably the base version here.
    pub(crate) fn stage_page_batch(&self, batch: PageBatch) {
        let head = self.log.lock_head();
        let (is_ancestor, restored_txid) = (
            head.state.descends_from(batch.mark),
            head.state.restored_txid,
        );
        drop(head);
        let mut state = self.state.write();
        // Txids do not order the versions of a page across a restore in place.
        if !is_ancestor || state.base.restored_txid != restored_txid {
            return;
        }
        let base = state.base.clone();
        for PeerPage {
            page_number,
            unchanged_since,
            contents,
        } in batch.pages
        {
            // Whichever of the two bases is later, its layers show that the page has not changed since the other.
            let is_same_version =
                |id: &LayerId| unchanged_since <= base.mark.txid && id.last_txid <= batch.mark.txid;
            let layer_id = base
                .stack
                .find_layer(page_number)
                .map(|layer| layer.get_id())
                .filter(is_same_version);
            if contents.len() == self.page_size.get()
                && layer_id.is_some_and(|id| state.accepts_page(id, page_number))
            {
                state.staged.insert_pages([(page_number, contents)]);
            }
        }
        drop(state);
        self.announce_staged_pages();
    }

    /// Writes to the file those of `pages` that need a fetch and that `peer` supplies.
    pub async fn copy_peer_pages(
        self: &Arc<Self>,
        peer: &dyn WorkingSetPeer,
        pages: &RoaringBitmap,
    ) -> Result<(), VolumeError> {
        let page_numbers = {
            let state = self.state.read();
            let absent_pages = (pages - &state.present).into_iter();
            Vec::from_iter(absent_pages.filter(|page| state.needs_fetch(*page)))
        };
        let copy_batch = async |page_numbers: Vec<PageNumber>| {
            let Some(batch) = peer.read_pages(page_numbers).await else {
                return Ok(());
            };
            self.stage_page_batch(batch);
            self.run_write(Self::flush_staged_pages).await
        };
        let batches = page_numbers.chunks(PAGE_READ_BYTES / self.page_size.get());
        stream::iter(Vec::from_iter(batches.map(Vec::from)))
            .map(Ok)
            .try_for_each_concurrent(PAGE_READ_CONCURRENCY, copy_batch)
            .await
    }
}
