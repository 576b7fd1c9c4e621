//! The lease protocol is safe within the bounds, and each of its rules is necessary.

mod common;

use pagefill_model::lease::{LeaseModel, Mutation, NO_STALE_READ};

const TAKEOVER_CHAIN: LeaseModel = LeaseModel {
    node_count: 3,
    epoch_count: 3,
    commit_count: 1,
    standby_change_count: 0,
    restart_count: 0,
    mutation: None,
};
const STANDBY_CHANGES: LeaseModel = LeaseModel {
    epoch_count: 2,
    commit_count: 3,
    standby_change_count: 2,
    restart_count: 1,
    ..TAKEOVER_CHAIN
};

#[test]
fn protocol_is_safe_and_reaches_every_scenario() {
    common::assert_safe_and_reachable([TAKEOVER_CHAIN, STANDBY_CHANGES]);
}

common::define_mutation_tests! {
    LeaseModel;
    read_without_lease_is_stale: TAKEOVER_CHAIN, ReadWithoutLease => NO_STALE_READ;
    read_without_long_lease_is_stale: TAKEOVER_CHAIN, SkipLongLease => NO_STALE_READ;
    read_without_short_lease_is_stale: TAKEOVER_CHAIN, SkipShortLease => NO_STALE_READ;
    skipping_settlement_allows_stale_read: TAKEOVER_CHAIN, SkipSettlement => NO_STALE_READ;
    skipping_notice_wait_allows_stale_read: TAKEOVER_CHAIN, SkipNoticeWait => NO_STALE_READ;
    skipping_grant_wait_allows_stale_read: TAKEOVER_CHAIN, SkipGrantWait => NO_STALE_READ;
    settling_last_epoch_only_allows_stale_read: TAKEOVER_CHAIN, SettleLastEpochOnly => NO_STALE_READ;
    granting_earlier_epochs_allows_stale_read: TAKEOVER_CHAIN, GrantEarlierEpochs => NO_STALE_READ;
    confirming_without_retiring_allows_stale_read: TAKEOVER_CHAIN, ConfirmWithoutRetiring => NO_STALE_READ;
    deleting_notice_without_retiring_allows_stale_read: TAKEOVER_CHAIN, DeleteNoticeWithoutRetiring => NO_STALE_READ;
    ignoring_incarnation_allows_stale_read: STANDBY_CHANGES, IgnoreIncarnation => NO_STALE_READ;
    keeping_old_standby_allows_stale_read: STANDBY_CHANGES, KeepOldStandby => NO_STALE_READ;
    using_submitted_standby_allows_stale_read: STANDBY_CHANGES, UseSubmittedStandby => NO_STALE_READ;
    using_superseded_standby_allows_stale_read: STANDBY_CHANGES, UseSupersededStandby => NO_STALE_READ;
}
