//! The retry protocol is safe within the bounds, and each of its rules is necessary.

mod common;

use pagefill_model::retry::{AT_MOST_ONCE, Mutation, NO_LOST_WRITE, RetryModel};

const RETRIES: RetryModel = RetryModel {
    epoch_count: 3,
    attempt_count: 3,
    other_commit_count: 1,
    mutation: None,
};

#[test]
fn protocol_is_safe_and_reaches_every_scenario() {
    common::assert_safe_and_reachable([RETRIES]);
}

common::define_mutation_tests! {
    RetryModel;
    skipping_receipts_duplicates_write: RETRIES, SkipReceipts => AT_MOST_ONCE;
    skipping_coverage_check_duplicates_write: RETRIES, SkipCoverageCheck => AT_MOST_ONCE;
    retrying_in_same_epoch_duplicates_write: RETRIES, RetryInSameEpoch => AT_MOST_ONCE;
    accepting_earlier_epoch_duplicates_write: RETRIES, AcceptEarlierEpoch => AT_MOST_ONCE;
    using_submitted_txid_duplicates_write: RETRIES, UseSubmittedTxid => AT_MOST_ONCE;
    refreshing_txid_duplicates_write: RETRIES, RefreshTxid => AT_MOST_ONCE;
    resetting_after_refusal_duplicates_write: RETRIES, ResetAfterRefusal => AT_MOST_ONCE;
    refusing_after_submission_duplicates_write: RETRIES, RefuseAfterSubmission => AT_MOST_ONCE;
    acknowledging_before_upload_loses_write: RETRIES, AcknowledgeBeforeUpload => NO_LOST_WRITE;
}
