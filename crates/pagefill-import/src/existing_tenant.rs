//! Proves that a tenant which already exists holds its source's data.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use pagefill_format::btree::{DATABASE_HEADER_BYTES, DatabaseHeader};
use pagefill_storage::{
    RestoreTarget, TenantBucket, is_created_by_cutover, restore_database, run_blocking,
};
use rusqlite::Connection;
use tempfile::TempDir;

use crate::activation::Activation;
use crate::check::CheckOptions;
use crate::cutover::fence::{PendingImports, is_fenced, list_changing_pages, read_pending_imports};
use crate::cutover::open_database;
use crate::litestream::{ReplicaReader, replica::Replica};
use crate::mirror::Mirror;
use crate::stable_image::StableImage;

/// The journal mode, and the counters and the SQLite version that a copy replaces.
const IGNORED_HEADER_RANGES: [Range<usize>; 3] = [18..20, 24..28, 92..100];

/// Returns whether `image` has the pages of the database at `path`, apart from those bytes that
/// change without a commit of the application.
fn has_same_pages(path: &Path, image: &dyn FileExt) -> Result<bool> {
    let ignored_pages = list_changing_pages(&Connection::open(path)?)?;
    let (file, mut header) = (File::open(path)?, [0; DATABASE_HEADER_BYTES]);
    file.read_exact_at(&mut header, 0)?;
    let page_size = DatabaseHeader::parse(&header)?.page_size;
    let page_count = (file.metadata()?.len() / page_size.get() as u64) as u32;
    let mut pages = [0, 1].map(|_| vec![0; page_size.get()]);
    // Page 1 has the page size and the page count.
    for page_number in (1..=page_count).filter(|number| !ignored_pages.contains(number)) {
        for (page, file) in pages.iter_mut().zip([&file, image]) {
            match file.read_exact_at(page, page_size.to_byte_offset(page_number)) {
                Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => {
                    return Ok(false);
                }
                result => result?,
            }
            for range in IGNORED_HEADER_RANGES
                .into_iter()
                .filter(|_| page_number == 1)
            {
                page[range].fill(0);
            }
        }
        if pages[0] != pages[1] {
            return Ok(false);
        }
    }
    Ok(true)
}

async fn is_equal_to_image(
    bucket: &TenantBucket,
    image: Arc<impl FileExt + Send + Sync + 'static>,
) -> Result<bool> {
    let directory = TempDir::with_prefix("pagefill-import-")?;
    let path = directory.path().join("tenant.db");
    let target = RestoreTarget::Latest;
    restore_database(&bucket.store, &bucket.tenant, &path, target, &|_, _| {}).await?;
    run_blocking(move || has_same_pages(&path, &*image)).await
}

/// A fenced source has had no commit since one of its `imports` created the tenant, which may have had any.
async fn is_created_by_imports(bucket: &TenantBucket, imports: PendingImports) -> Result<bool> {
    for text in &imports.activations {
        if serde_json::from_str::<Activation>(text)?
            .has_created(bucket)
            .await?
        {
            return Ok(true);
        }
    }
    for cutover_id in imports.cutover_ids {
        if is_created_by_cutover(bucket, cutover_id).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns whether the tenant is what a plain import of `path` would create now.
pub async fn is_equal_to_file(
    bucket: &TenantBucket,
    path: PathBuf,
    options: CheckOptions,
) -> Result<bool> {
    let image = run_blocking(move || {
        let mut image = StableImage::create(&path, false)?;
        image.check(options).map(|()| image)
    });
    let image = image.await?;
    let is_equal = is_equal_to_image(bucket, image.get_file()?.0).await?;
    image.check_source_unchanged().await?;
    Ok(is_equal)
}

/// Returns whether the tenant was created by the cutover that has fenced `path`.
pub async fn is_created_from_file(bucket: &TenantBucket, path: PathBuf) -> Result<bool> {
    let imports = run_blocking(move || read_pending_imports(&open_database(&path)?));
    is_created_by_imports(bucket, imports.await?).await
}

/// Returns whether the tenant was created by the cutover in which `replica` ends. Without a cutover,
/// returns whether `accepts_equality` and the tenant is what a plain import would create now.
pub async fn is_created_from_replica(
    bucket: &TenantBucket,
    replica: Replica,
    options: CheckOptions,
    accepts_equality: bool,
) -> Result<bool> {
    let mut reader = ReplicaReader::new(&bucket.tenant, replica, Mirror::create_empty()?, None);
    reader.read_to_end(&|_, _| {}).await?;
    let read_imports = |connection: &Connection| {
        (is_fenced(connection)?.then(|| read_pending_imports(connection))).transpose()
    };
    let imports = reader.use_mirror(move |mirror| mirror.query_database(read_imports));
    match imports.await? {
        Some(imports) => is_created_by_imports(bucket, imports).await,
        None if accepts_equality => {
            let image = reader.use_mirror(move |mirror| {
                mirror.check_contents(None, options)?;
                mirror.rebuild_checked_indexes()?;
                Ok(mirror.get_changes().file.clone())
            });
            is_equal_to_image(bucket, image.await?).await
        }
        None => Ok(false),
    }
}
