//! Restarts from an old or damaged disk, and the randomized fault harness.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pagefill_faults::{
    disk,
    disk_images::DiskImages,
    fault::Fault,
    harness::{OperatorCommand, RunOptions, run_with_faults},
    maintenance::Durability,
    record::{RecordOptions, record_histories},
    report::Report,
};
use strum::VariantArray;

use crate::scenario::*;

fn check_counts(report: &Report, names: &[&str]) -> Result<()> {
    report.require_success()?;
    ensure!(
        names.iter().all(|name| report.counts.get(*name) > Some(&0)),
        "one of {names:?} is missing in {report:#?}"
    );
    Ok(())
}

fn build_run_options(faults: &[Fault], durability: Durability) -> RunOptions {
    RunOptions {
        deployment: build_options(3, "1"),
        seed: 1,
        faults: faults.to_vec(),
        fault_count: faults.len(),
        row_count: 8000,
        durability,
        is_machine_busy: true,
        has_large_batches: false,
        has_failover_clients: false,
        checks_undo: false,
        commands: Vec::new(),
        idle_server_count: 0,
        long_fault_duration: Duration::from_secs(5),
        disk_images: DiskImages::default(),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replicated_history_is_linearizable_under_faults_of_its_members() -> Result<()> {
    use Fault::*;
    let faults = [
        KillFleet,
        KillMembers,
        FreezeMembers,
        WipeMembers,
        PartitionMembers,
        MixedRestartOfMembers,
        FailedSyncs,
        StoreSlowness,
    ];
    let report = run_with_faults(build_run_options(&faults, Durability::Replicated)).await?;
    check_counts(
        &report,
        &["write/acknowledged", "sampled-group/replicating"],
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn history_is_linearizable_under_every_kind_of_fault() -> Result<()> {
    let options = build_run_options(Fault::VARIANTS, Durability::Bucket);
    check_counts(
        &run_with_faults(options).await?,
        &[
            "write/acknowledged",
            "read/acknowledged",
            "action/gc",
            "restore/latest/checked",
            "recreation/delete/acknowledged",
            "fork/checked",
        ],
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_cutovers_and_revocations_are_correct_under_faults() -> Result<()> {
    use {Fault::*, OperatorCommand::*};
    let faults = [KillMembers, PartitionMembers, FreezeMembers, StoreSlowness];
    let options = RunOptions {
        commands: vec![Copy, Cutover, Revoke],
        row_count: 1000,
        ..build_run_options(&faults, Durability::Replicated)
    };
    check_counts(
        &run_with_faults(options).await?,
        &["copy/checked", "cutover/complete", "revocation/checked"],
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn recorder_checks_servers_given_only_by_url() -> Result<()> {
    let scenario = Scenario::start(build_options(2, "4"), &build_item_table(10)).await?;
    let options = RecordOptions {
        urls: scenario.deployment.list_endpoints().urls,
        token_command: Vec::new(),
        tenants: vec![("recorded".into(), Durability::Bucket)],
        row_count: 1000,
        seed: 1,
        output_directory: scenario.deployment.build_path(""),
    };
    let load_period = async { tokio::time::sleep(Duration::from_secs(2)).await };
    let report = record_histories(&options, load_period).await?;
    check_counts(&report, &["write/acknowledged", "read/acknowledged"])?;
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn non_sparse_copy_of_an_incomplete_file_is_still_incomplete() -> Result<()> {
    let mut scenario = Scenario::start_paused(1).await?;
    scenario.advance_fill(500).await?;
    scenario.run_actions(&["checkpoint"]).await?;
    scenario.deployment.kill_server(0).await?;
    let data_directory = &scenario.deployment.servers[0].data_directory;
    disk::copy_files(data_directory, data_directory, || true)?;
    scenario.deployment.start_stopped_servers().await?;
    scenario.pause_fill().await?;
    scenario.execute(SCAN_ITEMS).await?;
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_fill_stays_incomplete_and_keeps_its_progress() -> Result<()> {
    let mut scenario = Scenario::start(build_options(1, "8"), &build_item_table(40_000)).await?;
    scenario.pause_fill().await?;
    for round in 1..=3 {
        scenario.advance_fill(500).await?;
        scenario
            .execute(&format!(
                "UPDATE item SET tag = 0 WHERE id = {round} * 9000"
            ))
            .await?;
        scenario.run_actions(&["checkpoint"]).await?;
        let missing_page_count = scenario.count_missing_pages().await?;
        scenario.run_actions(&["fill/resume"]).await?;
        scenario.deployment.kill_server(0).await?;
        for path in disk::list_files(&scenario.deployment.servers[0].data_directory) {
            let is_database_name = path.extension().is_some_and(|extension| {
                ["db", "sqlite", "sqlite3"]
                    .iter()
                    .any(|name| extension == *name)
            });
            ensure!(
                !is_database_name,
                "the incomplete file {} has the name of a database",
                path.display()
            );
        }
        scenario.deployment.start_stopped_servers().await?;
        scenario.pause_fill().await?;
        let count_after_restart = scenario.count_missing_pages().await?;
        println!(
            "round {round}: {missing_page_count} missing pages, {count_after_restart} after the restart"
        );
        ensure!(
            count_after_restart <= missing_page_count + 250,
            "{missing_page_count} missing pages became {count_after_restart}"
        );
    }
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn server_with_an_old_disk_catches_up_before_it_answers() -> Result<()> {
    let mut scenario = Scenario::start(build_options(1, "100"), &build_item_table(3000)).await?;
    let (data_directory, old_directory) = (
        scenario.deployment.servers[0].data_directory.clone(),
        scenario.deployment.build_path("old"),
    );
    scenario.open_tenant().await?;
    scenario.deployment.complete_fill(TENANT, TIMEOUT).await?;
    scenario.deployment.kill_server(0).await?;
    disk::copy_files(&data_directory, &old_directory, || true)?;
    for actions in [&[][..], &["compact"], &["snapshot", "gc"]] {
        scenario.deployment.start_stopped_servers().await?;
        scenario.execute(SCAN_ITEMS).await?;
        scenario
            .execute("UPDATE item SET tag = tag + 1 WHERE id % 50 = 0")
            .await?;
        scenario.run_actions(actions).await?;
        scenario.deployment.wipe_servers().await?;
        disk::copy_files(&old_directory, &data_directory, || true)?;
    }
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn rotted_local_page_is_never_returned() -> Result<()> {
    let mut scenario = Scenario::start(build_options(1, "100"), &build_item_table(3000)).await?;
    scenario.open_tenant().await?;
    let path = scenario
        .deployment
        .complete_fill(TENANT, TIMEOUT)
        .await?
        .database_path
        .unwrap();
    scenario.deployment.kill_server(0).await?;
    let mut bytes = std::fs::read(&path)?;
    for page in bytes.chunks_mut(4096).skip(100).step_by(50) {
        page[4000] ^= 1;
    }
    std::fs::write(&path, bytes)?;
    scenario.deployment.start_stopped_servers().await?;
    scenario.execute("SELECT * FROM item").await?;
    scenario.finish().await
}

/// A copy of a live data directory holds files of different moments. Each file in turn is the newer one.
#[tokio::test(flavor = "multi_thread")]
async fn newer_metadata_beside_older_pages_is_detected() -> Result<()> {
    let mut scenario = Scenario::start(build_options(1, "100"), &build_item_table(1000)).await?;
    let data_directory = scenario.deployment.servers[0].data_directory.clone();
    let directories = ["old", "new"].map(|name| scenario.deployment.build_path(name));
    for directory in &directories {
        scenario.deployment.start_stopped_servers().await?;
        scenario
            .execute("UPDATE item SET tag = tag + 1 WHERE id % 50 = 0")
            .await?;
        scenario.deployment.complete_fill(TENANT, TIMEOUT).await?;
        scenario.deployment.kill_server(0).await?;
        disk::copy_files(&data_directory, directory, || true)?;
    }
    for new_path in disk::list_files(&directories[1]) {
        scenario.deployment.wipe_servers().await?;
        disk::copy_files(&directories[0], &data_directory, || true)?;
        std::fs::copy(
            &new_path,
            data_directory.join(new_path.strip_prefix(&directories[1])?),
        )?;
        scenario.deployment.start_stopped_servers().await?;
        scenario
            .execute(SCAN_ITEMS)
            .await
            .with_context(|| format!("only {} is new", new_path.display()))?;
    }
    scenario.finish().await
}
