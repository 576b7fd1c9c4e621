//! Merges the log tail and layers into fewer layers. A snapshot is the merge of all of them.
//!
//! A merge reads from the bucket whatever is not local, so it also runs on an incomplete database.

use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Duration};

use futures::TryStreamExt;
use pagefill_format::{
    BootPack, Epoch, LayerDescriptor, LayerId, LayerKind, LogState, Manifest, TenantLifecycle,
    Txid, envelope::Envelope, sketch::MAX_UNSKETCHED_CHANGE_PAGE_COUNT,
};
use pagefill_store::{ListEntry, Priority};
use parking_lot::Mutex;
use roaring::MultiOps;

use crate::{
    Layer, LayerStack, LocalPages, Log, StorageError, TenantBucket,
    image::{Image, MAX_MEMORY_IMAGE_BYTES},
    retention::add_restore_point,
    task::to_unix_time_ms,
};

/// The tail of a tenant that was idle, or has a new owner, is due at this length.
const SHORT_TAIL_RECORD_COUNT: u64 = 12;
/// That of a tenant that keeps writing is due at this one. Each compaction costs two PUTs, and each
/// slot costs an open one GET. See `journal/store-bill.md`.
const LONG_TAIL_RECORD_COUNT: u64 = 24;
const MAX_TAIL_PAGE_COUNT: u64 = 2048;
const MAX_TAIL_RESPONSE_BYTES: u64 = 8 << 20;
/// The tail merge absorbs older layers up to this size; beyond it the tail would wait too long.
const MAX_ABSORBED_PAGE_COUNT: u64 = 2048;
/// Fewer changed pages than this never call for a merge of their own.
const MIN_MERGED_PAGE_COUNT: u64 = 1024;
/// A layer is merged with all newer ones once they are this many times its size.
const TIER_RATIO: u64 = 3;
/// Twice the size of the largest commit that a server accepts in a store outage.
const MAX_RESIDENT_IMAGE_BYTES: u64 = 256 << 20;
const MAX_LAYER_COUNT: usize = 20;
/// A snapshot is due once change files hold this fraction of the database's pages.
const SNAPSHOT_CHANGE_RATIO: f64 = 0.3;
const RESERVATION_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// When trailers in the manifest exceed this, they move to the boot pack.
pub(crate) const MAX_MANIFEST_TRAILER_BYTES: usize = 128 << 10;
pub(crate) const MIN_TAIL_LENGTH_HINT: u32 = SHORT_TAIL_RECORD_COUNT as u32 + 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CompactionGoal {
    /// Whatever the size thresholds call for, apart from the tail.
    DueLayers,
    /// The same, among the merges of change files that run in memory or need at most `max_scratch_bytes`.
    DueLayersWithin {
        max_scratch_bytes: u64,
    },
    /// The tail, if it has reached a threshold.
    DueTail,
    /// The tail, whatever its length.
    Tail,
    /// The tail and every change file.
    ChangeFiles,
    Snapshot,
}

/// Runs the compactions and collections of a tenant's owner.
pub struct Compactor {
    pub(crate) log: Arc<Log>,
    epoch: Mutex<Epoch>,
    scratch_directory: PathBuf,
    local_pages: Arc<dyn LocalPages>,
    /// The output of each running job, and whether the job includes the tail. Jobs never overlap:
    /// a new one starts above all of them.
    pub(crate) running_jobs: Mutex<BTreeMap<LayerId, bool>>,
    /// New jobs also start above this txid. It is zero without a `Reservation`.
    reserved_txid: Mutex<Txid>,
    /// Admits one `Reservation` at a time, in FIFO order.
    reservation_lock: tokio::sync::Mutex<()>,
    /// Orders this owner's manifest changes, so that they do not fail each other's conditions.
    pub(crate) publish_lock: tokio::sync::Mutex<()>,
}

/// Resets `reserved_txid` when it is dropped.
struct Reservation<'a>(&'a Compactor);

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        *self.0.reserved_txid.lock() = Txid::ZERO;
    }
}

