//! Who may join a cluster, and the share of a server that joins.

use std::collections::BTreeMap;
use std::time::Duration;

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use futures::future::join_all;
use pagefill_s3sim::{Fault, FaultKind};
use pagefill_store::{Priority, Store, StoreOptions};
use pagefill_testkit::{Cluster, HranaClient, Server, StoreLocation, wait_until};
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};

use crate::fixture::{Fixture, TIMEOUT, create_database};
use crate::writers::{Writer, count_rows};

fn connect_store(location: &StoreLocation) -> Store {
    let bucket = format!("s3://{}", location.bucket);
    let options = StoreOptions::for_stand_in(&bucket, &location.endpoint);
    Store::connect(&options, Default::default()).unwrap()
}

async fn list_keys(store: &Store, prefix: &str) -> Vec<String> {
    let entries = store.list(prefix, Priority::Commit).await.unwrap();
    entries.into_iter().map(|entry| entry.key).collect()
}

async fn list_addresses(server: &Server) -> Vec<String> {
    let nodes = server.admin().list_nodes().await.unwrap();
    let get_address = |node: &serde_json::Value| node["address"].as_str().unwrap().to_owned();
    nodes.as_array().unwrap().iter().map(get_address).collect()
}

async fn create_tenant_with_row(server: &Server) -> HranaClient {
    server.admin().create_tenant("app").await.unwrap();
    let client = HranaClient::new(&server.url(), TIMEOUT);
    let sql = "CREATE TABLE t AS SELECT 1";
    client.execute("app", sql).await.unwrap();
    client
}

#[tokio::test]
async fn servers_on_a_copied_bucket_are_isolated_from_the_original() {
    let fixture = Fixture::new().await;
    let original = fixture.start_cluster(3, &[]).await;
    let client = create_tenant_with_row(&original.servers[0]).await;
    let addresses = list_addresses(&original.servers[0]).await;
    let location = StoreLocation {
        bucket: "copy".to_owned(),
        ..fixture.location.clone()
    };
    let (source, target) = (connect_store(&fixture.location), connect_store(&location));
    for key in list_keys(&source, "").await {
        if let Some(object) = source.get(&key, Priority::Commit).await.unwrap() {
            (target.put(&key, object.bytes, Priority::Commit).await).unwrap();
        }
    }

    // One has the node id of a live server of the original, and one has a new id.
    let mut copies = ["server-0", "other"]
        .map(|node_id| Server::new(&location, &fixture.get_path("copy"), node_id, "rack"));
    for copy in &mut copies {
        copy.start().await.unwrap();
    }
    for copy in &copies {
        let copy_client = HranaClient::new(&copy.url(), TIMEOUT);
        let sql = "INSERT INTO t VALUES (2)";
        copy_client.execute("app", sql).await.unwrap();
    }
    assert_eq!(count_rows(&client, "app", "t").await, 1);
    client.execute("app", "DELETE FROM t").await.unwrap();
    for copy in &copies {
        let copy_client = HranaClient::new(&copy.url(), TIMEOUT);
        assert_eq!(count_rows(&copy_client, "app", "t").await, 3);
        let check = || async { Ok((list_addresses(copy).await.len() == 2).then_some(())) };
        (wait_until("the copy lists only its own servers", TIMEOUT, check).await).unwrap();
    }
    for server in &original.servers {
        assert_eq!(list_addresses(server).await, addresses);
    }
}

#[tokio::test]
async fn server_on_another_endpoint_of_the_bucket_needs_the_cluster_name() {
    let fixture = Fixture::new().await;
    let cluster = fixture.start_cluster(1, &[]).await;
    create_tenant_with_row(&cluster.servers[0]).await;
    let location = StoreLocation {
        endpoint: fixture.location.endpoint.replace("127.0.0.1", "localhost"),
        ..fixture.location.clone()
    };
    let mut server = Server::new(&location, &fixture.get_path("other"), "other", "rack");
    let error = server.start().await.unwrap_err().to_string();
    let (_, advice) = error.split_once("pass --cluster-name ").expect(&error);
    server.arguments = vec!["--cluster-name".to_owned(), advice[..16].to_owned()];
    server.start().await.unwrap();
    assert_eq!(list_addresses(&server).await.len(), 2);
    let client = HranaClient::new(&server.url(), TIMEOUT);
    assert_eq!(count_rows(&client, "app", "t").await, 1);
}

