//! The admin API, the commands that use it, and shutdown.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};

use futures::future::join_all;
use pagefill_testkit::{HranaClient, Value, build_http_client, wait_until};
use reqwest::Method;

use crate::fixture::{
    Fixture, TIMEOUT, build_admin_command, create_database, expect_failure, expect_json,
    expect_success,
};

#[tokio::test]
async fn commands_create_list_drain_and_delete() {
    let fixture = Fixture::new().await;
    let cluster = fixture.start_cluster(2, &[]).await;
    let build = |arguments: &[&str]| build_admin_command(&cluster.servers[0], arguments);
    let client = HranaClient::new(&cluster.servers[0].url(), TIMEOUT);
    expect_success(build(&["create", "acme"])).await;
    expect_failure(build(&["create", "acme"]), "already exists").await;
    client
        .execute("acme", "CREATE TABLE items (id)")
        .await
        .unwrap();

    let status = expect_success(build(&["status"])).await;
    assert!(
        status.contains("Servers: 2. Tenants: 1") && status.contains("rack-1"),
        "{status}"
    );
    let tenants = expect_json(build(&["tenants", "--json"])).await;
    let owner = tenants[0]["owner"].as_str().unwrap();
    expect_success(build(&["drain", owner])).await;
    expect_failure(build(&["drain", "absent"]), "absent").await;
    client
        .execute("acme", "INSERT INTO items VALUES (1)")
        .await
        .unwrap();
    let tenants = expect_json(build(&["tenants", "acme", "--json"])).await;
    assert_ne!(tenants[0]["owner"].as_str().unwrap(), owner);

    expect_failure(build(&["delete", "acme"]), "--yes").await;
    expect_success(build(&["delete", "acme", "--yes"])).await;
    expect_failure(build(&["tenants", "acme"]), "does not exist").await;
}

#[tokio::test]
async fn fill_is_reported_paused_and_resumed() {
    let fixture = Fixture::new().await;
    drop(create_database(&fixture.get_path("source.db"), "", 40_000));
    expect_success(fixture.build_store_command("import", &["acme", "source.db"])).await;
    let cluster = fixture.start_cluster(1, &["--fill-mb-per-s", "0.5"]).await;
    let server = &cluster.servers[0];
    assert_eq!(
        server.admin().get_tenant("acme").await.unwrap().state,
        "closed"
    );
    HranaClient::new(&server.url(), TIMEOUT)
        .execute("acme", "UPDATE items SET value = 1 WHERE id = 1")
        .await
        .unwrap();

    let wait_for_output = async |subcommand, expected| {
        let run = || async {
            Ok(expect_success(build_admin_command(server, &[subcommand]))
                .await
                .find(expected))
        };
        wait_until(&format!("{subcommand} prints {expected:?}"), TIMEOUT, run)
            .await
            .unwrap();
    };
    server
        .admin()
        .run_action("acme", "fill/pause")
        .await
        .unwrap();
    wait_for_output("status", "%, paused").await;
    server
        .admin()
        .run_action("acme", "fill/resume")
        .await
        .unwrap();
    wait_for_output("tenants", " left").await;
    let metrics = server.admin().get_metrics().await.unwrap();
    assert!(
        metrics.contains("pagefill_http_request_duration_seconds_bucket"),
        "{metrics}"
    );
}

#[tokio::test]
async fn admin_errors_are_json_with_a_code() {
    let fixture = Fixture::new().await;
    let cluster = fixture.start_cluster(1, &[]).await;
    for (method, path, expected_status, expected_code) in [
        (
            Method::GET,
            "admin/v1/tenants/absent",
            404,
            "TENANT_NOT_FOUND",
        ),
        (
            Method::POST,
            "admin/v1/tenants/absent/compact",
            404,
            "TENANT_NOT_FOUND",
        ),
        (
            Method::PUT,
            "admin/v1/tenants/a%2Fb",
            400,
            "INVALID_REQUEST",
        ),
        (Method::PUT, "admin/v1/tenants/%ff", 400, "INVALID_REQUEST"),
        (
            Method::GET,
            "admin/v1/tenants/absent/compact",
            405,
            "METHOD_NOT_ALLOWED",
        ),
        (
            Method::POST,
            "admin/v1/tenants/absent/unknown",
            404,
            "NOT_FOUND",
        ),
    ] {
        let request = build_http_client(TIMEOUT)
            .request(method, format!("{}/{path}", cluster.servers[0].url()));
        let response = request.send().await.unwrap();
        assert_eq!(response.status(), expected_status, "{path}");
        assert_eq!(
            response.json::<serde_json::Value>().await.unwrap()["code"],
            expected_code,
            "{path}"
        );
    }
}

/// Half of the writers use the owner until it refuses connections, as behind a load balancer.
#[tokio::test]
async fn sigterm_of_the_owner_fails_no_request() {
    let fixture = Fixture::new().await;
    let cluster = fixture.start_cluster(3, &[]).await;
    let clients: Vec<_> = cluster
        .servers
        .iter()
        .map(|server| HranaClient::new(&server.url(), TIMEOUT))
        .collect();
    cluster.servers[0]
        .admin()
        .create_tenant("acme")
        .await
        .unwrap();
    clients[0]
        .execute("acme", "CREATE TABLE items (id)")
        .await
        .unwrap();
    let owner = cluster.servers[0]
        .admin()
        .get_tenant("acme")
        .await
        .unwrap()
        .owner
        .unwrap();
    let owner_index = cluster.find_server_index(&owner).unwrap();
    let survivor_index = (owner_index + 1) % clients.len();

    let (commit_count, is_stopped) = (AtomicI64::new(0), AtomicBool::new(false));
    let write = async |mut index: usize| {
        while !is_stopped.load(Ordering::SeqCst) {
            match clients[index]
                .execute("acme", "INSERT INTO items VALUES (1)")
                .await
            {
                Ok(_) => _ = commit_count.fetch_add(1, Ordering::SeqCst),
                Err(pagefill_testkit::HranaError::Connect(_)) if index == owner_index => {
                    index = survivor_index
                }
                Err(error) => panic!("a write through server {index} failed: {error}"),
            }
        }
    };
    let wait_for_commits = async || {
        let target = commit_count.load(Ordering::SeqCst) + 50;
        let check = || async { Ok((commit_count.load(Ordering::SeqCst) >= target).then_some(())) };
        wait_until("50 more writes commit", TIMEOUT, check)
            .await
            .unwrap();
    };
    let terminate_owner = async {
        wait_for_commits().await;
        assert!(
            cluster.servers[owner_index]
                .terminate()
                .await
                .unwrap()
                .success()
        );
        wait_for_commits().await;
        is_stopped.store(true, Ordering::SeqCst);
    };
    tokio::join!(
        join_all(
            [owner_index, survivor_index]
                .repeat(4)
                .into_iter()
                .map(write)
        ),
        terminate_owner
    );
    let rows = clients[survivor_index]
        .execute("acme", "SELECT count(*) FROM items")
        .await
        .unwrap()
        .rows;
    assert_eq!(rows, [[Value::Integer(commit_count.into_inner())]]);
}
