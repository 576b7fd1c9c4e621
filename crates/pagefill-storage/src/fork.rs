//! Creates a tenant that shares the layers of another.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::join_all;
use pagefill_format::{
    Epoch, ForkPin, LayerDescriptor, LayerId, LogState, Manifest, TenantLifecycle, TenantName,
};
use pagefill_store::{Priority, Store};
use parking_lot::Mutex;

use crate::{
    BackupReport, CreatedTenant, InitialSettings, Layer, LayerStack, Log, OwnerLink, PinBatches,
    RestoreTarget, StorageError, TenantBucket,
    creation::{NameState, finish_creation, prepare_activation, write_reservation},
    finish_deletion,
    history::History,
    restore::retry_collected,
    restore_plan::RestorePlan,
};

/// Returns, for each tenant that stores some of `layers` for `fork`, the pin that keeps them.
pub(crate) fn group_pins<'a>(
    fork: &TenantName,
    fork_epoch: Epoch,
    layers: impl Iterator<Item = &'a LayerDescriptor>,
) -> BTreeMap<TenantName, ForkPin> {
    let mut pins = BTreeMap::new();
    for layer in layers {
        let Some(origin) = &layer.origin else {
            continue;
        };
        let pin = pins.entry(origin.clone()).or_insert_with(|| ForkPin {
            fork: fork.clone(),
            fork_epoch,
            layer_ids: Vec::<LayerId>::new(),
        });
        if !pin.layer_ids.contains(&layer.id) {
            pin.layer_ids.push(layer.id);
        }
    }
    pins
}

/// Pins the floor of `source` for `fork` in the compare-and-swap that reads it, so that no compaction
/// can release its layers first. Returns a history that ends there, unless `is_usable` refuses it.
async fn pin_floor(
    source: &TenantBucket,
    (fork, fork_epoch): (&TenantName, Epoch),
    is_usable: impl Fn(&LogState) -> bool,
) -> Result<History, StorageError> {
    let add_pin = |manifest: &mut Manifest| {
        if manifest.lifecycle != TenantLifecycle::Active || !is_usable(&manifest.state) {
            return Err(source.report_superseded());
        }
        let own_layers = manifest
            .layers
            .iter()
            .filter(|layer| layer.origin.is_none());
        let pin = ForkPin {
            fork: fork.clone(),
            fork_epoch,
            layer_ids: own_layers.map(|layer| layer.id).collect(),
        };
        if !manifest.pins.contains(&pin) {
            manifest.pins.push(pin);
        }
        Ok(())
    };
    let manifest = source.update_manifest(add_pin).await?;
    let (page_size, priority) = (manifest.page_size, Priority::Commit);
    let stack = LayerStack::load(
        source,
        page_size,
        &manifest.layers,
        &[],
        &manifest.trailers,
        priority,
    );
    Ok(History {
        bucket: source.clone(),
        timeline: manifest.get_timeline(&manifest.state),
        epoch_ends: Arc::default(),
        stack: stack.await?.into(),
        may_have_unshipped_tail: false,
    })
}

/// Does all that precedes the activation of the fork in `bucket`, and returns its layers.
async fn prepare_fork(
    bucket: &TenantBucket,
    fork_epoch: Epoch,
    history: History,
    target: RestoreTarget,
    pin_batches: &PinBatches,
) -> Result<LayerStack, StorageError> {
    let source = history.bucket.tenant.clone();
    let plan = RestorePlan::new(history, target).await?;
    let mut state = plan.merge_commits(bucket, fork_epoch).await?;
    let (txid, page_size) = (state.txid, state.stack.page_size);
    for layer in &mut state.stack.layers {
        let mut descriptor = layer.descriptor.clone();
        if descriptor.origin.is_none() && layer.get_tenant() == &source {
            descriptor.origin = Some(source.clone());
            let trailer = Some(&layer.trailer);
            *layer = Layer::load(bucket, page_size, &descriptor, trailer, Priority::Commit).await?;
        }
    }
    let descriptors = state.stack.layers.iter().map(|layer| &layer.descriptor);
    let pins =
        (group_pins(&bucket.tenant, fork_epoch, descriptors).into_iter()).map(|(origin, pin)| {
            pin_batches.pin_layers(TenantBucket::new(&bucket.store, &origin), pin)
        });
    let upload = async {
        let stack = state.upload(txid).await?;
        prepare_activation(bucket, fork_epoch, &stack).await?;
        Ok(stack)
    };
    // A failure cancels nothing, so that no write is in flight when a tombstone follows.
    let (pin_results, stack) = tokio::join!(biased; join_all(pins), upload);
    pin_results
        .into_iter()
        .collect::<Result<(), _>>()
        .and(stack)
}