pub struct CompactionJob {
    compactor: Arc<Compactor>,
    /// The id of each output and its input, oldest first. Only a tail may have several.
    merges: Vec<(LayerId, LayerStack)>,
    /// The layers below the input.
    older_stack: LayerStack,
    /// The new floor, when the input includes the tail.
    floor: Option<LogState>,
    tail_record_count: u64,
}

/// Returns the length at which a tail is due. An open's first window of `tail_length_hint` slots covers it.
fn get_due_record_count(tail_length_hint: u32) -> u64 {
    (u64::from(tail_length_hint) * 2 / 3).clamp(SHORT_TAIL_RECORD_COUNT, LONG_TAIL_RECORD_COUNT)
}

/// Returns the `tail_length_hint` that follows a due tail of `record_count` records.
fn compute_tail_length_hint(record_count: u64) -> u32 {
    match record_count {
        ..SHORT_TAIL_RECORD_COUNT => MIN_TAIL_LENGTH_HINT,
        _ => (record_count.max(LONG_TAIL_RECORD_COUNT) * 3 / 2) as u32,
    }
}

fn count_pages(layers: &[Arc<Layer>]) -> u64 {
    layers.iter().map(|layer| layer.pages.len()).sum()
}

/// Returns the index of the oldest layer to merge with all newer ones, at or above `first_free`.
fn choose_due_layers(layers: &[Arc<Layer>], first_free: usize) -> Option<usize> {
    let snapshot_threshold = (layers[0].pages.len() as f64 * SNAPSHOT_CHANGE_RATIO) as u64;
    if first_free == 0 && count_pages(&layers[1..]) > snapshot_threshold.max(MIN_MERGED_PAGE_COUNT)
    {
        return Some(0);
    }
    let mut candidates = first_free.max(1)..layers.len().saturating_sub(1);
    let fallback = candidates
        .clone()
        .nth_back(TIER_RATIO as usize)
        .filter(|_| layers.len() > MAX_LAYER_COUNT);
    let is_due = |index: &usize| {
        let newer_page_count = count_pages(&layers[index + 1..]);
        newer_page_count >= (TIER_RATIO * layers[*index].pages.len()).max(MIN_MERGED_PAGE_COUNT)
    };
    candidates.find(is_due).or(fallback)
}

/// Like `choose_due_layers`, among the merges of at most `max_page_count` pages.
fn choose_due_layers_within(
    layers: &[Arc<Layer>],
    first_free: usize,
    max_page_count: u64,
) -> Option<usize> {
    let first = (first_free.max(1)..layers.len())
        .find(|index| count_pages(&layers[*index..]) <= max_page_count)?;
    // The limit may be too low for a whole tier.
    let is_overdue = layers.len() > MAX_LAYER_COUNT
        && count_pages(&layers[first + 1..]) >= MIN_MERGED_PAGE_COUNT;
    choose_due_layers(layers, first).or(is_overdue.then_some(first))
}

/// Extends a merge that starts at `first` over small older layers, down to `first_free`.
fn absorb_small_layers(layers: &[Arc<Layer>], mut first: usize, first_free: usize) -> usize {
    let mut pages = layers[first..]
        .iter()
        .fold(roaring::RoaringBitmap::new(), |pages, layer| {
            pages | &layer.pages
        });
    while first > first_free.max(1) && first < layers.len() {
        let older_pages = &layers[first - 1].pages;
        if older_pages.len() > 2 * pages.len()
            || older_pages.union_len(&pages) > MAX_ABSORBED_PAGE_COUNT
        {
            break;
        }
        pages |= older_pages;
        first -= 1;
    }
    first
}

fn count_scratch_bytes(input: &LayerStack) -> u64 {
    let page_count = count_pages(&input.layers).min(input.get_page_count().into());
    input.page_size.to_byte_count(page_count)
}

/// Returns whether `input` is one commit that exceeds `MAX_MEMORY_IMAGE_BYTES` and has its pages in
/// its log record, as in a store outage. It can be neither divided nor reused, so it merges in memory.
fn is_large_resident_commit(input: &LayerStack) -> bool {
    matches!(&input.layers[..], [layer] if layer.get_resident_frames().is_some())
        && (MAX_MEMORY_IMAGE_BYTES + 1..=MAX_RESIDENT_IMAGE_BYTES)
            .contains(&count_scratch_bytes(input))
}

