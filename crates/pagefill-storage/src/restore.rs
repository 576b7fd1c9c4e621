//! Eager restore, with no server.

use std::{path::Path, sync::Arc};

use pagefill_format::{PageSize, TenantName, Txid};
use pagefill_scratch::{TemporarySpace, VerifiedFile};
use pagefill_store::{Priority, Store};

use crate::{
    LayerStack, Log, OwnerLink, Progress, RestoreTarget, StorageError, TenantBucket,
    history::History,
    image::{Image, create_unlinked_file},
    restore_plan::RestorePlan,
};

/// An attempt fails when the owner compacts and collects a layer before it is read.
const MAX_ATTEMPT_COUNT: usize = 5;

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
        let plan = RestorePlan::new(
            History::read(&TenantBucket::new(store, tenant), target).await?,
            target,
        )
        .await?;
        let output = tempfile::Builder::new()
            .prefix(".pagefill-")
            .suffix(".incomplete")
            .tempfile_in(directory)
            .map_err(&to_error)?;
        let file = VerifiedFile::new(output.as_file().try_clone().map_err(&to_error)?);
        let mut image = Image::new(file.into(), path, plan.base.page_size);
        image.starts_writeback = true;
        let report = write_image(plan, image, progress, |_| Ok(())).await?;
        output.as_file().sync_all().map_err(&to_error)?;
        output
            .persist_noclobber(path)
            .map_err(|error| to_error(error.error))?;
        std::fs::File::open(directory)
            .and_then(|directory| directory.sync_all())
            .map_err(&to_error)?;
        Ok(report)
    })
    .await
}

/// Calls `reserve_bytes` with each size of the database, before it writes that state.
async fn write_image(
    mut plan: RestorePlan,
    mut image: Image,
    progress: Progress<'_>,
    mut reserve_bytes: impl FnMut(u64) -> Result<(), StorageError>,
) -> Result<BackupReport, StorageError> {
    let mut reserve_state =
        |stack: &LayerStack| reserve_bytes(stack.page_size.to_byte_count(stack.get_page_count()));
    reserve_state(&plan.base)?;
    // Only stored pages count, so that a damaged manifest cannot fill the disk.
    let stored_count: u64 = plan.base.layers.iter().map(|layer| layer.pages.len()).sum();
    let allocation =
        image.allocate(stored_count.clamp(1, plan.base.get_page_count().max(1).into()) as u32);
    tokio::try_join!(biased; allocation, image.apply(&plan.base, Priority::Bulk, progress))?;
    while let Some(batch) = plan.read_batch().await? {
        reserve_state(&batch)?;
        image.apply(&batch, Priority::Bulk, &|_, _| {}).await?;
    }
    image.check_completeness()?;
    Ok(BackupReport {
        txid: plan.get_txid(),
        page_count: image.page_count,
        ..BackupReport::new(&plan.base)
    })
}

/// Restores a tenant to an unlinked file in `TMPDIR`, which the returned space accounts for.
pub async fn restore_temporary_database(
    bucket: &TenantBucket,
    target: RestoreTarget,
    owner_link: &dyn OwnerLink,
) -> Result<(Arc<VerifiedFile>, TemporarySpace, BackupReport), StorageError> {
    let directory = &std::env::temp_dir();
    let to_error = |error: std::io::Error| match error.kind() {
        std::io::ErrorKind::ResourceBusy => StorageError::TransferSpaceBusy(error.to_string()),
        _ => StorageError::for_path(directory)(error),
    };
    retry_collected(|| async move {
        let log = Log::open_settled(bucket.clone(), Priority::Commit).await?;
        let history = History::read_from_floor(&log, target, Some(owner_link)).await?;
        let (timeline, page_size) = (&history.timeline, history.timeline.page_size);
        // Only the last state's size is known in advance, and refusing it then saves a download.
        let known_page_count = match target.includes(timeline.txid, timeline.timestamp_ms) {
            true => history.stack.get_page_count(),
            false => 0,
        };
        let plan = RestorePlan::new(history, target).await?;
        let mut space = TemporarySpace::for_transfer(bucket.tenant.as_str().into());
        (space.extend_to(page_size.to_byte_count(known_page_count))).map_err(to_error)?;
        let file = Arc::new(VerifiedFile::new(create_unlinked_file(directory).await?));
        let image = Image::new(file.clone(), directory, page_size);
        let reserve_bytes = |byte_count| space.extend_to(byte_count).map_err(to_error);
        let report = write_image(plan, image, &|_, _| {}, reserve_bytes).await?;
        space.extend_to(file.get_length()).map_err(to_error)?;
        Ok((file, space, report))
    })
    .await
}
