//! Commands that must reach every server that can answer for a tenant. Time is virtual.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
    time::Duration,
};

use pagefill_cluster::{
    ClusterKey, ErrorKind, Grant, KeyId, KeySource, Node, NodeOptions, RequestError,
};
use pagefill_format::TenantName;
use pagefill_hrana::{PipelineRequest, StreamRequest};
use pagefill_sql::Access;
use pagefill_storage::MEMBER_RECORD_PREFIX;
use pagefill_store::{Priority, Store};
use tempfile::TempDir;

use crate::support::{Network, execute_sql, start_cluster};

const TOKEN_GRANT: Grant = Grant {
    deadline: None,
    access: Access::ReadWrite,
    issued_at_ms: Some(1),
    key_id: None,
    profile: pagefill_sql::ClientProfile::Hrana,
};

/// Returns the JSON response to `sql`.
async fn execute_with_token(
    node: &Node,
    tenant: &TenantName,
    sql: &str,
) -> Result<String, ErrorKind> {
    let request = PipelineRequest {
        baton: None,
        requests: vec![StreamRequest::Sequence(sql.into()), StreamRequest::Close],
    };
    let response = node.execute(tenant, request, TOKEN_GRANT).await;
    Ok(String::from_utf8(response.map_err(|error| error.kind)?.into()).unwrap())
}

async fn read_with_token(node: &Node, tenant: &TenantName) -> Result<(), ErrorKind> {
    execute_with_token(node, tenant, "SELECT * FROM t")
        .await
        .map(drop)
}

/// Returns a server, and the owner of a tenant, whose start the former has missed.
async fn start_unknown_owner(
    directory: &TempDir,
    tenant: &TenantName,
) -> (Arc<Network>, [Arc<Node>; 2]) {
    let (network, mut nodes) = start_cluster(directory.path(), 1).await;
    let address = network.nodes.lock().remove("0").unwrap();
    let owner = network.start_node(directory.path(), "1", Default::default());
    let owner = owner.await.unwrap();
    owner.tenants.create_tenant(tenant).await.unwrap();
    let response = execute_sql(&owner, tenant, "CREATE TABLE t (a)").await;
    response.unwrap();
    // A new owner changes the manifest once, which would show it a revocation.
    tokio::time::sleep(Duration::from_secs(2)).await;
    network.nodes.lock().insert("0".to_owned(), address);
    assert_eq!(nodes[0].keys.list_keys(false).await.unwrap().len(), 1);
    (network, [nodes.remove(0), owner])
}

#[tokio::test(start_paused = true)]
async fn revocation_reaches_an_owner_that_the_cached_members_lack() {
    let (directory, tenant) = (TempDir::new().unwrap(), "app".parse().unwrap());
    let (_network, [node, owner]) = start_unknown_owner(&directory, &tenant).await;
    node.tenants.revoke_tokens(&tenant, None).await.unwrap();
    let result = read_with_token(&owner, &tenant).await;
    assert_eq!(result, Err(ErrorKind::TokenRejected));
}

