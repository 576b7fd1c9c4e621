//! Resolves a `RestoreTarget` into the layers of a restore point and the commits after it.

use std::sync::Arc;

use futures::future::OptionFuture;
use pagefill_format::{Epoch, LayerId, LayerKind, MERGE_INTERVAL_MS, Txid};
use pagefill_store::Priority;

use crate::{
    Layer, LayerStack, RestoreTarget, StorageError, TenantBucket, history::History, image::Image,
    replay::Replay, restore_target::describe_point, task::to_unix_time_ms,
};

const MAX_BATCH_BYTES: usize = 64 << 20;
/// A target time may be this far ahead of the store's clock, which has a resolution of one second.
const MAX_FUTURE_MS: u64 = 1000;

impl History {
    /// Returns the index of the last restore point that is known to be at or before `target`.
    pub async fn find_point(
        self: &Arc<Self>,
        target: RestoreTarget,
    ) -> Result<usize, StorageError> {
        let points = &self.timeline.restore_points;
        if let Some(index) =
            (points.iter()).rposition(|point| target.includes(point.txid, point.timestamp_ms))
        {
            return Ok(index);
        }
        // The point's time may come from a fast clock, which the commit after it would show.
        if let RestoreTarget::Timestamp(_) = target
            && let Some(next) = Replay::new(self.clone(), 0, 0).read_commit().await?
            && target.includes(next.layer.descriptor.id.last_txid, next.timestamp_ms)
        {
            return Ok(0);
        }
        let oldest = describe_point(points[0].txid, points[0].timestamp_ms);
        Err(target.refuse(format!("the oldest is {oldest}")))
    }
}

pub(crate) struct RestorePlan {
    history: Arc<History>,
    target: RestoreTarget,
    pub base: LayerStack,
    /// The layers after `base`, when the log head already holds them.
    tail: Vec<Arc<Layer>>,
    /// `None` once the target is reached.
    replay: Option<Replay>,
    /// The last transaction that has been read, and its time.
    last: (Txid, u64),
    /// Whether the replay can run to the end of the log.
    is_last_span: bool,
}

impl RestorePlan {
    pub async fn new(history: History, target: RestoreTarget) -> Result<Self, StorageError> {
        let history = Arc::new(history);
        let (timeline, stack) = (&history.timeline, &history.stack);
        let now_ms = history.bucket.store.get_unix_time_ms();
        let is_in_future = match target {
            RestoreTarget::Latest | RestoreTarget::Shipped => false,
            RestoreTarget::Txid(txid) => txid > timeline.txid,
            RestoreTarget::Timestamp(time) => to_unix_time_ms(time) > now_ms + MAX_FUTURE_MS,
        };
        if history.needs_unshipped_tail(target) {
            return Err(history.report_unshipped_tail());
        }
        if is_in_future {
            let newest = describe_point(timeline.txid, timeline.timestamp_ms);
            return Err(target.refuse(format!("the newest is {newest}")));
        }
        let index = history.find_point(target).await?;
        let (point, next_point) = (
            &timeline.restore_points[index],
            timeline.restore_points.get(index + 1),
        );
        let base = LayerStack::load(
            &history.bucket,
            timeline.page_size,
            &point.layers,
            &stack.layers,
            &[],
            Priority::Commit,
        );
        let has_tail = next_point.is_none()
            && stack.get_txid() == timeline.txid
            && target.includes(timeline.txid, timeline.timestamp_ms);
        let max_txid = match target {
            RestoreTarget::Txid(txid) => txid,
            _ => next_point.map_or(timeline.txid, |point| point.txid),
        };
        let commit_count = max_txid.distance_from(point.txid);
        let mut replay = (!has_tail && target != RestoreTarget::Txid(point.txid))
            .then(|| Replay::new(history.clone(), index, commit_count));
        let first_records = OptionFuture::from(replay.as_mut().map(Replay::fill_buffer));
        let (base, first_records) = tokio::join!(biased; base, first_records);
        first_records.transpose()?;
        Ok(Self {
            target,
            base: base?,
            tail: match has_tail {
                true => stack.get_layers_after(point.txid).to_vec(),
                false => Vec::new(),
            },
            replay,
            last: match has_tail {
                true => (timeline.txid, timeline.timestamp_ms),
                false => (point.txid, point.timestamp_ms),
            },
            is_last_span: timeline.find_replay_end(index) == timeline.end,
            history: history.clone(),
        })
    }

    /// Returns the txid of the target, once `read_batch` has returned `None`.
    pub fn get_txid(&self) -> Txid {
        self.last.0
    }

