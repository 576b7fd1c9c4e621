//! Chooses the procedure for each source, and limits how many run at once.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use pagefill_format::TenantName;
use pagefill_storage::{
    BackupReport, Progress, StorageError, TenantBucket, finish_deletion, register_cutover_token,
    run_blocking,
};
use pagefill_store::Store;
use tokio::sync::{OnceCell, Semaphore};

use crate::activation::Activator;
use crate::check::CheckOptions;
use crate::cutover::{CutoverToken, import_with_cutover};
use crate::discovery::Source;
use crate::existing_tenant::{is_created_from_file, is_created_from_replica, is_equal_to_file};
use crate::litestream::Follower;
use crate::stable_image::StableImage;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Each poll is a billed listing, so all replicas together are polled at most 100 times a second.
const POLL_INTERVAL_PER_REPLICA: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub enum ImportMethod {
    /// Takes the present state of a file. With `accepts_missing_commits`, that may be in use, or be a replica.
    Snapshot {
        is_copy_forced: bool,
        accepts_missing_commits: bool,
    },
    /// Uploads a file while it is in use, and then fences it.
    Cutover,
    /// Follows a replica until it has a fence with this token.
    Follow(CutoverToken),
}

/// What the imports of one command share.
pub struct Importer<'a> {
    store: &'a Store,
    activator: &'a Activator<'a>,
    method: ImportMethod,
    options: CheckOptions,
    /// An import holds a permit until it has finished, or has begun to follow.
    permits: Semaphore,
    poll_interval: Duration,
    token_registration: OnceCell<()>,
}

impl<'a> Importer<'a> {
    pub fn new(
        store: &'a Store,
        activator: &'a Activator<'a>,
        method: ImportMethod,
        options: CheckOptions,
        job_count: NonZeroUsize,
        source_count: usize,
    ) -> Self {
        Self {
            store,
            activator,
            method,
            options,
            permits: Semaphore::new(job_count.get().min(source_count)),
            poll_interval: MIN_POLL_INTERVAL.max(POLL_INTERVAL_PER_REPLICA * source_count as u32),
            token_registration: OnceCell::new(),
        }
    }

    async fn check_tenant_absent(&self, tenant: &TenantName) -> Result<()> {
        let is_absent = finish_deletion(&TenantBucket::new(self.store, tenant)).await?;
        ensure!(is_absent, StorageError::TenantExists(tenant.clone()));
        Ok(())
    }

    async fn import_file(
        &self,
        tenant: &TenantName,
        path: PathBuf,
        is_copy_forced: bool,
        accepts_missing_commits: bool,
        progress: Progress<'_>,
    ) -> Result<BackupReport> {
        // Checking the file can take minutes.
        self.check_tenant_absent(tenant).await?;
        let (source_path, options) = (path.clone(), self.options);
        let image = run_blocking(move || {
            let mut image = StableImage::create(&source_path, is_copy_forced)?;
            image.check(options).map(|()| image)
        })
        .await
        .with_context(|| format!("cannot import {}", path.display()))?;
        image
            .upload(self.store, tenant, accepts_missing_commits, progress)
            .await
    }

    /// Fails unless `tenant`, for which `import_source` has returned `TenantExists`, holds the data of `source`.
    pub async fn verify_existing_tenant(&self, tenant: &TenantName, source: Source) -> Result<()> {
        let _permit = self.permits.acquire().await?;
        let (bucket, options) = (&TenantBucket::new(self.store, tenant), self.options);
        let is_snapshot = matches!(self.method, ImportMethod::Snapshot { .. });
        let result = match source {
            Source::File(path) if is_snapshot => is_equal_to_file(bucket, path, options).await,
            Source::File(path) => is_created_from_file(bucket, path).await,
            Source::Replica(replica) => {
                is_created_from_replica(bucket, replica, options, is_snapshot).await
            }
            Source::LegacyReplica => Ok(false),
        };
        ensure!(
            result.context("it already exists, and cannot be compared with its source")?,
            "it already exists, and {}; delete the tenant to import the source, or remove the source",
            match is_snapshot {
                true => "differs from its source",
                false => "was not created by a cutover of its source",
            }
        );
        Ok(())
    }

    /// Calls `report_following` with the replica's TXID and the token once a cutover would be quick.
    pub async fn import_source(
        &self,
        tenant: &TenantName,
        source: Source,
        progress: Progress<'_>,
        report_following: impl FnOnce(u64, CutoverToken),
    ) -> Result<BackupReport> {
        let permit = self.permits.acquire().await?;
        let (store, options) = (self.store, self.options);
        let (replica, token) = match (source, self.method) {
            (
                Source::File(path),
                ImportMethod::Snapshot {
                    is_copy_forced,
                    accepts_missing_commits,
                },
            ) => {
                return self
                    .import_file(
                        tenant,
                        path,
                        is_copy_forced,
                        accepts_missing_commits,
                        progress,
                    )
                    .await;
            }
            (Source::File(path), ImportMethod::Cutover) => {
                return import_with_cutover(store, tenant, path, options, self.activator, progress)
                    .await;
            }
            (Source::File(path), ImportMethod::Follow(_)) => bail!(
                "--follow needs a Litestream replica, but {} is not a directory or an s3:// URL; a file takes --cutover",
                path.display()
            ),
            (
                Source::Replica(replica),
                ImportMethod::Snapshot {
                    accepts_missing_commits,
                    ..
                },
            ) => {
                ensure!(
                    accepts_missing_commits,
                    "a replica can lack commits, and only its database shows that; import that file, \
                     or pass --follow, or pass --accept-missing-commits if only the replica is left"
                );
                (replica, None)
            }
            (Source::Replica(replica), ImportMethod::Follow(token)) => (replica, Some(token)),
            (Source::Replica(_), ImportMethod::Cutover) => {
                bail!("--cutover needs the database file; a replica takes --follow")
            }
            (Source::LegacyReplica, _) => {
                bail!(
                    "it is a replica of Litestream 0.3, which is not supported; import its database, or the file that `litestream restore` writes"
                )
            }
        };
        let mut follower =
            Follower::start(store, tenant, replica, token, options, progress).await?;
        if let Some(token) = token {
            follower.write_checkpoint(progress).await?;
            if let Some(id) = token.get_record_id() {
                let register = || register_cutover_token(store, id);
                self.token_registration.get_or_try_init(register).await?;
            }
            drop(permit);
            report_following(follower.get_source_txid(), token);
            follower.wait_for_fence(self.poll_interval).await?;
        }
        follower.activate(self.activator, progress).await
    }
}
