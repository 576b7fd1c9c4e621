//! A group is repaired when its members restart, are far apart, or lose a disk or the store. Time is virtual.

use std::{fs, sync::Arc, time::Duration};

use bytesize::ByteSize;
use futures::future::join_all;
use pagefill_cluster::Operation;
use pagefill_format::Durability;
use tokio::time::{Instant, sleep};

use crate::{
    crashes::{Cluster, SETTLING_TIME, STALL_DURATION},
    support::{Network, execute_sql},
};

impl Cluster {
    /// Restarts the servers `indexes` at once. Those of `kept_indexes` keep their write-ahead logs.
    async fn restart_servers(&mut self, indexes: &[usize], kept_indexes: &[usize]) {
        self.kill_servers(indexes);
        for &index in indexes {
            let directory = (kept_indexes.contains(&index)).then(|| self.get_wal_directory(index));
            self.start_server(index, directory.as_deref()).await;
        }
    }

    /// Restarts the server `index` with a write-ahead log that it can neither read nor write.
    async fn restart_with_failed_log(&mut self, index: usize) {
        let data_directory = self.directory.path().join(format!("failed-{index}"));
        // Reading a directory fails with EISDIR.
        for entry in fs::read_dir(self.get_wal_directory(index)).unwrap() {
            let name = entry.unwrap().file_name();
            fs::create_dir_all(data_directory.join("wal").join(name)).unwrap();
        }
        self.kill_servers(&[index]);
        self.start_server_in(index, data_directory).await;
    }
}

