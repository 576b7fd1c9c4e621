//! Revocation of tokens and rotation of the cluster key, on three servers.

use std::fs;
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use futures::future::join_all;
use pagefill_server::{Claims, KeyFile};
use pagefill_testkit::{Process, StoreClient, allocate_address, wait_until};
use rustix::process::Signal;
use serde_json::json;

use crate::fixture::{
    Fixture, TIMEOUT, build_command, expect_failure, expect_json, expect_success,
};
use crate::writers::{Writer, build_client, count_rows};

/// Server N reads `N.key`, and commands read `cluster.key`.
struct SecuredCluster {
    fixture: Fixture,
    urls: Vec<String>,
    processes: Vec<Process>,
}

impl SecuredCluster {
    async fn start() -> Self {
        let fixture = Fixture::new().await;
        KeyFile::new(&fixture.get_path("cluster.key"))
            .create()
            .unwrap();
        let mut cluster = Self {
            fixture,
            urls: Vec::new(),
            processes: Vec::new(),
        };
        for _ in 0..3 {
            cluster.add_server().await;
        }
        expect_success(cluster.build_admin_command("create app")).await;
        cluster
    }

    /// Returns the process of server `index`, and its URL.
    fn spawn_server(&self, index: usize) -> (Process, String) {
        let address = allocate_address();
        let arguments = format!(
            "--listen {address} --peer-listen {} --data-dir data-{index} --node-id {index} --rack {index} --key-file {index}.key --transaction-idle-timeout 60s",
            allocate_address()
        );
        let arguments: Vec<_> = arguments.split(' ').collect();
        let mut command = self.fixture.build_store_command("serve", &arguments);
        let log_path = self.fixture.get_path(&format!("{index}.log"));
        let process = Process::spawn(&mut command, &log_path).unwrap();
        (process, format!("http://{address}"))
    }

    async fn add_server(&mut self) {
        let index = self.urls.len();
        self.copy_key_file(index);
        let (process, url) = self.spawn_server(index);
        process
            .wait_until_ready(&format!("{url}/health"))
            .await
            .unwrap();
        self.urls.push(url);
        self.processes.push(process);
        let check = || async {
            let keys = expect_json(self.build_admin_command("key list --json")).await;
            Ok(keys.get(index).map(drop))
        };
        wait_until("the server is a member", TIMEOUT, check)
            .await
            .unwrap();
    }

    fn copy_key_file(&self, index: usize) {
        let target = self.fixture.get_path(&format!("{index}.key"));
        fs::copy(self.fixture.get_path("cluster.key"), target).unwrap();
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = build_command(&arguments.split(' ').collect::<Vec<_>>());
        command
            .current_dir(&self.fixture.directory)
            .env("PAGEFILL_KEY_FILE", "cluster.key");
        command
    }

    fn build_admin_command(&self, arguments: &str) -> Command {
        self.build_command(&format!("{arguments} --url {}", self.urls[0]))
    }

    async fn create_token(&self, tenant: &str) -> String {
        let output = expect_success(self.build_command(&format!("token {tenant}"))).await;
        output.trim().to_owned()
    }

    fn sign_token(&self, issued_at_unix_seconds: Option<f64>) -> String {
        let claims = Claims {
            tenant: Some("app".to_owned()),
            issued_at_unix_seconds,
            ..Claims::default()
        };
        let keys = KeyFile::new(&self.fixture.get_path("cluster.key")).read_keys();
        keys.unwrap()[0].sign_token(&claims).unwrap()
    }

    /// Checks a read and a write through every running server.
    async fn check_token(&self, tenant: &str, token: &str, expected_error: Option<&str>) {
        for (url, process) in self.urls.iter().zip(&self.processes) {
            if process.get_exit_status().is_some() {
                continue;
            }
            for sql in [
                "SELECT count(*) FROM sqlite_schema",
                "PRAGMA user_version = 1",
            ] {
                let result = build_client(url, tenant, token).execute(tenant, sql).await;
                match (result, expected_error) {
                    (Ok(_), None) => {}
                    (Err(error), Some(expected)) if error.to_string().contains(expected) => {
                        assert_eq!(error.get_code().unwrap(), "AUTH_JWT_INVALID")
                    }
                    (result, _) => panic!("{sql}: expected {expected_error:?}, got {result:?}"),
                }
            }
        }
    }

    fn start_writers(&self, token: &str) -> Vec<Writer> {
        let start = |url: &String| Writer::start(build_client(url, "app", token), "app");
        self.urls.iter().map(start).collect()
    }
}

