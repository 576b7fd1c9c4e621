//! Disk space, memory and store requests.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use pagefill_faults::{audit, liveness::Usage};
use pagefill_s3sim::{Fault, FaultKind};
use pagefill_testkit::wait_until;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::scenario::*;

fn limit_file_size(scenario: &Scenario, byte_count: Option<u64>) -> Result<()> {
    let process_id = Pid::from_raw(scenario.deployment.servers[0].process()?.id() as i32);
    prlimit(
        Some(process_id.context("process id is 0")?),
        Resource::Fsize,
        Rlimit {
            current: byte_count,
            maximum: None,
        },
    )?;
    Ok(())
}

/// A file size limit stands in for a full disk, because it needs no privilege and can be lifted.
#[tokio::test(flavor = "multi_thread")]
async fn full_disk_is_visible_loses_nothing_and_recovers() -> Result<()> {
    // SAFETY: ignoring a signal installs no handler. Servers inherit it, and so get EFBIG past the limit.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
    let scenario = Scenario::start_paused(1).await?;
    scenario
        .execute("SELECT * FROM item WHERE id = 15000")
        .await?;
    limit_file_size(&scenario, Some(1_000_000))?;
    scenario.run_actions(&["fill/resume"]).await?;
    scenario
        .execute("SELECT * FROM item WHERE id = 18000")
        .await?;
    let sql = "UPDATE item SET body = zeroblob(50000) WHERE id = 19000";
    match scenario.build_client().execute(TENANT, sql).await {
        Err(error) => ensure!(
            error
                .get_code()
                .is_some_and(|code| code.starts_with("SQLITE_")),
            "{error}"
        ),
        result => scenario.compare_result(sql, result)?,
    }
    pagefill_testkit::wait_until("the log names the write error", TIMEOUT, || async {
        Ok(
            std::fs::read_to_string(&scenario.deployment.servers[0].log_path)?
                .contains("File too large")
                .then_some(()),
        )
    })
    .await?;
    scenario
        .execute("SELECT * FROM item WHERE id = 15000")
        .await?;
    scenario.count_missing_pages().await?;
    scenario.check_restore().await?;
    limit_file_size(&scenario, None)?;
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn memory_of_an_open_tenant_does_not_follow_its_page_count() -> Result<()> {
    const FORK_COUNT: u64 = 48;
    const WARM_UP_COUNT: usize = 16;
    const MAX_BYTES_PER_PAGE: u64 = 5;
    /// The first fill begins within this, and allocates buffers that all tenants share.
    const FILL_START_DELAY: Duration = Duration::from_secs(6);
    let setup = format!(
        "PRAGMA page_size = 512; {} CREATE TABLE filler(body BLOB); {} INSERT INTO filler SELECT zeroblob(1 << 20) FROM series",
        build_item_table(1000),
        build_series(256)
    );
    let mut scenario = Scenario::start(build_options(1, "1"), &setup).await?;
    // The allocator would keep freed memory for a second, which varies by tens of megabytes.
    let server = &mut scenario.deployment.servers[0];
    (server.environment).push(("MIMALLOC_PURGE_DELAY".into(), "0".into()));
    server.terminate().await?;
    server.start().await?;
    scenario.pause_fill().await?;
    let mut resident_bytes = Vec::new();

    for index in 0..WARM_UP_COUNT + FORK_COUNT as usize {
        let fork = format!("fork-{index}");
        scenario
            .deployment
            .location
            .fork_tenant(TENANT, &fork)
            .await?;
        scenario
            .build_client()
            .execute(&fork, "UPDATE item SET tag = 0 WHERE id = 500")
            .await?;
        scenario.deployment.run_actions(&fork, &["compact"]).await?;
        if index + 1 == WARM_UP_COUNT {
            tokio::time::sleep(FILL_START_DELAY).await;
        }
        resident_bytes.push(Usage::measure(&scenario.deployment.servers[0])?.anonymous_bytes);
    }
    println!("resident bytes after each fork: {resident_bytes:?}");
    let growth =
        resident_bytes[resident_bytes.len() - 1].saturating_sub(resident_bytes[WARM_UP_COUNT - 1]);
    let page_count = scenario.get_status().await?.page_count;
    ensure!(
        growth < FORK_COUNT * page_count * MAX_BYTES_PER_PAGE,
        "{FORK_COUNT} tenants of {page_count} pages took {growth} bytes"
    );
    scenario.deployment.directory.disable_cleanup(false);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn scan_of_50000_missing_pages_takes_hundreds_of_requests() -> Result<()> {
    // Two tables that grew in alternation, so that no two leaves of `item` are adjacent in the file.
    let setup = format!(
        "PRAGMA page_size = 1024; CREATE TABLE item(id INTEGER PRIMARY KEY, tag INTEGER, body BLOB); CREATE TABLE other(body BLOB);
         CREATE TRIGGER interleave AFTER INSERT ON item BEGIN INSERT INTO other VALUES (zeroblob(900)); END;
         {} INSERT INTO item SELECT n, n, randomblob(900) FROM series",
        build_series(55_000)
    );
    let scenario = Scenario::start(build_options(1, "4"), &setup).await?;
    scenario.pause_fill().await?;
    // A fetched page counts as missing until it is in the file, which only a checkpoint awaits.
    let count_unfetched_pages = async || {
        scenario.run_actions(&["checkpoint"]).await?;
        (scenario.get_status().await?.missing_page_count).context("the tenant is closed")
    };
    let (missing_page_count, get_count) = (
        count_unfetched_pages().await?,
        scenario.get_store_stats().await?.get_count,
    );
    scenario.execute(SCAN_ITEMS).await?;
    let fetched_page_count = missing_page_count - count_unfetched_pages().await?;
    let request_count = scenario.get_store_stats().await?.get_count - get_count;
    ensure!(
        fetched_page_count >= 50_000 && request_count < 1000,
        "{fetched_page_count} pages took {request_count} requests"
    );
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn present_pages_are_read_while_a_miss_is_stalled() -> Result<()> {
    let scenario = Scenario::start_paused(1).await?;
    let present_read = "SELECT * FROM item WHERE id = 7";
    scenario.execute(present_read).await?;
    scenario
        .set_store_faults(&[Fault::new(FaultKind::Stall)
            .with_method("GET")
            .with_key_contains("/layers/")])
        .await?;
    let read_present_pages = async {
        for _ in 0..10 {
            tokio::time::sleep(Duration::from_millis(50)).await;
            scenario.execute(present_read).await?;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        result = scenario.execute(SCAN_ITEMS) => anyhow::bail!("the stalled scan ended first, with {result:?}"),
        result = read_present_pages => result?,
    }
    scenario.set_store_faults(&[]).await?;
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn open_after_40000_commits_takes_few_requests() -> Result<()> {
    let mut scenario =
        Scenario::start(build_options(1, "4"), "CREATE TABLE entry(client INTEGER)").await?;
    let client = scenario.build_client();
    try_join_all((0..40).map(async |client_index| {
        let statements = vec![
            format!("INSERT INTO entry VALUES ({client_index})")
                .as_str()
                .into();
            4
        ];
        for _ in 0..250 {
            client.execute_pipeline(TENANT, &statements).await?;
        }
        anyhow::Ok(())
    }))
    .await?;
    scenario.deployment.wipe_servers().await?;
    scenario.deployment.start_stopped_servers().await?;
    let get_count = scenario.get_store_stats().await?.get_count;
    let rows = scenario
        .build_client()
        .execute(TENANT, "SELECT count(*), sum(client) FROM entry")
        .await?
        .rows;
    let request_count = scenario.get_store_stats().await?.get_count - get_count;
    audit::compare_rows(&rows, &[vec![40_000.into(), 780_000.into()]])?;
    ensure!(
        request_count < 500,
        "the first query took {request_count} requests"
    );
    audit::audit_tenant(&scenario.deployment, TENANT).await?;
    scenario.deployment.directory.disable_cleanup(false);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn threads_of_a_burst_release_the_memory_of_large_commits() -> Result<()> {
    const MAX_MEMORY_MIB: u64 = 400;
    let mut scenario = Scenario::start(build_options(1, "1"), &build_item_table(1)).await?;
    let (server, client) = (&scenario.deployment.servers[0], scenario.build_client());
    let tenants = Vec::from_iter((0..10).map(|index| format!("writer-{index}")));
    for tenant in &tenants {
        server.admin().create_tenant(tenant).await?;
        let sql = "CREATE TABLE item(id INTEGER PRIMARY KEY, body)";
        client.execute(tenant, sql).await?;
    }
    // Each of these starts a thread, unless it is refused.
    let count_rows = format!("{} SELECT count(*) FROM series", build_series(1_000_000));
    let burst = tenants.iter().cycle().take(150);
    join_all(burst.map(|tenant| client.execute(tenant, count_rows.as_str()))).await;
    let replace_rows = async |commit_count: usize, byte_count: usize| {
        let sql = format!("REPLACE INTO item VALUES (1, randomblob({byte_count}))");
        for _ in 0..commit_count {
            try_join_all((tenants.iter()).map(|tenant| client.execute(tenant, sql.as_str())))
                .await?;
        }
        anyhow::Ok(())
    };
    replace_rows(80, 1_500_000).await?;
    wait_until(
        "the memory is released",
        Duration::from_secs(45),
        || async {
            // This load keeps every thread from its idle timeout.
            replace_rows(5, 100).await?;
            let memory_mib = Usage::measure(server)?.anonymous_bytes >> 20;
            println!("the server has {memory_mib} MiB");
            Ok((memory_mib <= MAX_MEMORY_MIB).then_some(()))
        },
    )
    .await?;
    scenario.deployment.directory.disable_cleanup(false);
    Ok(())
}
