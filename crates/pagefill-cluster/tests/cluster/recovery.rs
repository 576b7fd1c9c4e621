//! What counts as evidence when a tenant is recovered from write-ahead logs and the bucket. Time is virtual.

use std::time::Duration;

use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use pagefill_cluster::RequestError;
use pagefill_format::Durability;
use tokio::time::sleep;

use crate::crashes::{Cluster, SETTLING_TIME, copy_files};

impl Cluster {
    async fn list_keys(&self, pattern: &str) -> Vec<Path> {
        let objects = self.network.bucket.list(None);
        let keys = objects.map_ok(|object| object.location);
        let mut keys: Vec<_> = keys.try_collect().await.unwrap();
        keys.retain(|key| key.as_ref().contains(pattern));
        keys
    }

    /// Restarts a crashed server with its write-ahead log.
    async fn restart_server(&mut self, index: usize) {
        let wal_directory = self.get_wal_directory(index);
        self.start_server(index, Some(&wal_directory)).await;
    }

    async fn accept_data_loss(&self, index: usize) -> Result<(), RequestError> {
        (self
            .get_node(index)
            .takeovers
            .accept_data_loss(&self.tenant, None))
        .await
    }

    async fn assert_tail_is_missing(&self, index: usize) {
        let error = self.count_rows(index).await.unwrap_err();
        assert!(error.message.contains("accept-data-loss"), "{error}");
    }
}

/// Returns a cluster whose group has crashed with 5 unshipped rows, that group, and a server outside it.
async fn crash_group() -> (Cluster, [usize; 3], usize) {
    let cluster = Cluster::start(4, Durability::Replicated).await;
    let group = cluster.get_group(0).await;
    cluster.insert_rows(group[0], 5).await;
    cluster.crash_servers(&group);
    let outsider = (0..4).find(|index| !group.contains(index)).unwrap();
    (cluster, group, outsider)
}

/// Crashes a group with 5 unshipped rows, and restarts its witness from a copy that has the first.
async fn restart_witness_from_old_copy() -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::start(3, Durability::Replicated).await;
    let group @ [owner, _, witness] = cluster.get_group(0).await;
    // The first commit is followed by a mark, and the next mark is 2 s later.
    cluster.insert_rows(owner, 1).await;
    sleep(Duration::from_millis(100)).await;
    let old_copy = cluster.directory.path().join("old");
    copy_files(&cluster.get_wal_directory(witness), &old_copy);
    cluster.insert_rows(owner, 4).await;
    cluster.crash_servers(&group);
    cluster.start_server(witness, Some(&old_copy)).await;
    (cluster, group)
}

#[tokio::test(start_paused = true)]
async fn old_copy_of_one_log_does_not_decide_while_a_member_is_unresponsive() {
    let (mut cluster, [owner, standby, witness]) = restart_witness_from_old_copy().await;
    cluster.start_server(standby, None).await;
    cluster.assert_tail_is_missing(witness).await;
    cluster.restart_server(owner).await;
    sleep(SETTLING_TIME).await;
    assert_eq!(cluster.count_rows(witness).await.unwrap(), 5);
}

