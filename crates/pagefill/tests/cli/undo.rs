//! Restores in place, undeletion and purges on a running cluster.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pagefill_s3sim::{Fault, FaultKind};
use pagefill_testkit::{Cluster, HranaClient, wait_until};

use crate::fixture::{
    Fixture, TIMEOUT, build_admin_command, create_database, expect_failure, expect_json,
    expect_success, summarize_items,
};
use crate::writers::count_rows;

async fn start_with_tenant(durability: &str) -> (Fixture, Cluster) {
    let fixture = Fixture::new().await;
    drop(create_database(&fixture.get_path("source.db"), "", 3000));
    expect_success(fixture.build_store_command("import", &["acme", "source.db"])).await;
    let cluster = fixture.start_cluster(3, &["--wal-size", "8MiB"]).await;
    let arguments = ["durability", "acme", durability];
    expect_success(build_admin_command(&cluster.servers[0], &arguments)).await;
    (fixture, cluster)
}

async fn check_restore_in_place(durability: &str) {
    let (fixture, cluster) = start_with_tenant(durability).await;
    let clients = Vec::from_iter(
        (cluster.servers.iter()).map(|server| HranaClient::new(&server.url(), TIMEOUT)),
    );
    let execute = async |sql: &str| drop(clients[0].execute("acme", sql).await.unwrap());
    let run = |index: usize, arguments: &[&str]| {
        let mut command = build_admin_command(&cluster.servers[index], arguments);
        command.arg("--json");
        expect_json(command)
    };
    execute("CREATE TABLE events (id INTEGER PRIMARY KEY)").await;
    execute("UPDATE items SET value = 1").await;
    let listing = run(1, &["restore-points", "acme", "--limit", "1"]).await;
    let before_mistake = &listing["restore_points"][0];
    assert_eq!(before_mistake["txid"], 3);
    let time = before_mistake["timestamp"].as_str().unwrap();
    tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    execute("DELETE FROM items WHERE id > 10").await;
    // A listing ships a replicated tenant's commits, so txid 4 is not merged with later ones.
    let listing = run(2, &["restore-points", "acme"]).await;
    assert_eq!(
        listing["restore_points"]
            .as_array()
            .unwrap()
            .last()
            .unwrap()["txid"],
        4
    );

    let is_stopping = AtomicBool::new(false);
    let write_events = async {
        while !is_stopping.load(Relaxed) {
            execute("INSERT INTO events DEFAULT VALUES").await;
        }
    };
    let restore_and_undo = async {
        let mut restoration = run(1, &["restore-in-place", "acme", "--timestamp", time]).await;
        assert_eq!(restoration["restored_txid"], 3);
        for (index, expected_count) in [3000, 10, 3000, 10].into_iter().enumerate() {
            for client in &clients {
                assert_eq!(count_rows(client, "acme", "items").await, expected_count);
            }
            let txid = restoration["previous_txid"].to_string();
            restoration = run(index % 3, &["restore-in-place", "acme", "--txid", &txid]).await;
        }
        is_stopping.store(true, Relaxed);
    };
    tokio::join!(write_events, restore_and_undo);

    let admin = cluster.servers[0].admin();
    execute("UPDATE items SET value = 2 WHERE id = 1").await;
    let owner = admin.get_tenant("acme").await.unwrap().owner.unwrap();
    let owner_index = cluster.find_server_index(&owner).unwrap();
    expect_success(fixture.build_store_command("restore", &["acme", "latest.db"])).await;
    assert_eq!(
        summarize_items(&fixture.get_path("latest.db")),
        (3000, 1, 2)
    );

    cluster.servers[owner_index].wipe().await.unwrap();
    let survivor = (owner_index + 1) % 3;
    run(survivor, &["restore-in-place", "acme", "--txid", "4"]).await;
    assert_eq!(count_rows(&clients[survivor], "acme", "items").await, 10);
    assert_eq!(count_rows(&clients[survivor], "acme", "events").await, 0);
    let arguments = ["restore-in-place", "acme", "--timestamp", "2d ago"];
    expect_failure(
        build_admin_command(&cluster.servers[survivor], &arguments),
        "the oldest is txid 1",
    )
    .await;
}

