//! The keys that a reader of the log has seen, and what their absence proves.

use std::collections::{BTreeMap, VecDeque, btree_map::Entry};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{KeyId, MAX_KEY_TIME_LEAD_MS, RequestKey, compress_bytes};
use crate::{
    Epoch, FormatError, LogRecord, LogState, Position, RequestId, Txid,
    envelope::{Envelope, serialize_value},
    log::MAX_IDEMPOTENCY_RECORD_COUNT,
};

/// The documented 10 minutes, and a margin for the differences between servers' clocks.
pub const OPAQUE_KEY_RETENTION_MS: u64 = 630_000;
/// An owner refuses new opaque keys while it retains this many.
const MAX_OPAQUE_KEY_COUNT: usize = 1_000_000;
/// Older responses are read from their archive.
const MAX_OPAQUE_RESPONSE_BYTES: usize = 4 << 20;
/// Replaces that limit after `TIMED_KEY_RETENTION_MS`, as a server may have a thousand idle tenants.
const MAX_OLD_OPAQUE_RESPONSE_BYTES: usize = 128 << 10;
/// Longer than a failover takes. An older key is searched for in the log.
const TIMED_KEY_RETENTION_MS: u64 = 10_000;
const MAX_TIMED_KEY_COUNT: usize = 1 << 18;
const MAX_TIMED_RESPONSE_BYTES: usize = 64 << 20;
/// This much of the newest responses outlasts `TIMED_KEY_RETENTION_MS`.
const MIN_TIMED_RESPONSE_BYTES: usize = 256 << 10;
/// How much earlier the timestamp of a commit can be than that of its predecessor on another server.
const MAX_CLOCK_ERROR_MS: u64 = 2000;
/// No timed key expires this soon after a step of a search.
const SEARCH_RETENTION_MS: u64 = 30_000;

/// A key that the log has recorded.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ArchivedKey {
    pub id: KeyId,
    /// Of the log record.
    pub position: Position,
    /// When the record was applied. The key's retention counts from then.
    pub applied_at_ms: u64,
    /// The `response` of the idempotency record, unless it has left memory.
    pub response: Option<Bytes>,
}

impl ArchivedKey {
    pub fn count_response_bytes(&self) -> u64 {
        self.response.as_ref().map_or(0, Bytes::len) as u64
    }
}

/// The opaque keys of consecutive log records that a compaction has removed from the tail.
#[derive(Serialize, Deserialize)]
pub struct KeyArchive {
    compressed_keys: Bytes,
}

impl Envelope for KeyArchive {
    const NAME: &'static str = "key archive";
    const MAGIC: [u8; 4] = *b"PFKA";
    const VERSION: u8 = 1;
}

impl KeyArchive {
    pub fn new(keys: &[ArchivedKey]) -> Self {
        Self {
            compressed_keys: compress_bytes(&serialize_value(&keys, 0)).into(),
        }
    }

    pub fn decode_keys(&self) -> Result<Vec<ArchivedKey>, FormatError> {
        let bytes = zstd::decode_all(&self.compressed_keys[..])
            .map_err(|error| FormatError::malformed(Self::NAME, error))?;
        postcard::from_bytes(&bytes).map_err(|error| FormatError::malformed(Self::NAME, error))
    }
}

/// Keys in the order of the log, with an index by name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct KeyQueue {
    /// Each with the time of its origin, or 0.
    keys: VecDeque<(ArchivedKey, u64)>,
    /// The values count from the first key that was ever added, and wrap around.
    indexes: BTreeMap<u64, usize>,
    removed_count: usize,
    /// The keys before this index of `keys` have no response.
    first_response_index: usize,
    response_bytes: usize,
}

impl KeyQueue {
    fn push_key(&mut self, key: ArchivedKey, time_ms: u64) {
        self.response_bytes += key.response.as_ref().map_or(0, Bytes::len);
        (self.indexes).insert(
            key.id.name,
            self.removed_count.wrapping_add(self.keys.len()),
        );
        self.keys.push_back((key, time_ms));
    }

    /// Adds a key that precedes all others, without its response.
    fn prepend_key(&mut self, key: ArchivedKey, time_ms: u64) {
        if let Entry::Vacant(entry) = self.indexes.entry(key.id.name) {
            self.removed_count = self.removed_count.wrapping_sub(1);
            entry.insert(self.removed_count);
            self.first_response_index += 1;
            let response = None;
            (self.keys).push_front((ArchivedKey { response, ..key }, time_ms));
        }
    }

    /// Adds the keys of the next archive, and keeps only the newest responses.
    pub fn add_archive(&mut self, keys: Vec<ArchivedKey>) {
        keys.into_iter().for_each(|key| self.push_key(key, 0));
        self.remove_responses(MAX_OPAQUE_RESPONSE_BYTES, |_| true);
    }

