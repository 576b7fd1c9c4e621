//! Checks that the bucket holds everything that the retained states of a name's tenants need.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use pagefill_format::{Epoch, Manifest, RestorePoint, TenantName};
use pagefill_store::{Priority, Store};
use roaring::RoaringBitmap;

use crate::{
    BackupReport, Layer, LayerStack, Progress, RestoreTarget, StorageError, TenantBucket,
    history::History, image::check_coverage, reachability::Reachability, replay::Replay,
    restore::retry_collected, run_blocking,
};

const READ_CONCURRENCY: usize = 128;

/// Reads every byte of `layer`, and reports the number of pages read so far.
pub(crate) async fn verify_layer(
    layer: &Layer,
    report_pages: impl Fn(u64),
) -> Result<(), StorageError> {
    layer.verify_stored_trailer(Priority::Bulk).await?;
    layer.verify_index(Priority::Bulk).await?;
    let mut ranges = layer.plan_bulk_reads(&layer.pages, Priority::Bulk).await?;
    // Between the planned reads lie the second copies of interior pages, which no index entry names.
    let (mut offset, frames_end) = (0, layer.get_frame_range().end);
    for range in ranges.iter_mut().filter(|range| range.start < frames_end) {
        range.start = range.start.min(offset);
        offset = range.end;
    }
    let read_pages = |range| async move {
        let frames = layer.read_frames(range, 0, Priority::Bulk).await?;
        run_blocking(move || {
            let mut pages = RoaringBitmap::new();
            for part in frames.split()? {
                pages.extend(
                    part.decode(|_| true)?
                        .iter()
                        .map(|(page_number, _)| *page_number),
                );
            }
            Ok::<_, StorageError>(pages)
        })
        .await
    };
    let mut reads = stream::iter(ranges)
        .map(read_pages)
        .buffer_unordered(READ_CONCURRENCY)
        .boxed();
    let mut actual = RoaringBitmap::new();
    while let Some(pages) = reads.try_next().await? {
        actual |= pages;
        report_pages(actual.len());
    }
    Ok(check_coverage(&layer.pages, &actual)?)
}

/// Checks the log, the txid chain, every byte of every layer, and that each page is stored: for the
/// latest state, the restore points and the name's deleted tenants. The report and `progress` cover
/// the latest state. `TenantNotFound` implies that the deleted tenants are intact.
pub async fn verify_tenant(
    store: &Store,
    tenant: &TenantName,
    progress: Progress<'_>,
) -> Result<BackupReport, StorageError> {
    verify_state(store, tenant, RestoreTarget::Latest, progress).await
}

/// Like `verify_tenant`, also if servers may hold later commits than the bucket.
pub async fn verify_shipped_state(
    store: &Store,
    tenant: &TenantName,
    progress: Progress<'_>,
) -> Result<BackupReport, StorageError> {
    verify_state(store, tenant, RestoreTarget::Shipped, progress).await
}

async fn verify_state(
    store: &Store,
    tenant: &TenantName,
    target: RestoreTarget,
    progress: Progress<'_>,
) -> Result<BackupReport, StorageError> {
    let bucket = &TenantBucket::new(store, tenant);
    let result = match retry_collected(|| verify_latest_state(bucket, target, progress)).await {
        Ok(history) => {
            let report = BackupReport::new(&history.stack);
            // The last point is the floor, which the latest state includes.
            let point_count = history.timeline.restore_points.len() - 1;
            verify_points(history.into(), point_count, None).await?;
            Ok(report)
        }
        Err(error @ StorageError::TenantNotFound(_)) => Err(error),
        Err(error) => return Err(error),
    };
    if let Some(manifest) = bucket.read_manifest(Priority::Bulk).await? {
        for deleted in &manifest.deleted_tenants {
            let history = History::from_deleted(bucket, &manifest, deleted);
            let point_count = deleted.timeline.restore_points.len();
            let deleted_epoch = Some(deleted.timeline.end.epoch);
            verify_points(history.into(), point_count, deleted_epoch).await?;
        }
    }
    result
}

