//! A tenant's page profile: what its owner has counted and selected, as its standby and its next run get it.

use std::{
    fs::File,
    io::{self, Write},
    path::Path,
    sync::Arc,
};

use bytes::Bytes;
use pagefill_format::TreeSampler;
use pagefill_storage::run_blocking;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{
    Volume,
    page_frequencies::PageFrequencies,
    selection::{Selection, SelectionInput, TreeUsage, measure_trees},
};

const PROFILE_NAME: &str = "profile";
/// A selection is repeated after this many reads, or after a quarter of all earlier ones if that is more.
const MIN_READS_PER_SELECTION: u64 = 16;

/// It is a hint: any contents are safe.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PageProfile {
    pub(crate) frequencies: PageFrequencies,
    pub(crate) selection: Selection,
    trees: Vec<TreeUsage>,
    /// The reads that were counted up to the selection.
    read_count: u64,
    /// The hot set's capacity at the selection.
    capacity: u64,
}

/// Keeps the file's blocks, which a truncation would free and discard each time.
fn overwrite_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let mut file = (File::options().write(true).create(true).truncate(false)).open(path)?;
    file.write_all(contents)?;
    file.set_len(contents.len() as u64)
}

impl Volume {
    /// Returns whether a page was read since the last `update_page_profile`.
    pub fn has_new_page_reads(&self) -> bool {
        self.hot_set.lock().new_read_count > 0
    }

    /// Returns the number of page reads that were counted. It falls when a profile is adopted.
    pub(crate) fn count_page_reads(&self) -> u64 {
        let hot_set = self.hot_set.lock();
        hot_set.profile.read_count + hot_set.new_read_count
    }

    /// Returns whether the counts or the budget have changed much since the last `update_page_profile`.
    pub fn is_page_profile_stale(&self) -> bool {
        let hot_set = self.hot_set.lock();
        let (profile, capacity) = (&hot_set.profile, hot_set.capacity);
        hot_set.new_read_count >= MIN_READS_PER_SELECTION.max(profile.read_count / 4)
            || capacity.abs_diff(profile.capacity) > profile.capacity / 8
    }

    /// Selects the standby's pages anew, and returns the profile. It reads interior pages from the disk.
    pub fn update_page_profile(&self) -> PageProfile {
        self.resize_hot_set();
        let mut profile = {
            let mut hot_set = self.hot_set.lock();
            hot_set.profile.read_count += std::mem::take(&mut hot_set.new_read_count);
            hot_set.profile.capacity = hot_set.capacity;
            hot_set.profile.clone()
        };
        let Some(sampler) = TreeSampler::new(self) else {
            return profile;
        };
        let trees = measure_trees(&sampler, &profile.frequencies);
        let input = SelectionInput {
            frequencies: &profile.frequencies,
            trees: &trees,
            skeleton_pages: &self.list_essential_pages(&self.get_base_stack()),
            previous: &profile.selection,
            page_bytes: self.page_size.get() as u64,
            capacity: profile.capacity,
        };
        profile.selection = input.select_pages(|root| sampler.sample_tree(root, usize::MAX).leaves);
        profile.trees = trees.iter().map(|tree| tree.usage).collect();
        let mut hot_set = self.hot_set.lock();
        hot_set.profile.trees.clone_from(&profile.trees);
        hot_set.set_selection(profile.selection.clone());
        profile
    }

    /// Replaces the counts and the selection with those of the owner, or of an earlier run.
    pub fn adopt_page_profile(&self, mut profile: PageProfile) {
        self.resize_hot_set();
        let mut hot_set = self.hot_set.lock();
        let selection = std::mem::take(&mut profile.selection);
        (hot_set.profile, hot_set.new_read_count) = (profile, 0);
        hot_set.set_selection(selection);
    }

    /// Returns the trees as of the last profile, those with the most reads for each leaf first.
    pub fn list_tree_usage(&self) -> Vec<TreeUsage> {
        self.hot_set.lock().profile.trees.clone()
    }

    /// Like `list_tree_usage`, from the present counts. It reads interior pages from the disk.
    pub fn measure_tree_usage(&self) -> Vec<TreeUsage> {
        let frequencies = self.hot_set.lock().profile.frequencies.clone();
        let trees = TreeSampler::new(self).map(|sampler| measure_trees(&sampler, &frequencies));
        trees.iter().flatten().map(|tree| tree.usage).collect()
    }

    /// Returns the pages that were read, in groups of descending frequency.
    pub fn list_used_pages(&self) -> Vec<RoaringBitmap> {
        let hot_set = self.hot_set.lock();
        let levels = hot_set.profile.frequencies.levels.iter();
        levels.rev().cloned().collect()
    }

    /// Stores `contents` beside the pages, if there are any. It does not sync, and ignores errors.
    pub async fn write_profile_file(self: &Arc<Self>, contents: Bytes) {
        let (_thread, volume) = (self.limits.syncs.acquire().await, self.clone());
        run_blocking(move || {
            // The lock keeps `close` from giving the directory to another volume.
            let _syncing = volume.sync_lock.lock();
            if !volume.closing.is_cancelled() && volume.count_present_pages() > 0 {
                _ = overwrite_file(&volume.file.directory.join(PROFILE_NAME), &contents);
            }
        })
        .await
    }

    /// Returns what an earlier run stored, unchecked, if this volume has kept that run's pages.
    pub async fn read_profile_file(&self) -> Option<Vec<u8>> {
        let path =
            (self.count_present_pages() > 0).then(|| self.file.directory.join(PROFILE_NAME))?;
        run_blocking(move || std::fs::read(path).ok()).await
    }
}
