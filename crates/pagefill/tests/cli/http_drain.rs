//! Transactions over HTTP through a server that is shutting down.

use std::time::Duration;

use pagefill_testkit::{Cluster, HranaClient, HranaError, HranaStream, Server, Value};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};

use crate::fixture::{Fixture, TIMEOUT};

pub const INSERT: &str = "INSERT INTO items VALUES (1)";

/// Creates tenant `acme`, and returns its owner and the other server.
pub async fn create_tenant(cluster: &Cluster) -> (&Server, &Server) {
    let admin = cluster.servers[0].admin();
    admin.create_tenant("acme").await.unwrap();
    let client = HranaClient::new(&cluster.servers[0].url(), TIMEOUT);
    let result = client.execute("acme", "CREATE TABLE items (id)").await;
    result.unwrap();
    let owner = admin.get_tenant("acme").await.unwrap().owner.unwrap();
    let index = cluster.find_server_index(&owner).unwrap();
    (&cluster.servers[index], &cluster.servers[1 - index])
}

async fn check_open_and_queued_transaction(
    execute_sql: impl AsyncFn(&mut HranaStream, &str) -> Result<(), HranaError>,
) {
    let fixture = Fixture::new().await;
    let cluster = fixture.start_cluster(2, &[]).await;
    let (owner, router) = create_tenant(&cluster).await;
    let client = HranaClient::new(&router.url(), TIMEOUT);
    let [mut first, mut second] = ["acme"; 2].map(|tenant| client.open_stream(tenant));
    execute_sql(&mut first, "BEGIN IMMEDIATE").await.unwrap();
    let finish_transaction = async |stream: &mut HranaStream| {
        execute_sql(stream, INSERT).await.unwrap();
        execute_sql(stream, "COMMIT").await.unwrap();
        let result = execute_sql(stream, "BEGIN IMMEDIATE").await;
        assert!(matches!(result, Err(HranaError::Connect(_))), "{result:?}");
    };
    let finish_first = async {
        sleep(Duration::from_millis(1500)).await;
        finish_transaction(&mut first).await;
    };
    let run_second = async {
        execute_sql(&mut second, "BEGIN IMMEDIATE").await.unwrap();
        sleep(Duration::from_millis(300)).await;
        finish_transaction(&mut second).await;
    };
    let ((), (), status) = tokio::join!(finish_first, run_second, router.terminate());
    assert!(status.unwrap().success());
    let client = HranaClient::new(&owner.url(), TIMEOUT);
    let result = client.execute("acme", "SELECT count(*) FROM items").await;
    assert_eq!(result.unwrap().rows, [[Value::Integer(2)]]);
}

#[tokio::test]
async fn listener_closes_between_transactions_of_pipelines() {
    check_open_and_queued_transaction(async |stream, sql| stream.execute(sql).await.map(drop))
        .await;
}

#[tokio::test]
async fn listener_closes_between_transactions_of_cursors() {
    check_open_and_queued_transaction(async |stream, sql| {
        let mut results = stream.execute_cursor(&[sql.into()]).await?;
        results.remove(0).map(drop)
    })
    .await;
}

#[tokio::test]
async fn listener_closes_between_deferred_transactions_that_queue_for_the_write_lock() {
    let fixture = Fixture::new().await;
    let cluster = fixture.start_cluster(2, &[]).await;
    let (_, router) = create_tenant(&cluster).await;
    let client = HranaClient::new(&router.url(), TIMEOUT);
    let [mut first, mut second] = ["acme"; 2].map(|tenant| client.open_stream(tenant));
    first.execute("BEGIN").await.unwrap();
    first.execute(INSERT).await.unwrap();
    second.execute("BEGIN").await.unwrap();
    let commit_after = async |stream: &mut HranaStream, delay_ms| {
        sleep(Duration::from_millis(delay_ms)).await;
        stream.execute("COMMIT").await.unwrap();
        let result = stream.execute("BEGIN").await;
        assert!(matches!(result, Err(HranaError::Connect(_))), "{result:?}");
    };
    let commit_first = commit_after(&mut first, 1500);
    let run_second = async {
        second.execute(INSERT).await.unwrap();
        commit_after(&mut second, 300).await;
    };
    let ((), (), status) = tokio::join!(commit_first, run_second, router.terminate());
    assert!(status.unwrap().success());
}

#[tokio::test]
async fn held_response_is_released_for_an_enclosing_transaction() {
    let fixture = Fixture::new().await;
    let cluster = fixture.start_cluster(2, &[]).await;
    let (_, router) = create_tenant(&cluster).await;
    let client = HranaClient::new(&router.url(), TIMEOUT);
    let [mut outer, mut inner] = ["acme"; 2].map(|tenant| client.open_stream(tenant));
    inner.execute("BEGIN").await.unwrap();
    outer.execute("BEGIN IMMEDIATE").await.unwrap();
    let commit_both = async {
        sleep(Duration::from_millis(800)).await;
        inner.execute("COMMIT").await.unwrap();
        outer.execute("COMMIT").await.unwrap();
    };
    let ((), status) = tokio::join!(commit_both, router.terminate());
    assert!(status.unwrap().success());
}

