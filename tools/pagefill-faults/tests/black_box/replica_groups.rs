//! Groups of three, and the `replicated` level.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use pagefill_faults::{
    disk,
    interposer::DiskState,
    network::{Endpoint, list_links_across},
};
use pagefill_s3sim::{Fault, FaultKind};
use pagefill_testkit::{HranaClient, wait_until};
use tokio::time::{sleep, timeout};

use crate::scenario::*;

const SETUP: &str =
    "CREATE TABLE entry(value); CREATE TABLE other(value); INSERT INTO other VALUES (1)";
const INSERT: &str = "INSERT INTO entry SELECT count(*) FROM entry RETURNING value";
const SELECT: &str = "SELECT * FROM entry";

async fn start_scenario(server_count: usize, durability: &str) -> Result<Scenario> {
    let scenario = Scenario::start(build_options(server_count, "100"), SETUP).await?;
    scenario.deployment.servers[0]
        .admin()
        .set_durability(TENANT, durability)
        .await?;
    Ok(scenario)
}

async fn fail_log_uploads(scenario: &Scenario) -> Result<()> {
    scenario
        .set_store_faults(&[build_fault_point(FaultKind::Down, "PUT", "/log/")])
        .await
}

/// Commits a row that is only on the disks of the members, which it returns. Uploads to the log keep failing.
async fn commit_without_bucket(scenario: &Scenario) -> Result<[usize; 3]> {
    // The status can name a member whose process has been replaced. A commit that is not yet in
    // the bucket shows that every member is the running process.
    let members = wait_until("the group acknowledges a commit", TIMEOUT, || async {
        let members = scenario.wait_for_group().await?;
        let status = scenario.get_status().await?;
        let is_same_group = scenario.deployment.find_member_indexes(&status) == members.map(Some);
        let has_tail = status.is_replicating && status.stored_txid < Some(status.txid);
        Ok((is_same_group && has_tail).then_some(members))
    })
    .await?;
    fail_log_uploads(scenario).await?;
    // Through another server, a stall of 45 ms would start a takeover, which needs the bucket.
    let owner_client = scenario.deployment.build_client(members[0]);
    scenario.compare_result(INSERT, owner_client.execute(TENANT, INSERT).await)?;
    Ok(members)
}

async fn kill_servers(scenario: &Scenario, indexes: &[usize]) -> Result<()> {
    indexes
        .iter()
        .try_for_each(|&index| scenario.deployment.servers[index].kill())?;
    for &index in indexes {
        scenario.deployment.kill_server(index).await?;
    }
    Ok(())
}

/// Copies the write-ahead log of every server, while no write is in progress.
fn save_logs(scenario: &Scenario) -> Result<()> {
    scenario.deployment.servers.iter().try_for_each(|server| {
        let directory = &server.data_directory;
        disk::copy_files(
            &directory.join("wal"),
            &directory.with_extension("old"),
            || true,
        )
    })
}

async fn restore_old_log(scenario: &Scenario, index: usize) -> Result<()> {
    let server = &scenario.deployment.servers[index];
    server.wipe().await?;
    let directory = &server.data_directory;
    disk::copy_files(
        &directory.with_extension("old"),
        &directory.join("wal"),
        || true,
    )
}

