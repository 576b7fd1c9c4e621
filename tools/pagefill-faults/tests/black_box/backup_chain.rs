//! Compaction, collection and gaps in the chain of backup files.

use anyhow::{Result, ensure};
use object_store::ObjectStoreExt;
use pagefill_s3sim::FaultKind;
use pagefill_testkit::wait_until;

use crate::scenario::*;

async fn update_scattered_rows(scenario: &Scenario, round: u32) -> Result<()> {
    for index in 0..5 {
        let id = (round * 5 + index) * 613 % 20_000 + 1;
        scenario
            .execute(&format!(
                "UPDATE item SET tag = tag + 1, body = zeroblob({id} % 2000) WHERE id = {id}"
            ))
            .await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn paused_fill_survives_deletion_of_its_files() -> Result<()> {
    let scenario = Scenario::start_paused(2).await?;
    scenario.advance_fill(300).await?;
    let original_layers = scenario.list_objects("/layers/").await?;
    for round in 0..6 {
        update_scattered_rows(&scenario, round).await?;
        scenario.run_actions(&["compact"]).await?;
    }
    scenario.run_actions(&["snapshot"]).await?;
    wait_until(
        "collection deletes a file that the fill started from",
        TIMEOUT,
        || async {
            scenario.run_actions(&["gc"]).await?;
            let layers = scenario.list_objects("/layers/").await?;
            Ok(original_layers
                .iter()
                .any(|layer| !layers.contains(layer))
                .then_some(()))
        },
    )
    .await?;
    scenario.count_missing_pages().await?;
    scenario
        .execute("SELECT * FROM item WHERE id % 1000 = 0 AND id > 15000")
        .await?;
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn collection_spares_a_compaction_that_is_not_yet_published() -> Result<()> {
    let scenario = Scenario::start_paused(2).await?;
    for (round, action) in [(0, "compact"), (1, "snapshot")] {
        update_scattered_rows(&scenario, round).await?;
        let publication = build_fault_point(FaultKind::Stall, "PUT", "/manifest");
        let listing = build_fault_point(FaultKind::Slow { delay_ms: 0 }, "LIST", "/layers/");
        scenario
            .set_store_faults(&[publication.clone(), listing.clone()])
            .await?;
        let release_publication = async {
            scenario.deployment.wait_until_rule_is_hit(&listing).await?;
            scenario.set_store_faults(&[]).await
        };
        let collect_meanwhile = async {
            scenario
                .deployment
                .wait_until_rule_is_hit(&publication)
                .await?;
            tokio::try_join!(scenario.run_actions(&["gc", "gc"]), release_publication)
        };
        let actions = [action];
        tokio::try_join!(scenario.run_actions(&actions), collect_meanwhile)?;
        scenario.check_restore().await?;
    }
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_survive_three_host_losses_during_fill() -> Result<()> {
    let mut scenario = Scenario::start_paused(3).await?;
    for round in 0..3 {
        update_scattered_rows(&scenario, round).await?;
        scenario.count_missing_pages().await?;
        scenario.wipe_owner().await?;
        scenario.pause_fill().await?;
    }
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn redundant_files_change_nothing() -> Result<()> {
    let scenario = Scenario::start_paused(1).await?;
    update_scattered_rows(&scenario, 0).await?;
    let (bucket, mut objects) = (scenario.deployment.open_bucket()?, Vec::new());
    for object in [
        scenario.list_objects("/log/").await?,
        scenario.list_objects("/layers/").await?,
    ]
    .concat()
    {
        objects.push((
            bucket.get(&object.location).await?.bytes().await?,
            object.location,
        ));
    }
    scenario.run_actions(&["compact", "snapshot", "gc"]).await?;
    update_scattered_rows(&scenario, 1).await?;
    scenario.deployment.wipe_servers().await?;
    for (bytes, key) in objects {
        bucket.put(&key, bytes.into()).await?;
    }
    scenario.check_restore().await?;
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn missing_middle_change_file_is_an_error_and_not_an_older_state() -> Result<()> {
    let mut scenario = Scenario::start_paused(1).await?;
    // A background compaction that is published would make the deleted record redundant.
    scenario
        .set_store_faults(&[build_fault_point(FaultKind::Down, "PUT", "/manifest")])
        .await?;
    update_scattered_rows(&scenario, 0).await?;
    scenario.deployment.wipe_servers().await?;
    let (bucket, records) = (
        scenario.deployment.open_bucket()?,
        scenario.list_objects("/log/").await?,
    );
    let key = &records[records.len() - 3].location;
    let bytes = bucket.get(key).await?.bytes().await?;
    bucket.delete(key).await?;

    let location = scenario.deployment.location.clone();
    ensure!(
        location.verify_tenant(TENANT).await.is_err(),
        "verify accepted a log without {key}"
    );
    let restore_result = location
        .restore_tenant(TENANT, &scenario.deployment.build_path("older.db"))
        .await;
    ensure!(
        restore_result.is_err(),
        "restore accepted a log without {key}"
    );
    scenario.set_store_faults(&[]).await?;
    scenario.deployment.start_stopped_servers().await?;
    scenario
        .require_unanswered_read("SELECT sum(tag) FROM item", &format!("{key} is missing"))
        .await?;

    bucket.put(key, bytes.into()).await?;
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn fork_keeps_its_pages_after_the_source_is_rewritten_and_deleted() -> Result<()> {
    let mut scenario = Scenario::start_paused(1).await?;
    update_scattered_rows(&scenario, 0).await?;
    let (location, admin) = (
        scenario.deployment.location.clone(),
        scenario.deployment.servers[0].admin(),
    );
    location.fork_tenant(TENANT, "fork").await?;
    scenario
        .build_client()
        .execute(TENANT, "UPDATE item SET body = NULL")
        .await?;
    scenario.run_actions(&["snapshot", "gc"]).await?;
    admin.delete_tenant(TENANT).await?;
    let result = scenario.build_client().execute(TENANT, SCAN_ITEMS).await;
    ensure!(
        result
            .as_ref()
            .is_err_and(|error| error.get_code().as_deref() == Some("TENANT_NOT_FOUND")),
        "a deleted tenant answered {result:?}"
    );

    scenario.compare_result(
        SCAN_ITEMS,
        scenario.build_client().execute("fork", SCAN_ITEMS).await,
    )?;
    scenario.compare_with_reference(
        &pagefill_faults::audit::audit_tenant(&scenario.deployment, "fork").await?,
    )?;
    scenario.deployment.directory.disable_cleanup(false);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn rolled_back_pages_are_not_uploaded() -> Result<()> {
    let mut scenario = Scenario::start_paused(2).await?;
    let count_stored_bytes = async |scenario: &Scenario| {
        anyhow::Ok(
            scenario
                .list_objects("")
                .await?
                .iter()
                .map(|object| object.size)
                .sum::<u64>(),
        )
    };
    let initial_byte_count = count_stored_bytes(&scenario).await?;
    for (round, mode) in (0..).zip(["PASSIVE", "FULL", "RESTART", "TRUNCATE"]) {
        // 18 MB of incompressible rows exceed SQLite's page cache, so they spill before the rollback.
        scenario
            .execute_stream(&[
                "BEGIN",
                "INSERT INTO item(tag, body) SELECT tag, body FROM item",
                "ROLLBACK",
            ])
            .await?;
        update_scattered_rows(&scenario, round).await?;
        scenario
            .build_client()
            .execute(TENANT, format!("PRAGMA wal_checkpoint({mode})").as_str())
            .await?;
        scenario.run_actions(&["checkpoint"]).await?;
        scenario.wipe_owner().await?;
        scenario.execute(SCAN_ITEMS).await?;
    }
    let added_byte_count = count_stored_bytes(&scenario)
        .await?
        .saturating_sub(initial_byte_count);
    ensure!(
        added_byte_count < 2_000_000,
        "20 one-row commits added {added_byte_count} bytes to the bucket"
    );
    scenario.finish().await
}
