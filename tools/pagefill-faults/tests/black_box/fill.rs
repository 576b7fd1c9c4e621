//! Missing pages against writes, damaged backups and a misbehaving store.

use std::time::Duration;

use anyhow::{Result, ensure};
use object_store::ObjectStoreExt;
use pagefill_faults::network::Endpoint;
use pagefill_s3sim::{Fault, FaultKind};
use tokio::time::sleep;

use crate::scenario::*;

#[tokio::test(flavor = "multi_thread")]
async fn page_absent_from_backup_is_an_error_until_it_returns() -> Result<()> {
    let scenario = Scenario::start_paused(1).await?;
    let (bucket, location) = (
        scenario.deployment.open_bucket()?,
        &scenario.deployment.location,
    );
    let object = scenario
        .list_objects("")
        .await?
        .into_iter()
        .max_by_key(|object| object.size)
        .unwrap();
    let original_bytes = bucket.get(&object.location).await?.bytes().await?;
    let mut zeroed_bytes = original_bytes.to_vec();
    zeroed_bytes[object.size as usize * 3 / 4..][..100_000].fill(0);
    bucket.put(&object.location, zeroed_bytes.into()).await?;
    scenario
        .require_unanswered_read(SCAN_ITEMS, "backup pages are zeroed")
        .await?;
    ensure!(
        location.verify_tenant(TENANT).await.is_err(),
        "verify accepted zeroed pages"
    );

    bucket.delete(&object.location).await?;
    scenario.run_actions(&["fill/resume"]).await?;
    scenario
        .require_unanswered_read(SCAN_ITEMS, "backup pages are deleted")
        .await?;
    let path = scenario.deployment.build_path("damaged.db");
    ensure!(
        location.restore_tenant(TENANT, &path).await.is_err() && !path.exists(),
        "restore left a file with holes"
    );
    // The snapshot may be refused or wait; the final comparison shows that it published no hole.
    let _ = tokio::time::timeout(Duration::from_secs(2), scenario.run_actions(&["snapshot"])).await;
    scenario.count_missing_pages().await?;

    bucket.put(&object.location, original_bytes.into()).await?;
    scenario.execute(SCAN_ITEMS).await?;
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_during_fill_is_whole() -> Result<()> {
    let scenario = Scenario::start_paused(1).await?;
    scenario
        .execute("UPDATE item SET tag = -id WHERE id IN (5, 9000, 19999)")
        .await?;
    scenario.run_actions(&["snapshot", "gc"]).await?;
    scenario.count_missing_pages().await?;
    scenario.deployment.wipe_servers().await?;
    scenario.check_restore().await?;
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn growing_batches_are_current_on_two_servers_while_uploads_are_slow() -> Result<()> {
    let mut scenario = Scenario::start_paused(2).await?;
    scenario
        .set_store_faults(&[Fault::new(FaultKind::Slow { delay_ms: 10 }).with_method("PUT")])
        .await?;
    for batch_index in 0..500 {
        scenario
            .execute(&build_item_insert(1 + batch_index / 25, 300))
            .await?;
        for entry_index in 0..2 {
            scenario.entry_index = entry_index;
            let sql = "SELECT count(*), sum(tag), sum(length(body)), (SELECT * FROM pragma_page_count) FROM item WHERE id > 20000";
            scenario.execute(sql).await?;
        }
    }
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn late_fill_response_does_not_overwrite_a_write() -> Result<()> {
    let mut scenario = Scenario::start(build_options(1, "4"), &build_item_table(10_000)).await?;
    scenario.pause_fill().await?;
    // Past the working set, the fill reads only leaves.
    scenario.advance_fill(200).await?;
    let held_read = build_fault_point(FaultKind::Stall, "GET", "/layers/").with_count(1);
    scenario
        .set_store_faults(std::slice::from_ref(&held_read))
        .await?;
    scenario.run_actions(&["fill/resume"]).await?;
    scenario
        .deployment
        .wait_until_rule_is_hit(&held_read)
        .await?;
    // Every leaf changes, so the held response covers a rewritten page.
    scenario
        .execute("UPDATE item SET body = CAST(printf('%900d', id) AS BLOB)")
        .await?;
    scenario.execute(&build_item_insert(500, 900)).await?;
    scenario.run_actions(&["checkpoint"]).await?;
    scenario
        .execute_stream(&["BEGIN", SCAN_ITEMS, "COMMIT"])
        .await?;
    scenario.set_store_faults(&[]).await?;
    scenario.deployment.complete_fill(TENANT, TIMEOUT).await?;
    scenario.execute(SCAN_ITEMS).await?;
    scenario.deployment.kill_server(0).await?;
    scenario.deployment.start_stopped_servers().await?;
    scenario.execute(SCAN_ITEMS).await?;
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_responses_give_right_rows_or_an_error() -> Result<()> {
    let scenario = Scenario::start_paused(1).await?;
    for (fault_index, fault) in [
        FaultKind::ShortBody,
        FaultKind::OverlongBody,
        FaultKind::CorruptBody,
        FaultKind::CutBody,
    ]
    .into_iter()
    .enumerate()
    {
        for (probability_index, probability) in [1.0, 0.5].into_iter().enumerate() {
            let rule = Fault::new(fault).with_probability(probability);
            let page_read = build_fault_point(fault, "GET", "/layers/").with_count(1);
            scenario
                .set_store_faults(&[page_read.clone(), rule])
                .await?;
            let id = 19_000 - 1500 * (2 * fault_index + probability_index);
            let sql = format!("SELECT * FROM item WHERE id BETWEEN {id} AND {id} + 50");
            scenario.attempt_read(&sql).await?;
            scenario
                .deployment
                .wait_until_rule_is_hit(&page_read)
                .await?;
            if probability == 1.0 {
                scenario.set_store_faults(&[]).await?;
            }
            scenario.wait_for_answer(&sql).await?;
        }
    }
    scenario.set_store_faults(&[]).await?;
    scenario.execute(SCAN_ITEMS).await?;
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn retries_back_off_under_throttling_and_the_fill_resumes() -> Result<()> {
    let scenario = Scenario::start_paused(1).await?;
    scenario
        .set_store_faults(&[Fault::new(FaultKind::Unavailable)])
        .await?;
    let _ = tokio::time::timeout(
        Duration::from_secs(1),
        scenario.run_actions(&["fill/resume"]),
    )
    .await;
    let (read_result, ()) = tokio::join!(
        scenario.attempt_read(SCAN_ITEMS),
        sleep(Duration::from_secs(5))
    );
    ensure!(
        !read_result?,
        "a scan of missing pages answered while every request was throttled"
    );
    // One request without backoff would be repeated about 2,500 times in these 5 s.
    let throttled_count = scenario.get_store_stats().await?.other_fields["fault_count"]
        .as_u64()
        .unwrap_or(0);
    ensure!(
        (1..1000).contains(&throttled_count),
        "{throttled_count} requests were throttled"
    );
    scenario.set_store_faults(&[]).await?;
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn store_outage_refuses_writes_and_returns_no_wrong_row() -> Result<()> {
    let scenario = Scenario::start_paused(1).await?;
    let links = [(Endpoint::Server(0), Endpoint::Store)];
    scenario.deployment.network.block_links(&links);
    scenario
        .require_unanswered_read(SCAN_ITEMS, "the store is unreachable")
        .await?;
    let (client, sql) = (scenario.build_client(), "PRAGMA user_version = 77");
    let mut write = std::pin::pin!(client.execute(TENANT, sql));
    ensure!(
        tokio::time::timeout(Duration::from_secs(1), &mut write)
            .await
            .is_err(),
        "a write ended with no store"
    );
    // The reference still has the old value, which is the only one that may be revealed.
    scenario.attempt_read("PRAGMA user_version").await?;
    scenario.deployment.network.unblock_links(&links);
    scenario.compare_result(sql, write.await)?;
    scenario.finish().await
}
