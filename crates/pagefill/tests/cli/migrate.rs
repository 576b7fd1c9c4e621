//! `pagefill migrate`.

use std::process::Command;

use serde_json::json;

use crate::driver::{Service, TENANT};
use crate::fixture::{build_admin_command, expect_failure, expect_json, expect_success};

const CREATION: &str = "CREATE TABLE runs (n); INSERT INTO runs VALUES (0)";
const INCREMENT: &str = "UPDATE runs SET n = n + 1";

/// Starts servers with [`TENANT`] and `t1` to `tN`.
async fn start_service(server_count: usize, tenant_count: usize) -> Service {
    let service = Service::start(server_count, &[]).await;
    for index in 1..=tenant_count {
        let admin = service.cluster.servers[0].admin();
        admin.create_tenant(&format!("t{index}")).await.unwrap();
    }
    std::fs::create_dir(service.fixture.get_path("sql")).unwrap();
    write_file(&service, "1_create.sql", CREATION);
    service
}

fn write_file(service: &Service, name: &str, sql: &str) {
    std::fs::write(service.fixture.get_path("sql").join(name), sql).unwrap();
}

fn build_migrate(service: &Service, arguments: &[&str]) -> Command {
    let mut command = build_admin_command(&service.cluster.servers[0], &["migrate", "--json"]);
    command.arg(service.fixture.get_path("sql")).args(arguments);
    command
}

async fn run_sql(service: &Service, tenant: &str, sql: &str) -> String {
    let arguments = ["shell", tenant, "--mode", "csv", sql];
    expect_success(build_admin_command(&service.cluster.servers[0], &arguments)).await
}

async fn expect_failed_report(command: Command) -> serde_json::Value {
    let output = tokio::process::Command::from(command).output().await;
    let output = output.unwrap();
    assert_eq!(output.status.code(), Some(1));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[tokio::test]
async fn concurrent_runs_apply_each_file_once_through_the_loss_of_a_server() {
    let service = start_service(3, 8).await;
    expect_success(build_migrate(&service, &[])).await;
    for version in 2..=31 {
        write_file(&service, &format!("{version}_add.sql"), INCREMENT);
    }
    let runs = [(); 2].map(|()| tokio::spawn(expect_json(build_migrate(&service, &[]))));
    while run_sql(&service, "t4", "SELECT n FROM runs").await == "n\n0\n" {}
    service.cluster.servers[1].kill().unwrap();
    for run in runs {
        assert_eq!(run.await.unwrap()["failed"], json!({}));
    }
    for tenant in (1..=8).map(|index| format!("t{index}")) {
        let output = run_sql(&service, &tenant, "SELECT n FROM runs").await;
        assert_eq!(output, "n\n30\n", "{tenant}");
    }
}

#[tokio::test]
async fn failed_file_leaves_nothing_and_a_repeat_continues() {
    let service = start_service(1, 3).await;
    write_file(
        &service,
        "2.sql",
        &format!("{INCREMENT};\nCREATE TABLE a (b)"),
    );
    run_sql(&service, "t2", "CREATE TABLE a (b)").await;

    let report = expect_failed_report(build_migrate(&service, &["--canary", "t2"])).await;
    let expected_error = "2.sql, line 2: SQLITE_ERROR: table a already exists";
    assert_eq!(report["failed"], json!({"t2": expected_error}));
    assert_eq!(report["migrated"], json!([]));
    assert_eq!(
        run_sql(&service, "t2", "SELECT n FROM runs").await,
        "n\n0\n"
    );

    let arguments = ["--tenant", "t*", "--jobs", "1", "--max-failures", "1"];
    let report = expect_failed_report(build_migrate(&service, &arguments)).await;
    assert_eq!(report["migrated"], json!(["t1"]));
    assert_eq!(report["pending"], json!({"t3": ["1_create.sql", "2.sql"]}));

    run_sql(&service, "t2", "DROP TABLE a").await;
    let report = expect_json(build_migrate(&service, &["--dry-run"])).await;
    assert_eq!(report["pending"]["t2"], json!(["2.sql"]));
    let report = expect_json(build_migrate(&service, &[])).await;
    assert_eq!(report["migrated"], json!([TENANT, "t2", "t3"]));
    assert_eq!(report["current_count"], 1);
}

#[tokio::test]
async fn changed_file_and_wrong_selection_are_refused() {
    let service = start_service(1, 0).await;
    expect_success(build_migrate(&service, &[])).await;
    expect_failure(build_migrate(&service, &["--tenant", "x*"]), "matches no").await;
    write_file(&service, "1_create.sql", "SELECT 1");
    write_file(&service, "2.sql", INCREMENT);
    let report = expect_failed_report(build_migrate(&service, &[])).await;
    let error = report["failed"][TENANT].as_str().unwrap();
    assert!(error.starts_with("1_create.sql differs"), "{error}");
    write_file(&service, "02_again.sql", INCREMENT);
    expect_failure(build_migrate(&service, &[]), "have the same number").await;
    assert_eq!(
        run_sql(&service, TENANT, "SELECT n FROM runs").await,
        "n\n0\n"
    );
}

#[tokio::test]
async fn file_waits_for_an_earlier_one_that_the_tenant_has_lost() {
    let service = start_service(1, 0).await;
    // The first run of this file leaves the state of a restore between two files.
    let sql = "DELETE FROM _pagefill_migrations WHERE version = 2 AND (SELECT n FROM runs) = 1";
    write_file(&service, "2.sql", INCREMENT);
    write_file(&service, "3.sql", sql);
    write_file(&service, "4.sql", "UPDATE runs SET n = n * 10");
    expect_success(build_migrate(&service, &[])).await;
    let output = run_sql(&service, TENANT, "SELECT n FROM runs").await;
    assert_eq!(output, "n\n20\n");
}

#[tokio::test]
async fn auto_vacuum_has_the_same_effect_as_on_a_file() {
    let service = start_service(1, 1).await;
    let sql = format!("PRAGMA auto_vacuum = FULL; {CREATION}");
    write_file(&service, "1_create.sql", &sql);
    expect_success(build_migrate(&service, &[])).await;
    // This tenant had tables already.
    let mode = run_sql(&service, TENANT, "PRAGMA auto_vacuum").await;
    assert_eq!(mode, "auto_vacuum\n0\n");
    let read_mode = async || run_sql(&service, "t1", "PRAGMA auto_vacuum").await;
    assert_eq!(read_mode().await, "auto_vacuum\n1\n");
    write_file(&service, "2.sql", "PRAGMA auto_vacuum = NONE; VACUUM");
    expect_success(build_migrate(&service, &["--tenant", "t1"])).await;
    assert_eq!(read_mode().await, "auto_vacuum\n0\n");
}

#[tokio::test]
async fn undo_section_is_refused_only_if_a_tenant_lacks_its_file() {
    let service = start_service(1, 1).await;
    write_file(
        &service,
        "1_create.sql",
        "SELECT 1;\n-- Round down\nSELECT 2",
    );
    let arguments = ["--tenant", "t1", "--no-undo-check", "1_create.sql"];
    expect_success(build_migrate(&service, &arguments)).await;
    write_file(&service, "2.sql", CREATION);
    expect_success(build_migrate(&service, &["--tenant", "t1"])).await;
    expect_failure(
        build_migrate(&service, &[]),
        "1_create.sql: line 2 starts a section",
    )
    .await;
}
