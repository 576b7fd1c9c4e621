//! Deposed owners and ambiguous uploads.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use pagefill_faults::{
    audit,
    network::{Endpoint, Link, list_links_across},
};
use pagefill_s3sim::{Fault, FaultKind};
use pagefill_testkit::{HranaError, Statement, StatementResult, wait_until};
use tokio::{
    task::JoinHandle,
    time::{sleep, timeout},
};

use crate::scenario::*;

const STALLED_WRITE: &str = "PRAGMA user_version = 77";
/// How long a new write waits behind a stalled commit before it is refused.
const STALL_WAIT: Duration = Duration::from_secs(1);

type PendingWrite = JoinHandle<Result<StatementResult, HranaError>>;

#[tokio::test(flavor = "multi_thread")]
async fn thawed_owner_loses_no_write_after_its_log_is_collected() -> Result<()> {
    let mut scenario = Scenario::start_paused_with_options(build_options(3, "4")).await?;
    let owner = scenario.find_owner().await?;
    let (owner_client, owner_admin) = (
        scenario.deployment.build_client(owner),
        scenario.deployment.servers[owner].admin(),
    );
    scenario.entry_index = (owner + 1) % 3;
    let successor_admin = scenario.deployment.servers[scenario.entry_index].admin();
    scenario
        .execute("INSERT INTO item VALUES (30000, 0, 'before')")
        .await?;
    let old_records = scenario.list_objects("/log/").await?;

    // The owner's upload of this write is held until after the collection.
    let (links, late_write) = (
        [(Endpoint::Server(owner), Endpoint::Store)],
        "INSERT INTO item VALUES (30001, 0, 'late')",
    );
    let node_id = &scenario.deployment.servers[owner].node_id;
    let held_upload = build_fault_point(FaultKind::Stall, "PUT", "/log/").with_client(node_id);
    scenario
        .set_store_faults(std::slice::from_ref(&held_upload))
        .await?;
    // No peer, revocation notice or manifest tells it of its successor, so only the log can fence it.
    let peer_links = list_links_across(&[owner], 3);
    let stall = Fault::new(FaultKind::Stall).with_client(node_id);
    let notices = [
        stall.clone().with_method("LIST"),
        stall.with_key_contains("/manifest"),
    ];
    // Applies the write to the reference once the server has it, and returns whether it has.
    let mirror_late_write = async || {
        let sql = "SELECT 1 FROM item WHERE id = 30001";
        let is_applied = !scenario
            .build_client()
            .execute(TENANT, sql)
            .await?
            .rows
            .is_empty();
        if is_applied && audit::query_rows(&scenario.reference, sql, [])?.is_empty() {
            scenario.reference.execute_batch(late_write)?;
        }
        anyhow::Ok(is_applied)
    };
    let replace_owner = async {
        scenario
            .deployment
            .wait_until_rule_is_hit(&held_upload)
            .await?;
        scenario
            .deployment
            .network
            .block_links(&[&links[..], &peer_links].concat());
        scenario.deployment.servers[owner].freeze()?;
        // The successor may complete the write, which the owner had announced.
        scenario.open_tenant().await?;
        mirror_late_write().await?;
        for id in 30002..30010 {
            scenario
                .execute(&format!("INSERT INTO item VALUES ({id}, 0, 'successor')"))
                .await?;
        }
        successor_admin.run_action(TENANT, "snapshot").await?;
        wait_until(
            "the old owner's last commit is collected",
            TIMEOUT,
            || async {
                successor_admin.run_action(TENANT, "gc").await?;
                Ok((!scenario
                    .list_objects("/log/")
                    .await?
                    .contains(old_records.last().unwrap()))
                .then_some(()))
            },
        )
        .await?;
        scenario.set_store_faults(&notices).await?;
        scenario.deployment.network.unblock_links(&links);
        scenario.deployment.servers[owner].thaw()?;
        // This gives a faulty owner the time to acknowledge; a correct one passes after any delay.
        sleep(Duration::from_secs(1)).await;
        scenario.deployment.network.unblock_links(&peer_links);
        scenario.set_store_faults(&[]).await?;
        let (sql, client) = (
            "SELECT * FROM item WHERE id > 30001",
            scenario.deployment.build_client(owner),
        );
        let (read_result, _, _) = tokio::join!(
            client.execute(TENANT, sql),
            owner_admin.run_action(TENANT, "gc"),
            owner_admin.run_action(TENANT, "snapshot")
        );
        scenario.compare_result(sql, read_result)
    };
    let (write_result, replace_result) =
        tokio::join!(owner_client.execute(TENANT, late_write), replace_owner);
    replace_result?;

    let is_applied = mirror_late_write().await?;
    let is_unknown = write_result
        .as_ref()
        .is_err_and(HranaError::is_outcome_unknown);
    ensure!(
        is_unknown || is_applied == write_result.is_ok(),
        "{write_result:?}, but is_applied is {is_applied}"
    );
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn takeover_succeeds_against_an_owner_that_writes_flat_out() -> Result<()> {
    let mut options = build_options(3, "4");
    options.store_arguments = ["--first-byte-ms", "5-30"].map(String::from).into();
    let mut scenario = Scenario::start(
        options,
        "CREATE TABLE counter(value); INSERT INTO counter VALUES (0)",
    )
    .await?;
    scenario.open_tenant().await?;
    let owner = scenario.find_owner().await?;
    let (increment, links) = (
        "UPDATE counter SET value = value + 1 RETURNING value",
        list_links_across(&[owner], 3),
    );
    let (owner_client, stop) = (
        scenario.deployment.build_client(owner),
        tokio_util::sync::CancellationToken::new(),
    );
    let writers = try_join_all((0..64).map(|_| async {
        let mut results = Vec::new();
        while !stop.is_cancelled() {
            results.push(owner_client.execute(TENANT, increment).await);
        }
        anyhow::Ok(results)
    }));
    let take_over = async {
        sleep(Duration::from_millis(500)).await;
        scenario.deployment.network.block_links(&links);
        let result = scenario
            .deployment
            .build_client((owner + 1) % 3)
            .execute(TENANT, increment)
            .await;
        stop.cancel();
        scenario.deployment.network.unblock_links(&links);
        Ok(result?)
    };
    let (results, successor_result) = tokio::try_join!(writers, take_over)?;
    let results: Vec<_> = results
        .into_iter()
        .flatten()
        .chain([Ok(successor_result)])
        .collect();
    let unknown_count = results
        .iter()
        .filter(|result| result.as_ref().is_err_and(HranaError::is_outcome_unknown))
        .count();
    let values: Vec<_> = results
        .iter()
        .flatten()
        .map(|result| result.rows[0][0].as_integer())
        .collect();
    ensure!(
        values
            .iter()
            .collect::<std::collections::HashSet<_>>()
            .len()
            == values.len(),
        "a value was acknowledged twice"
    );
    let restored =
        audit::open_immutable(&audit::audit_tenant(&scenario.deployment, TENANT).await?)?;
    let final_value: u32 = restored.query_row("SELECT value FROM counter", [], |row| row.get(0))?;
    let expected_range = values.len()..=values.len() + unknown_count;
    ensure!(
        expected_range.contains(&(final_value as usize)),
        "the counter is {final_value}, expected {expected_range:?}"
    );
    scenario.deployment.directory.disable_cleanup(false);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn pipeline_of_several_transactions_survives_failover_whole() -> Result<()> {
    const TRANSACTION_COUNT: usize = 5;
    let mut options = build_options(3, "4");
    options.store_arguments = ["--first-byte-ms", "5-30"].map(String::from).into();
    let mut scenario = Scenario::start(options, "CREATE TABLE part(pipeline_id)").await?;
    let (next_id, mut results) = (AtomicU32::new(0), Vec::new());
    for _ in 0..3 {
        scenario.deployment.start_stopped_servers().await?;
        scenario.open_tenant().await?;
        let owner = scenario.find_owner().await?;
        let client = scenario.deployment.build_client((owner + 1) % 3);
        let writers = join_all((0..16).map(|_| async {
            let mut results = Vec::new();
            for _ in 0..10 {
                let id = next_id.fetch_add(1, Relaxed);
                let insert = Statement::new(format!("INSERT INTO part VALUES ({id})"), []);
                let statements = vec![insert; TRANSACTION_COUNT];
                results.push((id, client.execute_pipeline(TENANT, &statements).await));
            }
            results
        }));
        let kill_id = next_id.load(Relaxed) + 50;
        let kill_owner = async {
            while next_id.load(Relaxed) < kill_id {
                sleep(Duration::from_millis(1)).await;
            }
            scenario.deployment.kill_server(owner).await
        };
        let (round_results, kill_result) = tokio::join!(writers, kill_owner);
        kill_result?;
        results.extend(round_results.into_iter().flatten());
    }
    scenario.deployment.start_stopped_servers().await?;
    let restored =
        audit::open_immutable(&audit::audit_tenant(&scenario.deployment, TENANT).await?)?;
    for (id, result) in results {
        let sql = "SELECT count(*) FROM part WHERE pipeline_id = ?";
        let row_count: u32 = restored.query_row(sql, [id], |row| row.get(0))?;
        let expected_counts: &[usize] = match &result {
            Ok(_) => &[TRANSACTION_COUNT],
            Err(error) if error.is_outcome_unknown() => &[0, TRANSACTION_COUNT],
            Err(_) => &[0],
        };
        ensure!(
            expected_counts.contains(&(row_count as usize)),
            "pipeline {id} left {row_count} rows, expected one of {expected_counts:?} after {result:?}"
        );
    }
    scenario.deployment.directory.disable_cleanup(false);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn partitioned_owner_serves_no_stale_read() -> Result<()> {
    let mut scenario = Scenario::start_paused_with_options(build_options(3, "4")).await?;
    for (keeps_standby, cuts_store) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let (owner, standby) = scenario
            .deployment
            .wait_for_owner_and_standby(TENANT)
            .await?;
        let third_server = 3 - owner - standby;
        let mut links = list_links_across(&[if keeps_standby { third_server } else { owner }], 3);
        links.extend(cuts_store.then_some((Endpoint::Server(owner), Endpoint::Store)));
        scenario.entry_index = owner;
        scenario
            .execute("SELECT tag FROM item WHERE id = 1")
            .await?;
        scenario.deployment.network.block_links(&links);
        scenario.entry_index = third_server;
        scenario
            .execute("UPDATE item SET tag = tag + 1 WHERE id = 1")
            .await?;
        scenario.entry_index = owner;
        let sql = "SELECT tag FROM item WHERE id = 1";
        // Without the store the read may wait for the end of the partition. It must answer in any case.
        let end_partition = async {
            match cuts_store {
                true => sleep(WAIT_DURATION).await,
                false => std::future::pending().await,
            }
            scenario.deployment.network.unblock_links(&links);
            std::future::pending().await
        };
        tokio::select! {
            result = scenario.execute(sql) => result?,
            () = end_partition => {}
        }
        scenario.deployment.network.unblock_links(&links);
        scenario
            .execute("UPDATE item SET tag = tag + 1 WHERE id = 1 RETURNING tag")
            .await?;
    }
    scenario.finish().await
}

/// Starts [`STALLED_WRITE`] and requires that it is still waiting after `duration`.
async fn start_waiting_write(scenario: &Scenario, duration: Duration) -> Result<PendingWrite> {
    let sql = STALLED_WRITE;
    let client = scenario.build_client();
    let mut write = tokio::spawn(async move { client.execute(TENANT, sql).await });
    match timeout(duration, &mut write).await {
        Ok(result) => bail!("{sql} ended within {duration:?} with no store: {result:?}"),
        Err(_) => Ok(write),
    }
}

/// Sends a second write behind `first`, whose commit is stalled, and ends the stall. The second may
/// be refused only if `first` outlasts `STALL_WAIT`, as it can on a busy machine. The cluster crate's
/// `short_faults.rs` requires its success, in virtual time.
async fn end_stall_behind_write(
    scenario: &Scenario,
    first: PendingWrite,
    links: &[Link],
) -> Result<()> {
    let (second_sql, sent_at) = ("PRAGMA application_id = 78", Instant::now());
    let client = scenario.build_client();
    let second = async { (client.execute(TENANT, second_sql).await, sent_at.elapsed()) };
    let end_stall = async {
        sleep(STALL_WAIT / 10).await;
        scenario.deployment.network.unblock_links(links);
        (first.await, sent_at.elapsed())
    };
    let ((second_result, second_delay), (first_result, first_delay)) =
        tokio::join!(second, end_stall);
    scenario.compare_result(STALLED_WRITE, first_result?)?;
    if first_delay < STALL_WAIT || !second_result.as_ref().is_err_and(is_stall_refusal) {
        return scenario.compare_result(second_sql, second_result);
    }
    ensure!(
        second_delay >= STALL_WAIT,
        "the write was refused after only {second_delay:?}"
    );
    Ok(())
}

fn is_stall_refusal(error: &HranaError) -> bool {
    error.to_string().contains("the write was refused")
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_owner_refuses_a_write_only_if_the_stall_lasts() -> Result<()> {
    let scenario = Scenario::start_paused(1).await?;
    let links = [(Endpoint::Server(0), Endpoint::Store)];
    scenario.deployment.network.block_links(&links);
    let first = start_waiting_write(&scenario, Duration::from_secs(7)).await?;
    let refusal = scenario
        .build_client()
        .execute(TENANT, "PRAGMA application_id = 1")
        .await;
    ensure!(
        refusal.as_ref().is_err_and(is_stall_refusal),
        "expected a refusal during the stall, got {refusal:?}"
    );
    end_stall_behind_write(&scenario, first, &links).await?;
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn write_to_a_stalled_and_deposed_owner_reaches_the_successor() -> Result<()> {
    let mut scenario = Scenario::start_paused_with_options(build_options(2, "4")).await?;
    let owner = scenario.find_owner().await?;
    let mut links = list_links_across(&[owner], 2);
    links.push((Endpoint::Server(owner), Endpoint::Store));
    scenario.entry_index = owner;
    scenario.deployment.network.block_links(&links);
    let first = start_waiting_write(&scenario, Duration::from_secs(1)).await?;
    scenario.entry_index = 1 - owner;
    let takeover = scenario.execute("UPDATE item SET tag = tag + 1 WHERE id = 1");
    tokio::join!(takeover, sleep(Duration::from_secs(6))).0?;
    scenario.entry_index = owner;
    end_stall_behind_write(&scenario, first, &links).await?;
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn ambiguous_upload_commits_once_and_keeps_the_owner() -> Result<()> {
    let scenario = Scenario::start_paused(1).await?;
    let epoch = scenario.get_status().await?.epoch;
    for fault in [
        FaultKind::LoseReply,
        FaultKind::ApplyLate { delay_ms: 200 },
        FaultKind::Conflict,
    ] {
        scenario
            .set_store_faults(&[Fault::new(fault).with_method("PUT").with_probability(0.4)])
            .await?;
        for _ in 0..15 {
            scenario
                .execute("INSERT INTO item(tag) VALUES (1) RETURNING id")
                .await?;
        }
        scenario.run_actions(&["compact"]).await?;
    }
    scenario.set_store_faults(&[]).await?;
    let status = scenario.get_status().await?;
    ensure!(
        status.epoch == epoch,
        "the owner fenced itself: epoch {epoch} became {status:?}"
    );
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn store_that_ignores_conditional_writes_is_refused_at_start() -> Result<()> {
    let mut deployment =
        pagefill_faults::deployment::Deployment::create(&build_options(1, "4")).await?;
    deployment
        .set_store_faults(&[Fault::new(FaultKind::IgnoreConditions)])
        .await?;
    let error = deployment
        .start_stopped_servers()
        .await
        .expect_err("the server started");
    ensure!(
        error.to_string().to_lowercase().contains("conditional"),
        "the error does not name the cause: {error}"
    );
    Ok(())
}
