//! Version 1 of the log record and the manifest, and its conversion to the current version.
//!
//! The standbys that version 1 names are dropped. Its servers have all stopped before a later
//! version reads their log, so only a hint is lost.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Epoch, EpochEnd, ForkPin, IdempotencyRecord, LayerDescriptor, LayerId, LayerImage,
    NodeIdentity, PageSize, Position, RequestId, TenantLifecycle, Txid,
};

/// Decodes `body` as `Old` if `version` is 1, and encodes it again as `New`.
pub(crate) fn upgrade_body<Old: DeserializeOwned + Into<New>, New: Serialize>(
    version: u8,
    body: &[u8],
) -> Option<Vec<u8>> {
    let old: Old = postcard::from_bytes(body).ok().filter(|_| version == 1)?;
    postcard::to_stdvec(&old.into()).ok()
}

#[derive(Deserialize)]
pub(crate) struct Ownership {
    owner: NodeIdentity,
    _standby: Option<NodeIdentity>,
}

#[derive(Deserialize)]
pub(crate) enum Successor {
    Owned(Ownership),
    Released,
    Deleted,
}

#[derive(Deserialize)]
pub(crate) enum LogRecord {
    Commit {
        timestamp_ms: u64,
        durable_slot_count: u64,
        layer: Option<LayerImage>,
        idempotency_records: Vec<IdempotencyRecord>,
        _standby: Option<Option<NodeIdentity>>,
    },
    Seal {
        nonce: u64,
        successor: Successor,
    },
}

impl From<LogRecord> for crate::LogRecord {
    fn from(record: LogRecord) -> Self {
        match record {
            LogRecord::Commit {
                timestamp_ms,
                durable_slot_count,
                layer,
                idempotency_records,
                ..
            } => Self::Commit(crate::Commit {
                timestamp_ms,
                durable_slot_count,
                layer,
                idempotency_records,
                entry_count: 1,
            }),
            LogRecord::Seal { nonce, successor } => Self::Seal(crate::Seal {
                nonce,
                ..crate::Seal::new(match successor {
                    Successor::Owned(ownership) => {
                        crate::Successor::Owned(crate::Ownership::new(ownership.owner).into())
                    }
                    Successor::Released => crate::Successor::Released,
                    Successor::Deleted => crate::Successor::Deleted,
                })
            }),
        }
    }
}

#[derive(Deserialize)]
struct LogState {
    position: Position,
    epoch_nonce: u64,
    first_epoch: Epoch,
    txid: Txid,
    timestamp_ms: u64,
    is_deleted: bool,
    ownership: Option<Ownership>,
    unfenced_groups: Vec<(Epoch, Ownership)>,
    history: VecDeque<EpochEnd>,
    idempotency_records: VecDeque<(RequestId, Txid)>,
    idempotency_floor_txid: Txid,
}

impl From<LogState> for crate::LogState {
    fn from(state: LogState) -> Self {
        let convert = |ownership: Ownership| crate::Ownership::new(ownership.owner);
        Self {
            position: state.position,
            epoch_nonce: state.epoch_nonce,
            first_epoch: state.first_epoch,
            txid: state.txid,
            timestamp_ms: state.timestamp_ms,
            is_deleted: state.is_deleted,
            ownership: state.ownership.map(convert).map(Into::into),
            unfenced_groups: (state.unfenced_groups.into_iter())
                .map(|(epoch, ownership)| (epoch, convert(ownership)))
                .collect(),
            history: state.history,
            idempotency_records: state.idempotency_records,
            idempotency_floor_txid: state.idempotency_floor_txid,
            ..Self::default()
        }
    }
}

#[derive(Deserialize)]
struct RestorePoint {
    position: Position,
    txid: Txid,
    timestamp_ms: u64,
    layers: Vec<LayerDescriptor>,
}

impl From<RestorePoint> for crate::RestorePoint {
    fn from(point: RestorePoint) -> Self {
        Self {
            position: point.position,
            txid: point.txid,
            timestamp_ms: point.timestamp_ms,
            layers: point.layers,
            discontinuity: None,
        }
    }
}

#[derive(Deserialize)]
pub(crate) struct Manifest {
    revision: u64,
    writer_epoch: Epoch,
    lifecycle: TenantLifecycle,
    page_size: PageSize,
    state: LogState,
    layers: Vec<LayerDescriptor>,
    trailers: Vec<(LayerId, Bytes)>,
    tail_length_hint: u32,
    restore_points: Vec<RestorePoint>,
    pins: Vec<ForkPin>,
}

impl From<Manifest> for crate::Manifest {
    fn from(manifest: Manifest) -> Self {
        Self {
            revision: manifest.revision,
            writer_epoch: manifest.writer_epoch,
            lifecycle: manifest.lifecycle,
            page_size: manifest.page_size,
            state: manifest.state.into(),
            layers: manifest.layers,
            trailers: manifest.trailers,
            tail_length_hint: manifest.tail_length_hint,
            restore_points: (manifest.restore_points.into_iter().map(Into::into)).collect(),
            pins: manifest.pins,
            tokens_valid_from_ms: match manifest.lifecycle {
                TenantLifecycle::Deleted => u64::MAX,
                TenantLifecycle::Pending | TenantLifecycle::Active => 0,
            },
            ..Self::new_tombstone()
        }
    }
}