/// Divides `tail` into inputs that merge in memory, so that a failed disk cannot stop its compaction.
/// A larger layer is an input of its own. There is always at least one input.
fn split_tail(tail: LayerStack) -> Vec<LayerStack> {
    let (mut inputs, page_size) = (vec![Vec::new()], tail.page_size);
    for layer in tail.layers {
        let last = inputs.last_mut().expect("the list starts with one input");
        let byte_count = page_size.to_byte_count(count_pages(last) + layer.pages.len());
        match last.is_empty() || byte_count <= MAX_MEMORY_IMAGE_BYTES {
            true => last.push(layer),
            false => inputs.push(vec![layer]),
        }
    }
    let create_stack = |layers| LayerStack { page_size, layers };
    inputs.into_iter().map(create_stack).collect()
}

/// Returns the only layer of `input` if it has segments and does not fit in memory.
/// It enters the manifest unchanged.
fn find_reusable_layer(input: &LayerStack) -> Option<&Arc<Layer>> {
    let is_large = count_scratch_bytes(input) > MAX_MEMORY_IMAGE_BYTES;
    match &input.layers[..] {
        [layer] if is_large && layer.get_resident_frames().is_none() => Some(layer),
        _ => None,
    }
}

impl TenantBucket {
    /// Returns how long ago the snapshot of `manifest` was stored, if change files follow it.
    pub async fn read_snapshot_age(
        &self,
        manifest: &Manifest,
    ) -> Result<Option<Duration>, StorageError> {
        let store = &self.store;
        let [snapshot, _, ..] = &manifest.layers[..] else {
            return Ok(None);
        };
        let origin = snapshot.origin.as_ref().unwrap_or(&self.tenant);
        let origin = TenantBucket::new(store, origin);
        let (prefix, key) = (
            origin.format_key("layers/"),
            origin.format_segment_key(snapshot.id, 0),
        );
        let mut pages = store.list_pages(&prefix, key.strip_suffix('0'), Priority::Maintenance);
        let entry = (pages.try_next().await?.into_iter().flatten()).find(|entry| entry.key == key);
        let compute_age_ms = |entry: ListEntry| {
            (store.get_unix_time_ms()).saturating_sub(to_unix_time_ms(entry.modified))
        };
        Ok(entry.map(compute_age_ms).map(Duration::from_millis))
    }
}

impl Compactor {
    pub fn new(
        log: Arc<Log>,
        epoch: Epoch,
        scratch_directory: PathBuf,
        local_pages: Arc<dyn LocalPages>,
    ) -> Arc<Self> {
        let (running_jobs, publish_lock) = Default::default();
        Arc::new(Self {
            log,
            epoch: epoch.into(),
            scratch_directory,
            local_pages,
            running_jobs,
            reserved_txid: Txid::ZERO.into(),
            reservation_lock: Default::default(),
            publish_lock,
        })
    }

    pub(crate) fn get_epoch(&self) -> Epoch {
        *self.epoch.lock()
    }

    /// Continues in `epoch`, which the owner has begun by sealing its own. Running jobs stay valid.
    pub fn set_epoch(&self, epoch: Epoch) {
        *self.epoch.lock() = epoch;
    }

    pub fn is_idle(&self) -> bool {
        self.running_jobs.lock().is_empty()
    }

    /// Claims the input of a job. Returns `None` when there is nothing to do, or when running jobs hold it.
    pub fn plan(self: &Arc<Self>, goal: CompactionGoal) -> Option<CompactionJob> {
        self.claim_job(goal, None)
    }

    /// Reserves the layers that are compacted or claimed now, waits for the jobs that hold them, and
    /// plans `goal` over them. `goal` is `ChangeFiles` or `Snapshot`. Newer layers are compacted meanwhile.
    pub async fn plan_after_running_jobs(
        self: &Arc<Self>,
        goal: CompactionGoal,
    ) -> Option<CompactionJob> {
        let _reserving = self.reservation_lock.lock().await;
        let _reservation = Reservation(self);
        let max_txid = {
            let running_jobs = self.running_jobs.lock();
            let compacted_txid = self.log.lock_head().manifest.state.txid;
            let txid = (running_jobs.keys().map(|id| id.last_txid)).fold(compacted_txid, Txid::max);
            *self.reserved_txid.lock() = txid;
            txid
        };
        while (self.running_jobs.lock().keys()).any(|id| id.last_txid <= max_txid) {
            tokio::time::sleep(RESERVATION_POLL_INTERVAL).await;
        }
        self.claim_job(goal, Some(max_txid))
    }