    fn find_key(&self, name: u64) -> Option<&ArchivedKey> {
        Some(&self.keys[self.indexes.get(&name)?.wrapping_sub(self.removed_count)].0)
    }

    /// Removes the oldest keys while `is_expired` holds. Returns the latest time of their origins, and
    /// the position after their records.
    fn remove_keys(&mut self, is_expired: impl Fn(&Self, &ArchivedKey) -> bool) -> (u64, Position) {
        let (mut max_time_ms, mut end) = (0, Position::default());
        while (self.keys.front()).is_some_and(|(key, _)| is_expired(self, key))
            && let Some((key, time_ms)) = self.keys.pop_front()
        {
            if self.indexes.get(&key.id.name) == Some(&self.removed_count) {
                self.indexes.remove(&key.id.name);
            }
            self.removed_count = self.removed_count.wrapping_add(1);
            self.first_response_index = self.first_response_index.saturating_sub(1);
            self.response_bytes -= key.response.map_or(0, |response| response.len());
            (max_time_ms, end) = (max_time_ms.max(time_ms), end.max(key.position.add_slots(1)));
        }
        self.keys.shrink_to(4 * self.keys.len());
        (max_time_ms, end)
    }

    /// Removes the oldest responses beyond `max_bytes`, up to the first key that is not `is_removable`.
    fn remove_responses(&mut self, max_bytes: usize, is_removable: impl Fn(&ArchivedKey) -> bool) {
        while self.response_bytes > max_bytes
            && let Some((key, _)) = self.keys.get_mut(self.first_response_index)
            && is_removable(key)
        {
            self.response_bytes -= key.response.take().map_or(0, |response| response.len());
            self.first_response_index += 1;
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeyLookup {
    /// The log has a record of the key's name. `position` is that of its log record, if it is known.
    Found {
        content: u32,
        response: Option<Bytes>,
        position: Option<Position>,
    },
    Absent,
    /// The key is timed, and may have a record before [`KeyHistory::begin_search`]'s position.
    Undecidable,
    /// The key or its record belongs to a deleted tenant of the name, or to the time before a
    /// restore in place. It never runs again, and its write may be gone.
    Obsolete,
    /// The key is opaque, and only the archives can tell.
    NeedsArchives,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct KeyHistory {
    timed_keys: KeyQueue,
    /// `timed_keys` or `skipped_ids` has every recorded key whose origin is later than this.
    floor_time_ms: u64,
    /// `timed_keys` has every key of the records from this position on.
    complete_from: Position,
    searched_at_ms: Option<u64>,
    /// The skipped records from the last transaction on, whose times `floor_time_ms` may not cover.
    skipped_ids: Vec<RequestId>,
    opaque_keys: KeyQueue,
    archived_keys: KeyQueue,
    /// The end of the last run of records that were skipped, and the time of that. It is cleared
    /// once their archives are loaded or have expired.
    gap: Option<(Position, u64)>,
}

impl LogState {
    /// Returns whether `idempotency_records` lacks any record of the tenant.
    fn has_evicted_records(&self) -> bool {
        self.idempotency_floor_txid > Txid::ZERO
            || self.idempotency_records.len() >= MAX_IDEMPOTENCY_RECORD_COUNT
    }

    /// Returns whether the name may have had an earlier tenant, whose records the state lacks.
    fn has_predecessor(&self) -> bool {
        self.first_epoch > Epoch::ZERO
    }

    /// Returns whether the tenant was created, undeleted or restored in place after `epoch`.
    pub fn has_discontinuity_after(&self, epoch: Epoch) -> bool {
        // A restore ends an epoch, at the txid before `restored_txid`.
        let is_restored = || {
            (self
                .history
                .iter()
                .rfind(|end| end.seal_position.epoch <= epoch))
            .is_none_or(|end| end.mark.txid < self.restored_txid)
        };
        epoch < self.first_epoch
            || (self.restored_txid > Txid::ZERO && epoch < self.position.epoch && is_restored())
    }
}

/// Returns the keys of `record`, each timed one with the time of its origin.
fn iter_keys(
    record: &LogRecord,
    position: Position,
    applied_at_ms: u64,
) -> impl DoubleEndedIterator<Item = (ArchivedKey, Option<u64>)> {
    let records = (record.get_commits().iter()).flat_map(|commit| &commit.idempotency_records);
    records.filter_map(move |record| {
        let time_ms = record.parse_header()?.time_ms;
        let key = ArchivedKey {
            id: record.request_id.into(),
            position,
            applied_at_ms,
            response: record.response.clone(),
        };
        Some((key, time_ms))
    })
}

impl KeyHistory {
    /// Notes that the reader has moved to `state` without the records before it.
    pub fn skip_records(&mut self, state: &LogState, now_ms: u64) {
        // The state's timestamp omits commits without pages. Those after its txid are among its
        // records, unless they are so many that some were evicted.
        // Until its first commit, an undeleted tenant has a timestamp from before its deletion.
        let may_be_undeleted = state.has_predecessor()
            && (state.idempotency_records.front()).is_none_or(|(_, txid)| *txid == state.txid);
        let timestamp_ms = match state.idempotency_floor_txid < state.txid && !may_be_undeleted {
            true => state.timestamp_ms,
            false => state.timestamp_ms.max(now_ms),
        };
        let floor_time_ms = timestamp_ms.saturating_add(MAX_KEY_TIME_LEAD_MS);
        self.floor_time_ms = self.floor_time_ms.max(floor_time_ms);
        let last_records =
            (state.idempotency_records.iter().rev()).take_while(|(_, txid)| *txid == state.txid);
        self.skipped_ids = last_records.map(|(request_id, _)| *request_id).collect();
        (self.gap, self.complete_from) = (Some((state.position, now_ms)), state.position);
    }

    /// Adds the keys of `record`, which is at `position`.
    pub fn add_record(&mut self, record: &LogRecord, position: Position, now_ms: u64) {
        for (key, time_ms) in iter_keys(record, position, now_ms) {
            match time_ms {
                Some(time_ms) => self.timed_keys.push_key(key, time_ms),
                None => self.opaque_keys.push_key(key, 0),
            }
        }
    }

    /// Returns the position before which a search reads the log backward, unless no further key would fit.
    pub fn begin_search(&mut self, now_ms: u64) -> Option<Position> {
        self.searched_at_ms = Some(now_ms);
        (self.timed_keys.keys.len() < MAX_TIMED_KEY_COUNT).then_some(self.complete_from)
    }

    /// Adds the timed keys of `records`, which are all that precede `end`, newest first, as far as they
    /// go. Returns false, without an effect, if `begin_search` would no longer return `end`.
    pub fn add_searched_records(
        &mut self,
        end: Position,
        records: &[(Position, LogRecord)],
        state: &LogState,
    ) -> bool {
        if self.complete_from != end {
            return false;
        }
        for (position, record) in records {
            let commits = record.get_commits();
            let applied_at_ms = commits.last().map_or(0, |commit| commit.timestamp_ms);
            for (key, time_ms) in iter_keys(record, *position, applied_at_ms).rev() {
                if let Some(time_ms) = time_ms {
                    self.timed_keys.prepend_key(key, time_ms);
                }
            }
            let floor_time_ms = match commits.first() {
                _ if *position == Position::default() && !state.has_predecessor() => 0,
                // The commit that records a restore has no timestamp.
                Some(commit) if commit.timestamp_ms > 0 => {
                    (commit.timestamp_ms).saturating_add(MAX_CLOCK_ERROR_MS + MAX_KEY_TIME_LEAD_MS)
                }
                _ => u64::MAX,
            };
            self.floor_time_ms = self.floor_time_ms.min(floor_time_ms);
            self.complete_from = *position;
        }
        true
    }

    /// Frees what no copy needs any more. The keys before `archived_position` are in archives.
    pub fn remove_expired_keys(&mut self, archived_position: Position, now_ms: u64) {
        let get_age = |key: &ArchivedKey| now_ms.saturating_sub(key.applied_at_ms);
        (self.searched_at_ms).take_if(|time_ms| now_ms.abs_diff(*time_ms) > SEARCH_RETENTION_MS);
        let is_searching = self.searched_at_ms.is_some();
        let (removed_time_ms, removed_end) = self.timed_keys.remove_keys(|queue, key| {
            let is_old = get_age(key) > OPAQUE_KEY_RETENTION_MS
                || (get_age(key) > TIMED_KEY_RETENTION_MS
                    && queue.response_bytes > MIN_TIMED_RESPONSE_BYTES);
            // A search must be able to end above the limit, or its last keys would leave at once.
            queue.keys.len() > MAX_TIMED_KEY_COUNT << u8::from(is_searching)
                || is_old && !is_searching
        });
        self.floor_time_ms = self.floor_time_ms.max(removed_time_ms);
        self.complete_from = self.complete_from.max(removed_end);
        (self.timed_keys).remove_responses(MAX_TIMED_RESPONSE_BYTES, |_| true);
        for queue in [&mut self.opaque_keys, &mut self.archived_keys] {
            queue.remove_keys(|_, key| get_age(key) > OPAQUE_KEY_RETENTION_MS);
            let is_archived = |key: &ArchivedKey| key.position < archived_position;
            queue.remove_responses(MAX_OPAQUE_RESPONSE_BYTES, is_archived);
            queue.remove_responses(MAX_OLD_OPAQUE_RESPONSE_BYTES, |key| {
                is_archived(key) && get_age(key) > TIMED_KEY_RETENTION_MS
            });
        }
        (self.gap)
            .take_if(|(_, time_ms)| now_ms.saturating_sub(*time_ms) > OPAQUE_KEY_RETENTION_MS);
    }

    /// Returns the opaque keys of the records from `start` to before `end`.
    pub fn list_opaque_keys(&self, start: Position, end: Position) -> Vec<ArchivedKey> {
        let keys = &self.opaque_keys.keys;
        let [start, end] =
            [start, end].map(|bound| keys.partition_point(|(key, _)| key.position < bound));
        (keys
            .range(start..end.max(start))
            .map(|(key, _)| key.clone()))
        .collect()
    }

    /// Returns the size of the opaque keys' responses from `floor` on. Only a compaction frees them.
    pub fn count_unarchived_bytes(&self, floor: Position) -> u64 {
        let keys = self.opaque_keys.keys.iter().rev().map(|(key, _)| key);
        (keys.take_while(|key| key.position >= floor))
            .map(ArchivedKey::count_response_bytes)
            .sum()
    }

    /// Returns the position before which the archives must be loaded, if they must.
    pub fn get_gap_end(&self) -> Option<Position> {
        self.gap.map(|(position, _)| position)
    }

    /// Returns whether only the archives can show that an opaque key is new.
    pub fn needs_archives(&self, state: &LogState) -> bool {
        self.gap.is_some() && (state.has_evicted_records() || state.has_predecessor())
    }

    /// Adopts the keys of a listing of the archives that began after `get_gap_end` returned `gap_end`.
    pub fn adopt_archives(&mut self, gap_end: Position, keys: KeyQueue) {
        if (self.gap.take_if(|(position, _)| *position == gap_end)).is_some() {
            self.archived_keys = keys;
        }
    }

    /// Returns whether another opaque key would exceed the limit, with `unstored_count` on their way to the log.
    pub fn is_full(&self, unstored_count: usize) -> bool {
        self.opaque_keys.keys.len() + self.archived_keys.keys.len() + unstored_count
            >= MAX_OPAQUE_KEY_COUNT
    }

    fn find_key(&self, name: u64) -> Option<&ArchivedKey> {
        [&self.timed_keys, &self.opaque_keys, &self.archived_keys]
            .into_iter()
            .find_map(|queue| queue.find_key(name))
    }

    pub fn has_key(&self, name: u64) -> bool {
        self.find_key(name).is_some()
    }

    /// Finds out whether the log up to `state`, the reader's, has a record of `key`.
    pub fn look_up_key(&self, key: &RequestKey, state: &LogState) -> KeyLookup {
        let position = key.origin.and_then(|origin| origin.position);
        if position.is_some_and(|(epoch, _)| epoch < state.first_epoch) {
            return KeyLookup::Obsolete;
        }
        if let Some(found) = self.find_key(key.id.name) {
            if state.has_discontinuity_after(found.position.epoch) {
                return KeyLookup::Obsolete;
            }
            return KeyLookup::Found {
                content: found.id.content,
                response: found.response.clone(),
                position: Some(found.position),
            };
        }
        let is_after_floor = (key.origin).is_some_and(|origin| origin.time_ms > self.floor_time_ms);
        let record = (state.idempotency_records.iter().copied())
            .chain(self.skipped_ids.iter().map(|id| (*id, state.txid)))
            .map(|(request_id, txid)| (KeyId::from(request_id), txid))
            .find_map(|(id, txid)| (id.name == key.id.name).then_some((id.content, txid)));
        let needs_archives = key.origin.is_none() && self.gap.is_some();
        // Only a position proves that no copy was sent to a deleted tenant of the name.
        let may_lack_record =
            state.has_evicted_records() || (state.has_predecessor() && position.is_none());
        match record {
            None if is_after_floor || !may_lack_record => KeyLookup::Absent,
            Some((_, txid)) if txid < state.restored_txid => KeyLookup::Obsolete,
            _ if needs_archives => KeyLookup::NeedsArchives,
            Some((content, _)) => KeyLookup::Found {
                content,
                response: None,
                position: None,
            },
            None if key.origin.is_none() => KeyLookup::Absent,
            // A commit without pages has the txid of the one before it, so an equal txid proves nothing.
            None if position.is_some_and(|(_, txid)| txid > state.idempotency_floor_txid) => {
                KeyLookup::Absent
            }
            None => KeyLookup::Undecidable,
        }
    }
}
