use std::fmt::Debug;

use clap::ValueEnum;
use pagefill_model::requests::{
    Scenario, keys::KeyScenario, replay::ReplayScenario, search_scenarios,
    settlement::SettlementScenario,
};

/// Checks that the model has no violation, and has one with each planted bug.
fn check_model<S: Scenario, B: ValueEnum + Copy + Debug>(
    list_first_states: fn(Option<B>) -> Vec<S>,
) {
    let state_count = search_scenarios(list_first_states(None)).unwrap();
    println!("{state_count} states");
    assert!(state_count > 1000, "the model has {state_count} states");
    for &bug in B::value_variants() {
        let result = search_scenarios(list_first_states(Some(bug)));
        println!("{bug:?}: {result:?}");
        assert!(result.is_err(), "{bug:?} was not found");
    }
}

#[test]
fn request_with_a_key_is_applied_once_and_as_reported() {
    check_model(KeyScenario::list_first_states);
}

#[test]
fn hedged_and_replayed_transaction_is_applied_once_and_as_reported() {
    check_model(ReplayScenario::list_first_states);
}

#[test]
fn read_settles_a_write_that_its_client_has_lost() {
    check_model(SettlementScenario::list_first_states);
}
