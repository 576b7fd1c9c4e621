//! Creates a tenant that shares the layers of another.

use std::{collections::BTreeMap, sync::OnceLock};

use pagefill_format::{Epoch, ForkPin, LayerDescriptor, LayerId, Manifest, TenantName};
use pagefill_store::{Priority, Store};
use parking_lot::Mutex;

use crate::{
    BackupReport, InitialSettings, Layer, LayerStack, RestoreTarget, StorageError, TenantBucket,
    creation::create_tenant, history::History, reachability::Reachability,
    restore::retry_collected, restore_plan::RestorePlan,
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

/// Records in the manifest of `origin` that a fork references some of its layers.
async fn pin_layers(origin: TenantBucket, pin: ForkPin) -> Result<(), StorageError> {
    let add_pin = |manifest: &mut Manifest| {
        Reachability::new(manifest).check_layers(&origin, pin.layer_ids.iter().copied())?;
        if !manifest.pins.contains(&pin) {
            manifest.pins.push(pin.clone());
        }
        Ok(())
    };
    origin.update_manifest(add_pin).await.map(drop)
}

/// Creates `tenant` at a restore point of `source`. It shares the source's layers and copies only
/// the small commits that were still in the log. It has the source's present durability level.
pub async fn fork_tenant(
    store: &Store,
    source: &TenantName,
    tenant: &TenantName,
    target: RestoreTarget,
) -> Result<BackupReport, StorageError> {
    fork_tenant_with_settings(store, source, tenant, target, InitialSettings::default()).await
}

pub async fn fork_tenant_with_settings(
    store: &Store,
    source: &TenantName,
    tenant: &TenantName,
    target: RestoreTarget,
    settings: InitialSettings,
) -> Result<BackupReport, StorageError> {
    let (source, bucket) = (
        &TenantBucket::new(store, source),
        &TenantBucket::new(store, tenant),
    );
    source.read_active_manifest(Priority::Commit).await?;
    let build_layers = |fork_epoch, history, target| async move {
        let plan = RestorePlan::new(history, target).await?;
        let state = plan.merge_commits(bucket, fork_epoch).await?;
        let txid = state.txid;
        let LayerStack {
            page_size,
            mut layers,
        } = state.upload(txid).await?;
        for layer in &mut layers {
            let mut descriptor = layer.descriptor.clone();
            if descriptor.origin.is_none() && layer.get_tenant() == &source.tenant {
                descriptor.origin = Some(source.tenant.clone());
                let trailer = Some(&layer.trailer);
                *layer =
                    Layer::load(bucket, page_size, &descriptor, trailer, Priority::Commit).await?;
            }
        }
        let descriptors = layers.iter().map(|layer| &layer.descriptor);
        for (origin, pin) in group_pins(tenant, fork_epoch, descriptors) {
            pin_layers(TenantBucket::new(store, &origin), pin).await?;
        }
        Ok::<_, StorageError>(LayerStack { page_size, layers })
    };
    let durability = &Mutex::default();
    // The first epoch distinguishes the tenants that have had the source's name.
    let read_history = |target| async move {
        let (log, history) = History::read_log(source, target).await?;
        let state = &log.lock_head().state;
        *durability.lock() = state.durability;
        Ok::<_, StorageError>((state.first_epoch, history))
    };
    let initial_head = &OnceLock::new();
    let run_attempt = |fork_epoch| async move {
        let (first_epoch, history) = read_history(target).await?;
        let (initial_first_epoch, initial_txid) =
            *initial_head.get_or_init(|| (first_epoch, history.timeline.txid));
        let is_head = matches!(target, RestoreTarget::Latest | RestoreTarget::Shipped);
        let error = match build_layers(fork_epoch, history, target).await {
            Err(error) if is_head && error.is_object_missing() => error,
            result => return result,
        };
        // Each compaction of a busy source releases a layer of its head. Once the floor has passed the
        // initial head, that is reached from a stored restore point, whose layers stay for the retention.
        let target = RestoreTarget::Txid(initial_txid);
        match read_history(target).await {
            Ok((first_epoch, history)) if first_epoch == initial_first_epoch => {
                (build_layers(fork_epoch, history, target).await).or(Err(error))
            }
            _ => Err(error),
        }
    };
    let build_layers = |fork_epoch| retry_collected(move || run_attempt(fork_epoch));
    let apply_settings = |manifest: &mut Manifest| {
        manifest.state.durability = *durability.lock();
        settings.apply_to_manifest(manifest)
    };
    create_tenant(bucket, build_layers, apply_settings).await
}