#[tokio::test(start_paused = true)]
async fn old_copy_of_one_log_does_not_decide_after_the_loss_of_the_others() {
    let (mut cluster, [owner, standby, witness]) = restart_witness_from_old_copy().await;
    for index in [owner, standby] {
        cluster.start_server(index, None).await;
    }
    sleep(SETTLING_TIME).await;
    cluster.assert_tail_is_missing(witness).await;
    cluster.accept_data_loss(witness).await.unwrap();
    assert_eq!(cluster.count_rows(witness).await.unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn two_logs_decide_without_the_third_member() {
    let (mut cluster, [_, standby, witness], outsider) = crash_group().await;
    cluster.restart_server(standby).await;
    cluster.restart_server(witness).await;
    assert_eq!(cluster.count_rows(outsider).await.unwrap(), 5);
}

#[tokio::test(start_paused = true)]
async fn accepted_loss_of_two_servers_keeps_the_commits_of_the_third() {
    let (mut cluster, [.., witness], outsider) = crash_group().await;
    cluster.restart_server(witness).await;
    cluster.assert_tail_is_missing(outsider).await;
    cluster.accept_data_loss(outsider).await.unwrap();
    assert_eq!(cluster.count_rows(outsider).await.unwrap(), 5);
}

#[tokio::test(start_paused = true)]
async fn loss_is_accepted_by_a_server_whose_replica_is_about_to_be_closed_as_idle() {
    let (mut cluster, [.., witness], outsider) = crash_group().await;
    cluster.assert_tail_is_missing(outsider).await;
    sleep(2 * SETTLING_TIME).await;
    cluster.accept_data_loss(outsider).await.unwrap();
    cluster.restart_server(witness).await;
    assert_eq!(cluster.count_rows(witness).await.unwrap(), 0);
}

/// With `keeps_owner_log`, two logs decide without an operator, but only if the witness's is found.
async fn check_recovery_past_a_stale_record(keeps_owner_log: bool) {
    let (mut cluster, [owner, standby, witness], outsider) = crash_group().await;
    let (pattern, mut stale_keys) = (format!("/{witness},"), Vec::new());
    // Until a stale record sorts first.
    loop {
        cluster.restart_server(witness).await;
        let key = cluster.list_keys(&pattern).await.remove(0);
        if stale_keys.iter().any(|stale_key| *stale_key < key) {
            break;
        }
        stale_keys.push(key);
        cluster.crash_servers(&[witness]);
    }
    for key in stale_keys {
        cluster.network.bucket.put(&key, "".into()).await.unwrap();
    }
    cluster.crash_servers(&[outsider]);
    let owner_log = keeps_owner_log.then(|| cluster.get_wal_directory(owner));
    cluster.start_server(owner, owner_log.as_deref()).await;
    cluster.start_server(standby, None).await;
    cluster.isolate_server(standby);
    sleep(2 * SETTLING_TIME).await;
    cluster
        .network
        .unresponsive_ids
        .lock()
        .remove(&cluster.processes[standby].address);
    sleep(2 * SETTLING_TIME).await;
    if !keeps_owner_log {
        cluster.accept_data_loss(owner).await.unwrap();
    }
    assert_eq!(cluster.count_rows(owner).await.unwrap(), 5);
}

#[tokio::test(start_paused = true)]
async fn record_of_a_dead_process_does_not_hide_the_log_of_the_running_one() {
    check_recovery_past_a_stale_record(false).await;
}

#[tokio::test(start_paused = true)]
async fn record_of_a_dead_process_does_not_prevent_a_takeover_with_two_logs() {
    check_recovery_past_a_stale_record(true).await;
}

#[tokio::test(start_paused = true)]
async fn loss_is_not_accepted_while_an_unresponsive_member_is_running() {
    let cluster = Cluster::start(4, Durability::Replicated).await;
    let group = cluster.get_group(0).await;
    let outsider = (0..4).find(|index| !group.contains(index)).unwrap();
    cluster.isolate_server(outsider);
    cluster.insert_rows(group[0], 5).await;
    for index in group {
        cluster.set_store_delay(index, Duration::from_secs(1));
    }
    let error = cluster.accept_data_loss(outsider).await.unwrap_err();
    assert!(error.message.contains("are running"), "{error}");
    assert_eq!(cluster.count_rows(group[0]).await.unwrap(), 5);
}

#[tokio::test(start_paused = true)]
async fn loss_is_not_accepted_while_a_running_member_cannot_read_its_log() {
    let (mut cluster, [owner, standby, witness], outsider) = crash_group().await;
    let (wal_directory, data_directory) = (
        cluster.get_wal_directory(witness),
        cluster.directory.path().join("unreadable"),
    );
    // Reading a directory fails with EISDIR.
    for entry in std::fs::read_dir(&wal_directory).unwrap() {
        std::fs::create_dir_all(data_directory.join("wal").join(entry.unwrap().file_name()))
            .unwrap();
    }
    let id = witness.to_string();
    let start =
        (cluster.network).start_process(&data_directory, &id, "unreadable", Default::default());
    let _node = start.await.unwrap();
    for index in [owner, standby] {
        cluster.start_server(index, None).await;
    }
    let error = cluster.accept_data_loss(outsider).await.unwrap_err();
    assert!(error.message.contains("are running"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn loss_is_accepted_only_for_the_epoch_of_the_command() {
    let (cluster, _, outsider) = crash_group().await;
    let node = cluster.get_node(outsider);
    let epoch = node
        .status
        .read_tenant_epoch(&cluster.tenant)
        .await
        .unwrap();
    let result = node
        .takeovers
        .accept_data_loss(&cluster.tenant, epoch.checked_sub(1));
    assert!(result.await.is_err());
    cluster.assert_tail_is_missing(outsider).await;
    let result = node
        .takeovers
        .accept_data_loss(&cluster.tenant, Some(epoch));
    result.await.unwrap();
    assert_eq!(cluster.count_rows(outsider).await.unwrap(), 0);
}

#[tokio::test(start_paused = true)]
async fn missing_manifest_does_not_release_unshipped_commits() {
    let (mut cluster, group, outsider) = crash_group().await;
    let (bucket, key) = (
        cluster.network.bucket.clone(),
        cluster.list_keys("/app/manifest").await.remove(0),
    );
    let manifest = bucket.get(&key).await.unwrap().bytes().await.unwrap();
    bucket.delete(&key).await.unwrap();
    cluster.crash_servers(&[outsider]);
    for index in group {
        cluster.restart_server(index).await;
    }
    sleep(3 * SETTLING_TIME).await;
    bucket.put(&key, manifest.into()).await.unwrap();
    let read = tokio::time::timeout(6 * SETTLING_TIME, cluster.count_rows(group[0]));
    assert_eq!(read.await.unwrap().unwrap(), 5);
}

#[tokio::test(start_paused = true)]
async fn standby_does_not_seal_the_slot_of_a_lost_record() {
    for durability in [Durability::Bucket, Durability::Replicated] {
        let cluster = Cluster::start(3, durability).await;
        let [owner, standby, witness] = cluster.get_group(0).await;
        let old_keys = cluster.list_keys("/app/log/").await;
        cluster.isolate_server(standby);
        cluster.insert_rows(owner, 6).await;
        cluster.crash_servers(&[owner, witness]);
        let keys = cluster.list_keys("/app/log/").await;
        let lost_key = keys.iter().find(|key| !old_keys.contains(key)).unwrap();
        cluster.network.bucket.delete(lost_key).await.unwrap();
        let result = cluster
            .execute(standby, "INSERT INTO item VALUES (1)")
            .await;
        assert!(result.is_err(), "{durability}: {result:?}");
        let error = cluster.count_rows(standby).await.unwrap_err();
        assert!(error.message.contains(lost_key.as_ref()), "{error}");
        assert_eq!(cluster.list_keys(lost_key.as_ref()).await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn standby_does_not_seal_the_slot_of_a_record_that_was_lost_after_its_listing() {
    const STORE_DELAY: Duration = Duration::from_millis(200);
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let [owner, standby, witness] = cluster.get_group(0).await;
    let bucket = &cluster.network.bucket;
    let read_object = async |key: &Path| bucket.get(key).await.unwrap().bytes().await.unwrap();
    let manifest_key = cluster.list_keys("/app/manifest").await.remove(0);
    let manifest = read_object(&manifest_key).await;
    let old_keys = cluster.list_keys("/app/log/").await;
    cluster.isolate_server(standby);
    cluster.insert_rows(owner, 400).await;
    cluster.crash_servers(&[owner, witness]);

    // The bucket returns to its state after 10 commits. The others reappear after the standby's listing.
    bucket.put(&manifest_key, manifest.into()).await.unwrap();
    let mut late_records = Vec::new();
    let keys = cluster.list_keys("/app/log/").await;
    for key in keys.iter().filter(|key| !old_keys.contains(key)).skip(10) {
        late_records.push((key, read_object(key).await));
        bucket.delete(key).await.unwrap();
    }
    assert_eq!(late_records.len(), 390);
    let (lost_key, _) = late_records.remove(385);
    cluster.set_store_delay(standby, STORE_DELAY);
    let store_late_records = async {
        // The standby has listed the log by then, and is still reading the first 10 records.
        sleep(Duration::from_millis(700)).await;
        for (key, record) in late_records {
            bucket.put(key, record.into()).await.unwrap();
        }
    };
    let write = cluster.execute(standby, "INSERT INTO item VALUES (1)");
    let (result, ()) = tokio::join!(write, store_late_records);
    assert_eq!(cluster.list_keys(lost_key.as_ref()).await, []);
    assert!(result.is_err(), "{result:?}");
    let error = cluster.count_rows(standby).await.unwrap_err();
    assert!(error.message.contains(lost_key.as_ref()), "{error}");
}

#[tokio::test(start_paused = true)]
async fn outsider_does_not_seal_the_slot_of_a_lost_record() {
    for durability in [Durability::Bucket, Durability::Replicated] {
        let mut cluster = Cluster::start(4, durability).await;
        let group = cluster.get_group(0).await;
        let outsider = (0..4).find(|index| !group.contains(index)).unwrap();
        let old_keys = cluster.list_keys("/app/log/").await;
        cluster.isolate_server(outsider);
        for _ in 0..3 {
            cluster.insert_rows(group[0], 1).await;
            sleep(3 * SETTLING_TIME).await;
        }
        cluster.crash_servers(&group);
        let keys = cluster.list_keys("/app/log/").await;
        let lost_key = keys.iter().find(|key| !old_keys.contains(key)).unwrap();
        cluster.network.bucket.delete(lost_key).await.unwrap();
        for index in group {
            cluster.restart_server(index).await;
        }
        let write = cluster.execute(outsider, "INSERT INTO item VALUES (1)");
        let error = write.await.unwrap_err();
        assert!(error.message.contains(lost_key.as_ref()), "{error}");
        assert_eq!(cluster.list_keys(lost_key.as_ref()).await, []);
    }
}

impl Cluster {
    /// Starts the server `index` on a disk that has only its previous `log-ends`.
    async fn restart_with_log_ends(&mut self, index: usize) {
        let log_ends = std::fs::read(self.processes[index].data_directory.join("log-ends"));
        let data_directory = self.directory.path().join("restarted");
        std::fs::create_dir(&data_directory).unwrap();
        std::fs::write(data_directory.join("log-ends"), log_ends.unwrap()).unwrap();
        self.start_server_in(index, data_directory).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_server_seals_the_slot_of_a_last_record_that_the_restarted_owner_has_seen() {
    for router_index in 0..4 {
        let mut cluster = Cluster::start(4, Durability::Bucket).await;
        let [owner, ..] = cluster.get_group(0).await;
        cluster.insert_rows(owner, 3).await;
        cluster.crash_servers(&[0, 1, 2, 3]);
        // The owner's disk is as it was at the last acknowledgement, and the others are empty.
        let lost_key = cluster.list_keys("/app/log/").await.pop().unwrap();
        cluster.network.bucket.delete(&lost_key).await.unwrap();
        cluster.restart_with_log_ends(owner).await;
        for index in (0..4).filter(|index| *index != owner) {
            cluster.start_server(index, None).await;
        }
        sleep(SETTLING_TIME).await;
        let error = cluster.count_rows(router_index).await.unwrap_err();
        assert!(error.message.contains(lost_key.as_ref()), "{error}");
        assert_eq!(cluster.list_keys(lost_key.as_ref()).await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn reported_loss_of_a_last_record_outlives_every_disk_until_the_record_returns() {
    let mut cluster = Cluster::start(4, Durability::Bucket).await;
    let [owner, ..] = cluster.get_group(0).await;
    cluster.insert_rows(owner, 3).await;
    let row_count = cluster.count_rows(owner).await.unwrap();
    cluster.crash_servers(&[0, 1, 2, 3]);
    let (bucket, lost_key) = (
        cluster.network.bucket.clone(),
        cluster.list_keys("/app/log/").await.pop().unwrap(),
    );
    let lost_record = bucket.get(&lost_key).await.unwrap().bytes().await.unwrap();
    bucket.delete(&lost_key).await.unwrap();
    cluster.restart_with_log_ends(owner).await;
    sleep(SETTLING_TIME).await;
    cluster.count_rows(owner).await.unwrap_err();

    cluster.crash_servers(&[owner]);
    for index in 0..4 {
        cluster.start_server(index, None).await;
    }
    sleep(SETTLING_TIME).await;
    let error = cluster.count_rows(0).await.unwrap_err();
    assert!(error.message.contains(lost_key.as_ref()), "{error}");

    bucket.put(&lost_key, lost_record.into()).await.unwrap();
    sleep(SETTLING_TIME).await;
    cluster.insert_rows(0, 1).await;
    assert_eq!(cluster.count_rows(0).await.unwrap(), row_count + 1);
}

#[tokio::test(start_paused = true)]
async fn process_that_was_slow_to_start_does_not_replace_the_mark_of_a_later_one() {
    let mut cluster = Cluster::start(3, Durability::Replicated).await;
    cluster.crash_servers(&[0]);
    let (network, directory) = (cluster.network.clone(), tempfile::tempdir().unwrap());
    network.unresponsive_ids.lock().insert("slow".into());
    let start_slow_process =
        network.start_process(directory.path(), "0", "slow", Default::default());
    let start_later_process = async {
        // The slow process has written its member record, and waits 1 s for the crashed one.
        sleep(Duration::from_millis(500)).await;
        let slow_store = network.stores.lock()["slow"].clone();
        slow_store.config_mut(|config| config.wait_put_per_call = 2 * SETTLING_TIME);
        cluster.restart_server(0).await;
        slow_store.config_mut(|config| config.wait_put_per_call = Duration::ZERO);
    };
    let (result, ()) = tokio::join!(biased; start_slow_process, start_later_process);
    let error = result.err().expect("the slow process must not start");
    assert!(error.to_string().contains("wal/0"), "{error}");
}