#[tokio::test(start_paused = true)]
async fn idle_group_is_replaced_after_all_members_restart() {
    for (kept_roles, restart_count) in [(&[0, 1, 2][..], 2), (&[0, 1], 1), (&[1, 2], 1)] {
        let mut cluster = Cluster::start(4, Durability::Replicated).await;
        let group = cluster.get_group(0).await;
        let kept_indexes = Vec::from_iter(kept_roles.iter().map(|role| group[*role]));
        for _ in 0..restart_count {
            cluster.restart_servers(&group, &kept_indexes).await;
        }
        for index in group {
            sleep(3 * SETTLING_TIME).await;
            cluster.restart_servers(&[index], &[]).await;
        }
        let result = cluster.count_rows(group[0]).await;
        assert_eq!(result.ok(), Some(0), "kept_roles {kept_roles:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn restart_of_former_members_does_not_open_a_closed_tenant() {
    let mut cluster = Cluster::start(3, Durability::Replicated).await;
    cluster.insert_rows(0, 1).await;
    while cluster.read_log_state().await.ownership.is_some() {
        sleep(12 * SETTLING_TIME).await;
    }
    cluster.restart_servers(&[0, 1, 2], &[0, 1, 2]).await;
    sleep(4 * SETTLING_TIME).await;
    assert_eq!(cluster.read_log_state().await.ownership, None);
}

#[tokio::test(start_paused = true)]
async fn server_leaves_its_groups_until_its_log_works_again() {
    let mut cluster = Cluster::start(3, Durability::Replicated).await;
    let [owner, _, witness] = cluster.get_group(0).await;
    cluster.restart_with_failed_log(witness).await;
    sleep(4 * SETTLING_TIME).await;
    assert!(!cluster.get_node(witness).is_ready());
    assert!(!cluster.get_status(owner).await.is_replicating);
    cluster.insert_rows(witness, 1).await;

    fs::remove_dir_all(cluster.get_wal_directory(witness)).unwrap();
    sleep(10 * SETTLING_TIME).await;
    assert!(cluster.get_node(witness).is_ready());
    assert!(cluster.get_status(owner).await.is_replicating);
}

#[tokio::test(start_paused = true)]
async fn servers_keep_their_tenants_if_all_logs_have_failed() {
    let mut cluster = Cluster::start(3, Durability::Bucket).await;
    for index in 0..3 {
        cluster.restart_with_failed_log(index).await;
    }
    let operation = Operation::SetDurability(Durability::Replicated);
    let tenants = &cluster.get_node(0).tenants;
    tenants
        .run_operation(&cluster.tenant, operation)
        .await
        .unwrap();
    sleep(4 * SETTLING_TIME).await;
    assert!((0..3).all(|index| cluster.get_node(index).is_ready()));
    cluster.insert_rows(0, 1).await;
}

#[tokio::test(start_paused = true)]
async fn distant_owner_replaces_a_lost_peer() {
    for round_trip_ms in [150, 200, 300] {
        let cluster = Cluster::start(4, Durability::Replicated).await;
        for [replier, caller] in (0..16).map(|index| [index / 4, index % 4]) {
            let link = [replier, caller].map(|index| cluster.processes[index].address.clone());
            let round_trip = Duration::from_millis(round_trip_ms);
            cluster.network.reply_delays.lock().insert(link, round_trip);
        }
        sleep(4 * SETTLING_TIME).await;
        let [owner, _, witness] = cluster.get_group(0).await;
        cluster.kill_servers(&[witness]);
        sleep(3 * SETTLING_TIME).await;
        let status = cluster.get_status(owner).await;
        assert!(status.is_replicating, "round_trip_ms {round_trip_ms}");
        assert!(!cluster.get_group(owner).await.contains(&witness));
    }
}

#[tokio::test(start_paused = true)]
async fn writes_succeed_soon_after_a_standby_without_gets_passes_its_takeover_on() {
    let cluster = Cluster::start(5, Durability::Bucket).await;
    let [owner, standby, witness] = cluster.get_group(0).await;
    for (address, store) in cluster.network.stores.lock().iter() {
        // The successor's seal takes long enough for a retry to reach the standby meanwhile.
        let is_standby = *address == cluster.processes[standby].address;
        store.config_mut(|config| match is_standby {
            true => config.wait_get_per_call = STALL_DURATION,
            false => config.wait_put_per_call = Duration::from_millis(100),
        });
    }
    cluster.kill_servers(&[owner]);
    let started_at = Instant::now();
    join_all([standby, witness].map(|router| cluster.insert_rows(router, 1))).await;
    let wait = started_at.elapsed();
    assert!(wait < Duration::from_secs(9), "{wait:?}");
    assert_eq!(cluster.count_rows(witness).await.unwrap(), 2);
}

#[tokio::test(start_paused = true)]
async fn tenant_does_not_return_to_an_owner_that_still_cannot_write() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let [owner, standby, _] = cluster.get_group(0).await;
    // It exceeds a standby's cache, so the successor lacks most pages.
    let sql = "INSERT INTO item VALUES (randomblob(15000000)), (randomblob(15000000))";
    cluster.execute(owner, sql).await.unwrap();
    sleep(SETTLING_TIME).await;
    cluster.set_put_delay(owner, STALL_DURATION);
    cluster.insert_rows(standby, 1).await;
    let expected = cluster.get_status(standby).await;
    sleep(4 * SETTLING_TIME).await;
    let actual = cluster.get_status(standby).await;
    assert_eq!(
        (actual.owner, actual.epoch),
        (expected.owner, expected.epoch)
    );
}

#[tokio::test(start_paused = true)]
async fn backlog_is_limited_to_the_page_memory_of_a_peer() {
    const ROW_BYTES: u64 = 100_000;
    let page_memory = ByteSize::mib(8);
    let mut cluster = Cluster::start(2, Durability::Bucket).await;
    *cluster.network.page_memory.lock() = Some(page_memory);
    cluster.start_server(2, None).await;
    let owner = loop {
        cluster.tenant = format!("{}x", cluster.tenant).parse().unwrap();
        cluster.create_tenant(Durability::Replicated).await;
        if let [owner @ (0 | 1), ..] = cluster.get_group(0).await {
            break owner;
        }
    };
    cluster.stop_store().await;
    let sql = format!("INSERT INTO item VALUES (randomblob({ROW_BYTES}))");
    let max_row_count = page_memory.as_u64() / ROW_BYTES;
    let mut row_count = 0;
    let error = loop {
        match cluster.execute(owner, &sql).await {
            Ok(_) => row_count += 1,
            Err(error) => break error,
        }
        assert!(row_count <= max_row_count, "the peer is over its budget");
        sleep(Duration::from_millis(20)).await;
    };
    assert!(error.message.contains("fill --page-memory"), "{error}");
    assert!(row_count > max_row_count * 3 / 4, "{row_count} rows");
    assert_eq!(cluster.count_rows(owner).await.unwrap(), row_count);
    (0..3).for_each(|index| cluster.set_store_delay(index, Duration::ZERO));
    sleep(Duration::from_secs(60)).await;
    cluster.execute(owner, &sql).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn backlogs_of_all_groups_are_limited_to_the_page_memory() {
    const ROW_BYTES: u64 = 100_000;
    let (network, page_memory) = (Arc::new(Network::default()), ByteSize::mib(8));
    *network.page_memory.lock() = Some(page_memory);
    let mut cluster = Cluster::start_on(network, 3, Durability::Replicated).await;
    // One tenant for each owner, none of which exceeds the limit on its own changes.
    let mut tenants = std::collections::BTreeMap::new();
    while tenants.len() < 3 {
        cluster.tenant = format!("{}x", cluster.tenant).parse().unwrap();
        cluster.create_tenant(Durability::Replicated).await;
        tenants.insert(cluster.get_group(0).await[0], cluster.tenant.clone());
    }
    cluster.stop_store().await;
    let (sql, mut row_count) = (
        format!("INSERT INTO item VALUES (randomblob({ROW_BYTES}))"),
        0,
    );
    let error = loop {
        let (owner, tenant) = tenants.iter().nth(row_count % 3).unwrap();
        match execute_sql(cluster.get_node(*owner), tenant, &sql).await {
            Ok(_) => row_count += 1,
            Err(error) => break error,
        }
    };
    assert!(error.message.contains("fill --page-memory"), "{error}");
    let share = (row_count as u64 * ROW_BYTES) as f64 / page_memory.as_u64() as f64;
    assert!((0.8..1.1).contains(&share), "{row_count} rows");
}