#[tokio::test]
async fn token_of_a_deleted_tenant_does_not_open_the_next_one() {
    let cluster = SecuredCluster::start().await;
    let old_tokens = [cluster.create_token("app").await, cluster.sign_token(None)];
    for token in &old_tokens {
        cluster.check_token("app", token, None).await;
    }
    expect_success(cluster.build_admin_command("delete app --yes")).await;
    expect_success(cluster.build_admin_command("undelete app")).await;
    cluster.check_token("app", &old_tokens[0], None).await;
    expect_success(cluster.build_admin_command("delete app --yes")).await;
    let early_token = cluster.create_token("app").await;
    expect_success(cluster.build_admin_command("create app")).await;

    for token in &old_tokens {
        cluster
            .check_token("app", token, Some("deleted tenant"))
            .await;
    }
    for token in [early_token, cluster.create_token("app").await] {
        cluster.check_token("app", &token, None).await;
    }
    let future = UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(600);
    let token = cluster.sign_token(Some(future.as_secs_f64()));
    cluster
        .check_token("app", &token, Some("in the future"))
        .await;
}

#[tokio::test]
async fn revocation_spares_newer_tokens_and_other_tenants_and_survives_a_failover() {
    let cluster = SecuredCluster::start().await;
    expect_success(cluster.build_admin_command("create other")).await;
    let (old_token, other_token) = (
        cluster.create_token("app").await,
        cluster.create_token("other").await,
    );
    cluster.check_token("app", &old_token, None).await;
    let cutoff_ms = UNIX_EPOCH.elapsed().unwrap().as_millis();
    let new_token = cluster.create_token("app").await;
    let writers = cluster.start_writers(&new_token);
    join_all(writers.iter().map(Writer::wait_for_progress)).await;

    let revoke = |arguments: &str| cluster.build_admin_command(&format!("revoke {arguments}"));
    expect_success(revoke(&format!("app --issued-before {cutoff_ms}"))).await;
    cluster
        .check_token("app", &old_token, Some("revoked"))
        .await;
    cluster.check_token("other", &other_token, None).await;
    join_all(writers.into_iter().map(Writer::stop)).await;
    expect_failure(revoke("app --issued-before 2999-01-01T00:00:00Z"), "future").await;
    expect_failure(revoke("absent"), "absent").await;

    let status = expect_json(cluster.build_admin_command("tenants app --json")).await;
    let owner_index: usize = status[0]["owner"].as_str().unwrap().parse().unwrap();
    expect_success(revoke("app")).await;
    let owner = &cluster.processes[owner_index];
    owner.send_signal(Signal::KILL).unwrap();
    owner.wait_for_exit(TIMEOUT).await.unwrap();
    cluster
        .check_token("app", &new_token, Some("revoked"))
        .await;
    cluster
        .check_token("app", &cluster.create_token("app").await, None)
        .await;
}

#[tokio::test]
async fn key_is_rotated_without_failing_a_request() {
    let mut cluster = SecuredCluster::start().await;
    let old_token = cluster.create_token("app").await;
    let writers = cluster.start_writers(&old_token);

    // Removing the old key too early would cut server 1 off, so it keeps its keys.
    let key_path = cluster.fixture.get_path("1.key");
    fs::remove_file(&key_path).unwrap();
    KeyFile::new(&key_path).create().unwrap();
    expect_failure(cluster.build_admin_command("key reload"), "1 of 3 servers").await;

    // A server that has both keys joins servers that have only the old one.
    expect_success(cluster.build_command("key add cluster.key")).await;
    cluster.add_server().await;
    cluster.check_token("app", &old_token, None).await;
    // The owner has not loaded the new key, and executes what server 3 has verified with it.
    let client = build_client(&cluster.urls[3], "app", &cluster.create_token("app").await);
    (client.execute("app", "PRAGMA user_version = 2").await).unwrap();
    (0..3).for_each(|index| cluster.copy_key_file(index));
    expect_success(cluster.build_admin_command("key reload")).await;
    let new_token = cluster.create_token("app").await;
    let new_writers = cluster.start_writers(&new_token);
    join_all(writers.into_iter().map(Writer::stop)).await;

    expect_success(cluster.build_command("key retire cluster.key")).await;
    for (index, process) in cluster.processes.iter().enumerate() {
        cluster.copy_key_file(index);
        process.send_signal(Signal::HUP).unwrap();
        let check = || async {
            let keys = expect_json(cluster.build_admin_command("key list --json")).await;
            Ok(keys[index]["key_ids"].get(1).is_none().then_some(()))
        };
        wait_until("the old key is gone", TIMEOUT, check)
            .await
            .unwrap();
        join_all(new_writers.iter().map(Writer::wait_for_progress)).await;
    }
    cluster
        .check_token("app", &old_token, Some("not signed"))
        .await;
    cluster.add_server().await;
    cluster.check_token("app", &new_token, None).await;
    join_all(new_writers.into_iter().map(Writer::stop)).await;
}