fn check_all_pages_stored(stack: &LayerStack) -> Result<(), StorageError> {
    let missing_pages = stack.assign_pages(stack.list_pages()).1;
    Ok(check_coverage(&missing_pages, &RoaringBitmap::new())?)
}

async fn verify_latest_state(
    bucket: &TenantBucket,
    target: RestoreTarget,
    progress: Progress<'_>,
) -> Result<History, StorageError> {
    let history = History::read(bucket, target).await?;
    if history.needs_unshipped_tail(target) {
        return Err(history.report_unshipped_tail());
    }
    let stack = &history.stack;
    check_all_pages_stored(stack)?;
    let to_byte_count = |page_count: u64| stack.page_size.to_byte_count(page_count);
    let total_count = stack.layers.iter().map(|layer| layer.pages.len()).sum();
    let mut done_count = 0;
    // Newest layers come first: compaction replaces those soonest.
    for layer in stack.layers.iter().rev() {
        let report_pages = |page_count| {
            progress(
                to_byte_count(done_count + page_count),
                to_byte_count(total_count),
            )
        };
        verify_layer(layer, report_pages).await?;
        done_count += layer.pages.len();
    }
    Ok(history)
}

/// Checks the layers of `point`, except those of `verified_layers`, and adds them to that.
async fn verify_point_layers(
    history: &History,
    point: &RestorePoint,
    verified_layers: &mut Vec<Arc<Layer>>,
) -> Result<(), StorageError> {
    let (bucket, page_size) = (&history.bucket, history.timeline.page_size);
    let priority = Priority::Bulk;
    let stack = LayerStack::load(
        bucket,
        page_size,
        &point.layers,
        verified_layers,
        &[],
        priority,
    );
    let stack = stack.await?;
    check_all_pages_stored(&stack)?;
    for layer in stack.layers {
        if !(verified_layers.iter()).any(|verified| Arc::ptr_eq(verified, &layer)) {
            verify_layer(&layer, |_| {}).await?;
            verified_layers.push(layer);
        }
    }
    Ok(())
}

/// Checks the commits between the restore point with `point_index` and the next one.
async fn verify_point_log(history: &Arc<History>, point_index: usize) -> Result<(), StorageError> {
    let mut replay = Replay::until_next_point(history.clone(), point_index);
    while let Some(commit) = replay.read_commit().await? {
        let layer = Layer::new(&history.bucket, history.timeline.page_size, commit.layer)?;
        verify_layer(&layer, |_| {}).await?;
    }
    Ok(())
}

fn retains_point_layers(manifest: &Manifest, point: &RestorePoint) -> bool {
    (point.layers.iter()).all(|layer| manifest.iter_retained_layers().any(|other| other == layer))
}

fn retains_point_log(manifest: &Manifest, point: &RestorePoint) -> bool {
    let ranges = Reachability::new(manifest).list_retained_ranges();
    ranges.iter().any(|range| range.contains(&point.position))
}

/// Checks the first `point_count` restore points of `history`, and the log after each. What expires
/// meanwhile is skipped, since starting again might never end on a busy tenant.
async fn verify_points(
    history: Arc<History>,
    point_count: usize,
    deleted_epoch: Option<Epoch>,
) -> Result<(), StorageError> {
    let mut verified_layers = history.stack.layers.clone();
    for index in (0..point_count).rev() {
        let point = &history.timeline.restore_points[index];
        let (layer_result, log_result) = tokio::join!(
            biased;
            verify_point_layers(&history, point, &mut verified_layers),
            verify_point_log(&history, index),
        );
        if layer_result.is_ok() && log_result.is_ok() {
            continue;
        }
        let manifest = history
            .bucket
            .read_existing_manifest(Priority::Bulk)
            .await?;
        let layer_error = (layer_result.err()).filter(|_| retains_point_layers(&manifest, point));
        let log_error = (log_result.err()).filter(|_| retains_point_log(&manifest, point));
        if let Some(cause) = layer_error.or(log_error) {
            return Err(StorageError::RestorePointsUnreadable {
                txid: point.txid,
                deleted_epoch,
                cause: cause.into(),
            });
        }
    }
    Ok(())
}
