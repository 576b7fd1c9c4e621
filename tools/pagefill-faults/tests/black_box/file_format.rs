//! Corners of the SQLite file format during a fill.

use anyhow::{Result, ensure};
use pagefill_faults::audit;

use crate::scenario::*;

const LOCK_BYTE_OFFSET: u64 = 1 << 30;

#[tokio::test(flavor = "multi_thread")]
async fn truncated_pages_do_not_return_after_regrowth() -> Result<()> {
    // The deleted rows are on the freelist, so the shrink drops pages that were never fetched.
    let setup = format!(
        "PRAGMA auto_vacuum = INCREMENTAL; {} DELETE FROM item WHERE id > 5000",
        build_item_table(20_000)
    );
    let mut scenario = Scenario::start(build_stable_options(2, "4"), &setup).await?;
    scenario.pause_fill().await?;
    let original_page_count = scenario.get_status().await?.page_count;
    scenario.execute("PRAGMA incremental_vacuum").await?;
    ensure!(scenario.get_status().await?.page_count < original_page_count / 3);
    scenario.check_restore().await?;
    scenario.execute(&build_item_insert(9000, 900)).await?;
    scenario.run_actions(&["compact"]).await?;
    scenario.execute(&build_item_insert(9000, 900)).await?;
    ensure!(scenario.get_status().await?.page_count > original_page_count);
    scenario
        .run_actions(&["compact", "gc", "fill/resume"])
        .await?;
    scenario.compare_with_reference(&audit::audit_tenant(&scenario.deployment, TENANT).await?)?;
    scenario.wipe_owner().await?;
    scenario
        .execute("SELECT count(*), max(body) FROM item WHERE id > 5000")
        .await?;
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn file_grows_and_shrinks_across_the_lock_byte_page() -> Result<()> {
    for page_size in [4096, 65536] {
        let setup = format!(
            "PRAGMA page_size = {page_size}; PRAGMA auto_vacuum = FULL; {}
             CREATE TABLE filler(body BLOB); {} INSERT INTO filler SELECT zeroblob(1 << 22) FROM series",
            build_item_table(100),
            build_series(254)
        );
        let mut scenario = Scenario::start(build_stable_options(2, "300"), &setup).await?;
        let is_past_lock_byte = async |scenario: &Scenario| {
            anyhow::Ok(scenario.get_status().await?.page_count * page_size > LOCK_BYTE_OFFSET)
        };
        scenario.pause_fill().await?;
        for _ in 0..2 {
            ensure!(!is_past_lock_byte(&scenario).await?);
            scenario.execute(&build_item_insert(16, 1 << 20)).await?;
            ensure!(is_past_lock_byte(&scenario).await?);
            scenario.run_actions(&["compact"]).await?;
            scenario.execute("DELETE FROM item WHERE id > 100").await?;
        }
        scenario.execute(&build_item_insert(16, 1 << 20)).await?;
        scenario.run_actions(&["snapshot"]).await?;
        scenario.wipe_owner().await?;
        scenario
            .execute(
                SCAN_ITEMS
                    .replace("max(hex(body))", "sum(length(hex(body)))")
                    .as_str(),
            )
            .await?;
        scenario.finish().await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn vacuum_to_another_page_size_works_or_keeps_the_size() -> Result<()> {
    let mut scenario =
        Scenario::start(build_stable_options(2, "4"), &build_item_table(5000)).await?;
    for page_size in [1024_i64, 65536] {
        let pragma = format!("PRAGMA page_size = {page_size}");
        let mut stream = scenario.build_client().open_stream(TENANT);
        let _ = stream.execute(pragma.as_str()).await;
        stream.execute("VACUUM").await?;
        if stream.execute("PRAGMA page_size").await?.rows == [[page_size.into()]] {
            scenario.reference.execute_batch(&pragma)?;
        }
        stream.close().await?;
        scenario.reference.execute_batch("VACUUM")?;
        scenario.execute(&build_item_insert(10, 900)).await?;
        scenario.execute("SELECT * FROM pragma_page_size").await?;
        scenario.wipe_owner().await?;
        scenario.execute(SCAN_ITEMS).await?;
    }
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn fill_spares_reused_free_pages_and_copies_the_others() -> Result<()> {
    let setup = format!(
        "PRAGMA auto_vacuum = INCREMENTAL; {} DELETE FROM item WHERE id / 100 % 2",
        build_item_table(20_000)
    );
    let scenario = Scenario::start(build_options(1, "4"), &setup).await?;
    let original_bytes = std::fs::read(&scenario.reference_path)?;
    scenario.pause_fill().await?;
    scenario.execute(&build_item_insert(100, 30_000)).await?;
    scenario.execute("PRAGMA incremental_vacuum(200)").await?;
    scenario.count_missing_pages().await?;
    scenario.run_actions(&["snapshot"]).await?;

    let actual_bytes = std::fs::read(audit::audit_tenant(&scenario.deployment, TENANT).await?)?;
    let expected_bytes = std::fs::read(&scenario.reference_path)?;
    let free_page_count: i64 =
        scenario
            .reference
            .query_row("PRAGMA freelist_count", [], |row| row.get(0))?;
    ensure!(
        free_page_count > 1000,
        "only {free_page_count} free pages are left to compare"
    );
    let pages = original_bytes
        .chunks(4096)
        .zip(expected_bytes.chunks(4096))
        .zip(actual_bytes.chunks(4096));
    for (((original, expected), actual), page_number) in pages.zip(1..) {
        ensure!(
            original != expected || actual == original,
            "untouched page {page_number} changed"
        );
    }
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_allocated_but_never_written_are_restored() -> Result<()> {
    let mut scenario =
        Scenario::start(build_stable_options(2, "4"), &build_item_table(5000)).await?;
    let insert = build_item_insert(100, 3000);
    scenario
        .execute_stream(&[
            "BEGIN",
            &insert,
            "DELETE FROM item WHERE id > 5000",
            "COMMIT",
        ])
        .await?;
    let zero_page_count = std::fs::read(&scenario.reference_path)?
        .chunks(4096)
        .filter(|page| page == &[0; 4096])
        .count();
    ensure!(
        zero_page_count > 50,
        "stock SQLite left only {zero_page_count} pages unwritten"
    );
    for actions in [&[][..], &["compact"], &["snapshot"]] {
        scenario.run_actions(actions).await?;
        scenario.wipe_owner().await?;
        scenario.open_tenant().await?;
        scenario
            .compare_with_reference(&audit::audit_tenant(&scenario.deployment, TENANT).await?)?;
    }
    scenario.execute(&insert).await?;
    scenario.finish().await
}
