//! `pagefill cutover --undo`: cancels the imports of a fenced database, and then removes its fence.

use std::path::{Path, PathBuf};

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use futures::{StreamExt, future::try_join_all, stream};
use pagefill_format::TenantName;
use pagefill_storage::{
    CopyError, StorageError, TokenRegistration, check_not_copy, is_store_in_use,
    read_token_registration, undo_cutover,
};
use pagefill_store::{Store, StoreOptions, Tuning};

use super::fence::{self, PendingImports};
use super::live_database::{check_no_page_checksums, open_database};
use super::replicated::describe_failure;
use crate::activation::{Activation, CANCELLATION_TIMEOUT};

const CANCELLATION_CONCURRENCY: usize = 16;
const STORE_FAILURE_REMEDY: &str = "repeat this with the store's credentials once it answers";
const FORCE_REMEDY: &str = "or stop the import, pass --force, and delete the tenant if it appears";

fn check_no_tenant(tenant: Option<&TenantName>) -> Result<()> {
    match tenant {
        Some(tenant) => bail!(
            "an import has created tenant {tenant}; point the application at it, or delete it and repeat this"
        ),
        None => Ok(()),
    }
}

/// What the store of `--store` shows about the followers of a database.
struct FollowerCancellation {
    /// The tenants that they have created.
    tenants: Vec<TenantName>,
    /// The registration of each follower's token.
    registrations: Vec<TokenRegistration>,
}

/// Records in the store that the cutovers of `imports` are undone. Fails unless that is the store of
/// the last follower, or began as a copy of it.
async fn cancel_followers(
    imports: &PendingImports,
    options: &StoreOptions,
) -> Result<FollowerCancellation> {
    let location = &options.store;
    ensure!(
        !location.is_empty(),
        "`import --follow` may yet create a tenant from its cutover; pass the import's --store, with its credentials"
    );
    let cancel = async {
        let store = Store::connect(options, Tuning::default())?;
        check_not_copy(&store).await?;
        let find_token = |id: &u64| read_token_registration(&store, *id);
        let registrations = try_join_all(imports.token_ids.iter().map(find_token)).await?;
        let is_follower_store = match registrations.last() {
            Some(registration) => *registration != TokenRegistration::Absent,
            None => is_store_in_use(&store).await?,
        };
        if !is_follower_store {
            return Ok(None);
        }
        anyhow::Ok(Some(FollowerCancellation {
            tenants: undo_cutover(&store, &imports.cutover_ids).await?,
            registrations,
        }))
    };
    let result = tokio::time::timeout(CANCELLATION_TIMEOUT, cancel).await;
    (result.with_context(|| format!("{location} has not answered")))
        .flatten()
        .with_context(|| {
            format!("`import --follow` may yet create a tenant; {STORE_FAILURE_REMEDY}")
        })?
        .with_context(|| {
            format!("the `import --follow` of this cutover has not used {location}; pass that import's --store")
        })
}

fn is_incomplete_record(error: &Error) -> bool {
    let cause = error.downcast_ref();
    matches!(
        cause,
        Some(StorageError::Copy(CopyError::IncompleteCutoverRecord(_)))
    )
}

/// Ensures that none of `imports` creates a tenant from now on, and fails if one has. A failure after
/// which no import can report its tenant as created goes to `override_error`, which `--force` decides.
async fn cancel_imports(
    imports: &PendingImports,
    options: &StoreOptions,
    override_error: impl Fn(Error) -> Result<()>,
) -> Result<()> {
    for text in &imports.activations {
        let activation: Activation = serde_json::from_str(text)?;
        let tenant = &activation.tenant;
        match activation.cancel_for_undo(options).await {
            Ok(has_tenant) => check_no_tenant(has_tenant.then_some(tenant))?,
            Err(error) => override_error(error.context(format!(
                "an import has created or may yet create tenant {tenant}; {STORE_FAILURE_REMEDY}, {FORCE_REMEDY}"
            )))?,
        }
    }
    if !imports.cutover_ids.is_empty() {
        match cancel_followers(imports, options).await {
            Ok(cancellation) => {
                check_no_tenant(cancellation.tenants.first())?;
                let has_token = |registration| cancellation.registrations.contains(&registration);
                if has_token(TokenRegistration::Copied) {
                    override_error(anyhow!(
                        "{} began as a copy of the import's store, and lacks any tenant that was created \
                         there later; pass that import's --store, or after a disaster recovery stop the \
                         import and the original cluster, and pass --force",
                        options.store
                    ))?;
                }
                if has_token(TokenRegistration::Absent) {
                    override_error(anyhow!(
                        "the import of an earlier cutover has used another store; stop it, delete its \
                         tenant if that exists, and pass --force"
                    ))?;
                }
            }
            Err(error) if imports.token_ids.is_empty() || is_incomplete_record(&error) => {
                override_error(anyhow!("{error:#}; {FORCE_REMEDY}"))?
            }
            // Nothing else reaches a running follower.
            Err(error) => return Err(error),
        }
    }
    if imports.has_earlier_release_fence {
        override_error(anyhow!(
            "an earlier release has cut it over, and has not recorded the tenant; stop that import, \
             delete the tenant if it exists, and pass --force"
        ))?;
    }
    Ok(())
}

fn remove_fence(path: &Path, cancelled: &PendingImports) -> Result<()> {
    // The last connection to close checkpoints the WAL.
    let _connection = open_database(path).with_context(|| describe_failure(path))?;
    fence::remove_fence(path, cancelled).with_context(|| describe_failure(path))
}

/// A cancellation cannot be reversed, so each database whose imports are cancelled accepts writes
/// afterwards, even if the undo of another fails. Returns the outcome for each of `paths`.
pub async fn undo_cutovers(
    paths: &[PathBuf],
    options: &StoreOptions,
    is_forced: bool,
) -> Vec<Result<()>> {
    let cancel = async |path: &PathBuf| {
        let imports = open_database(path)
            .and_then(|connection| {
                // It also keeps this connection from checkpointing such a database when it closes.
                check_no_page_checksums(path, &connection).context("found no cutover to undo")?;
                fence::read_pending_imports(&connection)
            })
            .with_context(|| format!("cannot use {}", path.display()))?;
        let override_error = |error: Error| {
            ensure!(is_forced, error);
            tracing::warn!(path = %path.display(), "--force overrides an error: {error:#}");
            Ok(())
        };
        (cancel_imports(&imports, options, override_error).await)
            .with_context(|| format!("{} still refuses writes", path.display()))?;
        anyhow::Ok(imports)
    };
    let cancellations = stream::iter(paths).map(cancel);
    let results: Vec<_> = (cancellations.buffered(CANCELLATION_CONCURRENCY).collect()).await;
    std::iter::zip(paths, results)
        .map(|(path, imports)| remove_fence(path, &imports?))
        .collect()
}
