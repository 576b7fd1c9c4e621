//! `copy`, `verify --all`, and a cluster that starts on the copy.

use std::os::unix::process::CommandExt;

use pagefill_s3sim::{Fault, FaultKind};
use pagefill_store::{Priority, Store, StoreOptions};
use pagefill_testkit::{Cluster, HranaClient, Server, StoreLocation, wait_until};
use rustix::process::{Resource, Rlimit, setrlimit};

use crate::fixture::{
    Fixture, TIMEOUT, build_admin_command, create_database, expect_failure, expect_json,
    expect_success,
};
use crate::writers::{Writer, count_rows};

#[tokio::test]
async fn cluster_starts_on_a_copy_that_was_taken_under_load() {
    let fixture = Fixture::new().await;
    drop(create_database(&fixture.get_path("source.db"), "", 3000));
    expect_success(fixture.build_store_command("import", &["acme", "source.db"])).await;
    expect_success(fixture.build_store_command("fork", &["acme", "fork"])).await;
    let cluster = fixture.start_cluster(3, &["--wal-size", "8MiB"]).await;
    let (server, admin) = (&cluster.servers[0], cluster.servers[0].admin());
    expect_success(build_admin_command(
        server,
        &["durability", "acme", "replicated"],
    ))
    .await;
    let is_replicating = || async {
        let status = admin.get_tenant("acme").await?;
        Ok(status.is_replicating.then_some(()))
    };
    wait_until("the group is complete", TIMEOUT, is_replicating)
        .await
        .unwrap();
    let client = HranaClient::new(&server.url(), TIMEOUT);
    let writer = Writer::start(client.clone(), "fork");
    writer.wait_for_progress().await;
    client
        .execute("acme", "DELETE FROM items WHERE id > 10")
        .await
        .unwrap();

    let copy = || fixture.build_store_command("copy", &["--to", "s3://copy", "--json"]);
    assert_eq!(expect_json(copy()).await["changed_count"], 2);
    writer.stop().await;
    let location = StoreLocation {
        bucket: "copy".to_owned(),
        ..fixture.location.clone()
    };
    let mut verify = location.build_command("verify", "test");
    verify.args(["--all", "--json"]);
    assert_eq!(expect_json(verify).await["verified_count"], 2);

    let mut recovered = Server::new(&location, fixture.directory.path(), "recovered", "rack");
    recovered.start().await.unwrap();
    let recovered_client = HranaClient::new(&recovered.url(), TIMEOUT);
    assert_eq!(count_rows(&recovered_client, "acme", "items").await, 10);
    expect_success(build_admin_command(
        &recovered,
        &["restore-in-place", "acme", "--txid", "1"],
    ))
    .await;
    recovered_client
        .execute("fork", "DELETE FROM items")
        .await
        .unwrap();
    expect_failure(copy(), "a server has started on it").await;
    for (client, expected_counts) in [(&client, [10, 3000]), (&recovered_client, [3000, 0])] {
        for (tenant, expected_count) in std::iter::zip(["acme", "fork"], expected_counts) {
            assert_eq!(count_rows(client, tenant, "items").await, expected_count);
        }
    }

    // No server of the original is left to ship what it may have acknowledged.
    for server in &cluster.servers {
        server.kill().unwrap();
    }
    let verify_all = |arguments: &[&str]| fixture.build_store_command("verify", arguments);
    expect_failure(
        verify_all(&["--all"]),
        "tenant acme has durability `replicated`",
    )
    .await;
    expect_success(verify_all(&["--all", "--shipped"])).await;
}

#[tokio::test]
async fn copy_runs_under_a_data_limit_of_1_gib() {
    let fixture = Fixture::new().await;
    create_database(&fixture.get_path("acme.db"), "", 10);
    expect_success(fixture.build_store_command("import", &["acme", "acme.db"])).await;
    let arguments = ["--to", "s3://recovery", "--worker-threads", "16"];
    let mut command = fixture.build_store_command("copy", &arguments);
    let (current, maximum) = (Some(1 << 30), Some(1 << 30));
    let set_limit = move || Ok(setrlimit(Resource::Data, Rlimit { current, maximum })?);
    // SAFETY: `set_limit` makes one system call, and neither allocates nor locks.
    unsafe { command.pre_exec(set_limit) };
    expect_success(command).await;
}

#[tokio::test]
async fn corrupt_reply_does_not_reach_the_cluster_records_of_a_copy() {
    let fixture = Fixture::new().await;
    create_database(&fixture.get_path("acme.db"), "", 10);
    expect_success(fixture.build_store_command("import", &["acme", "acme.db"])).await;
    let [source, destination] = ["s3://test", "s3://copy"].map(|url| {
        let options = StoreOptions::for_stand_in(url, &fixture.location.endpoint);
        Store::connect(&options, Default::default()).unwrap()
    });
    for (key, record) in [
        (
            "cluster/keys",
            r#"{"revision":1,"successions":[],"retired":["0000abcd"]}"#,
        ),
        ("cluster/version", r#"{"revision":1,"write_version":2}"#),
    ] {
        (source.put(key, record.into(), Priority::Commit).await).unwrap();
        let fault = Fault::new(FaultKind::CorruptBody)
            .with_method("GET")
            .with_client("test");
        (fixture.store).set_faults(vec![fault.with_key_contains(key).with_count(1)]);
        let mut command = fixture.build_store_command("copy", &["--to", "s3://copy"]);
        command.args([
            "--to-access-key-id",
            "copy",
            "--to-secret-access-key",
            "any",
        ]);
        expect_success(command).await;
        assert!(
            fixture
                .store
                .get_faults()
                .iter()
                .all(|fault| fault.count == Some(0))
        );
        let copied = destination.get(key, Priority::Commit).await.unwrap();
        assert_eq!(copied.unwrap().bytes, record);
    }
}

#[tokio::test]
async fn undo_of_a_direct_import_refuses_while_the_recovered_store_has_the_tenant() {
    let mut fixture = Fixture::new().await;
    create_database(
        &fixture.get_path("acme.db"),
        "PRAGMA journal_mode = WAL",
        10,
    );
    expect_success(fixture.build_store_command("import", &["acme", "acme.db", "--cutover"])).await;
    expect_success(fixture.build_store_command("copy", &["--to", "s3://copy"])).await;
    let original = fixture.start_cluster(1, &["--wal-size", "8MiB"]).await;
    original.servers[0]
        .admin()
        .delete_tenant("acme")
        .await
        .unwrap();
    fixture.location.bucket = "copy".to_owned();
    let directory = tempfile::tempdir().unwrap();
    let arguments = ["--wal-size", "8MiB"].map(str::to_owned);
    let mut recovered = Cluster::new(&fixture.location, directory.path(), &arguments);
    recovered.add_servers(&["rack-0".to_owned()]).await.unwrap();
    let build_undo = || fixture.build_store_command("cutover", &["--undo", "acme.db"]);
    expect_failure(build_undo(), "has created tenant acme").await;
    recovered.servers[0]
        .admin()
        .delete_tenant("acme")
        .await
        .unwrap();
    expect_success(build_undo()).await;
}
