//! Applies the commits of other servers: durable ones from the log, and announced ones ahead of it.

use std::{collections::HashMap, sync::Arc};

use pagefill_format::LayerId;
use pagefill_storage::{Layer, LogHead, LogObserver};
use parking_lot::RwLockWriteGuard;

use crate::{
    Change, Volume,
    state::{DurableState, count_resident_bytes},
};

/// Reads a commit from its log record. Returns `None` if the record does not hold the pages.
fn decode_change(layer: &Layer) -> Option<Arc<Change>> {
    let pages = layer.get_resident_frames()?.decode(|_| true).ok()?;
    let (txid, page_count) = (
        layer.get_id().last_txid,
        layer.descriptor.database_page_count,
    );
    Some(Change::new(txid, page_count, pages).into())
}

/// Commits of a log head that were decompressed before the head is applied.
#[derive(Default)]
pub struct DecodedChanges(HashMap<LayerId, Arc<Change>>);

impl Volume {
    /// Makes `layer`, another server's commit that is announced but not known to be durable, the
    /// next change. Returns false if it does not start at the txid after the head, or is not resident.
    ///
    /// The change becomes durable when the log's head reaches its txid. So the caller must call
    /// `discard_undurable_changes` before any head that holds other transactions under its txids,
    /// or that ends inside it.
    pub fn accept_announced_layer(self: &Arc<Self>, layer: &Layer) -> bool {
        let snapshot = self.begin_snapshot();
        layer.descriptor.first_txid == snapshot.txid + 1
            && decode_change(layer).is_some_and(|change| snapshot.append_change(change).is_ok())
    }

    /// Does the slow part of `apply_head`, which changes nothing and so needs none of the caller's locks.
    pub fn decode_changes(&self, head: &LogHead) -> DecodedChanges {
        let layers = head.stack.get_layers_after(self.get_head_txid()).iter();
        let changes = layers.map_while(|layer| Some((layer.get_id(), decode_change(layer)?)));
        DecodedChanges(changes.collect())
    }

    /// Changes up to the new head are now durable. Layers beyond the volume's head are laid over it,
    /// and are decoded here unless they are in `decoded`.
    pub fn apply_head(&self, head: &LogHead, decoded: &DecodedChanges) {
        let get_change = |layer: &Layer| {
            (decoded.0.get(&layer.get_id()).cloned()).or_else(|| decode_change(layer))
        };
        let target = DurableState::from(head);
        let tail = head.stack.get_layers_after(head.manifest.state.txid);
        let layer_bytes: u64 = tail.iter().map(|layer| count_resident_bytes(layer)).sum();
        let tail_bytes = layer_bytes + head.count_tail_response_bytes();
        loop {
            let mut state = self.state.write();
            state.tail_charge.set_bytes(tail_bytes);
            let start = (state.get_head().0, state.generation);
            // The first layer may repeat txids that the volume has. It holds their newest pages.
            let layers = head.stack.get_layers_after(start.0);
            let changes: Option<Vec<_>> = match layers {
                _ if target.restored_txid > state.get_durable_state().restored_txid => None,
                [] => Some(Vec::new()),
                _ => RwLockWriteGuard::unlocked(&mut state, || {
                    layers.iter().map(|layer| get_change(layer)).collect()
                }),
            };
            if start != (state.get_head().0, state.generation) {
                continue;
            }
            match changes {
                Some(changes) => {
                    for change in changes {
                        state.push_change(change);
                    }
                    state.push_checkpoint_target(target);
                    self.checkpoint_due.notify_one();
                }
                None => {
                    state.reset_base(target);
                    self.pages_lost.notify_one();
                    self.page_waiters.notify_waiters();
                    self.sync_due.notify_one();
                }
            }
            return;
        }
    }
}

impl LogObserver for Volume {
    fn observe_head(&self, head: &LogHead) {
        self.apply_head(head, &DecodedChanges::default());
    }
}
