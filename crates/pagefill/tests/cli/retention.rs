//! The retention and the time of a snapshot, which belong to the cluster and not to a server.

use std::time::Duration;

use pagefill_testkit::{HranaClient, Server};

use crate::fixture::{
    Fixture, TIMEOUT, build_admin_command, expect_failure, expect_json, expect_success,
};

#[tokio::test]
async fn server_with_a_short_retention_keeps_the_clusters_restore_points() {
    let fixture = Fixture::new().await;
    let cluster = fixture.start_cluster(1, &["--retention", "30d"]).await;
    let first = &cluster.servers[0];
    first.admin().create_tenant("acme").await.unwrap();
    let client = HranaClient::new(&first.url(), TIMEOUT);
    client
        .execute("acme", "CREATE TABLE items (id)")
        .await
        .unwrap();
    first.terminate().await.unwrap();

    let mut second = Server::new(
        &fixture.location,
        fixture.directory.path(),
        "second",
        "rack",
    );
    second.arguments = vec!["--retention=0s".to_owned()];
    second.start().await.unwrap();
    for action in ["snapshot", "gc"] {
        second.admin().run_action("acme", action).await.unwrap();
    }
    let restore = |file| fixture.build_store_command("restore", &["acme", file, "--txid", "1"]);
    expect_success(restore("kept.db")).await;
    let settings = expect_json(build_admin_command(&second, &["settings", "--json"])).await;
    assert_eq!(settings["retention"], "30days");

    expect_success(build_admin_command(
        &second,
        &["settings", "--retention", "0s"],
    ))
    .await;
    second.admin().run_action("acme", "gc").await.unwrap();
    expect_failure(restore("expired.db"), "no restore point at txid 1").await;
}

#[tokio::test]
async fn snapshot_interval_continues_through_restarts() {
    let fixture = Fixture::new().await;
    let mut cluster = fixture
        .start_cluster(1, &["--snapshot-interval", "4s"])
        .await;
    let server = &mut cluster.servers[0];
    server.admin().create_tenant("acme").await.unwrap();
    for _ in 0..15 {
        let client = HranaClient::new(&server.url(), TIMEOUT);
        let sql = "CREATE TABLE IF NOT EXISTS items (id)";
        client.execute("acme", sql).await.unwrap();
        server.admin().run_action("acme", "compact").await.unwrap();
        // No ownership lasts as long as the interval.
        tokio::time::sleep(Duration::from_millis(2500)).await;
        let metrics = server.admin().get_metrics().await.unwrap();
        if metrics.contains(r#"pagefill_compaction_bytes_total{kind="snapshot"}"#) {
            return;
        }
        server.terminate().await.unwrap();
        server.start().await.unwrap();
    }
    panic!("expected a snapshot after 4 s, and found none after 15 restarts");
}
