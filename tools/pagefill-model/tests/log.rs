//! The log protocol is safe within the bounds, and each of its rules is necessary.

mod common;

use pagefill_model::log::{LogModel, Mutation, Reader};
use pagefill_model::log::{
    NO_LOST_WRITE, NO_STALE_READ, NO_UNCOMMITTED_READ, ONE_HISTORY, ONE_OWNER,
};

const COLLECTION: LogModel = LogModel {
    epoch_count: 2,
    slot_count: 3,
    commit_count: 3,
    successor_count: 1,
    window_length: 1,
    has_compaction: true,
    reader: None,
    mutation: None,
};
const OWNER_READS: LogModel = LogModel {
    reader: Some(Reader::Owner),
    ..COLLECTION
};
const FOLLOWER_READS: LogModel = LogModel {
    reader: Some(Reader::Follower),
    ..COLLECTION
};
const COMPETING_SUCCESSORS: LogModel = LogModel {
    commit_count: 2,
    successor_count: 2,
    window_length: 2,
    ..COLLECTION
};
const TAKEOVER_CHAIN: LogModel = LogModel {
    epoch_count: 3,
    slot_count: 2,
    ..COMPETING_SUCCESSORS
};

#[test]
fn protocol_is_safe_and_reaches_every_scenario() {
    common::assert_safe_and_reachable([
        OWNER_READS,
        FOLLOWER_READS,
        COMPETING_SUCCESSORS,
        TAKEOVER_CHAIN,
    ]);
}

common::define_mutation_tests! {
    LogModel;
    skipping_fence_loses_write: COLLECTION, SkipFence => NO_LOST_WRITE;
    acknowledging_before_upload_loses_write: COLLECTION, AcknowledgeBeforeUpload => NO_LOST_WRITE;
    acknowledging_out_of_order_loses_write: COLLECTION, AcknowledgeOutOfOrder => NO_LOST_WRITE;
    deleting_seals_loses_write: COLLECTION, DeleteSeals => NO_LOST_WRITE;
    skipping_floor_check_loses_write: COLLECTION, SkipFloorCheck => NO_LOST_WRITE;
    skipping_floor_check_allows_stale_read: FOLLOWER_READS, SkipFloorCheck => NO_STALE_READ;
    skipping_grace_period_forks_history: COLLECTION, SkipGracePeriod => ONE_HISTORY;
    accepting_any_own_seal_allows_two_owners: COMPETING_SUCCESSORS, AcceptAnyOwnSeal => ONE_OWNER;
    answering_before_durable_allows_uncommitted_read: OWNER_READS, AnswerBeforeDurable => NO_UNCOMMITTED_READ;
    probing_next_unsubmitted_slot_allows_stale_read: OWNER_READS, ProbeNextUnsubmittedSlot => NO_STALE_READ;
    probing_first_unconfirmed_slot_allows_stale_read: OWNER_READS, ProbeFirstUnconfirmedSlot => NO_STALE_READ;
    reusing_earlier_probe_allows_stale_read: FOLLOWER_READS, ReuseEarlierProbe => NO_STALE_READ;
}