/// One log decides only with an operator's consent.
async fn accept_last_log(scenario: &Scenario) -> Result<()> {
    wait_until("accept-data-loss succeeds", TIMEOUT, || async {
        Ok(scenario.run_actions(&["accept-data-loss"]).await.ok())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn any_one_disk_keeps_the_replicated_commits() -> Result<()> {
    let mut scenario = start_scenario(3, "replicated").await?;
    for surviving_role in 0..3 {
        commit_without_bucket(&scenario).await?;
        save_logs(&scenario)?;
        scenario.set_store_faults(&[]).await?;
        let mut members = commit_without_bucket(&scenario).await?;
        kill_servers(&scenario, &members).await?;
        members.rotate_left(surviving_role);
        let [survivor, emptied, outdated] = members;
        let deferred_count = scenario.deployment.interposers[survivor].count_deferred_writes()?;
        ensure!(
            deferred_count > 0,
            "the kill was no power loss for the write-ahead log"
        );
        scenario.deployment.servers[emptied].wipe().await?;
        restore_old_log(&scenario, outdated).await?;
        scenario.set_store_faults(&[]).await?;
        scenario.deployment.start_stopped_servers().await?;
        scenario.entry_index = outdated;
        accept_last_log(&scenario).await?;
        scenario
            .wait_for_answer(SELECT)
            .await
            .with_context(|| format!("role {surviving_role} survived"))?;
    }
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn disk_that_returns_after_a_start_without_it_keeps_the_replicated_commits() -> Result<()> {
    let mut scenario = start_scenario(3, "replicated").await?;
    let members = commit_without_bucket(&scenario).await?;
    kill_servers(&scenario, &members).await?;
    save_logs(&scenario)?;
    for server in &scenario.deployment.servers {
        server.wipe().await?;
    }
    scenario.set_store_faults(&[]).await?;
    scenario.deployment.start_stopped_servers().await?;
    scenario.deployment.kill_server(members[2]).await?;
    restore_old_log(&scenario, members[2]).await?;
    scenario.deployment.start_stopped_servers().await?;
    accept_last_log(&scenario).await?;
    scenario.wait_for_answer(SELECT).await?;
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn last_running_member_keeps_the_replicated_commits() -> Result<()> {
    let mut scenario = start_scenario(3, "replicated").await?;
    for surviving_role in 0..3 {
        scenario.deployment.start_stopped_servers().await?;
        let mut members = commit_without_bucket(&scenario).await?;
        members.rotate_left(surviving_role);
        kill_servers(&scenario, &members[1..]).await?;
        for &index in &members[1..] {
            scenario.deployment.servers[index].wipe().await?;
        }
        scenario.set_store_faults(&[]).await?;
        scenario.entry_index = members[0];
        scenario.execute(SELECT).await?;
        scenario.execute(INSERT).await?;
    }
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn loss_of_all_three_disks_is_reported_until_an_operator_accepts_it() -> Result<()> {
    let mut scenario = start_scenario(4, "replicated").await?;
    scenario.wait_for_group().await?;
    scenario.execute(INSERT).await?;
    // A restore includes the commits that only the members have, and so leaves them in the bucket.
    scenario.check_restore().await?;
    save_logs(&scenario)?;
    let members = commit_without_bucket(&scenario).await?;
    // A copy of a log is known to be old once its server has recorded later progress in the bucket.
    let old_marks = scenario.deployment.list_objects("wal/").await?;
    scenario.execute(INSERT).await?;
    wait_until(
        "every member has recorded its log's progress",
        TIMEOUT,
        || async {
            let marks = scenario.deployment.list_objects("wal/").await?;
            let new_mark_count = marks
                .iter()
                .filter(|mark| !old_marks.contains(mark))
                .count();
            Ok((new_mark_count >= members.len()).then_some(()))
        },
    )
    .await?;
    kill_servers(&scenario, &members).await?;
    scenario.deployment.servers[members[0]].wipe().await?;
    for &index in &members[1..] {
        restore_old_log(&scenario, index).await?;
    }
    scenario.set_store_faults(&[]).await?;
    scenario.deployment.start_stopped_servers().await?;

    let (deployment, path) = (
        &scenario.deployment,
        scenario.deployment.build_path("older.db"),
    );
    let outsider = (0..4).find(|index| !members.contains(index)).unwrap();
    let execute = async |index, sql| {
        Ok(format!(
            "{:?}",
            deployment.build_client(index).execute(TENANT, sql).await?
        ))
    };
    let results = tokio::join!(
        execute(outsider, SELECT),
        execute(members[1], SELECT),
        execute(members[0], INSERT),
        deployment.location.restore_tenant(TENANT, &path),
        deployment.location.fork_tenant(TENANT, "fork"),
    );
    let remedies = ["accept-data-loss"; 3].into_iter().chain(["--shipped"; 2]);
    for (result, remedy) in <[Result<String>; 5]>::from(results)
        .into_iter()
        .zip(remedies)
    {
        let names_remedy = |error: &anyhow::Error| format!("{error:#}").contains(remedy);
        ensure!(
            result.as_ref().is_err_and(names_remedy),
            "expected an error that names {remedy}, got {result:?}"
        );
    }

    scenario.run_actions(&["accept-data-loss"]).await?;
    let client = scenario.build_client();
    let rows = client
        .execute(TENANT, "SELECT count(*), min(value) FROM entry")
        .await?
        .rows;
    let row_count: i64 = scenario
        .reference
        .query_row("SELECT count(*) FROM entry", [], |row| row.get(0))?;
    let is_prefix = rows[0][0]
        .as_integer()
        .is_some_and(|count| (1..row_count).contains(&count));
    ensure!(
        is_prefix && rows[0][1] == 0.into(),
        "{rows:?} is no shipped prefix of {row_count} rows"
    );
    client.execute(TENANT, INSERT).await?;
    pagefill_faults::audit::audit_tenant(&scenario.deployment, TENANT).await?;
    scenario.deployment.directory.disable_cleanup(false);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn replicated_commit_waits_for_every_disk_or_the_bucket() -> Result<()> {
    let scenario = start_scenario(3, "replicated").await?;
    for (role, state) in [
        DiskState::StalledSyncs,
        DiskState::FailedSyncs,
        DiskState::StalledSyncs,
    ]
    .into_iter()
    .enumerate()
    {
        let interposer =
            &scenario.deployment.interposers[commit_without_bucket(&scenario).await?[role]];
        let fault_count = interposer.count_injected_faults()?;
        interposer.set_disk_state(state)?;
        let mut write = std::pin::pin!(scenario.execute(INSERT));
        let result = timeout(WAIT_DURATION / 2, &mut write).await;
        ensure!(
            result.is_err(),
            "a write ended with {result:?} without the bucket and the disk of role {role}"
        );
        scenario.set_store_faults(&[]).await?;
        write.await?;
        ensure!(
            interposer.count_injected_faults()? > fault_count,
            "role {role} attempted no sync"
        );
        interposer.set_disk_state(DiskState::Healthy)?;
    }
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn replicated_commits_go_to_the_bucket_while_both_peers_disks_stall() -> Result<()> {
    let scenario = start_scenario(3, "replicated").await?;
    let [owner, peers @ ..] = commit_without_bucket(&scenario).await?;
    scenario.set_store_faults(&[]).await?;
    scenario.run_actions(&["checkpoint"]).await?;
    // A later notice of that progress would tell the owner what the peers have received.
    sleep(WAIT_DURATION).await;
    let set_disk_states = |state| {
        (peers.iter())
            .try_for_each(|&index| scenario.deployment.interposers[index].set_disk_state(state))
    };
    set_disk_states(DiskState::StalledSyncs)?;
    let client = scenario.deployment.build_client(owner);
    // A statement that returns rows would ask the peers for a read lease.
    let insert = "INSERT INTO other VALUES (2)";
    for _ in 0..3 {
        scenario.compare_result(insert, client.execute(TENANT, insert).await)?;
    }
    set_disk_states(DiskState::Healthy)?;
    scenario.finish().await
}

async fn check_hot_read(durability: &str, freezes_owner: bool) -> Result<()> {
    // With the default timeout, a stall can start a takeover before the failure.
    let mut scenario = Scenario::start(build_stable_options(3, "100"), SETUP).await?;
    let admin = scenario.deployment.servers[0].admin();
    admin.set_durability(TENANT, durability).await?;
    let [owner, _, witness] = scenario.wait_for_group().await?;
    scenario.entry_index = witness;
    scenario.execute(INSERT).await?;
    scenario.execute(SELECT).await?;
    // The owner allows its peers to confirm reads once it has been idle for 10 ms.
    sleep(WAIT_DURATION).await;
    let tenant_requests = Fault::new(FaultKind::Stall).with_key_contains(format!("/{TENANT}/"));
    scenario.set_store_faults(&[tenant_requests]).await?;
    match freezes_owner {
        true => scenario.deployment.servers[owner].freeze()?,
        false => scenario.deployment.kill_server(owner).await?,
    }
    // A vote that takes over 25 ms passes one read to a successor, and a member that stalls for
    // 100 ms is revoked, after which all reads need the seal. The cluster crate's `short_faults.rs`
    // requires the first read's answer, in virtual time.
    let deadline = Instant::now() + TIMEOUT;
    while !scenario.attempt_read(SELECT).await?
        && scenario
            .deployment
            .list_objects("revocations/")
            .await?
            .is_empty()
    {
        ensure!(
            Instant::now() < deadline,
            "every hot read of a {durability} tenant waited for the store"
        );
    }
    scenario.set_store_faults(&[]).await?;
    scenario.deployment.kill_server(owner).await?;
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn hot_read_after_a_failure_needs_no_store_request() -> Result<()> {
    tokio::try_join!(
        check_hot_read("bucket", false),
        check_hot_read("bucket", true),
        check_hot_read("replicated", true),
    )
    .map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_in_doubt_holds_back_only_the_reads_that_depend_on_it() -> Result<()> {
    let mut scenario = start_scenario(3, "bucket").await?;
    scenario.execute(INSERT).await?;
    let [owner, standby, witness] = scenario.wait_for_group().await?;
    scenario.entry_index = standby;
    let upload = build_fault_point(FaultKind::Down, "PUT", "/log/");
    scenario
        .set_store_faults(std::slice::from_ref(&upload))
        .await?;
    let client = HranaClient::new(&scenario.deployment.servers[witness].url(), TIMEOUT);
    let write = tokio::spawn(async move { client.execute(TENANT, INSERT).await });
    scenario.deployment.wait_until_rule_is_hit(&upload).await?;
    scenario.execute("SELECT * FROM other").await?;
    // The reference lacks the write, so only the state before it may be revealed.
    scenario.attempt_read(SELECT).await?;
    scenario.deployment.kill_server(owner).await?;
    // A witness that stalls for 100 ms now is revoked, and this read then needs the seal. The
    // cluster crate's `late_requests.rs` requires the answer, in virtual time.
    scenario.attempt_read("SELECT * FROM other").await?;
    scenario.attempt_read(SELECT).await?;
    ensure!(
        !write.is_finished(),
        "the write ended without the bucket: {:?}",
        write.await
    );
    scenario.set_store_faults(&[]).await?;
    scenario.compare_result(INSERT, write.await?)?;
    scenario.execute(SELECT).await?;
    scenario.finish().await
}

/// Commits while the reader is cut off: the standby from the owner, or an outsider from every server.
async fn check_lagging_reader(durability: &str, is_outsider: bool) -> Result<()> {
    let mut scenario = start_scenario(4, durability).await?;
    scenario.execute(INSERT).await?;
    let members = scenario.wait_for_group().await?;
    let outsider = (0..4).find(|index| !members.contains(index)).unwrap();
    let (owner, reader) = (members[0], if is_outsider { outsider } else { members[1] });
    scenario.entry_index = reader;
    scenario.execute(SELECT).await?;
    let links = match is_outsider {
        true => list_links_across(&[reader], 4),
        false => [(owner, reader), (reader, owner)]
            .map(|(from, to)| (Endpoint::Server(from), Endpoint::Server(to)))
            .into(),
    };
    scenario.deployment.network.block_links(&links);
    scenario.entry_index = owner;
    scenario.execute(INSERT).await?;
    scenario.entry_index = reader;
    scenario.attempt_read(SELECT).await?;
    scenario.deployment.network.unblock_links(&links);
    scenario.execute(SELECT).await?;
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn server_that_missed_a_commit_serves_no_stale_read() -> Result<()> {
    tokio::try_join!(
        check_lagging_reader("bucket", false),
        check_lagging_reader("replicated", false),
        check_lagging_reader("replicated", true),
    )
    .map(drop)
}