/// Fails if the tenant of `bucket` exists. After success, no earlier activation can be applied.
async fn check_name_unused(bucket: &TenantBucket) -> Result<(), StorageError> {
    match bucket.read_settled_manifest(Priority::Commit).await {
        Ok(_) if !finish_deletion(bucket).await? => {
            Err(StorageError::TenantExists(bucket.tenant.clone()))
        }
        Ok(_) | Err(StorageError::TenantNotFound(_)) => Ok(()),
        Err(error) => Err(error),
    }
}

/// Creates `tenant` at a restore point of `source`. It shares the source's layers and copies only
/// the small commits that were still in the log. It has the source's present durability level.
pub async fn fork_tenant(
    store: &Store,
    source: &TenantName,
    tenant: &TenantName,
    target: RestoreTarget,
) -> Result<BackupReport, StorageError> {
    let (settings, pin_batches) = (InitialSettings::default(), PinBatches::default());
    let fork =
        fork_tenant_with_settings(store, source, tenant, target, settings, None, &pin_batches);
    Ok(fork.await?.withdraw_sweep_request().await)
}

/// Takes six round trips to the store at any depth of forks, and one more for each change of epoch in
/// the tail of the source's log.
pub async fn fork_tenant_with_settings(
    store: &Store,
    source: &TenantName,
    tenant: &TenantName,
    target: RestoreTarget,
    settings: InitialSettings,
    owner_link: Option<&dyn OwnerLink>,
    pin_batches: &PinBatches,
) -> Result<CreatedTenant, StorageError> {
    let bucket = &TenantBucket::new(store, tenant);
    let open_source = || Log::open_settled(TenantBucket::new(store, source), Priority::Commit);
    let open_initial_source = async {
        match open_source().await {
            // This may be the repeat of a fork that has succeeded.
            Err(error) => check_name_unused(bucket).await.and(Err(error)),
            result => result,
        }
    };
    let (log, name_state) = tokio::try_join!(biased; open_initial_source, NameState::read(bucket))?;
    let reserve = async {
        let reservation = write_reservation(bucket, name_state).await?;
        // If this process dies, a sweep deletes its uploads and releases its pins.
        Ok::<_, StorageError>((reservation, bucket.request_sweep().await))
    };
    let read_history = async { Ok(History::read_from_floor(&log, target, owner_link).await) };
    let ((reservation, sweep_request), history) = tokio::try_join!(biased; reserve, read_history)?;
    let fork_epoch = reservation.0.state.first_epoch;
    // The first epoch distinguishes the tenants that have had the source's name.
    let initial_state = &log.lock_head().state.clone();
    let initial_txid = history.as_ref().ok().map(|history| history.timeline.txid);
    let initial_history = &Mutex::new(Some(history));
    let durability = &Mutex::new(initial_state.durability);
    let reread_history = || async move {
        let log = open_source().await?;
        let history = History::read_from_floor(&log, target, owner_link).await?;
        *durability.lock() = log.lock_head().state.durability;
        Ok::<_, StorageError>(history)
    };
    let run_attempt = || async move {
        let unused_history = initial_history.lock().take();
        let history = match unused_history {
            Some(history) => history?,
            None => reread_history().await?,
        };
        let is_head = matches!(target, RestoreTarget::Latest | RestoreTarget::Shipped);
        let error = match prepare_fork(bucket, fork_epoch, history, target, pin_batches).await {
            Err(error) if is_head && error.is_object_missing() => error,
            result => return result,
        };
        // Each compaction of a busy source releases a layer of its head. A floor that has passed the
        // initial head has every commit that was acknowledged before the call, and needs no log.
        let is_usable = |floor: &LogState| {
            floor.first_epoch == initial_state.first_epoch
                && initial_txid.is_some_and(|txid| floor.txid >= txid)
        };
        let fork_floor = async {
            let source = TenantBucket::new(store, source);
            let history = pin_floor(&source, (tenant, fork_epoch), is_usable).await?;
            prepare_fork(bucket, fork_epoch, history, target, pin_batches).await
        };
        fork_floor.await.or(Err(error))
    };
    let stack = match sweep_request {
        Ok(()) => retry_collected(run_attempt).await,
        Err(error) => Err(error),
    };
    let apply_settings = |manifest: &mut Manifest| {
        manifest.state.durability = *durability.lock();
        settings.apply_to_manifest(manifest)
    };
    finish_creation(bucket, reservation, stack, apply_settings).await
}
