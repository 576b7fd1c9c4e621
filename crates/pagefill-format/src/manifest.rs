use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    CpuQuota, Durability, Epoch, FormatError, LayerDescriptor, LayerId, LogState, PageSize,
    Position, StandbyCachePercent, StatementTimeout, TenantName, Txid,
    envelope::{CHECKSUM_BYTES, Envelope, append_checksum, serialize_value},
    layer::MAX_COUNTER,
    version1,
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
    /// Present if replaying the log from the previous point does not produce this state.
    pub discontinuity: Option<Discontinuity>,
}

/// How a restore in place, an undeletion or a copy of the bucket produced a restore point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Discontinuity {
    /// The transaction whose state the point has.
    pub source_txid: Txid,
    /// The position at which the log of the previous point ends.
    pub previous_end: Position,
}

/// All retained states of one tenant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    pub page_size: PageSize,
    /// Oldest first, and never empty.
    pub restore_points: Vec<RestorePoint>,
    /// The position after the last record.
    pub end: Position,
    /// The last transaction, and its Unix time.
    pub txid: Txid,
    pub timestamp_ms: u64,
}

impl Timeline {
    /// Returns the position up to which the log can be replayed from `restore_points[index]`.
    pub fn find_replay_end(&self, index: usize) -> Position {
        (self.restore_points[index + 1..].iter())
            .find_map(|point| point.discontinuity)
            .map_or(self.end, |discontinuity| discontinuity.previous_end)
    }
}

/// A deleted tenant that can be undeleted. `timeline.end.epoch` identifies it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletedTenant {
    pub deleted_at_ms: u64,
    pub tokens_valid_from_ms: u64,
    pub size_quota_bytes: Option<u64>,
    pub durability: Durability,
    pub timeline: Timeline,
}

/// The state that takes effect if `epoch` ends in a seal with `Successor::Restored`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingRestore {
    pub epoch: Epoch,
    pub source_txid: Txid,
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
    pub pending_restore: Option<PendingRestore>,
    /// Earlier tenants of this name, in the order of their deletion.
    pub deleted_tenants: Vec<DeletedTenant>,
    /// Tokens that were issued before this Unix time are refused. `u64::MAX` in a tombstone of
    /// version 1, which does not record when its tenant was deleted.
    pub tokens_valid_from_ms: u64,
    /// Only deletes may grow the database past this size.
    pub size_quota_bytes: Option<u64>,
    /// `None` for the default. Any other value needs version 3, which `0fdca77` cannot read.
    pub standby_cache_percent: Option<StandbyCachePercent>,
    /// It needs version 3 too.
    pub cpu_quota: Option<CpuQuota>,
    /// `None` for each server's `--statement-timeout`. Any other value needs version 4.
    pub statement_timeout: Option<StatementTimeout>,
}

impl Manifest {
    /// Returns a tombstone without a history, for a name that has never had a tenant.
    pub fn new_tombstone() -> Self {
        Self {
            revision: 0,
            writer_epoch: Epoch::ZERO,
            lifecycle: TenantLifecycle::Deleted,
            page_size: PageSize::DEFAULT,
            state: LogState::default(),
            layers: Vec::new(),
            trailers: Vec::new(),
            tail_length_hint: 0,
            restore_points: Vec::new(),
            pins: Vec::new(),
            pending_restore: None,
            deleted_tenants: Vec::new(),
            tokens_valid_from_ms: 0,
            size_quota_bytes: None,
            standby_cache_percent: None,
            cpu_quota: None,
            statement_timeout: None,
        }
    }

    pub fn set_standby_cache_percent(&mut self, percent: StandbyCachePercent) {
        self.standby_cache_percent =
            Some(percent).filter(|_| percent != StandbyCachePercent::DEFAULT);
    }

    /// Returns the restore point at the floor.
    pub fn get_floor_point(&self) -> RestorePoint {
        RestorePoint {
            position: self.state.position,
            txid: self.state.txid,
            timestamp_ms: self.state.timestamp_ms,
            layers: self.layers.clone(),
            discontinuity: None,
        }
    }

    /// Returns the timeline of the active tenant, whose log ends in the state `end`.
    pub fn get_timeline(&self, end: &LogState) -> Timeline {
        Timeline {
            page_size: self.page_size,
            restore_points: [&self.restore_points[..], &[self.get_floor_point()]].concat(),
            end: end.position,
            txid: end.txid,
            timestamp_ms: end.timestamp_ms,
        }
    }

