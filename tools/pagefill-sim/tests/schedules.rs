use std::process::{Command, Output};

fn run_simulator(arguments: &[&str]) -> Output {
    let output = Command::new(env!("CARGO_BIN_EXE_pagefill-sim"))
        .args(arguments)
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{}{}",
        String::from_utf8_lossy(&output.stdout),
        String::from_utf8_lossy(&output.stderr[output.stderr.len().saturating_sub(2000)..])
    );
    output
}

#[test]
fn schedules_keep_every_promise() {
    let output = run_simulator(&["run", "--count=200"]);
    let report = String::from_utf8(output.stdout).unwrap();
    for kind in [
        "write succeeded",
        "read succeeded",
        "server stop",
        "operation Gc",
    ] {
        assert!(
            report.contains(kind),
            "no event of kind {kind:?} in:\n{report}"
        );
    }
}

#[test]
fn overloaded_store_moves_no_tenant_and_stops_no_server() {
    run_simulator(&["run", "--profile=store-overload", "--count=8"]);
}

#[test]
fn server_without_the_store_keeps_no_tenant_down() {
    run_simulator(&["run", "--profile=store-cutoff", "--count=24"]);
}

#[test]
fn lost_servers_are_replaced_in_the_documented_time() {
    run_simulator(&["run", "--profile=server-loss", "--count=24"]);
    run_simulator(&[
        "run",
        "--profile=server-loss",
        "--first-seed=377",
        "--count=1",
    ]);
}

#[test]
fn disk_losses_during_and_after_a_rebuild_lose_no_commit() {
    run_simulator(&["run", "--profile=group-rebuild", "--count=16"]);
}

#[test]
fn read_settles_the_write_of_a_lost_router() {
    let output = run_simulator(&["run", "--profile=lost-routers", "--count=100"]);
    let report = String::from_utf8(output.stdout).unwrap();
    for kind in [
        "write failed CONNECTION_LOST",
        "write failed OUTCOME_UNKNOWN",
    ] {
        assert!(
            report.contains(kind),
            "no event of kind {kind:?} in:\n{report}"
        );
    }
}

#[test]
fn hedged_and_late_copies_of_a_request_are_applied_once() {
    let output = run_simulator(&["run", "--profile=keys", "--count=100"]);
    let report = String::from_utf8(output.stdout).unwrap();
    for kind in [
        "write with Timed keys succeeded",
        "write with Opaque keys succeeded",
        "copy sent repeat",
        "copy sent settle",
    ] {
        assert!(
            report.contains(kind),
            "no event of kind {kind:?} in:\n{report}"
        );
    }
}

#[test]
fn open_transactions_reveal_no_commit_that_is_lost() {
    run_simulator(&["run", "--profile=transactions", "--count=60"]);
}

/// The clients of seed 745 continue for over `MAX_RECOVERY_TIME` after the last restart.
#[test]
fn loss_of_every_log_explains_errors_after_the_recovery_time() {
    run_simulator(&["run", "--first-seed=745", "--count=1"]);
}

#[test]
fn burst_of_opens_causes_no_retry_storm() {
    run_simulator(&["run", "--profile=open-burst", "--count=1"]);
}

#[test]
fn throttled_burst_of_600_opens_stays_within_its_request_limit() {
    run_simulator(&["run", "--profile=open-burst", "--first-seed=8", "--count=1"]);
}

#[test]
fn seed_determines_the_trace() {
    let replay =
        |seed: u64, log| run_simulator(&["replay", &seed.to_string(), "--log", log]).stdout;
    let mut digests = std::collections::BTreeSet::new();
    for seed in 0..8 {
        let (first, second) = (replay(seed, "off"), replay(seed, "debug"));
        assert_eq!(
            String::from_utf8_lossy(&first),
            String::from_utf8_lossy(&second)
        );
        digests.insert(first.rsplit(|byte| *byte == b' ').next().unwrap().to_vec());
    }
    assert_eq!(digests.len(), 8, "different seeds gave the same trace");
}