#[tokio::test]
async fn running_pipeline_commits_nothing_after_its_key_is_retired() {
    let cluster = SecuredCluster::start().await;
    let old_token = cluster.create_token("app").await;
    cluster.copy_key_file(3);
    expect_success(cluster.build_command("key add cluster.key")).await;
    (0..3).for_each(|index| cluster.copy_key_file(index));
    expect_success(cluster.build_admin_command("key reload --key-file 3.key")).await;
    expect_success(cluster.build_command("key retire cluster.key")).await;
    (0..3).for_each(|index| cluster.copy_key_file(index));
    let client = build_client(&cluster.urls[0], "app", &cluster.create_token("app").await);
    client.execute("app", "CREATE TABLE t (a)").await.unwrap();
    let mut lock_holder = client.open_stream("app");
    lock_holder.execute("BEGIN IMMEDIATE").await.unwrap();

    // One server is the owner, and the other two forward their requests.
    let insert_row = async |url: &String| {
        let client = build_client(url, "app", &old_token);
        client.execute("app", "INSERT INTO t VALUES (1)").await
    };
    let retire_key = async {
        // These round trips give the servers time to accept the writes.
        for url in &cluster.urls {
            count_rows(&build_client(url, "app", &old_token), "app", "t").await;
        }
        expect_success(cluster.build_admin_command("key reload")).await;
        lock_holder.close().await.unwrap();
    };
    let (results, ()) = tokio::join!(join_all(cluster.urls.iter().map(insert_row)), retire_key);
    assert_eq!(count_rows(&client, "app", "t").await, 0);
    for result in results {
        assert_eq!(result.unwrap_err().get_code().unwrap(), "AUTH_JWT_INVALID");
    }
}

#[tokio::test]
async fn server_with_no_key_of_the_running_servers_is_refused() {
    let cluster = SecuredCluster::start().await;
    let key_path = cluster.fixture.get_path("3.key");
    KeyFile::new(&key_path).create().unwrap();
    let (process, _) = cluster.spawn_server(3);
    let status = process.wait_for_exit(TIMEOUT).await.unwrap();
    let log = fs::read_to_string(cluster.fixture.get_path("3.log")).unwrap();
    assert!(
        !status.success() && log.contains("has no key that the running servers"),
        "{log}"
    );
}

#[tokio::test]
async fn retired_key_is_refused_on_a_server_that_starts_alone() {
    let mut cluster = SecuredCluster::start().await;
    let old_token = cluster.create_token("app").await;
    // Server 3 misses both steps of the rotation, and server 4 the second.
    for (stale_index, step) in [(3, "add"), (4, "retire")] {
        cluster.copy_key_file(stale_index);
        expect_success(cluster.build_command(&format!("key {step} cluster.key"))).await;
        (0..3).for_each(|index| cluster.copy_key_file(index));
        let mut reload = cluster.build_admin_command("key reload");
        reload.env("PAGEFILL_KEY_FILE", format!("{stale_index}.key"));
        expect_success(reload).await;
    }
    for process in &cluster.processes {
        process.send_signal(Signal::KILL).unwrap();
        process.wait_for_exit(TIMEOUT).await.unwrap();
    }

    let (process, _) = cluster.spawn_server(3);
    let status = process.wait_for_exit(TIMEOUT).await.unwrap();
    let log = fs::read_to_string(cluster.fixture.get_path("3.log")).unwrap();
    assert!(!status.success() && log.contains("has retired"), "{log}");

    let (process, url) = cluster.spawn_server(4);
    let health_url = format!("{url}/health");
    process.wait_until_ready(&health_url).await.unwrap();
    (cluster.urls, cluster.processes) = (vec![url], vec![process]);
    (cluster.check_token("app", &old_token, Some("not signed"))).await;
    let new_token = cluster.create_token("app").await;
    cluster.check_token("app", &new_token, None).await;
    let output = cluster.build_admin_command("key reload").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("has retired"));
}

#[tokio::test]
async fn key_reload_reaches_the_known_servers_while_the_store_is_down() {
    let cluster = SecuredCluster::start().await;
    let get_path = |name| cluster.fixture.get_path(name);
    fs::copy(get_path("cluster.key"), get_path("old.key")).unwrap();
    expect_success(cluster.build_command("key add cluster.key")).await;
    (0..3).for_each(|index| cluster.copy_key_file(index));
    let control = StoreClient::new(&cluster.fixture.location.endpoint);
    (control.set_faults(&json!([{"kind": "down"}])).await).unwrap();
    let reload = cluster.build_admin_command("key reload --key-file old.key");
    expect_failure(reload, "may be others").await;
    let list = cluster.build_admin_command("key list --key-file old.key --json");
    let keys = expect_json(list).await;
    for index in 0..3 {
        assert_eq!(keys[index]["key_ids"].as_array().unwrap().len(), 2);
    }

    // The bucket has not learned which key is newer, and the rotation must still retire the old one.
    control.set_faults(&json!([])).await.unwrap();
    fs::copy(get_path("old.key"), get_path("3.key")).unwrap();
    expect_success(cluster.build_command("key retire cluster.key")).await;
    (0..3).for_each(|index| cluster.copy_key_file(index));
    expect_success(cluster.build_admin_command("key reload")).await;
    for process in &cluster.processes {
        process.send_signal(Signal::KILL).unwrap();
        process.wait_for_exit(TIMEOUT).await.unwrap();
    }
    let (process, _) = cluster.spawn_server(3);
    let status = process.wait_for_exit(TIMEOUT).await.unwrap();
    let log = fs::read_to_string(get_path("3.log")).unwrap();
    assert!(!status.success() && log.contains("has retired"), "{log}");
}