#[tokio::test]
async fn simultaneous_servers_on_two_endpoints_of_the_bucket_do_not_both_start() {
    let fixture = Fixture::new().await;
    let mut servers = ["127.0.0.1", "localhost"].map(|host| {
        let location = StoreLocation {
            endpoint: fixture.location.endpoint.replace("127.0.0.1", host),
            ..fixture.location.clone()
        };
        Server::new(&location, &fixture.get_path(host), host, "rack")
    });
    let results = join_all(servers.iter_mut().map(Server::start)).await;
    let error = results.into_iter().find_map(Result::err).unwrap();
    assert!(error.to_string().contains("--cluster-name"), "{error}");
}

#[tokio::test]
async fn node_id_of_a_live_server_is_refused_and_a_replaced_server_exits() {
    let fixture = Fixture::new().await;
    let cluster = fixture.start_cluster(2, &[]).await;
    let [first, second] = [&cluster.servers[0], &cluster.servers[1]];
    let client = create_tenant_with_row(second).await;
    let addresses = list_addresses(second).await;
    let directory = fixture.get_path("duplicate");
    let mut duplicate = Server::new(&fixture.location, &directory, "server-0", "rack");

    let error = duplicate.start().await.unwrap_err().to_string();
    let expected = format!(
        "server-0 is in use by the running server at {}",
        first.peer_address
    );
    assert!(error.contains(&expected), "{error}");
    assert_eq!(list_addresses(second).await, addresses);
    assert_eq!(
        list_keys(&connect_store(&fixture.location), "nodes/")
            .await
            .len(),
        2
    );

    // A frozen server cannot be told from a dead one, so it is the one to leave when it resumes.
    first.freeze().unwrap();
    duplicate.start().await.unwrap();
    first.thaw().unwrap();
    let status = first
        .process()
        .unwrap()
        .wait_for_exit(TIMEOUT)
        .await
        .unwrap();
    let log = std::fs::read_to_string(&first.log_path).unwrap();
    assert!(
        !status.success() && log.contains("server-0 is in use"),
        "{log}"
    );
    assert!(duplicate.is_running());
    assert_eq!(count_rows(&client, "app", "t").await, 1);
}

const VERSION_1_RUNNING: &str = r#"servers {"a"} are running an earlier release"#;
const VERSION_1_SILENT: &str = r#"delete the objects ["nodes/a,1,"#;

#[tokio::test]
async fn server_of_version_1_is_refused_while_it_runs() {
    check_refusal_of_version_1(Duration::ZERO, &[VERSION_1_RUNNING]).await;
}

#[tokio::test]
async fn server_of_version_1_is_refused_while_its_store_is_slow() {
    // The server misses the probe of 4 s, unless the new one is itself delayed.
    check_refusal_of_version_1(
        Duration::from_secs(5),
        &[VERSION_1_SILENT, VERSION_1_RUNNING],
    )
    .await;
}

#[tokio::test]
async fn server_of_version_1_is_refused_while_it_is_frozen() {
    check_refusal_of_version_1(Duration::MAX, &[VERSION_1_SILENT]).await;
}

#[tokio::test]
async fn server_of_version_1_is_refused_if_it_restarts_during_the_probe() {
    let fixture = Fixture::new().await;
    let store = connect_store(&fixture.location);
    let bind = async || tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let listener = bind().await;
    register_version_1(&store, 1, &bind().await).await;
    let restart = async {
        while (list_keys(&store, "revocations/0000000000000001/").await).is_empty() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        register_version_1(&store, 2, &listener).await;
        std::future::pending().await
    };
    let mut server = Server::new(&fixture.location, fixture.directory.path(), "new", "rack");
    let error = tokio::select! {
        result = server.start() => result.unwrap_err().to_string(),
        never = restart => never,
    };
    assert!(error.contains("an earlier release"), "{error}");
}

