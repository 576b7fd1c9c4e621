//! Eager restore, with no server.

use std::path::Path;

use pagefill_format::{PageSize, TenantName, Txid};
use pagefill_scratch::VerifiedFile;
use pagefill_store::{Priority, Store};

use crate::{
    LayerStack, Progress, RestoreTarget, StorageError, TenantBucket, history::History,
    image::Image, restore_plan::RestorePlan,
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
        let mut plan = RestorePlan::new(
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
        // Only stored pages count, so that a damaged manifest cannot fill the disk.
        let stored_count: u64 = plan.base.layers.iter().map(|layer| layer.pages.len()).sum();
        let allocation =
            image.allocate(stored_count.clamp(1, plan.base.get_page_count().max(1).into()) as u32);
        tokio::try_join!(biased; allocation, image.apply(&plan.base, Priority::Bulk, progress))?;
        while let Some(batch) = plan.read_batch().await? {
            image.apply(&batch, Priority::Bulk, &|_, _| {}).await?;
        }
        image.check_completeness()?;
        output.as_file().sync_all().map_err(&to_error)?;
        output
            .persist_noclobber(path)
            .map_err(|error| to_error(error.error))?;
        std::fs::File::open(directory)
            .and_then(|directory| directory.sync_all())
            .map_err(&to_error)?;
        Ok(BackupReport {
            txid: plan.get_txid(),
            page_count: image.page_count,
            ..BackupReport::new(&plan.base)
        })
    })
    .await
}
