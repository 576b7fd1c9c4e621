//! Checks that the bucket holds everything that a tenant's current state needs.

use futures::{StreamExt, TryStreamExt, stream};
use pagefill_format::TenantName;
use pagefill_store::{Priority, Store};
use roaring::RoaringBitmap;

use crate::{
    BackupReport, Layer, Progress, RestoreTarget, StorageError, TenantBucket, history::History,
    image::check_coverage, restore::retry_collected, run_blocking,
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

/// Checks the log tail, the txid chain, every byte of every current layer, and that each page is stored.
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
    retry_collected(|| async {
        let history = History::read(&TenantBucket::new(store, tenant), target).await?;
        if history.needs_unshipped_tail(target) {
            return Err(history.report_unshipped_tail());
        }
        let stack = history.stack;
        check_coverage(
            &stack.assign_pages(stack.list_pages()).1,
            &RoaringBitmap::new(),
        )?;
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
        Ok(BackupReport::new(&stack))
    })
    .await
}