/// Writes the record of a server of version 1 with node id "a", and returns its key.
async fn register_version_1(
    store: &pagefill_store::Store,
    incarnation: u8,
    listener: &tokio::net::TcpListener,
) -> String {
    let address = listener.local_addr().unwrap().to_string();
    let record = [
        &[1, b'a', incarnation, 1, b'r', address.len() as u8],
        address.as_bytes(),
    ]
    .concat();
    let key = format!("nodes/a,1,{}", BASE64_URL_SAFE_NO_PAD.encode(record));
    (store.put(&key, Default::default(), Priority::Commit).await).unwrap();
    key
}

async fn check_refusal_of_version_1(store_delay: Duration, expected_errors: &[&str]) {
    let fixture = Fixture::new().await;
    let store = connect_store(&fixture.location);
    // All that a server of version 1, with node id "a" and incarnation 1, does while it is idle.
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let record_key = &register_version_1(&store, 1, &listener).await[..];
    let poll_revocations = async {
        loop {
            let keys = list_keys(&store, "revocations/0000000000000001/").await;
            if !keys.is_empty() {
                tokio::time::sleep(store_delay).await;
            }
            store.delete(&keys, Priority::Commit).await.unwrap();
            tokio::time::sleep(Duration::from_millis(800)).await;
        }
    };
    let mut server = Server::new(&fixture.location, fixture.directory.path(), "new", "rack");
    let error = tokio::select! {
        result = server.start() => result.unwrap_err().to_string(),
        never = poll_revocations => never,
    };
    assert!(
        expected_errors.iter().any(|text| error.contains(text)),
        "{error}"
    );
    assert_eq!(list_keys(&store, "nodes/").await, [record_key]);
    assert_eq!(list_keys(&store, "cluster/").await, [""; 0]);

    drop(listener);
    server.start().await.unwrap();
    assert!(
        !list_keys(&store, "nodes/")
            .await
            .contains(&record_key.to_owned())
    );
}

#[tokio::test]
async fn server_keeps_serving_after_sighup() {
    let fixture = Fixture::new().await;
    let cluster = fixture.start_cluster(1, &[]).await;
    let server = &cluster.servers[0];
    let writer = Writer::start(create_tenant_with_row(server).await, "app");
    writer.wait_for_progress().await;
    server.process().unwrap().send_signal(Signal::HUP).unwrap();
    writer.stop().await;
    assert!(server.terminate().await.unwrap().success());
}

/// A limit on file size stands in for a full disk, because it needs no privilege.
#[tokio::test]
async fn tenant_that_cannot_fill_moves_to_a_server_where_it_can() {
    let fixture = Fixture::new().await;
    let path = fixture.get_path("app.db");
    drop(create_database(&path, "", 12_000));
    fixture.location.import_tenant("app", &path).await.unwrap();
    let mut cluster = fixture.start_cluster(1, &["--rebalance-interval=0s"]).await;
    let server = &cluster.servers[0];
    let process_id = Pid::from_raw(server.process().unwrap().id() as i32);
    let limit = Rlimit {
        current: Some(1 << 20),
        maximum: None,
    };
    prlimit(process_id, Resource::Fsize, limit).unwrap();
    let (admin, client) = (server.admin(), HranaClient::new(&server.url(), TIMEOUT));
    let writer = Writer::start(client.clone(), "app");
    let check = || async {
        let status = admin.get_tenant("app").await?;
        Ok(status.other_fields["fill_error"].as_str().map(drop))
    };
    wait_until("the fill fails", TIMEOUT, check).await.unwrap();

    cluster.add_servers(&["rack-1"]).await.unwrap();
    let check = || async {
        let status = admin.get_tenant("app").await?;
        Ok(status.owner.filter(|_| status.state == "complete"))
    };
    let owner = wait_until("the file is complete", TIMEOUT, check).await;
    assert_eq!(owner.unwrap(), "server-1");
    writer.stop().await;
    assert_eq!(count_rows(&client, "app", "items").await, 12_000);
}

async fn count_owned_tenants(cluster: &Cluster) -> anyhow::Result<BTreeMap<String, usize>> {
    let mut counts = BTreeMap::new();
    let tenants = cluster.servers[0].admin().list_tenants().await?;
    for tenant in tenants.as_array().unwrap() {
        *counts.entry(tenant["owner"].to_string()).or_default() += 1;
    }
    Ok(counts)
}

