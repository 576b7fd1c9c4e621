//! Eager restore, with no server.

use std::{
    fmt,
    path::Path,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use futures::{StreamExt, stream};
use pagefill_format::{LogRecord, LogState, PageSize, Position, RestorePoint, TenantName, Txid};
use pagefill_store::{Priority, Store, StoreError};

use crate::{
    Layer, LayerStack, Log, Progress, StorageError, TenantBucket, image::Image,
    task::to_unix_time_ms,
};

const REPLAY_CONCURRENCY: usize = 64;
const MAX_REPLAY_BATCH_BYTES: u64 = 64 << 20;
/// An attempt fails when the owner compacts and collects a layer before it is read.
const MAX_ATTEMPT_COUNT: usize = 5;
/// The last second of the year 9999.
const MAX_RFC3339_TIME: Duration = Duration::from_secs(253_402_300_799);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreTarget {
    Latest,
    Txid(Txid),
    /// The last transaction committed at or before this time.
    Timestamp(SystemTime),
}

impl RestoreTarget {
    fn includes(self, txid: Txid, timestamp_ms: u64) -> bool {
        match self {
            Self::Latest => true,
            Self::Txid(target) => txid <= target,
            Self::Timestamp(target) => timestamp_ms <= to_unix_time_ms(target),
        }
    }

    fn refuse(self, nearest: String) -> StorageError {
        StorageError::NoRestorePoint {
            target: self.to_string(),
            nearest,
        }
    }
}

impl fmt::Display for RestoreTarget {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Latest => formatter.write_str("the latest txid"),
            Self::Txid(txid) => write!(formatter, "txid {txid}"),
            Self::Timestamp(time) => {
                let time = (*time).clamp(UNIX_EPOCH, UNIX_EPOCH + MAX_RFC3339_TIME);
                humantime::format_rfc3339_millis(time).fmt(formatter)
            }
        }
    }
}

fn describe_point(txid: Txid, timestamp_ms: u64) -> String {
    format!(
        "txid {txid} at {}",
        RestoreTarget::Timestamp(UNIX_EPOCH + Duration::from_millis(timestamp_ms))
    )
}

/// Describes the database state that an operation read or created.
#[derive(Clone, Copy, Debug)]
pub struct BackupReport {
    pub txid: Txid,
    pub page_size: PageSize,
    pub page_count: u32,
    pub layer_count: usize,
    pub stored_bytes: u64,
}

impl BackupReport {
    pub(crate) fn new(stack: &LayerStack) -> Self {
        Self {
            txid: stack.get_txid(),
            page_size: stack.page_size,
            page_count: stack.get_page_count(),
            layer_count: stack.layers.len(),
            stored_bytes: stack.get_stored_bytes(),
        }
    }
}

pub(crate) async fn retry_collected<T, F: Future<Output = Result<T, StorageError>>>(
    attempt: impl Fn() -> F,
) -> Result<T, StorageError> {
    for _ in 1..MAX_ATTEMPT_COUNT {
        match attempt().await {
            Err(error) if error.is_object_missing() => tracing::debug!(%error, "starting again"),
            result => return result,
        }
    }
    attempt().await
}

/// A restore point and the part of the log between it and a target.
pub(crate) struct RestorePlan {
    bucket: TenantBucket,
    target: RestoreTarget,
    point: RestorePoint,
    /// The end of the log when the plan was made.
    end: LogState,
    pub base: LayerStack,
    /// The layers after `base`, when the log head already holds them.
    tail: Option<LayerStack>,
}

impl RestorePlan {
    pub async fn new(bucket: &TenantBucket, target: RestoreTarget) -> Result<Self, StorageError> {
        let log = Log::open(bucket.clone(), Priority::Commit).await?;
        match (log.read_to_end(Priority::Commit).await, target) {
            // A state before a lost record is still exact.
            (Err(StorageError::LogGap { txid, .. }), RestoreTarget::Txid(target))
                if target <= txid => {}
            (result, _) => result?,
        }
        let (manifest, end, stack) = {
            let head = log.lock_head();
            (
                head.manifest.clone(),
                head.state.clone(),
                head.stack.clone(),
            )
        };
        if end.is_deleted {
            return Err(StorageError::TenantNotFound(bucket.tenant.clone()));
        }
        let is_in_future = match target {
            RestoreTarget::Latest => false,
            RestoreTarget::Txid(txid) => txid > end.txid,
            RestoreTarget::Timestamp(time) => time > SystemTime::now() + Duration::from_secs(1),
        };
        if is_in_future {
            return Err(target.refuse(format!(
                "the newest is {}",
                describe_point(end.txid, end.timestamp_ms)
            )));
        }
        let points = [&manifest.restore_points[..], &[manifest.get_floor_point()]].concat();
        let Some(point) = points
            .iter()
            .rfind(|point| target.includes(point.txid, point.timestamp_ms))
            .cloned()
        else {
            return Err(target.refuse(format!(
                "the oldest is {}",
                describe_point(points[0].txid, points[0].timestamp_ms)
            )));
        };
        let base = LayerStack::load(
            bucket,
            stack.page_size,
            &point.layers,
            &stack.layers,
            &[],
            Priority::Commit,
        )
        .await?;
        let tail = LayerStack {
            page_size: stack.page_size,
            layers: stack.get_layers_after(point.txid).to_vec(),
        };
        let tail = target.includes(end.txid, end.timestamp_ms).then_some(tail);
        Ok(Self {
            bucket: bucket.clone(),
            target,
            point,
            end,
            base,
            tail,
        })
    }

