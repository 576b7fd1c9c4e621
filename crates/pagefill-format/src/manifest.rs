use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Epoch, FormatError, LayerDescriptor, LayerId, LogState, PageSize, Position, TenantName, Txid,
    envelope::Envelope, layer::MAX_COUNTER, version1,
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

/// Fails unless `layers` cover txids 1 to `last_txid` without gaps.
fn validate_chain(layers: &[LayerDescriptor], last_txid: Txid) -> Result<(), FormatError> {
    let reject = |reason: String| Err(FormatError::malformed("layer chain", reason));
    let mut txid = Txid::ZERO;
    for layer @ LayerDescriptor { id, first_txid, .. } in layers {
        layer.validate()?;
        if *first_txid != txid + 1 {
            return reject(format!(
                "layer {id} starts at txid {first_txid}, expected {}",
                txid + 1
            ));
        }
        txid = id.last_txid;
    }
    match txid > Txid::ZERO && txid == last_txid {
        true => Ok(()),
        false => reject(format!("layers end at txid {txid}, expected {last_txid}")),
    }
}

impl Envelope for Manifest {
    const NAME: &'static str = "manifest";
    const MAGIC: [u8; 4] = *b"PFMF";
    const VERSION: u8 = 2;

    fn upgrade_body(version: u8, body: &[u8]) -> Option<Vec<u8>> {
        version1::upgrade_body::<version1::Manifest, Self>(version, body)
    }

    fn validate(&self) -> Result<(), FormatError> {
        let Position { epoch, slot } = self.state.position;
        let txids = self
            .restore_points
            .iter()
            .map(|point| point.txid)
            .chain([self.state.txid]);
        if self.revision.max(epoch.get()).max(slot.get()) > MAX_COUNTER || !txids.is_sorted() {
            return Err(FormatError::malformed(
                Self::NAME,
                "a revision, position or txid is out of range",
            ));
        }
        if self.lifecycle == TenantLifecycle::Active {
            validate_chain(&self.layers, self.state.txid)?;
        }
        self.restore_points
            .iter()
            .try_for_each(|point| validate_chain(&point.layers, point.txid))
    }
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