    /// With `max_txid`, the input ends there at the latest, and no running job may hold a part of it.
    fn claim_job(
        self: &Arc<Self>,
        goal: CompactionGoal,
        max_txid: Option<Txid>,
    ) -> Option<CompactionJob> {
        let mut running_jobs = self.running_jobs.lock();
        let head = self.log.lock_head();
        let (stack, manifest, state) = (&head.stack, &head.manifest, &head.state);
        // An owner that has released the tenant may fold its own seal into the manifest.
        let is_released = state.position.epoch == self.get_epoch() + 1
            && state.ownership.is_none()
            && !state.is_deleted;
        if (state.position.epoch != self.get_epoch() && !is_released)
            || (max_txid.is_none() && running_jobs.values().any(|includes_tail| *includes_tail))
        {
            return None;
        }
        let claimed_txid = running_jobs
            .keys()
            .map(|id| id.last_txid)
            .fold(*self.reserved_txid.lock(), Txid::max);
        let count_layers_through = |txid| stack.layers.len() - stack.get_layers_after(txid).len();
        let first_free = match max_txid {
            Some(_) => 0,
            None => count_layers_through(claimed_txid),
        };
        let (tail_start, tail_record_count) = (manifest.layers.len(), head.count_tail_records());
        let is_tail_full = tail_record_count >= get_due_record_count(manifest.tail_length_hint)
            || count_pages(&stack.layers[tail_start..]) >= MAX_TAIL_PAGE_COUNT
            || head.count_tail_response_bytes() >= MAX_TAIL_RESPONSE_BYTES;
        let first = match goal {
            CompactionGoal::DueLayers => {
                choose_due_layers(&stack.layers[..tail_start], first_free)?
            }
            CompactionGoal::DueLayersWithin { max_scratch_bytes } => {
                let max_bytes = max_scratch_bytes.max(MAX_MEMORY_IMAGE_BYTES);
                let max_page_count = max_bytes / stack.page_size.get() as u64;
                choose_due_layers_within(&stack.layers[..tail_start], first_free, max_page_count)?
            }
            // The tenants of a lost rack all begin an epoch at once, so this merge reads nothing.
            CompactionGoal::DueTail if manifest.state.position.epoch != self.get_epoch() => {
                tail_start
            }
            CompactionGoal::DueTail if !is_tail_full => return None,
            CompactionGoal::Tail if tail_record_count == 0 => return None,
            CompactionGoal::DueTail | CompactionGoal::Tail => {
                absorb_small_layers(&stack.layers, tail_start, first_free)
            }
            CompactionGoal::ChangeFiles | CompactionGoal::Snapshot if first_free > 0 => {
                return None;
            }
            CompactionGoal::ChangeFiles => 1,
            CompactionGoal::Snapshot => 0,
        };
        let includes_tail = matches!(goal, CompactionGoal::DueTail | CompactionGoal::Tail);
        let (end, last_txid) = match includes_tail {
            true => (stack.layers.len(), state.txid),
            false => (tail_start, manifest.state.txid),
        };
        let end = max_txid.map_or(end, |txid| count_layers_through(txid).min(end).max(first));
        let layers = stack.layers[first..end].to_vec();
        if !includes_tail && layers.len() < 2 {
            return None;
        }
        let page_size = stack.page_size;
        let inputs = match includes_tail {
            true => split_tail(LayerStack { page_size, layers }),
            false => vec![LayerStack { page_size, layers }],
        };
        let claim_input = |input: LayerStack| {
            let last_txid =
                (input.layers.last()).map_or(last_txid, |layer| layer.get_id().last_txid);
            let output_id = LayerId::generate(LayerKind::Merge, self.get_epoch(), last_txid);
            running_jobs.insert(output_id, includes_tail);
            (output_id, input)
        };
        Some(CompactionJob {
            compactor: self.clone(),
            merges: inputs.into_iter().map(claim_input).collect(),
            older_stack: LayerStack {
                page_size,
                layers: stack.layers[..first].to_vec(),
            },
            floor: includes_tail.then(|| state.clone()),
            // A tail that is compacted before it is due says nothing about the next one.
            tail_record_count: if goal == CompactionGoal::DueTail {
                tail_record_count
            } else {
                0
            },
        })
    }

