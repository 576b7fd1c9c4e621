use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Epoch, LayerDescriptor, LayerId, LogState, PageSize, Position, TenantName, Txid,
    envelope::Envelope,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TenantLifecycle {
    /// An import or fork has reserved the name and not finished.
    Pending,
    Active,
    Deleted,
}

/// A database state from which the log can be replayed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestorePoint {
    pub position: Position,
    pub txid: Txid,
    pub timestamp_ms: u64,
    pub layers: Vec<LayerDescriptor>,
}

/// Layers of this tenant that a fork references.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkPin {
    pub fork: TenantName,
    /// The `first_epoch` of the fork.
    pub fork_epoch: Epoch,
    pub layer_ids: Vec<LayerId>,
}

/// The only mutable object of a tenant, changed by compare-and-swap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Increases with every change.
    pub revision: u64,
    /// Owners of earlier epochs may not change the manifest.
    pub writer_epoch: Epoch,
    pub lifecycle: TenantLifecycle,
    pub page_size: PageSize,
    /// The log state that `layers` reflect. Its position is the *floor* of the log tail.
    pub state: LogState,
    /// Oldest first, covering txids 1 to `state.txid` without gaps.
    pub layers: Vec<LayerDescriptor>,
    /// Trailers that the boot pack lacks.
    pub trailers: Vec<(LayerId, Bytes)>,
    /// How many slots of tail a reader should expect.
    pub tail_length_hint: u32,
    /// Oldest first. Every record from the first point on is retained.
    pub restore_points: Vec<RestorePoint>,
    pub pins: Vec<ForkPin>,
}

impl Manifest {
    /// Returns the restore point at the floor.
    pub fn get_floor_point(&self) -> RestorePoint {
        RestorePoint {
            position: self.state.position,
            txid: self.state.txid,
            timestamp_ms: self.state.timestamp_ms,
            layers: self.layers.clone(),
        }
    }

    /// Returns the layers of the current state and of every restore point.
    pub fn iter_retained_layers(&self) -> impl Iterator<Item = &LayerDescriptor> {
        self.layers
            .iter()
            .chain(self.restore_points.iter().flat_map(|point| &point.layers))
    }
}

impl Envelope for Manifest {
    const NAME: &'static str = "manifest";
    const MAGIC: [u8; 4] = *b"PFMF";
    const VERSION: u8 = 1;
}

/// Copies of layer trailers under a fixed key, so that an open fetches them beside the manifest.
/// It is a cache: a trailer that it lacks is read from its layer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BootPack {
    pub trailers: Vec<(LayerId, Bytes)>,
}

impl Envelope for BootPack {
    const NAME: &'static str = "boot pack";
    const MAGIC: [u8; 4] = *b"PFBP";
    const VERSION: u8 = 1;
}
