//! A standby's working set within its budget: page indexes, the skeleton, the hot set and sketches.

use std::sync::Arc;

use pagefill_format::{PageNumber, PageSource, StandbyCachePercent, Txid, btree::DatabaseHeader};
use pagefill_storage::{LayerStack, run_blocking};
use roaring::{MultiOps, RoaringBitmap};

use crate::{Volume, VolumeError, WorkingSetPeer};

const MAX_SMALL_SUBTREE_BYTES: u64 = 64 << 10;

fn list_all_skeleton_pages(stack: &LayerStack) -> RoaringBitmap {
    (stack.layers.iter().map(|layer| &layer.skeleton_pages)).union()
}

impl Volume {
    pub fn get_standby_cache_percent(&self) -> StandbyCachePercent {
        (self.log.lock_head().manifest.standby_cache_percent).unwrap_or_default()
    }

    /// Returns the bytes that this tenant's standby has for pages and sketches.
    pub fn get_standby_budget(&self) -> u64 {
        let page_count = self.get_base_stack().get_page_count();
        (self.get_standby_cache_percent()).get_budget(self.page_size, page_count)
    }

    /// Returns how many pages a standby may keep.
    fn get_standby_page_budget(&self, stack: &LayerStack) -> u64 {
        let budget_bytes = self.get_standby_budget();
        budget_bytes.saturating_sub(Self::measure_sketches(stack)) / self.page_size.get() as u64
    }

    /// Returns the pages of a standby's budget less a reserve for new commits, which the skeleton and the hot set share.
    fn get_working_set_budget(&self, stack: &LayerStack) -> u64 {
        self.get_standby_page_budget(stack) * 7 / 8
    }

    /// Returns the schema and interior pages, as far as the hot set leaves room for them.
    ///
    /// Wide rows in a `WITHOUT ROWID` table make many interior pages with few leaves each. Those are
    /// left out first: a miss reads one together with its leaves, in the same round trip.
    fn list_skeleton_pages(&self, stack: &LayerStack) -> RoaringBitmap {
        let mut pages = list_all_skeleton_pages(stack);
        let budget = self.get_working_set_budget(stack);
        let max_page_count = budget.saturating_sub(self.hot_set.lock().get_reserved_length());
        let excess_count = pages.len().saturating_sub(max_page_count);
        if excess_count > 0 {
            let roots = stack
                .layers
                .iter()
                .flat_map(|layer| layer.list_subtree_roots_by_size());
            let removed_count = roots
                .filter(|root| pages.remove(*root))
                .take(excess_count as usize)
                .count();
            pages.remove_biggest(excess_count - removed_count as u64);
        }
        pages
    }

    /// Gives the hot set what the skeleton leaves. It may displace the roots of small subtrees,
    /// which save few bytes and no round trip.
    pub(crate) fn resize_hot_set(&self) {
        let stack = self.get_base_stack();
        let budget = self.get_working_set_budget(&stack);
        let small_count = stack.layers[0].count_small_subtrees(MAX_SMALL_SUBTREE_BYTES);
        let pinned_count = list_all_skeleton_pages(&stack)
            .len()
            .saturating_sub(small_count);
        (self.hot_set.lock()).set_capacity(budget - pinned_count.min(budget * 3 / 4));
    }

    /// Returns the pages that every standby keeps: interior pages, schema, and what an insert allocates first.
    pub(crate) fn list_essential_pages(&self, stack: &LayerStack) -> RoaringBitmap {
        let header = self
            .read_page(1)
            .ok()
            .and_then(|page| DatabaseHeader::parse(&page).ok());
        let mut pages = self.list_skeleton_pages(stack);
        pages.extend(header.map(|header| header.first_freelist_trunk));
        pages
    }

    /// Returns those of `pages` that are neither in the file nor in memory.
    fn iter_absent_pages(&self, pages: RoaringBitmap) -> impl Iterator<Item = PageNumber> {
        let pages = pages - &self.state.read().present;
        pages.into_iter().filter(|page| {
            let state = self.state.read();
            state.staged.get_page(*page).is_none()
                && state.find_version(*page, Txid::MAX).is_none()
                && *page <= state.base.stack.get_page_count()
        })
    }