    /// Changes the manifest unless a later owner has, and moves the log head onto the result.
    pub(crate) async fn publish(
        &self,
        new_layer: Option<Arc<Layer>>,
        change: impl Fn(&mut Manifest) -> Result<(), StorageError>,
    ) -> Result<Manifest, StorageError> {
        let update = self.log.update_manifest(new_layer, |manifest| {
            if manifest.writer_epoch > self.get_epoch()
                || manifest.lifecycle != TenantLifecycle::Active
            {
                return Err(self.log.bucket.report_superseded());
            }
            manifest.writer_epoch = self.get_epoch();
            change(manifest)
        });
        update.await
    }
}

/// Replaces the layers that cover the same txids as `merged`. Returns false if none line up with it.
fn replace_layers(layers: &mut Vec<LayerDescriptor>, merged: &LayerDescriptor) -> bool {
    let find_boundary = |txid: Txid| layers.partition_point(|layer| layer.id.last_txid <= txid);
    let (start, end) = (
        layers.partition_point(|layer| layer.id.last_txid < merged.first_txid),
        find_boundary(merged.id.last_txid),
    );
    let is_aligned = layers[..start]
        .last()
        .map_or(Txid::ZERO, |layer| layer.id.last_txid)
        + 1
        == merged.first_txid
        && layers
            .get(end)
            .is_none_or(|layer| layer.first_txid == merged.id.last_txid + 1);
    if is_aligned {
        layers.splice(start..end, [merged.clone()]);
    }
    is_aligned
}

impl CompactionJob {
    /// Returns the most scratch disk space that the job needs. It is 0 for a job that runs in memory.
    pub fn get_scratch_bytes(&self) -> u64 {
        let inputs = self.merges.iter().map(|(_, input)| input);
        let inputs = inputs.filter(|input| {
            find_reusable_layer(input).is_none() && !is_large_resident_commit(input)
        });
        let byte_counts = inputs.map(count_scratch_bytes);
        (byte_counts
            .filter(|count| *count > MAX_MEMORY_IMAGE_BYTES)
            .max())
        .unwrap_or(0)
    }

    /// Returns whether the job holds more than `MAX_MEMORY_IMAGE_BYTES` of pages in memory.
    pub fn has_large_memory_image(&self) -> bool {
        (self.merges.iter()).any(|(_, input)| is_large_resident_commit(input))
    }

    async fn merge_layers(
        &self,
        output_id: LayerId,
        input: &LayerStack,
    ) -> Result<Arc<Layer>, StorageError> {
        let first_txid = input.layers[0].descriptor.first_txid;
        let (compactor, bucket) = (&self.compactor, &self.compactor.log.bucket);
        // A long tail slows every open, so a small tail merge does not queue behind bulk traffic.
        let page_count = input.layers.iter().map(|layer| &layer.pages).union().len();
        let is_urgent = self.floor.is_some() && page_count <= MAX_TAIL_PAGE_COUNT;
        let priority = if is_urgent {
            Priority::Commit
        } else {
            Priority::Maintenance
        };
        let directory = &compactor.scratch_directory;
        let mut image = match is_large_resident_commit(input) {
            true => Image::create_in_memory(directory, input.page_size)?,
            false => {
                Image::create_scratch(directory, input.page_size, count_scratch_bytes(input))
                    .await?
            }
        };
        image.layout_hint = Some(compactor.local_pages.clone());
        image.older_divisions = self.older_stack.list_divisions();
        if page_count > MAX_UNSKETCHED_CHANGE_PAGE_COUNT {
            image.older_prefix_lengths = self.older_stack.read_prefix_lengths(priority).await;
        }
        // The tail is in memory, and its merge must not wait for the disk.
        let remote_pages = match self.floor {
            Some(_) => input.list_pages(),
            None => (image.copy_local_pages(input, &compactor.local_pages)).await?,
        };
        (image.apply_pages(input, remote_pages, priority, &|_, _| {})).await?;
        let merged = image
            .upload(bucket, output_id, first_txid, priority, &|_, _| {})
            .await?;
        let kind = if first_txid == Txid::FIRST {
            "snapshot"
        } else {
            "change_file"
        };
        metrics::counter!("pagefill_compaction_bytes_total", "kind" => kind)
            .increment(merged.descriptor.length);
        Layer::new(bucket, input.page_size, merged)
    }

