//! Writes the pins of concurrent forks of one origin in one compare-and-swap of its manifest.
//!
//! Separate writes would conflict, and all but one would start again in each round trip.

use std::{
    collections::HashMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use pagefill_format::{ForkPin, Manifest, TenantName};
use parking_lot::Mutex;

use crate::{StorageError, TenantBucket, reachability::Reachability};

struct PinRequest {
    pin: ForkPin,
    is_stored: AtomicBool,
}

#[derive(Default)]
struct OriginQueue {
    requests: Mutex<Vec<Weak<PinRequest>>>,
    write_lock: tokio::sync::Mutex<()>,
}

impl OriginQueue {
    fn list_requests(&self) -> Vec<Arc<PinRequest>> {
        let mut requests = self.requests.lock();
        requests.retain(|request| request.strong_count() > 0);
        requests.iter().filter_map(Weak::upgrade).collect()
    }
}

/// What the forks of one process and one store share.
#[derive(Default)]
pub struct PinBatches(Mutex<HashMap<TenantName, Weak<OriginQueue>>>);

impl PinBatches {
    fn get_queue(&self, origin: &TenantName) -> Arc<OriginQueue> {
        let mut queues = self.0.lock();
        queues.retain(|_, queue| queue.strong_count() > 0);
        let queue = (queues.get(origin).and_then(Weak::upgrade)).unwrap_or_default();
        queues.insert(origin.clone(), Arc::downgrade(&queue));
        queue
    }

    /// Records in the manifest of `origin` that a fork references some of its layers.
    pub(crate) async fn pin_layers(
        &self,
        origin: TenantBucket,
        pin: ForkPin,
    ) -> Result<(), StorageError> {
        let queue = self.get_queue(&origin.tenant);
        let is_stored = AtomicBool::new(false);
        let own_request = Arc::new(PinRequest { pin, is_stored });
        queue.requests.lock().push(Arc::downgrade(&own_request));
        let _writing = queue.write_lock.lock().await;
        if own_request.is_stored.load(Relaxed) {
            return Ok(());
        }
        let add_pins = |manifest: &mut Manifest| {
            let reachability = Reachability::new(manifest);
            let check_pin =
                |pin: &ForkPin| reachability.check_layers(&origin, pin.layer_ids.iter().copied());
            check_pin(&own_request.pin)?;
            for request in queue.list_requests() {
                // A request that fails this check gets the error in its own turn.
                if check_pin(&request.pin).is_ok() && !manifest.pins.contains(&request.pin) {
                    manifest.pins.push(request.pin.clone());
                }
            }
            Ok(())
        };
        let manifest = origin.update_manifest(add_pins).await?;
        for request in queue.list_requests() {
            (request.is_stored).fetch_or(manifest.pins.contains(&request.pin), Relaxed);
        }
        Ok(())
    }
}
