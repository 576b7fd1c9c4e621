//! Deletes a tenant whose log has lost a record, and so cannot be read to its end or sealed.

use futures::TryStreamExt;
use pagefill_format::{
    EpochEnd, HistoryMark, LogRecord, LogState, MAX_HISTORY_LENGTH, Manifest, Position, Slot,
    TenantLifecycle,
};
use pagefill_store::Priority;

use crate::{
    Log, StorageError, TenantBucket,
    deletion::{apply_deletion, store_tombstone},
    log::parse_proof_position,
    reachability::END_OF_LOG,
};

/// The name's next tenant starts this many epochs after the last one that the bucket shows, since the
/// lost records may have begun others.
const EPOCH_MARGIN: u64 = 1000;

/// No seal has this slot. An entry of `history` with it has the mark of a deleted tenant's last readable state.
const UNSEALED_END_SLOT: Slot = Slot::new(999_999_999_999);

/// Returns whether `end` records the deletion of a tenant whose log had lost a record.
pub(crate) fn is_unsealed_end(end: &EpochEnd) -> bool {
    end.seal_position.slot == UNSEALED_END_SLOT
}

pub struct DamagedLog {
    bucket: TenantBucket,
    /// The last readable state, at the position after the last record that is listed or proven.
    end: LogState,
}

impl DamagedLog {
    /// Returns `None` unless the bucket proves that the tenant's log has lost a record.
    pub async fn find(bucket: &TenantBucket) -> Result<Option<Self>, StorageError> {
        let log = Log::open(bucket.clone(), Priority::Commit).await?;
        match log.read_to_end(Priority::Commit).await {
            Err(StorageError::LogGap { .. }) => {}
            result => return result.map(|()| None),
        }
        let (mut end, proven_end) = {
            let head = log.lock_head();
            (head.state.clone(), head.get_proven_end())
        };
        let listing = bucket.list_records(end.position..END_OF_LOG, Priority::Commit);
        end.position = proven_end.map_or(end.position.add_slots(1), |proof| proof.position);
        for (position, _) in listing.try_concat().await?.into_iter().rev() {
            if let Some(proven_position) = parse_proof_position(position) {
                end.position = end.position.max(proven_position);
                continue;
            }
            let next_position = match Log::read_record(bucket, position, Priority::Commit).await? {
                Some(LogRecord::Seal(_)) => position.get_next_epoch(),
                _ => position.add_slots(1),
            };
            end.position = end.position.max(next_position);
            break;
        }
        Ok(Some(Self {
            bucket: bucket.clone(),
            end,
        }))
    }

    /// Writes the tombstone. It retains the whole log, so an undeletion fails until the lost records
    /// are back. No seal fences an owner, so the caller must make every server read the manifest.
    pub async fn delete_tenant(&self) -> Result<(), StorageError> {
        let (bucket, end) = (&self.bucket, &self.end);
        let clear_manifest = |manifest: &mut Manifest| {
            if manifest.lifecycle != TenantLifecycle::Active
                || manifest.state.first_epoch != end.first_epoch
            {
                return Err(bucket.report_superseded());
            }
            // An owner's compaction has passed the gap, so `end` may lack its later commits.
            if manifest.state.txid > end.txid {
                return Err(StorageError::LogGapCompacted(bucket.tenant.clone()));
            }
            apply_deletion(manifest, end, &bucket.store);
            let state = &mut manifest.state;
            let seal_position = Position {
                epoch: end.position.epoch + (EPOCH_MARGIN - 1),
                slot: UNSEALED_END_SLOT,
            };
            let mark = HistoryMark {
                epoch_nonce: end.epoch_nonce,
                txid: end.txid,
            };
            if state.history.len() >= MAX_HISTORY_LENGTH {
                state.history.pop_front();
            }
            state.history.push_back(EpochEnd {
                seal_position,
                mark,
            });
            state.position = seal_position.get_next_epoch();
            (state.is_deleted, state.ownership) = (true, None);
            Ok(())
        };
        store_tombstone(bucket, clear_manifest).await
    }
}