    /// Returns the next layer between `base` and the target.
    async fn read_layer(&mut self) -> Result<Option<Arc<Layer>>, StorageError> {
        let (target, (last_txid, last_timestamp_ms)) = (self.target, self.last);
        let replay = self.replay.take();
        let Some(mut replay) = replay.filter(|_| target != RestoreTarget::Txid(last_txid)) else {
            return Ok(None);
        };
        let Some(commit) = replay.read_commit().await? else {
            return match target {
                RestoreTarget::Txid(_) => {
                    let before = describe_point(last_txid, last_timestamp_ms);
                    Err(target.refuse(format!("the log ends after {before}")))
                }
                RestoreTarget::Timestamp(_)
                    if self.is_last_span && self.history.may_have_unshipped_tail =>
                {
                    Err(self.history.report_unshipped_tail())
                }
                _ => Ok(None),
            };
        };
        let txid = commit.layer.descriptor.id.last_txid;
        if target.includes(txid, commit.timestamp_ms) {
            (self.last, self.replay) = ((txid, commit.timestamp_ms), Some(replay));
            return Layer::new(&self.history.bucket, self.base.page_size, commit.layer).map(Some);
        }
        let reason = match (target, commit.merge_start_ms) {
            (RestoreTarget::Txid(_), _) => "it was committed in a group".to_owned(),
            // The state before the group may lack commits that were acknowledged before `time`.
            (RestoreTarget::Timestamp(time), Some(start_ms))
                if to_unix_time_ms(time) > start_ms =>
            {
                format!(
                    "the commits around it share one, and only multiples of {MERGE_INTERVAL_MS} ms are exact there"
                )
            }
            _ => return Ok(None),
        };
        let before = describe_point(last_txid, last_timestamp_ms);
        let after = describe_point(txid, commit.timestamp_ms);
        Err(target.refuse(format!("{reason}; the nearest are {before} and {after}")))
    }

    /// Returns the next layers between `base` and the target, or `None` after the last.
    pub async fn read_batch(&mut self) -> Result<Option<LayerStack>, StorageError> {
        let (mut layers, mut byte_count) = (std::mem::take(&mut self.tail), 0);
        while byte_count < MAX_BATCH_BYTES
            && let Some(layer) = self.read_layer().await?
        {
            byte_count += layer.trailer.len();
            layers.push(layer);
        }
        let page_size = self.base.page_size;
        Ok((!layers.is_empty()).then_some(LayerStack { page_size, layers }))
    }

    /// Turns the target's state into layers that a manifest can list, in time independent of the
    /// database's size: only the commits whose pages are in their log records are copied.
    /// New layers are uploaded to `bucket`, in `epoch`.
    pub async fn merge_commits(
        mut self,
        bucket: &TenantBucket,
        epoch: Epoch,
    ) -> Result<MergedState, StorageError> {
        let mut state = MergedState {
            bucket: bucket.clone(),
            epoch,
            stack: self.base.clone(),
            unmerged: None,
            txid: self.base.get_txid(),
        };
        while let Some(LayerStack { page_size, layers }) = self.read_batch().await? {
            let is_resident = |layer: &Arc<Layer>| layer.get_resident_frames().is_some();
            for run in layers.chunk_by(|left, right| is_resident(left) && is_resident(right)) {
                let layers = run.to_vec();
                let run = LayerStack { page_size, layers };
                if is_resident(&run.layers[0]) {
                    // A later batch may add any number of pages to the same image.
                    let byte_count = match self.replay {
                        Some(_) => u64::MAX,
                        None => page_size.to_byte_count(
                            run.layers
                                .iter()
                                .map(|layer| layer.pages.len())
                                .sum::<u64>(),
                        ),
                    };
                    let mut image = state.take_image(byte_count).await?;
                    image.apply(&run, Priority::Bulk, &|_, _| {}).await?;
                    state.unmerged = Some(image);
                } else {
                    state.upload_until(state.txid).await?;
                    state.stack.layers.extend_from_slice(&run.layers);
                }
                state.txid = run.get_txid();
            }
        }
        Ok(state)
    }
}

/// The state at `txid`: `stack`, and the pages of later commits that are not uploaded yet.
pub(crate) struct MergedState {
    bucket: TenantBucket,
    epoch: Epoch,
    pub stack: LayerStack,
    unmerged: Option<Image>,
    pub txid: Txid,
}

impl MergedState {
    /// Returns the unmerged image, or a new one for up to `byte_count` bytes of pages.
    async fn take_image(&mut self, byte_count: u64) -> Result<Image, StorageError> {
        if let Some(image) = self.unmerged.take() {
            return Ok(image);
        }
        let directory = std::env::temp_dir();
        let mut image = Image::create_scratch(&directory, self.stack.page_size, byte_count).await?;
        image.page_count = self.stack.get_page_count();
        Ok(image)
    }

    async fn upload_until(&mut self, last_txid: Txid) -> Result<(), StorageError> {
        let first_txid = self.stack.get_txid().next();
        if first_txid <= last_txid {
            let id = LayerId::generate(LayerKind::Merge, self.epoch, last_txid);
            let image = self.take_image(0).await?;
            let upload = image.upload(&self.bucket, id, first_txid, Priority::Bulk, &|_, _| {});
            let layer = Layer::new(&self.bucket, self.stack.page_size, upload.await?)?;
            self.stack.layers.push(layer);
        }
        Ok(())
    }

    /// Returns the state as layers that end at `last_txid`, which is at least `self.txid`.
    pub async fn upload(mut self, last_txid: Txid) -> Result<LayerStack, StorageError> {
        self.upload_until(last_txid).await.map(|()| self.stack)
    }
}