    pub async fn run(self) -> Result<(), StorageError> {
        let (compactor, bucket) = (&self.compactor, &self.compactor.log.bucket);
        if let Some(floor) = &self.floor {
            compactor.log.archive_keys(floor.position).await?;
        }
        let mut outputs = Vec::new();
        for (output_id, input) in &self.merges {
            match find_reusable_layer(input) {
                Some(layer) => outputs.push((layer.clone(), true)),
                None if input.layers.is_empty() => {}
                None => outputs.push((self.merge_layers(*output_id, input).await?, false)),
            }
        }
        let _publishing = compactor.publish_lock.lock().await;
        let last_output = outputs.last().map(|(layer, _)| layer.clone());
        let manifest = compactor.publish(last_output, |manifest| {
            if let Some(floor) = self
                .floor
                .as_ref()
                .filter(|floor| floor.position > manifest.state.position)
            {
                add_restore_point(manifest, floor.timestamp_ms);
                manifest.state = floor.clone();
                manifest.tail_length_hint = compute_tail_length_hint(self.tail_record_count);
            }
            for (merged, is_reused) in &outputs {
                // If another layer covers a reused one, its segments may have been collected.
                let covers =
                    |layer: &LayerDescriptor| layer.id.last_txid >= merged.get_id().last_txid;
                let is_covered = *is_reused && manifest.layers.iter().any(covers);
                if is_covered || manifest.layers.contains(&merged.descriptor) {
                    continue;
                }
                replace_layers(&mut manifest.layers, &merged.descriptor)
                    .then_some(())
                    .ok_or_else(|| bucket.report_superseded())?;
                manifest
                    .trailers
                    .push((merged.get_id(), merged.trailer.clone()));
            }
            manifest
                .trailers
                .retain(|(id, _)| manifest.layers.iter().any(|layer| layer.id == *id));
            Ok(())
        });
        let manifest = manifest.await?;
        let trailer_lengths = manifest.trailers.iter().map(|(_, trailer)| trailer.len());
        if trailer_lengths.sum::<usize>() > MAX_MANIFEST_TRAILER_BYTES {
            self.move_trailers_to_boot_pack().await?;
        }
        Ok(())
    }

    async fn move_trailers_to_boot_pack(&self) -> Result<(), StorageError> {
        let log = &self.compactor.log;
        let stack = log.lock_head().stack.clone();
        let layers = stack.layers.iter().filter(|layer| {
            layer.get_id().kind == LayerKind::Merge || layer.get_resident_frames().is_none()
        });
        let boot_pack = BootPack {
            trailers: layers
                .map(|layer| (layer.get_id(), layer.trailer.clone()))
                .collect(),
        };
        log.bucket
            .store
            .put(
                &log.bucket.format_key("boot"),
                boot_pack.encode(),
                Priority::Commit,
            )
            .await?;
        let forget_trailers = |manifest: &mut Manifest| {
            manifest.trailers.retain(|(id, _)| {
                boot_pack
                    .trailers
                    .iter()
                    .all(|(packed_id, _)| packed_id != id)
            });
            Ok(())
        };
        self.compactor
            .publish(None, forget_trailers)
            .await
            .map(drop)
    }
}

impl Drop for CompactionJob {
    fn drop(&mut self) {
        let mut running_jobs = self.compactor.running_jobs.lock();
        for (output_id, _) in &self.merges {
            running_jobs.remove(output_id);
        }
    }
}