#[tokio::test]
async fn bucket_tenant_is_restored_in_place_under_load_and_after_a_failover() {
    check_restore_in_place("bucket").await;
}

#[tokio::test]
async fn replicated_tenant_is_restored_in_place_under_load_and_after_a_failover() {
    check_restore_in_place("replicated").await;
}

#[tokio::test]
async fn deleted_tenant_is_undeleted_until_it_is_purged() {
    let (_fixture, cluster) = start_with_tenant("replicated").await;
    let build = |arguments: &[&str]| build_admin_command(&cluster.servers[0], arguments);
    let client = HranaClient::new(&cluster.servers[1].url(), TIMEOUT);
    client
        .execute("acme", "DELETE FROM items WHERE id > 10")
        .await
        .unwrap();
    expect_failure(build(&["purge", "acme", "--yes"]), "no deleted tenant").await;
    expect_success(build(&["delete", "acme", "--yes"])).await;
    expect_success(build(&["create", "acme"])).await;
    expect_failure(build(&["undelete", "acme"]), "already exists").await;
    expect_success(build(&["delete", "acme", "--yes"])).await;

    let listing = expect_json(build(&["restore-points", "acme", "--json"])).await;
    let epoch = listing["deleted_tenants"][0]["epoch"].to_string();
    expect_success(build(&["undelete", "acme", "--epoch", &epoch])).await;
    for server in &cluster.servers {
        let client = HranaClient::new(&server.url(), TIMEOUT);
        assert_eq!(count_rows(&client, "acme", "items").await, 10);
    }
    assert!(
        expect_success(build(&["durability", "acme"]))
            .await
            .contains("replicated")
    );
    expect_success(build(&["restore-in-place", "acme", "--txid", "1"])).await;
    assert_eq!(count_rows(&client, "acme", "items").await, 3000);

    expect_success(build(&["delete", "acme", "--yes"])).await;
    expect_failure(build(&["purge", "acme"]), "--yes").await;
    expect_success(build(&["purge", "acme", "--yes"])).await;
    expect_failure(build(&["undelete", "acme"]), "no deleted tenant").await;
}

#[tokio::test]
async fn deletion_without_a_tombstone_is_not_acknowledged_and_is_completed_later() {
    let (fixture, cluster) = start_with_tenant("bucket").await;
    let admin = cluster.servers[0].admin();
    let fault = Fault::new(FaultKind::AccessDenied).with_method("PUT");
    (fixture.store).set_faults(vec![fault.with_key_contains("acme/manifest")]);
    let error = format!("{:#}", admin.delete_tenant("acme").await.unwrap_err());
    assert!(error.contains("OUTCOME_UNKNOWN"), "{error}");

    fixture.store.set_faults(Vec::new());
    let check_listing = || async {
        let tenants = admin.list_tenants().await?;
        Ok((tenants == serde_json::json!([])).then_some(()))
    };
    (wait_until("the tenant is unlisted", TIMEOUT, check_listing).await).unwrap();
}

#[tokio::test]
async fn fork_has_the_durability_level_of_its_source() {
    for durability in ["replicated", "bucket"] {
        let (fixture, cluster) = start_with_tenant(durability).await;
        // The restore point precedes the change of the level.
        expect_success(fixture.build_store_command("fork", &["acme", "fork", "--txid", "1"])).await;
        let client = HranaClient::new(&cluster.servers[1].url(), TIMEOUT);
        (client
            .execute("fork", "DELETE FROM items WHERE id > 10")
            .await)
            .unwrap();
        let command = build_admin_command(&cluster.servers[0], &["durability", "fork", "--json"]);
        assert_eq!(expect_json(command).await["durability"], durability);
        expect_success(fixture.build_store_command("restore", &["fork", "fork.db"])).await;
        assert_eq!(summarize_items(&fixture.get_path("fork.db")), (10, 0, 0));
    }
}