#[tokio::test(start_paused = true)]
async fn key_reload_reaches_a_server_that_the_cached_members_lack() {
    let (directory, tenant) = (TempDir::new().unwrap(), "app".parse().unwrap());
    let (_network, [node, _owner]) = start_unknown_owner(&directory, &tenant).await;
    assert_eq!(node.keys.list_keys(true).await.unwrap().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn revocation_outlasts_the_manifest_of_an_isolated_reader() {
    let (directory, tenant) = (TempDir::new().unwrap(), "app".parse().unwrap());
    let (network, nodes) = start_cluster(directory.path(), 4).await;
    nodes[0].tenants.create_tenant(&tenant).await.unwrap();
    let response = execute_sql(&nodes[0], &tenant, "CREATE TABLE t (a)").await;
    response.unwrap();
    tokio::time::sleep(Duration::from_secs(10)).await;
    let status = nodes[0].status.get_tenant_status(&tenant).await.unwrap();
    let group = [status.owner, status.standby, status.witness];
    let is_outside = |index: &usize| !group.contains(&Some(index.to_string()));
    let reader_index = (0..nodes.len()).find(is_outside).unwrap();
    let (reader, other) = (&nodes[reader_index], &nodes[(reader_index + 1) % 4]);
    network
        .unresponsive_ids
        .lock()
        .insert(reader_index.to_string());
    // Calls to the reader now fail at once, and not after a timeout.
    network.nodes.lock().remove(&reader_index.to_string());
    read_with_token(reader, &tenant).await.unwrap();
    other.tenants.revoke_tokens(&tenant, None).await.unwrap();
    let result = read_with_token(reader, &tenant).await;
    assert_eq!(result, Err(ErrorKind::TokenRejected));
}

#[tokio::test(start_paused = true)]
async fn revocation_takes_effect_soon_or_never_wherever_its_server_stops() {
    let mut outcomes = std::collections::BTreeSet::new();
    for delay_ms in (0..500).step_by(40) {
        let (directory, tenant) = (TempDir::new().unwrap(), "app".parse().unwrap());
        let (network, nodes) = start_cluster(directory.path(), 4).await;
        nodes[0].tenants.create_tenant(&tenant).await.unwrap();
        read_with_token(&nodes[0], &tenant).await.unwrap();
        for store in network.stores.lock().values() {
            store.config_mut(|config| {
                config.wait_get_per_call = Duration::from_millis(100);
                config.wait_list_per_call = Duration::from_millis(100);
                config.wait_list_with_delimiter_per_call = Duration::from_millis(100);
            });
        }
        let revocation = nodes[1].tenants.revoke_tokens(&tenant, None);
        let result = tokio::time::timeout(Duration::from_millis(delay_ms), revocation).await;
        result.unwrap_err();
        tokio::time::sleep(Duration::from_secs(2)).await;
        let is_revoked = read_with_token(&nodes[0], &tenant).await.is_err();
        // This makes every server read the manifest.
        nodes[1]
            .tenants
            .set_size_quota(&tenant, None)
            .await
            .unwrap();
        let is_stored = read_with_token(&nodes[0], &tenant).await.is_err();
        assert_eq!(is_revoked, is_stored, "stopped after {delay_ms} ms");
        outcomes.insert(is_stored);
    }
    assert_eq!(outcomes.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn write_that_waits_for_the_lock_does_not_outlive_its_token() {
    let (directory, tenant) = (TempDir::new().unwrap(), "app".parse().unwrap());
    let (_network, nodes) = start_cluster(directory.path(), 1).await;
    let node = &nodes[0];
    node.tenants.create_tenant(&tenant).await.unwrap();
    let lock_request = PipelineRequest {
        baton: None,
        requests: vec![StreamRequest::Sequence("BEGIN IMMEDIATE".into())],
    };
    // This transaction holds the write lock until it expires, after 5 s.
    (node.execute(&tenant, lock_request, Access::ReadWrite).await).unwrap();
    let revoke = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        node.tenants.revoke_tokens(&tenant, None).await.unwrap();
    };
    let (result, ()) = tokio::join!(
        execute_with_token(node, &tenant, "CREATE TABLE t (a)"),
        revoke
    );
    assert_eq!(result, Err(ErrorKind::TokenRejected));
    let response = execute_sql(node, &tenant, "SELECT * FROM t").await.unwrap();
    assert!(response.contains("no such table"), "{response}");
}

#[tokio::test(start_paused = true)]
async fn close_with_a_revoked_token_is_refused_but_frees_its_stream() {
    let (directory, tenant) = (TempDir::new().unwrap(), "app".parse().unwrap());
    let (_network, nodes) = start_cluster(directory.path(), 1).await;
    nodes[0].tenants.create_tenant(&tenant).await.unwrap();
    let send_request = async |baton: &Option<String>, request, grant: Grant| {
        let (baton, requests) = (baton.clone(), vec![request]);
        let response = nodes[0].execute(&tenant, PipelineRequest { baton, requests }, grant);
        let json = response.await.map_err(|error| error.kind)?;
        let response: serde_json::Value = serde_json::from_slice(&json).unwrap();
        Ok(response["baton"].as_str().map(str::to_owned))
    };
    let valid_grant = Grant::from(Access::ReadWrite);
    let create_table = StreamRequest::Sequence("CREATE TEMP TABLE t (a)".into());
    let baton = (send_request(&None, create_table, TOKEN_GRANT).await).unwrap();
    nodes[0].tenants.revoke_tokens(&tenant, None).await.unwrap();

    // After any other refused request, the client can continue the stream with a new token.
    let query = StreamRequest::Sequence("SELECT * FROM t".into());
    let result = send_request(&baton, query.clone(), TOKEN_GRANT).await;
    assert_eq!(result, Err(ErrorKind::TokenRejected));
    let baton = (send_request(&baton, query.clone(), valid_grant).await).unwrap();

    // A WebSocket checks its token by a `Close` without a baton.
    for baton in [&None, &baton, &baton] {
        let result = send_request(baton, StreamRequest::Close, TOKEN_GRANT).await;
        assert_eq!(result, Err(ErrorKind::TokenRejected));
    }
    let result = send_request(&baton, query, valid_grant).await;
    assert_eq!(result, Err(ErrorKind::StreamExpired));
}

/// `revoke` waits for a server that it cannot call only if that server has a record.
#[tokio::test(start_paused = true)]
async fn server_that_is_partitioned_from_its_peers_keeps_its_record() {
    let directory = TempDir::new().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 2).await;
    let store = Store::from_object_store(network.bucket.clone(), Default::default());
    let count_records = async || {
        (store.list(MEMBER_RECORD_PREFIX, Priority::Commit).await)
            .unwrap()
            .len()
    };
    network.unresponsive_ids.lock().insert("1".to_owned());
    for second in 0..17 * 60 {
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(count_records().await, nodes.len(), "after {second} s");
    }
    // Without the store too, it is taken for dead.
    network.stores.lock()["1"].config_mut(|config| {
        let delay = Duration::from_secs(86_400);
        (config.wait_list_per_call, config.wait_delete_per_call) = (delay, delay);
    });
    tokio::time::sleep(Duration::from_secs(30)).await;
    assert_eq!(count_records().await, 1);
}

/// A server's record expires while it has neither peers nor the store, and returns only after its next listing.
#[tokio::test(start_paused = true)]
async fn revocation_outlasts_the_manifest_of_a_reader_without_a_record() {
    let (directory, tenant) = (TempDir::new().unwrap(), "app".parse().unwrap());
    let (network, nodes) = start_cluster(directory.path(), 2).await;
    nodes[0].tenants.create_tenant(&tenant).await.unwrap();
    network.unresponsive_ids.lock().insert("1".to_owned());
    // Any server answers for a tenant without an owner. This one neither becomes that nor registers.
    network.stores.lock()["1"]
        .config_mut(|config| config.wait_put_per_call = Duration::from_secs(60));
    let store = Store::from_object_store(network.bucket.clone(), Default::default());
    let records = (store.list(MEMBER_RECORD_PREFIX, Priority::Commit).await).unwrap();
    let mut keys = Vec::from_iter(records.into_iter().map(|record| record.key));
    keys.retain(|key| key.contains("1,2,"));
    assert_eq!(keys.len(), 1);
    store.delete(&keys, Priority::Commit).await.unwrap();
    let read = || execute_with_token(&nodes[1], &tenant, "SELECT 1");
    read().await.unwrap();
    nodes[0].tenants.revoke_tokens(&tenant, None).await.unwrap();
    assert_eq!(read().await, Err(ErrorKind::TokenRejected));
}

/// Supplies one key, which is derived from this seed.
struct SeededKey(AtomicU8);

impl KeySource for SeededKey {
    fn read_keys(&self) -> Result<Vec<ClusterKey>, String> {
        let seed = self.0.load(Relaxed);
        Ok(vec![ClusterKey {
            id: KeyId(seed.into()),
            peer_secret: [seed; 32],
            token_public_key: Vec::new(),
        }])
    }

    fn adopt_keys(&self, _: &[ClusterKey]) {}
}

/// Replaces the only key on server 0 of two, of which `unreachable_id` refuses connections.
/// Only servers that use TCP have keys, so time is real.
async fn replace_only_key(unreachable_id: &str) -> Result<(), RequestError> {
    #[derive(clap::Parser)]
    struct Arguments {
        #[command(flatten)]
        options: NodeOptions,
    }
    let (directory, store) = (TempDir::new().unwrap(), Store::new_in_memory());
    let key = Arc::new(SeededKey(1.into()));
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let refusing_address = socket.local_addr().unwrap().to_string();
    let start_node = async |id: &str| {
        let data_directory = directory.path().join(id);
        let arguments = [
            "test",
            "--peer-listen=127.0.0.1:0",
            "--node-id",
            id,
            "--data-dir",
            data_directory.to_str().unwrap(),
        ];
        let Arguments { options } = clap::Parser::parse_from(arguments);
        let options = NodeOptions {
            advertise: (id == unreachable_id).then(|| refusing_address.clone()),
            ..options
        };
        Node::start(store.clone(), options, key.clone()).await
    };
    let node = start_node("0").await.unwrap();
    let _peer = start_node("1").await.unwrap();
    key.0.store(2, Relaxed);
    node.keys.reload_keys().await
}

#[tokio::test]
async fn key_reload_keeps_the_only_key_of_a_server_that_the_cached_members_lack() {
    // The first server misses the start of the second.
    let error = replace_only_key("0").await.unwrap_err();
    assert!(error.message.contains("no key that server 1"), "{error}");
}

#[tokio::test]
async fn expected_failure_of_bug_278_key_reload_removes_the_only_key_of_an_unreachable_server() {
    let result = replace_only_key("1").await;
    result.expect("bug 278 is fixed; make this test require a refusal");
}
