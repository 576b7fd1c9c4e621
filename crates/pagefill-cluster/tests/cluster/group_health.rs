//! A member that cannot work is replaced, and a group that works is left alone. Time is virtual.

use std::time::Duration;

use futures::future::join_all;
use pagefill_cluster::{ErrorKind, TenantState};
use pagefill_format::{Durability, LogState, Txid};
use pagefill_storage::{Log, RestoreTarget, TenantBucket};
use pagefill_store::{Priority, Store};
use tokio::time::{Instant, sleep, timeout};

use crate::crashes::{Cluster, SETTLING_TIME, STALL_DURATION};

const INSERT: &str = "INSERT INTO item VALUES (1)";

impl Cluster {
    /// Reads the bucket without any server.
    async fn open_log(&self) -> Log {
        let store = Store::from_object_store(self.network.bucket.clone(), Default::default());
        let log = Log::open_current(TenantBucket::new(&store, &self.tenant), Priority::Commit);
        log.await.unwrap()
    }

    pub async fn read_log_state(&self) -> LogState {
        self.open_log().await.lock_head().state.clone()
    }

    /// Restarts the only server. No PUT of its earlier process may change the status that it then reports.
    async fn assert_stable_status_after_restart(&mut self) {
        self.kill_servers(&[0]);
        self.start_server(0, None).await;
        let txid = self.get_status(0).await.txid;
        sleep(SETTLING_TIME).await;
        assert_eq!(self.get_status(0).await.txid, txid);
    }

    pub async fn stop_store(&self) {
        (0..self.processes.len()).for_each(|index| self.set_store_delay(index, STALL_DURATION));
        sleep(SETTLING_TIME).await;
    }

    /// Stalls every server's listings if `is_listing`, and otherwise its GETs.
    fn stall_store_reads(&self, is_listing: bool) {
        for store in self.network.stores.lock().values() {
            store.config_mut(|config| match is_listing {
                true => config.wait_list_per_call = STALL_DURATION,
                false => config.wait_get_per_call = STALL_DURATION,
            });
        }
    }

    pub fn stall_listings(&self, index: usize) {
        self.network.stores.lock()[&self.processes[index].address]
            .config_mut(|config| config.wait_list_per_call = STALL_DURATION);
    }

    /// Writes through the server `index` for 20 s, with a timeout of 1 s for each write.
    async fn assert_prompt_writes(&self, index: usize) {
        for _ in 0..20 {
            sleep(Duration::from_secs(1)).await;
            let write = timeout(Duration::from_secs(1), self.insert_rows(index, 1));
            write.await.unwrap();
        }
    }

    /// Like `crash_servers`, but calls to the servers fail at once.
    pub fn kill_servers(&self, indexes: &[usize]) {
        self.crash_servers(indexes);
        for &index in indexes {
            (self.network.nodes.lock()).remove(&self.processes[index].address);
        }
    }

    fn cut_link(&self, indexes: [usize; 2]) {
        let link = indexes.map(|index| self.processes[index].address.clone());
        self.network.cut_links.lock().insert(link.into());
    }

    async fn get_status_error(&self, index: usize) -> ErrorKind {
        let status = self.get_node(index).status.get_tenant_status(&self.tenant);
        status.await.unwrap_err().kind
    }

    /// Abandons a deletion once `owner` has sent its seal, which takes `put_delay` to arrive.
    async fn abandon_deletion(&self, owner: usize, put_delay: Duration) {
        // The request for a sweep precedes the seal.
        self.set_put_delay(owner, Duration::from_millis(200));
        let deletion = self.get_node(owner).tenants.delete_tenant(&self.tenant);
        let delay_seal = async {
            sleep(Duration::from_millis(100)).await;
            self.set_put_delay(owner, put_delay);
        };
        let (result, ()) = tokio::join!(timeout(Duration::from_secs(1), deletion), delay_seal);
        result.unwrap_err();
    }

    fn stall_server(&self, index: usize, duration: Duration) {
        let address = self.processes[index].address.clone();
        (self.network.stall_ends.lock()).insert(address, Instant::now() + duration);
    }
}