    /// Returns the selected pages that are absent, in batches of `batch_bytes`, the most useful first.
    pub fn list_absent_selected_pages(&self, batch_bytes: usize) -> Vec<RoaringBitmap> {
        let groups = self.hot_set.lock().list_selected_groups().into_iter();
        let pages = Vec::from_iter(groups.flat_map(|pages| self.iter_absent_pages(pages)));
        let batches = pages.chunks(batch_bytes.div_ceil(self.page_size.get()));
        batches.map(RoaringBitmap::from_iter).collect()
    }

    /// Copies the absent ones among `pages` from the bucket.
    pub async fn copy_stored_pages(
        self: &Arc<Self>,
        pages: RoaringBitmap,
    ) -> Result<(), VolumeError> {
        self.copy_pages(&self.get_base_stack(), pages, None).await
    }

    /// Copies the page indexes, interior pages and recent pages.
    async fn copy_working_pages(
        self: &Arc<Self>,
        stack: &LayerStack,
        peer: Option<&dyn WorkingSetPeer>,
    ) -> Result<(), VolumeError> {
        if self.has_disk_error() {
            // Pages that cannot be written would only displace those that queries have staged.
            self.run_write(Self::flush_staged_pages).await?;
        }
        self.copy_indexes(peer).await?;
        // Only an owner loads without a budget. Each of its misses would be a large read otherwise.
        let essential_pages = match self.get_standby_budget() {
            0 => list_all_skeleton_pages(stack),
            _ => self.list_essential_pages(stack),
        };
        self.copy_pages(stack, essential_pages, peer).await?;
        // Most hot pages come from the owner, in a batch or a commit, and may not be on the disk yet.
        let hot_pages = self.hot_set.lock().list_recent_pages();
        let hot_pages = self.iter_absent_pages(hot_pages).collect();
        self.copy_pages(stack, hot_pages, peer).await
    }

    /// Copies what makes a miss one round trip, and then what makes misses rare.
    async fn copy_working_set(
        self: &Arc<Self>,
        stack: &LayerStack,
        peer: Option<&dyn WorkingSetPeer>,
    ) -> Result<(), VolumeError> {
        self.copy_working_pages(stack, peer).await?;
        self.copy_sketches(stack, self.plan_download(peer)).await?;
        self.resize_hot_set();
        Ok(())
    }

    /// Brings the page indexes, interior pages, recent pages and sketches up to date from the bucket.
    pub async fn maintain_working_set(self: &Arc<Self>) -> Result<(), VolumeError> {
        self.maintain_working_set_from(None).await
    }

    /// Like `maintain_working_set`, but reads from the bucket only what `peer` does not supply.
    pub async fn maintain_working_set_from(
        self: &Arc<Self>,
        peer: Option<&dyn WorkingSetPeer>,
    ) -> Result<(), VolumeError> {
        let stack = self.get_base_stack();
        self.run_copy(&stack, self.copy_working_set(&stack, peer))
            .await
    }

    /// Like `maintain_working_set`, without the sketches.
    pub async fn maintain_working_pages(self: &Arc<Self>) -> Result<(), VolumeError> {
        let stack = self.get_base_stack();
        self.run_copy(&stack, self.copy_working_pages(&stack, None))
            .await
    }

    /// Runs `copy`, which reads from `stack`, unless no page is missing.
    async fn run_copy(
        self: &Arc<Self>,
        stack: &LayerStack,
        copy: impl Future<Output = Result<(), VolumeError>>,
    ) -> Result<(), VolumeError> {
        self.resize_hot_set();
        match self.count_missing_pages() {
            0 => Ok(()),
            _ => match copy.await {
                // The next checkpoint that the readers allow moves the base off those layers.
                Err(error) => self.list_replaced_layers(stack, error).await.map(drop),
                Ok(()) => Ok(()),
            },
        }
    }

    /// Evicts every page outside the working set, if the volume exceeds a standby's budget.
    pub async fn trim_to_standby_budget(self: &Arc<Self>) -> Result<(), VolumeError> {
        let stack = self.get_base_stack();
        if self.count_allocated_pages() <= self.get_standby_page_budget(&stack) * 15 / 16 {
            return Ok(());
        }
        let volume = self.clone();
        run_blocking(move || volume.evict_cold_pages(u64::MAX).map(drop)).await
    }
}
