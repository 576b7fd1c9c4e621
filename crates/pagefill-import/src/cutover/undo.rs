//! `pagefill cutover --undo`: cancels the imports of a fenced database, and then removes its fence.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use pagefill_format::TenantName;
use pagefill_storage::{check_not_copy, is_store_in_use, undo_cutover};
use pagefill_store::{Store, StoreOptions, Tuning};

use super::fence::{self, PendingImports};
use super::live_database::{check_no_page_checksums, open_database};
use super::replicated::describe_failure;
use crate::activation::{Activation, CANCELLATION_TIMEOUT};

const CANCELLATION_CONCURRENCY: usize = 16;
const STORE_FAILURE_REMEDY: &str = "repeat this with the store's credentials once it answers, or \
    stop the import, pass --force, and delete the tenant if it appears";

/// Records in the store that `cutover_ids` are undone. Returns the tenants that they have created.
async fn cancel_followers(cutover_ids: &[u64], options: &StoreOptions) -> Result<Vec<TenantName>> {
    if cutover_ids.is_empty() {
        return Ok(Vec::new());
    }
    let location = &options.store;
    ensure!(
        !location.is_empty(),
        "`import --follow` may yet create a tenant from its cutover; pass the import's --store, \
         with its credentials, or --force if no import has run"
    );
    let cancel = async {
        let store = Store::connect(options, Tuning::default())?;
        check_not_copy(&store).await?;
        let tenants = undo_cutover(&store, cutover_ids).await?;
        anyhow::Ok((tenants, is_store_in_use(&store).await?))
    };
    let result = tokio::time::timeout(CANCELLATION_TIMEOUT, cancel).await;
    let (tenants, is_in_use) = (result.with_context(|| format!("{location} has not answered")))
        .flatten()
        .with_context(|| {
            format!("`import --follow` may yet create a tenant; {STORE_FAILURE_REMEDY}")
        })?;
    ensure!(
        is_in_use,
        "no server or import has used {location}; pass the import's --store, or --force if no import has run"
    );
    Ok(tenants)
}

/// Ensures that none of `imports` creates a tenant from now on, and fails if one has.
async fn cancel_imports(imports: &PendingImports, options: &StoreOptions) -> Result<()> {
    let mut tenants = Vec::new();
    for text in &imports.activations {
        let activation: Activation = serde_json::from_str(text)?;
        let has_tenant = activation.cancel_for_undo(options).await.with_context(|| {
            let tenant = &activation.tenant;
            format!(
                "an import has created or may yet create tenant {tenant}; {STORE_FAILURE_REMEDY}"
            )
        })?;
        tenants.extend(has_tenant.then_some(activation.tenant));
    }
    tenants.extend(cancel_followers(&imports.cutover_ids, options).await?);
    if let Some(tenant) = tenants.first() {
        bail!(
            "an import has created tenant {tenant}; point the application at it, or delete it and repeat this"
        );
    }
    ensure!(
        !imports.has_earlier_release_fence,
        "an earlier release has cut it over, and has not recorded the tenant; stop that import, \
         delete the tenant if it exists, and pass --force"
    );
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
        match cancel_imports(&imports, options).await {
            Err(error) if is_forced => {
                tracing::warn!(path = %path.display(), "--force overrides an error: {error:#}")
            }
            result => result.with_context(|| format!("{} still refuses writes", path.display()))?,
        }
        anyhow::Ok(imports)
    };
    let cancellations = stream::iter(paths).map(cancel);
    let results: Vec<_> = (cancellations.buffered(CANCELLATION_CONCURRENCY).collect()).await;
    std::iter::zip(paths, results)
        .map(|(path, imports)| remove_fence(path, &imports?))
        .collect()
}
