//! Schema changes that outlast every ordinary timeout, with their progress and cancellation.

use std::time::Duration;

use futures::future::join_all;
use pagefill_client::{Config, Connection};
use pagefill_testkit::{Server, wait_until};
use serde_json::Value;

use super::{Service, TENANT, query_value};
use crate::fixture::{TIMEOUT, build_admin_command, expect_json};

const CLIENT_TIMEOUT: Duration = Duration::from_secs(3);
const ENDLESS_INSERT: &str = "INSERT INTO copy WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT count(*) FROM n";

/// Returns a connection whose transaction has created the table `copy`.
async fn begin_migration(service: &Service) -> Connection {
    let config = service.create_config(TENANT).with_timeout(CLIENT_TIMEOUT);
    let mut connection = service.client.connect(&config);
    for sql in ["BEGIN IMMEDIATE", "CREATE TABLE copy (value)"] {
        connection.execute(sql, ()).await.unwrap();
    }
    connection
}

/// Returns the status of the schema change once it has run for `duration`.
async fn wait_for_schema_change(server: &Server, duration: Duration) -> Value {
    let find_change = || async {
        let mut status =
            expect_json(build_admin_command(server, &["quota", TENANT, "--json"])).await;
        let change = status["schema_change"].take();
        Ok((change["elapsed_ms"].as_u64() > Some(duration.as_millis() as u64)).then_some(change))
    };
    wait_until("the statement has run", TIMEOUT, find_change)
        .await
        .unwrap()
}

#[tokio::test]
async fn migration_outlasts_the_timeouts_of_server_and_client_until_it_is_cancelled() {
    let service = Service::start(2, &["--statement-timeout=1s", "--takeover-timeout=3s"]).await;
    let mut connection = begin_migration(&service).await;
    let cancel = async {
        for server in &service.cluster.servers {
            let change =
                wait_for_schema_change(server, CLIENT_TIMEOUT + Duration::from_secs(1)).await;
            assert_eq!(change["sql"], ENDLESS_INSERT);
        }
        assert_eq!(
            query_value::<i64>(&mut service.connect(), "SELECT count(*) FROM t").await,
            0
        );
        let admin = service.cluster.servers[1].admin();
        let status = admin
            .post_action(TENANT, "cancel", &serde_json::json!({}))
            .await
            .unwrap();
        assert_eq!(status["schema_change"], Value::Null);
    };
    let error = tokio::join!(connection.execute(ENDLESS_INSERT, ()), cancel)
        .0
        .unwrap_err();
    assert_eq!(error.code(), "SQLITE_INTERRUPT");
    assert!(
        error.to_string().contains("an operator has cancelled"),
        "{error}"
    );
    (service
        .connect()
        .execute("CREATE TABLE copy (value)", ())
        .await)
        .unwrap();
}

#[tokio::test]
async fn schema_change_commits_after_its_first_deadline() {
    let service = Service::start(2, &["--takeover-timeout=3s"]).await;
    let mut holder = begin_migration(&service).await;
    // The statement waits for the write lock, through either server.
    let create_table = async |(index, server): (usize, &Server)| {
        let config = Config::new(&format!("{}/t/{TENANT}", server.url())).unwrap();
        let config = config.with_seeds_only().with_timeout(CLIENT_TIMEOUT);
        let mut connection = service.client.connect(&config);
        let sql = format!("CREATE TABLE later_{index} (value)");
        connection.execute(&sql, ()).await.unwrap();
    };
    let release_lock = async {
        for _ in 0..4 {
            tokio::time::sleep(CLIENT_TIMEOUT / 3).await;
            holder.execute("SELECT 1", ()).await.unwrap();
        }
        holder.rollback().await;
    };
    let servers = service.cluster.servers.iter().enumerate();
    tokio::join!(join_all(servers.map(create_table)), release_lock);
}

#[tokio::test]
async fn schema_change_on_a_frozen_server_has_the_ordinary_timeout() {
    let service = Service::start(1, &[]).await;
    let (mut connection, server) = (begin_migration(&service).await, &service.cluster.servers[0]);
    let freeze = async {
        wait_for_schema_change(server, Duration::ZERO).await;
        server.freeze().unwrap();
    };
    let insert = tokio::time::timeout(TIMEOUT, connection.execute(ENDLESS_INSERT, ()));
    let error = tokio::join!(insert, freeze).0.unwrap().unwrap_err();
    assert!(error.to_string().contains("the timeout is 3s"), "{error}");
}