    /// Returns the layers of the floor, of a pending restore and of every restore point, those of
    /// deleted tenants included.
    pub fn iter_retained_layers(&self) -> impl Iterator<Item = &LayerDescriptor> {
        let points = (self.deleted_tenants.iter())
            .flat_map(|deleted| &deleted.timeline.restore_points)
            .chain(&self.restore_points);
        (self.layers.iter())
            .chain(
                self.pending_restore
                    .iter()
                    .flat_map(|pending| &pending.layers),
            )
            .chain(points.flat_map(|point| &point.layers))
    }
}

/// Fails unless `points` are valid and in order, and none is later than `last_txid`.
fn validate_points(points: &[RestorePoint], last_txid: Txid) -> Result<(), FormatError> {
    let txids = points.iter().map(|point| point.txid).chain([last_txid]);
    if !txids.is_sorted() {
        let reason = format!("the restore points up to txid {last_txid} are out of order");
        return Err(FormatError::malformed(Manifest::NAME, reason));
    }
    (points.iter()).try_for_each(|point| validate_chain(&point.layers, point.txid))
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
    const VERSION: u8 = 4;

    /// Version 3 lacks `statement_timeout`, and version 2 also `standby_cache_percent` and `cpu_quota`.
    fn upgrade_body(version: u8, body: &[u8]) -> Option<Vec<u8>> {
        match version {
            2 => Some([body, &[0, 0, 0]].concat()),
            3 => Some([body, &[0]].concat()),
            _ => version1::upgrade_body::<version1::Manifest, Self>(version, body),
        }
    }

    /// Writes the lowest version from 2 on that can hold the manifest.
    fn encode(&self) -> Bytes {
        let (version, omitted_field_count) = match self {
            _ if self.statement_timeout.is_some() => (Self::VERSION, 0),
            _ if self.standby_cache_percent.is_some() || self.cpu_quota.is_some() => (3, 1),
            _ => (2, 3),
        };
        let mut bytes = serialize_value(&(Self::MAGIC, version, self), CHECKSUM_BYTES);
        bytes.truncate(bytes.len() - omitted_field_count);
        append_checksum(bytes)
    }

    fn validate(&self) -> Result<(), FormatError> {
        let Position { epoch, slot } = self.state.position;
        if self.revision.max(epoch.get()).max(slot.get()) > MAX_COUNTER {
            return Err(FormatError::malformed(
                Self::NAME,
                "the revision or position is out of range",
            ));
        }
        if self.lifecycle == TenantLifecycle::Active {
            validate_chain(&self.layers, self.state.txid)?;
        }
        if let Some(PendingRestore { layers, .. }) = &self.pending_restore {
            let last_txid = layers.last().map(|layer| layer.id.last_txid);
            validate_chain(layers, last_txid.unwrap_or_default())?;
        }
        for DeletedTenant { timeline, .. } in &self.deleted_tenants {
            if timeline.restore_points.is_empty() {
                let reason = format!(
                    "the tenant deleted at {} has no restore point",
                    timeline.end
                );
                return Err(FormatError::malformed(Self::NAME, reason));
            }
            validate_points(&timeline.restore_points, timeline.txid)?;
        }
        validate_points(&self.restore_points, self.state.txid)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_cpu_quota_or_another_standby_cache_percent_needs_version_3() {
        let mut manifest = Manifest::new_tombstone();
        manifest.set_standby_cache_percent("25".parse().unwrap());
        manifest.cpu_quota = Some("0.5".parse().unwrap());
        assert_eq!(manifest.encode(), GOLDEN_VERSION_3);
        assert_eq!(Manifest::decode(GOLDEN_VERSION_3).unwrap(), manifest);
        manifest.set_standby_cache_percent(StandbyCachePercent::DEFAULT);
        assert_eq!(Manifest::peek_version(&manifest.encode()), Some(3));
        manifest.cpu_quota = None;
        assert_eq!(Manifest::peek_version(&manifest.encode()), Some(2));
        assert_eq!(Manifest::decode(&manifest.encode()).unwrap(), manifest);
    }

    #[test]
    fn only_a_statement_timeout_needs_version_4() {
        let mut manifest = Manifest::new_tombstone();
        manifest.statement_timeout = Some("90s".parse().unwrap());
        assert_eq!(manifest.encode(), GOLDEN_VERSION_4);
        assert_eq!(Manifest::decode(GOLDEN_VERSION_4).unwrap(), manifest);
    }

    const GOLDEN_VERSION_4: &[u8] = b"PFMF\x04\0\0\x02\x80 \0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x01\x90\xbf\x05\x1c\x13\xc7\xae";
    const GOLDEN_VERSION_3: &[u8] =
        b"PFMF\x03\0\0\x02\x80 \0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x01\x19\x01\xf4\x03O\xc3\xac\xcc";
}