#[tokio::test]
async fn held_response_is_released_for_a_queued_transaction() {
    let fixture = Fixture::new().await;
    let cluster = fixture.start_cluster(2, &[]).await;
    let (_, router) = create_tenant(&cluster).await;
    let client = HranaClient::new(&router.url(), TIMEOUT);
    let [mut first, mut second] = ["acme"; 2].map(|tenant| client.open_stream(tenant));
    first.execute("BEGIN IMMEDIATE").await.unwrap();
    let commit_first = async {
        sleep(Duration::from_millis(1500)).await;
        let started_at = Instant::now();
        first.execute("COMMIT").await.unwrap();
        started_at.elapsed()
    };
    let commit_both = async {
        // `second` waits for the write lock, so it has no transaction when the COMMIT arrives.
        let (result, hold_time) = tokio::join!(second.execute("BEGIN IMMEDIATE"), commit_first);
        result.unwrap();
        assert!(hold_time >= Duration::from_secs(2), "{hold_time:?}");
        second.execute("COMMIT").await.unwrap();
    };
    let ((), status) = tokio::join!(commit_both, router.terminate());
    assert!(status.unwrap().success());
}

#[tokio::test]
async fn inner_commit_does_not_consume_the_idle_timeout_of_an_enclosing_transaction() {
    let fixture = Fixture::new().await;
    let cluster = fixture.start_cluster(2, &[]).await;
    let (_, router) = create_tenant(&cluster).await;
    let client = HranaClient::new(&router.url(), TIMEOUT);
    let [mut outer, mut inner] = ["acme"; 2].map(|tenant| client.open_stream(tenant));
    inner.execute("BEGIN").await.unwrap();
    let commit_both = async {
        sleep(Duration::from_millis(500)).await;
        outer.execute("BEGIN IMMEDIATE").await.unwrap();
        inner.execute("COMMIT").await.unwrap();
        sleep(Duration::from_secs(3)).await;
        outer.execute("COMMIT").await.unwrap();
    };
    let ((), status) = tokio::join!(commit_both, router.terminate());
    assert!(status.unwrap().success());
}

#[tokio::test]
async fn connection_accepted_during_the_drain_stays_open_for_its_request() {
    let fixture = Fixture::new().await;
    let cluster = fixture.start_cluster(2, &[]).await;
    let (_, router) = create_tenant(&cluster).await;
    let mut stream = HranaClient::new(&router.url(), TIMEOUT).open_stream("acme");
    stream.execute("BEGIN").await.unwrap();
    let send_late_request = async {
        sleep(Duration::from_secs(1)).await;
        let mut socket = (TcpStream::connect(router.address.to_string()).await).unwrap();
        sleep(Duration::from_millis(600)).await;
        let request = b"GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n";
        socket.write_all(request).await.unwrap();
        let mut response = String::new();
        socket.read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with("HTTP/1.1 503"), "{response:?}");
        stream.execute("COMMIT").await.unwrap();
    };
    let ((), status) = tokio::join!(send_late_request, router.terminate());
    assert!(status.unwrap().success());
}

#[tokio::test]
async fn endless_transaction_does_not_prevent_a_shutdown() {
    let fixture = Fixture::new().await;
    let cluster = (fixture.start_cluster(2, &["--shutdown-timeout", "30s"])).await;
    let (_, router) = create_tenant(&cluster).await;
    let mut stream = HranaClient::new(&router.url(), TIMEOUT).open_stream("acme");
    stream.execute("BEGIN IMMEDIATE").await.unwrap();
    let insert_rows = async {
        while stream.execute(INSERT).await.is_ok() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    let ((), status) = tokio::join!(insert_rows, router.terminate());
    assert!(status.unwrap().success());
}

#[tokio::test]
async fn enclosing_transaction_survives_several_inner_commits() {
    let fixture = Fixture::new().await;
    let cluster = fixture.start_cluster(2, &[]).await;
    let (_, router) = create_tenant(&cluster).await;
    let client = HranaClient::new(&router.url(), TIMEOUT);
    let [mut outer, mut inner] = ["acme"; 2].map(|tenant| client.open_stream(tenant));
    outer.execute("BEGIN IMMEDIATE").await.unwrap();
    let commit_all = async {
        sleep(Duration::from_millis(800)).await;
        for sql in ["BEGIN", "COMMIT"].repeat(3) {
            inner.execute(sql).await.unwrap();
        }
        outer.execute("COMMIT").await.unwrap();
    };
    let ((), status) = tokio::join!(commit_all, router.terminate());
    assert!(status.unwrap().success());
}