    /// Returns whether a seal at `position` is one that a stale successor created in the slot of a collected commit.
    fn is_stale_seal(&self, position: Position) -> bool {
        let history = &self.end.history;
        let is_history_known = history
            .front()
            .is_none_or(|end| end.seal_position.epoch <= position.epoch);
        is_history_known && history.iter().all(|end| end.seal_position != position)
    }

    /// Writes the commits between the restore point and the target over `image`, and returns the last txid.
    pub async fn replay(&self, image: &mut Image) -> Result<Txid, StorageError> {
        let mut apply = async |batch: &LayerStack| match batch.layers.is_empty() {
            true => Ok(()),
            false => image.apply(batch, Priority::Bulk, &|_, _| {}).await,
        };
        if let Some(tail) = &self.tail {
            return apply(tail).await.map(|()| self.end.txid);
        }
        let mut state = LogState {
            position: self.point.position,
            txid: self.point.txid,
            timestamp_ms: self.point.timestamp_ms,
            ..LogState::default()
        };
        let mut batch = LayerStack {
            page_size: self.base.page_size,
            layers: Vec::new(),
        };
        let mut batch_bytes = 0;
        'log: while self.target != RestoreTarget::Txid(state.txid) {
            let (start, bucket) = (state.position, &self.bucket);
            let read_slot =
                move |index| Log::read_record(bucket, start.add_slots(index), Priority::Bulk);
            let mut records = stream::iter(0..)
                .map(read_slot)
                .buffered(REPLAY_CONCURRENCY)
                .boxed();
            while state.position.epoch == start.epoch {
                let key = bucket.format_record_key(state.position);
                let record = records
                    .next()
                    .await
                    .transpose()?
                    .flatten()
                    .ok_or(StoreError::NotFound { key: key.clone() })?;
                if matches!(record, LogRecord::Seal(_)) && self.is_stale_seal(state.position) {
                    return Err(StoreError::NotFound { key }.into());
                }
                for commit in record.get_commits() {
                    let Some(image) = &commit.layer else { continue };
                    let txid = image.descriptor.id.last_txid;
                    let timestamp_ms = state.timestamp_ms.max(commit.timestamp_ms);
                    if !self.target.includes(txid, timestamp_ms) {
                        if matches!(self.target, RestoreTarget::Txid(target) if target != state.txid)
                        {
                            let (before, after) = (
                                describe_point(state.txid, state.timestamp_ms),
                                describe_point(txid, timestamp_ms),
                            );
                            return Err(self.target.refuse(format!(
                                "it was committed in a group; the nearest are {before} and {after}"
                            )));
                        }
                        break 'log;
                    }
                    state.apply_transactions(commit)?;
                    batch_bytes += image.trailer.len() as u64;
                    batch
                        .layers
                        .push(Layer::new(bucket, batch.page_size, image.clone())?);
                }
                state.position = match record {
                    LogRecord::Commit(_) => state.position.add_slots(1),
                    LogRecord::Seal(_) => state.position.get_next_epoch(),
                };
                if batch_bytes > MAX_REPLAY_BATCH_BYTES {
                    apply(&batch).await?;
                    (batch.layers, batch_bytes) = Default::default();
                }
            }
        }
        apply(&batch).await.map(|()| state.txid)
    }
}

/// Restores a tenant to a new SQLite file at `path`. The file appears only when it is whole.
pub async fn restore_database(
    store: &Store,
    tenant: &TenantName,
    path: &Path,
    target: RestoreTarget,
    progress: Progress<'_>,
) -> Result<BackupReport, StorageError> {
    let to_error = StorageError::for_path(path);
    if path.exists() {
        return Err(to_error(std::io::ErrorKind::AlreadyExists.into()));
    }
    let absolute_path = std::path::absolute(path).map_err(&to_error)?;
    let directory = absolute_path.parent().unwrap_or(&absolute_path);
    retry_collected(|| async {
        let plan = RestorePlan::new(&TenantBucket::new(store, tenant), target).await?;
        let output = tempfile::Builder::new()
            .prefix(".pagefill-")
            .suffix(".incomplete")
            .tempfile_in(directory)
            .map_err(&to_error)?;
        let mut image = Image::new(
            output.as_file().try_clone().map_err(&to_error)?,
            path,
            plan.base.page_size,
        );
        image.starts_writeback = true;
        // Only stored pages count, so that a damaged manifest cannot fill the disk.
        let stored_count: u64 = plan.base.layers.iter().map(|layer| layer.pages.len()).sum();
        let allocation =
            image.allocate(stored_count.clamp(1, plan.base.get_page_count().max(1).into()) as u32);
        tokio::try_join!(biased; allocation, image.apply(&plan.base, Priority::Bulk, progress))?;
        let txid = plan.replay(&mut image).await?;
        image.check_completeness()?;
        output.as_file().sync_all().map_err(&to_error)?;
        output
            .persist_noclobber(path)
            .map_err(|error| to_error(error.error))?;
        std::fs::File::open(directory)
            .and_then(|directory| directory.sync_all())
            .map_err(&to_error)?;
        Ok(BackupReport {
            txid,
            page_count: image.page_count,
            ..BackupReport::new(&plan.base)
        })
    })
    .await
}