#[tokio::test]
async fn added_servers_take_their_share_without_failing_a_request() {
    let fixture = Fixture::new().await;
    let mut cluster = fixture.start_cluster(1, &["--rebalance-interval=1s"]).await;
    let mut writers = Vec::new();
    for tenant in (0..9).map(|index| format!("tenant-{index}")) {
        let server = &cluster.servers[0];
        server.admin().create_tenant(&tenant).await.unwrap();
        writers.push(Writer::start(
            HranaClient::new(&server.url(), TIMEOUT),
            &tenant,
        ));
    }
    join_all(writers.iter().map(Writer::wait_for_progress)).await;

    cluster.add_servers(&["rack-1", "rack-2"]).await.unwrap();
    let check = || async {
        let counts = count_owned_tenants(&cluster).await?;
        Ok(counts.into_values().eq([3, 3, 3]).then_some(()))
    };
    (wait_until("each server owns 3 tenants", TIMEOUT, check).await).unwrap();
    join_all(writers.into_iter().map(Writer::stop)).await;
}

#[tokio::test]
async fn fatal_error_ends_a_server_whose_standard_error_is_full() {
    use std::io::Write;

    let (_reader, mut writer) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    while writer.write(b"\n").is_ok() {}
    rustix::io::ioctl_fionbio(&writer, false).unwrap();
    let fixture = Fixture::new().await;
    let command = fixture.build_store_command("serve", &["--key-file", "missing.key"]);
    let mut command = tokio::process::Command::from(command);
    command
        .args(["--data-dir", "data", "--node-id", "a"])
        .kill_on_drop(true);
    let status = tokio::time::timeout(TIMEOUT, command.stderr(writer).status()).await;
    assert_eq!(status.expect("the server hangs").unwrap().code(), Some(1));
}

#[tokio::test]
async fn owner_that_cannot_write_below_the_log_prefix_is_replaced() {
    let fixture = Fixture::new().await;
    let arguments = ["--wal-size", "8MiB", "--takeover-timeout", "2s"];
    let cluster = fixture.start_cluster(2, &arguments).await;
    let admin = cluster.servers[0].admin();
    admin.create_tenant("acme").await.unwrap();
    let client = HranaClient::new(&cluster.servers[0].url(), TIMEOUT);
    (client.execute("acme", "CREATE TABLE items (id)").await).unwrap();
    let owner = admin.get_tenant("acme").await.unwrap().owner.unwrap();
    let fault = (Fault::new(FaultKind::Stall).with_method("PUT")).with_client(&owner);
    (fixture.store).set_faults(vec![fault.with_key_contains("/acme/log/")]);
    let insert_row = || async {
        let result = client.execute("acme", "INSERT INTO items VALUES (1)").await;
        Ok(result.ok())
    };
    (wait_until("a write succeeds", TIMEOUT, insert_row).await).unwrap();
    assert_ne!(admin.get_tenant("acme").await.unwrap().owner, Some(owner));
}

#[tokio::test]
async fn owner_that_cannot_write_below_the_layers_prefix_is_replaced() {
    let fixture = Fixture::new().await;
    let arguments = ["--wal-size", "8MiB", "--takeover-timeout", "2s"];
    let cluster = fixture.start_cluster(2, &arguments).await;
    let admin = cluster.servers[0].admin();
    admin.create_tenant("acme").await.unwrap();
    let client = HranaClient::new(&cluster.servers[0].url(), TIMEOUT);
    (client.execute("acme", "CREATE TABLE files (body)").await).unwrap();
    let owner = admin.get_tenant("acme").await.unwrap().owner.unwrap();
    let fault = (Fault::new(FaultKind::AccessDenied).with_method("PUT")).with_client(&owner);
    (fixture.store).set_faults(vec![fault.with_key_contains("/acme/layers/")]);
    let insert_row = || async {
        let result = client.execute("acme", "INSERT INTO files VALUES (randomblob(5000000))");
        Ok(result.await.ok())
    };
    (wait_until("a large write succeeds", TIMEOUT, insert_row).await).unwrap();
    assert_ne!(admin.get_tenant("acme").await.unwrap().owner, Some(owner));
}
