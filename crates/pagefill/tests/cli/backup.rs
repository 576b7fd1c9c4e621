//! `restore`, `fork` and `verify`.

use std::fs;

use crate::fixture::{
    Fixture, create_database, expect_failure, expect_json, expect_success, summarize_items,
};

async fn create_fixture() -> Fixture {
    let fixture = Fixture::new().await;
    drop(create_database(&fixture.get_path("source.db"), "", 100));
    expect_success(fixture.build_store_command("import", &["acme", "source.db"])).await;
    fixture
}

#[tokio::test]
async fn restore_refuses_an_existing_file_log_or_journal() {
    let fixture = create_fixture().await;
    for name in ["output.db", "output.db-wal", "output.db-journal"] {
        fs::write(fixture.get_path(name), "user data").unwrap();
        let command = fixture.build_store_command("restore", &["acme", "output.db"]);
        expect_failure(command, &format!("{name} already exists")).await;
        assert_eq!(
            fs::read_to_string(fixture.get_path(name)).unwrap(),
            "user data"
        );
        fs::remove_file(fixture.get_path(name)).unwrap();
    }
}

#[tokio::test]
async fn fork_is_verified_and_restored_like_its_source() {
    let fixture = create_fixture().await;
    expect_success(fixture.build_store_command("fork", &["acme", "copy", "--txid", "1"])).await;
    let report = expect_json(fixture.build_store_command("verify", &["copy", "--json"])).await;
    assert_eq!(
        report["page_count"],
        fs::metadata(fixture.get_path("source.db")).unwrap().len() / 4096
    );
    expect_success(
        fixture.build_store_command("restore", &["copy", "copy.db", "--timestamp", "0s ago"]),
    )
    .await;
    assert_eq!(summarize_items(&fixture.get_path("copy.db")), (100, 0, 0));
}

#[tokio::test]
async fn failures_name_their_cause_and_leave_no_file() {
    let fixture = create_fixture().await;
    for (subcommand, arguments, expected_message) in [
        ("import", &["acme", "source.db"][..], "acme already exists"),
        ("fork", &["acme", "acme"], "acme already exists"),
        ("verify", &["absent"], "absent does not exist"),
        ("restore", &["absent", "output.db"], "absent does not exist"),
        (
            "restore",
            &["acme", "output.db", "--txid", "9"],
            "no restore point at txid 9",
        ),
        (
            "restore",
            &["acme", "output.db", "--timestamp", "1d ago"],
            "no restore point",
        ),
        (
            "restore",
            &["acme", "output.db", "--timestamp", "2027-01-07 13:00"],
            "time zone",
        ),
        (
            "restore",
            &["acme", "output.db", "--txid", "1", "--timestamp", "1s ago"],
            "cannot be used with",
        ),
    ] {
        expect_failure(
            fixture.build_store_command(subcommand, arguments),
            expected_message,
        )
        .await;
    }
    assert_eq!(fs::read_dir(&fixture.directory).unwrap().count(), 1);
}