#[tokio::test(start_paused = true)]
async fn server_without_outgoing_connections_leaves_its_groups() {
    for (durability, role) in [
        (Durability::Bucket, 0),
        (Durability::Replicated, 0),
        (Durability::Replicated, 2),
    ] {
        let cluster = Cluster::start(4, durability).await;
        let group = cluster.get_group(0).await;
        let (failed, router) = (group[role], group[1]);
        let address = cluster.processes[failed].address.clone();
        cluster.network.ids_without_egress.lock().insert(address);
        cluster.set_store_delay(failed, STALL_DURATION);
        sleep(4 * SETTLING_TIME).await;
        assert!(!cluster.get_node(failed).is_ready());
        assert!(!cluster.get_group(router).await.contains(&failed));
        cluster.insert_rows(router, 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_member_does_not_end_a_replicated_epoch_in_a_store_outage() {
    for (role, stall_ms) in [(0, 300), (0, 4000), (1, 4000)] {
        let cluster = Cluster::start(3, Durability::Replicated).await;
        let group = cluster.get_group(0).await;
        cluster.stop_store().await;
        cluster.insert_rows(group[2], 1).await;
        cluster.stall_server(group[role], Duration::from_millis(stall_ms));
        cluster.insert_rows(group[2], 1).await;
        sleep(SETTLING_TIME).await;
        for index in group {
            cluster.insert_rows(index, 1).await;
        }
        assert_eq!(cluster.count_rows(group[1]).await.unwrap(), 5);
    }
}

#[tokio::test(start_paused = true)]
async fn large_commit_in_a_store_outage_is_durable_on_the_members() {
    let mut cluster = Cluster::start(3, Durability::Replicated).await;
    let group = cluster.get_group(0).await;
    cluster.stop_store().await;
    let large_insert = "INSERT INTO item VALUES (randomblob(6000000))";
    for sql in [large_insert, INSERT] {
        let insert = timeout(SETTLING_TIME, cluster.execute(group[0], sql));
        insert.await.unwrap().unwrap();
    }
    cluster.crash_servers(&group);
    for index in group {
        let wal_directory = cluster.get_wal_directory(index);
        cluster.start_server(index, Some(&wal_directory)).await;
    }
    let response = cluster
        .execute(0, "SELECT sum(length(body)) FROM item")
        .await;
    assert!(response.unwrap().contains("6000001"));
}

#[tokio::test(start_paused = true)]
async fn backlog_limit_counts_the_oldest_unshipped_commit() {
    let cluster = Cluster::start(3, Durability::Replicated).await;
    let [owner, ..] = cluster.get_group(0).await;
    cluster.stop_store().await;
    let sql = "INSERT INTO item SELECT zeroblob(14000000) FROM (VALUES (1), (2), (3), (4), (5))";
    for _ in 0..2 {
        cluster.execute(owner, sql).await.unwrap();
    }
    let error = cluster.execute(owner, INSERT).await.unwrap_err();
    assert!(error.message.contains("refused"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn backlog_limit_counts_commits_that_wait_for_their_entry() {
    let cluster = Cluster::start(3, Durability::Replicated).await;
    let [owner, standby, _] = cluster.get_group(0).await;
    cluster.stop_store().await;
    // With four entries that are not durable, the next is formed only after a delay.
    cluster.stall_server(standby, Duration::from_secs(1));
    for _ in 0..4 {
        let insert = timeout(Duration::from_millis(10), cluster.execute(owner, INSERT));
        assert!(insert.await.is_err());
    }
    let sql = "INSERT INTO item SELECT zeroblob(14000000) FROM (VALUES (1), (2), (3), (4), (5))";
    let results = join_all([sql; 3].map(|sql| cluster.execute(owner, sql))).await;
    let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
    assert!(
        matches!(&errors[..], [error] if error.message.contains("refused")),
        "{errors:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn slow_upload_of_a_large_commit_moves_no_tenant() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let [owner, ..] = cluster.get_group(0).await;
    let epoch = cluster.get_status(owner).await.epoch;
    let set_put_delay = |delay| {
        let store = &cluster.network.stores.lock()[&cluster.processes[owner].address];
        store.config_mut(|config| config.wait_put_per_call = delay);
    };
    // The segments are slow, and so are any copies of them, which would follow after 11 s.
    let delay_segments = async {
        for (delay_s, duration_ms) in [(19, 500), (0, 10_500), (19, 1000), (0, 0)] {
            set_put_delay(Duration::from_secs(delay_s));
            sleep(Duration::from_millis(duration_ms)).await;
        }
    };
    let sql = "INSERT INTO item SELECT randomblob(10000000) FROM (VALUES (1), (2), (3), (4), (5))";
    tokio::join!(biased; delay_segments, cluster.execute(owner, sql))
        .1
        .unwrap();
    assert_eq!(cluster.get_status(owner).await.epoch, epoch);
}

#[tokio::test(start_paused = true)]
async fn idle_tenant_is_regrouped_after_the_loss_of_its_owner_and_standby() {
    let cluster = Cluster::start(6, Durability::Replicated).await;
    let [owner, standby, witness] = cluster.get_group(0).await;
    cluster.insert_rows(owner, 1).await;
    sleep(3 * SETTLING_TIME).await;
    cluster.crash_servers(&[owner, standby]);
    sleep(4 * SETTLING_TIME).await;
    cluster.crash_servers(&[witness]);
    let survivor = (0..6).find(|index| ![owner, standby, witness].contains(index));
    assert_eq!(cluster.count_rows(survivor.unwrap()).await.unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn witness_ships_soon_after_the_loss_of_the_owner_and_the_standby() {
    let cluster = Cluster::start(4, Durability::Replicated).await;
    let [owner, standby, _] = cluster.get_group(0).await;
    cluster.insert_rows(owner, 3).await;
    let txid = cluster.get_status(owner).await.txid;
    assert!(cluster.read_log_state().await.txid < txid);
    cluster.crash_servers(&[owner, standby]);
    sleep(2 * SETTLING_TIME).await;
    assert_eq!(cluster.read_log_state().await.txid, txid);
}

#[tokio::test(start_paused = true)]
async fn drain_ships_the_only_copy_of_commits_or_fails() {
    for has_store in [true, false] {
        let cluster = Cluster::start(4, Durability::Replicated).await;
        let [owner, standby, witness] = cluster.get_group(0).await;
        cluster.insert_rows(owner, 3).await;
        let txid = cluster.get_status(owner).await.txid;
        if !has_store {
            cluster.stop_store().await;
        }
        cluster.crash_servers(&[owner, standby]);
        let result = cluster
            .get_node(witness)
            .servers
            .drain_node(&witness.to_string())
            .await;
        assert_eq!(result.is_ok(), has_store, "{result:?}");
        assert_eq!(cluster.read_log_state().await.txid == txid, has_store);
    }
}

#[tokio::test(start_paused = true)]
async fn drain_fails_while_a_log_that_was_not_mounted_has_the_only_copy_of_commits() {
    let mut cluster = Cluster::start(4, Durability::Replicated).await;
    let group @ [owner, _, witness] = cluster.get_group(0).await;
    cluster.insert_rows(owner, 3).await;
    cluster.crash_servers(&group);
    let wal_directory = cluster.get_wal_directory(witness);
    for index in group {
        cluster.start_server(index, None).await;
    }
    let node_id = witness.to_string();
    let error = (cluster.get_node(witness).servers.drain_node(&node_id).await).unwrap_err();
    assert!(error.message.contains("such as app"), "{error}");
    cluster.crash_servers(&[witness]);
    cluster.start_server(witness, Some(&wal_directory)).await;
    let takeovers = &cluster.get_node(witness).takeovers;
    (takeovers.accept_data_loss(&cluster.tenant, None).await).unwrap();
    (cluster.get_node(witness).servers.drain_node(&node_id).await).unwrap();
    cluster.crash_servers(&[witness]);
    assert_eq!(cluster.count_rows(owner).await.unwrap(), 3);
}

#[tokio::test(start_paused = true)]
async fn busy_tenant_gets_a_loaded_standby() {
    let cluster = Cluster::start(4, Durability::Bucket).await;
    let [owner, standby, _] = cluster.get_group(0).await;
    let fill =
        "WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 8000)
        INSERT INTO item SELECT zeroblob(3000) FROM series";
    cluster.execute(owner, fill).await.unwrap();
    sleep(SETTLING_TIME).await;
    // The queries use pages twice as fast as the owner reports them.
    for round in 0..1500 {
        if round == 200 {
            cluster.crash_servers(&[standby]);
        }
        let ids = (0..50).map(|index| ((round * 50 + index) * 7919 % 8000).to_string());
        let ids = Vec::from_iter(ids).join(",");
        let sql = format!("SELECT sum(length(body)) FROM item WHERE rowid IN ({ids})");
        cluster.execute(owner, &sql).await.unwrap();
        sleep(Duration::from_millis(10)).await;
    }
    let status = cluster.get_status(owner).await;
    assert!(
        status.standby_has_hot_pages && status.standby != Some(standby.to_string()),
        "{status:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn tenant_gets_a_witness_while_it_is_being_moved() {
    let mut cluster = Cluster::start(1, Durability::Replicated).await;
    let source = cluster.get_node(0).clone();
    for name in ["b", "c", "d"] {
        source
            .tenants
            .create_tenant(&name.parse().unwrap())
            .await
            .unwrap();
    }
    let fill = "CREATE TABLE note AS WITH RECURSIVE series (n) AS
        (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 2000) SELECT randomblob(3000) FROM series";
    let tenants = ["app", "b", "c", "d"].map(|name| name.parse().unwrap());
    for tenant in &tenants {
        crate::support::execute_sql(&source, tenant, fill)
            .await
            .unwrap();
        let snapshot = source
            .tenants
            .run_operation(tenant, pagefill_cluster::Operation::Snapshot);
        snapshot.await.unwrap();
    }
    cluster.start_server(1, None).await;
    // The target of a move then never finishes its fill, and keeps its bucket lease.
    cluster.network.stores.lock()[&cluster.processes[1].address]
        .config_mut(|config| config.wait_get_per_byte = Duration::from_millis(1));
    sleep(12 * SETTLING_TIME).await;
    cluster.start_server(2, None).await;
    sleep(SETTLING_TIME).await;
    for tenant in &tenants {
        let status = source.status.get_tenant_status(tenant).await.unwrap();
        assert!(status.witness.is_some(), "{status:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn idle_group_is_replaced_soon_after_its_members_restart() {
    for roles in [&[0][..], &[1], &[0, 1], &[0, 2], &[1, 2]] {
        // The restarts fall in each second between two heartbeats.
        for delay_s in 0..3 {
            let mut cluster = Cluster::start(3, Durability::Replicated).await;
            let group = cluster.get_group(0).await;
            sleep(Duration::from_secs(delay_s)).await;
            let indexes = Vec::from_iter(roles.iter().map(|role| group[*role]));
            cluster.kill_servers(&indexes);
            let old_epoch = cluster.read_log_state().await.position.epoch;
            for &index in &indexes {
                cluster.start_server(index, None).await;
            }
            sleep(Duration::from_secs(4)).await;
            let epoch = cluster.read_log_state().await.position.epoch;
            assert!(epoch > old_epoch, "roles {roles:?}, delay_s {delay_s}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn successor_revokes_dead_members_without_waiting_for_their_promises() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let [owner, standby, witness] = cluster.get_group(0).await;
    cluster.kill_servers(&[owner, standby]);
    let started_at = Instant::now();
    cluster.insert_rows(witness, 1).await;
    // The members' leases take 2,013 ms to end, and the wait for promises would add 100 ms.
    let wait = started_at.elapsed();
    assert!(wait < Duration::from_millis(2100), "{wait:?}");
}

#[tokio::test(start_paused = true)]
async fn replaced_owner_does_not_report_its_old_status() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let [owner, standby, _] = cluster.get_group(0).await;
    cluster.isolate_server(owner);
    cluster.insert_rows(standby, 1).await;
    assert_eq!(
        cluster.get_status_error(owner).await,
        ErrorKind::Unavailable
    );
    cluster.network.unresponsive_ids.lock().clear();
    sleep(4 * SETTLING_TIME).await;
    let expected = cluster.get_status(standby).await;
    let actual = cluster.get_status(owner).await;
    assert_eq!((actual.epoch, actual.txid), (expected.epoch, expected.txid));
}

#[tokio::test(start_paused = true)]
async fn idle_group_is_replaced_if_its_owner_dies_just_after_its_takeover() {
    let mut cluster = Cluster::start(3, Durability::Replicated).await;
    let [owner, standby, _] = cluster.get_group(0).await;
    let old_epoch = cluster.read_log_state().await.position.epoch;
    cluster.kill_servers(&[owner]);
    cluster.start_server(owner, None).await;
    while cluster.read_log_state().await.position.epoch == old_epoch {
        sleep(Duration::from_millis(10)).await;
    }
    sleep(Duration::from_millis(300)).await;
    let state = cluster.read_log_state().await;
    assert!(state.may_have_unshipped_tail());
    assert_eq!(state.ownership.unwrap().owner.id, standby.to_string());
    cluster.kill_servers(&[standby]);
    sleep(SETTLING_TIME).await;
    assert!(cluster.read_log_state().await.position.epoch > state.position.epoch);
}

#[tokio::test(start_paused = true)]
async fn owner_without_store_writes_is_replaced_in_the_documented_time() {
    // The manual's 7 s, on a clock that is 5% slow.
    const MAX_WAIT: Duration = Duration::from_millis(6_650);
    for phase_ms in [0, 125, 250, 375] {
        let cluster = Cluster::start(3, Durability::Bucket).await;
        let [owner, standby, _] = cluster.get_group(0).await;
        sleep(Duration::from_millis(phase_ms)).await;
        cluster.set_put_delay(owner, STALL_DURATION);
        let started_at = Instant::now();
        cluster.insert_rows(standby, 1).await;
        let wait = started_at.elapsed();
        assert!(wait <= MAX_WAIT, "{wait:?} at a phase of {phase_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn replaced_owner_without_peers_and_store_reports_no_status() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let [owner, standby, _] = cluster.get_group(0).await;
    cluster.crash_servers(&[owner]);
    cluster.insert_rows(standby, 1).await;
    let status = cluster
        .get_node(owner)
        .status
        .get_tenant_status(&cluster.tenant);
    assert_eq!(status.await.unwrap_err().kind, ErrorKind::Unavailable);
}

/// The standby's takeover is unknown to the witness, which is the only peer that the owner reaches.
#[tokio::test(start_paused = true)]
async fn replaced_owner_without_store_does_not_report_its_old_status() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let [owner, standby, witness] = cluster.get_group(0).await;
    let old_status = cluster.get_status(owner).await;
    cluster.set_store_delay(owner, STALL_DURATION);
    for peer in [owner, witness] {
        cluster.cut_link([standby, peer]);
    }
    cluster.insert_rows(standby, 1).await;
    assert!(cluster.get_status(standby).await.txid > old_status.txid);
    assert_eq!(
        cluster.get_status_error(owner).await,
        ErrorKind::Unavailable
    );
}

#[tokio::test(start_paused = true)]
async fn status_is_relayed_to_a_server_that_cannot_reach_the_owner() {
    let cluster = Cluster::start(4, Durability::Bucket).await;
    let group = cluster.get_group(0).await;
    let outsider = (0..4).find(|index| !group.contains(index)).unwrap();
    for member in &group[..2] {
        cluster.cut_link([outsider, *member]);
        assert_eq!(cluster.get_group(outsider).await, group);
    }
    cluster.cut_link([outsider, group[2]]);
    assert_eq!(
        cluster.get_status_error(outsider).await,
        ErrorKind::Unavailable
    );
}

#[tokio::test(start_paused = true)]
async fn owner_without_group_reports_its_status_on_a_slow_store() {
    let cluster = Cluster::start(1, Durability::Bucket).await;
    cluster.set_store_delay(0, Duration::from_secs(2));
    assert_eq!(cluster.get_status(0).await.owner.unwrap(), "0");
}

#[tokio::test(start_paused = true)]
async fn status_waits_for_the_successor_of_a_dead_owner() {
    let cluster = Cluster::start(3, Durability::Replicated).await;
    let [owner, standby, witness] = cluster.get_group(0).await;
    cluster.set_put_delay(owner, STALL_DURATION);
    cluster.insert_rows(owner, 1).await;
    let txid = cluster.get_status(owner).await.txid;
    cluster.kill_servers(&[owner]);
    let status = cluster.get_status(witness).await;
    assert_eq!(
        (status.owner, status.txid),
        (Some(standby.to_string()), txid)
    );
}

#[tokio::test(start_paused = true)]
async fn status_does_not_show_a_tenant_whose_running_owner_is_deleting_it() {
    let cluster = Cluster::start(1, Durability::Bucket).await;
    cluster.abandon_deletion(0, Duration::from_secs(3)).await;
    assert_eq!(cluster.get_status_error(0).await, ErrorKind::TenantNotFound);
}

#[tokio::test(start_paused = true)]
async fn status_settles_a_dead_owners_deletion() {
    let mut cluster = Cluster::start(1, Durability::Bucket).await;
    cluster.abandon_deletion(0, Duration::from_secs(4)).await;
    cluster.assert_stable_status_after_restart().await;
}

#[tokio::test(start_paused = true)]
async fn status_settles_a_dead_owners_deletion_after_a_sweep() {
    let mut cluster = Cluster::start(1, Durability::Bucket).await;
    cluster.abandon_deletion(0, Duration::from_secs(4)).await;
    let bucket = cluster.open_log().await.bucket;
    pagefill_storage::sweep_deleted_tenant(&bucket)
        .await
        .unwrap();
    assert!(!bucket.has_sweep_request().await.unwrap());
    cluster.assert_stable_status_after_restart().await;
}

#[tokio::test(start_paused = true)]
async fn status_settles_a_dead_owners_restore() {
    let mut cluster = Cluster::start(1, Durability::Bucket).await;
    let target = RestoreTarget::Txid(cluster.get_status(0).await.txid);
    sleep(SETTLING_TIME).await;
    cluster.insert_rows(0, 1).await;
    cluster.set_put_delay(0, Duration::from_secs(4));
    let wait_for_seal = async {
        while (cluster
            .open_log()
            .await
            .lock_head()
            .manifest
            .pending_restore)
            .is_none()
        {
            sleep(Duration::from_millis(100)).await;
        }
        sleep(Duration::from_millis(100)).await;
    };
    tokio::select! {
        result = cluster.get_node(0).tenants.restore_tenant(&cluster.tenant, target) => panic!("the restore ended: {result:?}"),
        () = wait_for_seal => {}
    }
    cluster.assert_stable_status_after_restart().await;
}

#[tokio::test(start_paused = true)]
async fn status_does_not_open_a_dead_owners_bucket_tenant() {
    let mut cluster = Cluster::start(1, Durability::Bucket).await;
    cluster.kill_servers(&[0]);
    cluster.start_server(0, None).await;
    assert_eq!(cluster.get_status(0).await.state, TenantState::Closed);
}

#[tokio::test(start_paused = true)]
async fn status_of_a_stopped_replicated_group_fails_until_its_members_return() {
    let mut cluster = Cluster::start(4, Durability::Replicated).await;
    let group @ [owner, ..] = cluster.get_group(0).await;
    let outsider = (0..4).find(|index| !group.contains(index)).unwrap();
    cluster.set_put_delay(owner, STALL_DURATION);
    cluster.insert_rows(owner, 1).await;
    let expected = cluster.get_status(owner).await;
    cluster.kill_servers(&group);
    let node = cluster.get_node(outsider);
    let error = node
        .status
        .get_tenant_status(&cluster.tenant)
        .await
        .unwrap_err();
    assert!(error.message.contains("accept-data-loss"), "{error}");
    let epoch = node
        .status
        .read_tenant_epoch(&cluster.tenant)
        .await
        .unwrap();
    assert_eq!(epoch, expected.epoch);
    for index in group {
        let wal_directory = cluster.get_wal_directory(index);
        cluster.start_server(index, Some(&wal_directory)).await;
    }
    sleep(SETTLING_TIME).await;
    assert_eq!(cluster.get_status(outsider).await.txid, expected.txid);
}

#[tokio::test(start_paused = true)]
async fn standby_without_gets_and_puts_passes_its_takeover_to_a_peer_with_slow_listings() {
    let cluster = Cluster::start(4, Durability::Replicated).await;
    let [owner, standby, witness] = cluster.get_group(0).await;
    for store in cluster.network.stores.lock().values() {
        // With slow GETs on its peers, the standby does not count as cut off.
        store.config_mut(|config| {
            config.wait_list_per_call = Duration::from_millis(600);
            config.wait_get_per_call = Duration::from_millis(600);
        });
    }
    cluster.set_put_delay(standby, STALL_DURATION);
    cluster.network.stores.lock()[&cluster.processes[standby].address]
        .config_mut(|config| config.wait_get_per_call = STALL_DURATION);
    cluster.kill_servers(&[owner]);
    sleep(6 * SETTLING_TIME).await;
    cluster.insert_rows(witness, 1).await;
}

#[tokio::test(start_paused = true)]
async fn requests_return_to_the_owner_after_connection_resets_in_a_store_outage() {
    let cluster = Cluster::start(4, Durability::Replicated).await;
    cluster.insert_rows(0, 1).await;
    cluster.stop_store().await;
    let addresses = || (cluster.processes.iter()).map(|process| process.address.clone());
    let links =
        addresses().flat_map(|source| addresses().map(move |target| [source.clone(), target]));
    cluster.network.reset_links.send_replace(links.collect());
    let end_resets = async {
        sleep(Duration::from_secs(1)).await;
        cluster.network.reset_links.send_replace(Default::default());
    };
    let requests = (0..4)
        .flat_map(|index| [INSERT, "SELECT * FROM item"].map(|sql| cluster.execute(index, sql)));
    let requests = timeout(
        Duration::from_secs(4),
        futures::future::try_join_all(requests),
    );
    let (results, ()) = tokio::join!(requests, end_resets);
    results.expect("a request waits for the store").unwrap();
    assert_eq!(cluster.count_rows(0).await.unwrap(), 5);
}

#[tokio::test(start_paused = true)]
async fn read_returns_to_an_owner_that_refused_it_in_a_store_outage() {
    let cluster = Cluster::start(4, Durability::Replicated).await;
    let group = cluster.get_group(0).await;
    let outsider = (0..4).find(|index| !group.contains(index)).unwrap();
    cluster.insert_rows(outsider, 1).await;
    cluster.stop_store().await;
    let links = (group.into_iter())
        .flat_map(|source| (0..4).map(move |target| [source, target]))
        .filter(|[source, target]| source != target)
        .map(|link| link.map(|index| cluster.processes[index].address.clone()));
    cluster.network.reset_links.send_replace(links.collect());
    let end_partition = async {
        sleep(Duration::from_secs(6)).await;
        cluster.network.reset_links.send_replace(Default::default());
    };
    let cluster = &cluster;
    let reads = (0..12).map(|index| async move {
        sleep(index * Duration::from_millis(500)).await;
        assert_eq!(cluster.count_rows(outsider).await.unwrap(), 1);
    });
    let reads = timeout(Duration::from_secs(10), join_all(reads));
    let (result, ()) = tokio::join!(reads, end_partition);
    result.expect("a read waits for the store");
}

#[tokio::test(start_paused = true)]
async fn last_of_three_servers_opens_the_tenant_while_it_waits_for_its_peers() {
    let mut waits = Vec::new();
    const READ_LATENCY: Duration = Duration::from_millis(60);
    for read_latency in [Duration::ZERO, READ_LATENCY] {
        let cluster = Cluster::start(3, Durability::Bucket).await;
        let [owner, standby, witness] = cluster.get_group(0).await;
        cluster.network.stores.lock()[&cluster.processes[witness].address]
            .config_mut(|config| config.wait_get_per_call = read_latency);
        cluster.crash_servers(&[owner, standby]);
        let started_at = Instant::now();
        cluster.insert_rows(witness, 1).await;
        waits.push(started_at.elapsed());
    }
    assert!(waits[1] < waits[0] + READ_LATENCY, "{waits:?}");
}

#[tokio::test(start_paused = true)]
async fn replicated_owner_without_store_writes_is_replaced_once_its_page_memory_is_full() {
    let mut cluster = Cluster {
        network: Default::default(),
        processes: Vec::new(),
        tenant: "app".parse().unwrap(),
        directory: tempfile::tempdir().unwrap(),
    };
    *cluster.network.page_memory.lock() = Some(bytesize::ByteSize::mib(2));
    for index in 0..3 {
        cluster.start_server(index, None).await;
    }
    cluster.create_tenant(Durability::Replicated).await;
    let [owner, standby, _] = cluster.get_group(0).await;
    cluster.set_put_delay(owner, STALL_DURATION);
    let insert = "INSERT INTO item VALUES (zeroblob(200000))";
    let writes = async {
        for _ in 0..15 {
            while cluster.execute(standby, insert).await.is_err() {
                sleep(Duration::from_millis(200)).await;
            }
        }
    };
    timeout(Duration::from_secs(11), writes).await.unwrap();
    assert_eq!(cluster.count_rows(standby).await.unwrap(), 15);
}

#[tokio::test(start_paused = true)]
async fn replicated_owner_without_store_writes_is_replaced_once_its_writers_wait_for_the_bucket() {
    let cluster = Cluster::start(3, Durability::Replicated).await;
    let [owner, standby, _] = cluster.get_group(0).await;
    cluster.set_put_delay(owner, STALL_DURATION);
    let insert = "INSERT INTO item VALUES (zeroblob(500000))";
    let writes = async {
        for _ in 0..15 {
            cluster.execute(standby, insert).await.unwrap();
        }
    };
    timeout(Duration::from_secs(11), writes).await.unwrap();
    assert_eq!(cluster.count_rows(standby).await.unwrap(), 15);
}

#[tokio::test(start_paused = true)]
async fn owner_without_store_writes_skips_the_successors_that_have_none_either() {
    for unwritable_count in [2, 3] {
        let cluster = Cluster::start(4, Durability::Bucket).await;
        let group = cluster.get_group(0).await;
        for &index in &group[..unwritable_count] {
            cluster.set_put_delay(index, STALL_DURATION);
        }
        // Each skipped successor adds 0.5 s to the manual's 11 s.
        let write = timeout(Duration::from_secs(12), cluster.insert_rows(group[2], 1));
        write.await.unwrap();
        assert_eq!(cluster.count_rows(group[2]).await.unwrap(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn dead_replicated_owner_is_replaced_although_its_peers_have_no_store_writes() {
    let cluster = Cluster::start(4, Durability::Replicated).await;
    let [owner, standby, witness] = cluster.get_group(0).await;
    for index in [owner, standby, witness] {
        cluster.set_put_delay(index, STALL_DURATION);
    }
    cluster.insert_rows(standby, 1).await;
    cluster.kill_servers(&[owner]);
    cluster.insert_rows(standby, 1).await;
    assert_eq!(cluster.count_rows(standby).await.unwrap(), 2);
}

#[tokio::test(start_paused = true)]
async fn drain_in_a_store_outage_does_not_delay_replicated_writes() {
    let cluster = Cluster::start(4, Durability::Replicated).await;
    let [owner, _, witness] = cluster.get_group(0).await;
    cluster.stop_store().await;
    let owner_id = owner.to_string();
    let writes = async {
        for _ in 0..20 {
            sleep(Duration::from_secs(1)).await;
            let write = timeout(Duration::from_secs(1), cluster.insert_rows(witness, 1));
            write.await.unwrap();
        }
    };
    tokio::select! {
        result = cluster.get_node(witness).servers.drain_node(&owner_id) => panic!("the drain ended: {result:?}"),
        () = writes => assert!(!cluster.get_node(owner).is_ready()),
    }
}

#[tokio::test(start_paused = true)]
async fn drain_without_store_reads_does_not_stop_a_replicated_tenant() {
    for is_listing in [false, true] {
        let cluster = Cluster::start(4, Durability::Replicated).await;
        let [owner, _, witness] = cluster.get_group(0).await;
        cluster.stall_store_reads(is_listing);
        let owner_id = owner.to_string();
        tokio::select! {
            result = cluster.get_node(witness).servers.drain_node(&owner_id) => panic!("the drain ended: {result:?}"),
            () = cluster.assert_prompt_writes(witness) => assert!(!cluster.get_node(owner).is_ready()),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_owner_is_not_replaced_without_store_reads() {
    let cluster = Cluster::start(4, Durability::Replicated).await;
    let [owner, _, witness] = cluster.get_group(0).await;
    cluster.stall_store_reads(false);
    cluster.stall_server(owner, Duration::from_secs(4));
    cluster.insert_rows(witness, 1).await;
    cluster.assert_prompt_writes(witness).await;
}

#[tokio::test(start_paused = true)]
async fn owner_that_alone_has_no_listings_is_drained() {
    let cluster = Cluster::start(4, Durability::Replicated).await;
    let [owner, standby, witness] = cluster.get_group(0).await;
    cluster.network.stores.lock()[&cluster.processes[owner].address]
        .config_mut(|config| config.wait_list_per_call = STALL_DURATION);
    let (node, owner_id) = (cluster.get_node(witness).clone(), owner.to_string());
    tokio::spawn(async move { node.servers.drain_node(&owner_id).await });
    sleep(SETTLING_TIME).await;
    let status = cluster.get_status(witness).await;
    assert_eq!(status.owner, Some(standby.to_string()));
}

#[tokio::test(start_paused = true)]
async fn status_waits_for_the_successor_of_a_restarted_owner() {
    let (before, after) = read_txids_around_restart(Duration::from_secs(4)).await;
    assert_eq!(after, Ok(before));
}

#[tokio::test(start_paused = true)]
async fn status_fails_during_a_long_takeover() {
    let (_, after) = read_txids_around_restart(STALL_DURATION).await;
    assert_eq!(after, Err(ErrorKind::Unavailable));
}

/// Returns the status's `txid` before and after the restart of an owner with one unshipped commit.
async fn read_txids_around_restart(put_delay: Duration) -> (Txid, Result<Txid, ErrorKind>) {
    let mut cluster = Cluster::start(3, Durability::Replicated).await;
    let group @ [owner, _, witness] = cluster.get_group(0).await;
    for member in group {
        cluster.set_put_delay(member, put_delay);
    }
    cluster.set_put_delay(owner, STALL_DURATION);
    cluster.insert_rows(owner, 1).await;
    let before = cluster.get_status(owner).await.txid;
    cluster.kill_servers(&[owner]);
    cluster.start_server(owner, None).await;
    cluster.set_put_delay(owner, put_delay);
    let status = cluster
        .get_node(witness)
        .status
        .get_tenant_status(&cluster.tenant);
    let after = status.await.map(|status| status.txid);
    (before, after.map_err(|error| error.kind))
}

#[tokio::test(start_paused = true)]
async fn drain_skips_a_standby_that_alone_has_no_listings() {
    let cluster = Cluster::start(4, Durability::Replicated).await;
    let [owner, standby, witness] = cluster.get_group(0).await;
    cluster.stall_listings(standby);
    sleep(SETTLING_TIME).await;
    let (node, owner_id) = (cluster.get_node(witness).clone(), owner.to_string());
    tokio::spawn(async move { node.servers.drain_node(&owner_id).await });
    cluster.assert_prompt_writes(witness).await;
    let status = cluster.get_status(witness).await;
    assert_ne!(status.owner, Some(owner.to_string()));
}

#[tokio::test(start_paused = true)]
async fn standby_that_alone_has_no_listings_passes_its_takeover_on() {
    for durability in [Durability::Replicated, Durability::Bucket] {
        for is_drain in [true, false] {
            let cluster = Cluster::start(4, durability).await;
            let [owner, standby, witness] = cluster.get_group(0).await;
            cluster.stall_listings(standby);
            cluster.insert_rows(witness, 1).await;
            let (node, owner_id) = (cluster.get_node(witness).clone(), owner.to_string());
            match is_drain {
                true => _ = tokio::spawn(async move { node.servers.drain_node(&owner_id).await }),
                false => cluster.kill_servers(&[owner]),
            }
            for _ in 0..5 {
                sleep(Duration::from_secs(1)).await;
                let result = cluster.execute(witness, INSERT).await;
                assert!(
                    result.is_ok(),
                    "{durability}, is_drain {is_drain}: {result:?}"
                );
            }
            assert_eq!(cluster.count_rows(witness).await.unwrap(), 6);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn dead_peer_is_not_replaced_until_the_store_answers_gets() {
    let cluster = Cluster::start(4, Durability::Replicated).await;
    let [owner, standby, witness] = cluster.get_group(0).await;
    cluster.stall_store_reads(false);
    sleep(SETTLING_TIME).await;
    cluster.kill_servers(&[standby]);
    cluster.assert_prompt_writes(witness).await;
    for index in (0..4).filter(|index| *index != standby) {
        cluster.set_store_delay(index, Duration::ZERO);
    }
    sleep(4 * SETTLING_TIME).await;
    assert!(!cluster.get_group(owner).await.contains(&standby));
}

#[tokio::test(start_paused = true)]
async fn read_settles_a_dead_owners_deletion_after_a_sweep() {
    let mut cluster = Cluster::start(1, Durability::Bucket).await;
    cluster.abandon_deletion(0, Duration::from_secs(4)).await;
    // A sweep does this, because the log has no deletion yet.
    let store = cluster.open_log().await.bucket.store.clone();
    (store
        .delete(&["deleted/app".to_owned()], Priority::Commit)
        .await)
        .unwrap();
    cluster.kill_servers(&[0]);
    cluster.start_server(0, None).await;
    let first_result = cluster.count_rows(0).await.map_err(|error| error.kind);
    assert!(matches!(
        first_result,
        Ok(0) | Err(ErrorKind::TenantNotFound)
    ));
    sleep(SETTLING_TIME).await;
    let later_result = cluster.count_rows(0).await.map_err(|error| error.kind);
    assert_eq!(later_result, first_result);
}

#[tokio::test(start_paused = true)]
async fn drain_does_not_stop_writes_if_the_peers_puts_recover_before_any_gets() {
    let cluster = Cluster::start(4, Durability::Replicated).await;
    let [owner, _, witness] = cluster.get_group(0).await;
    cluster.stall_store_reads(false);
    cluster.set_put_delay(owner, STALL_DURATION);
    let (node, owner_id) = (cluster.get_node(witness).clone(), owner.to_string());
    tokio::spawn(async move { node.servers.drain_node(&owner_id).await });
    cluster.assert_prompt_writes(witness).await;
}

#[tokio::test(start_paused = true)]
async fn upload_beyond_the_backlog_limit_refuses_writes_only_in_a_store_outage() {
    // With this much memory the transaction does not spill, and is uploaded after its commit.
    let network = std::sync::Arc::new(crate::support::Network::default());
    *network.page_memory.lock() = Some(bytesize::ByteSize::gib(2));
    let cluster = Cluster::start_on(network, 3, Durability::Replicated).await;
    let [owner, ..] = cluster.get_group(0).await;
    cluster.set_put_delay(owner, Duration::from_secs(8));
    // Only the two together exceed 128 MiB. A larger transaction is uploaded before its commit.
    let unshipped_insert = "INSERT INTO item VALUES (zeroblob(3500000))";
    cluster.execute(owner, unshipped_insert).await.unwrap();
    let sql = "INSERT INTO item SELECT zeroblob(13200000) FROM json_each('[0,1,2,3,4,5,6,7,8,9]')";
    let execute = |sql| timeout(Duration::from_millis(1500), cluster.execute(owner, sql));
    for sql in [sql, INSERT] {
        execute(sql).await.expect_err("the write must wait");
    }
    cluster.stall_store_reads(true);
    sleep(Duration::from_secs(2)).await;
    let error = execute(INSERT).await.unwrap().unwrap_err();
    assert!(error.message.contains("refused"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn failover_reports_the_wait_for_a_second_lost_member() {
    let cluster = Cluster::start(5, Durability::Bucket).await;
    let [owner, standby, witness] = cluster.get_group(0).await;
    cluster.crash_servers(&[owner, standby]);
    let started_at = tokio::time::Instant::now();
    cluster.insert_rows(witness, 1).await;
    let wait_ms = started_at.elapsed().as_secs_f64() * 1000.0;
    sleep(Duration::from_millis(20)).await;
    let nodes = cluster
        .get_node(witness)
        .servers
        .list_nodes()
        .await
        .unwrap();
    let reported_ms = nodes[witness].recent_failovers[0].takeover_ms;
    assert!(
        (wait_ms - reported_ms).abs() < 200.0,
        "{reported_ms} of {wait_ms} ms"
    );
}
