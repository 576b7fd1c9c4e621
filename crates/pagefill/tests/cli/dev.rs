//! `dev` and `demo`.

use std::fs;
use std::path::Path;

use pagefill_testkit::{AdminClient, HranaClient, Process, Value, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value as Json;

use crate::fixture::{TIMEOUT, build_command, expect_failure, expect_success};

/// Starts `pagefill dev` and returns it with its description of the cluster.
async fn start_dev(directory: &Path, log_name: &str) -> (Process, Json) {
    let log_path = directory.join(log_name);
    let mut command = build_command(&["dev", "--servers", "2", "--json", "--dir"]);
    let process = Process::spawn(command.arg(directory), &log_path).unwrap();
    let read_description = || async { Ok(Some(serde_json::from_slice(&fs::read(&log_path)?)?)) };
    (
        process,
        wait_until("dev is ready", TIMEOUT, read_description)
            .await
            .unwrap(),
    )
}

async fn wait_until_children_exit(description: &Json) {
    for member in description["servers"]
        .as_array()
        .unwrap()
        .iter()
        .chain([&description["store"]])
    {
        // The command line of an exited process is empty until it is reaped, and absent afterwards.
        let path = format!("/proc/{}/cmdline", member["pid"]);
        let check_exit =
            || async { Ok(fs::read(&path).unwrap_or_default().is_empty().then_some(())) };
        wait_until(&format!("{member} exits"), TIMEOUT, check_exit)
            .await
            .unwrap();
    }
}

#[tokio::test]
async fn dev_outlives_a_server_keeps_its_data_and_leaves_no_process() {
    let directory = tempfile::tempdir().unwrap();
    let (dev, description) = start_dev(directory.path(), "first.log").await;
    let url = description["servers"][0]["url"].as_str().unwrap();
    AdminClient::new(url).create_tenant("acme").await.unwrap();
    let client = HranaClient::new(url, TIMEOUT);
    client
        .execute("acme", "CREATE TABLE items AS SELECT 1 AS id")
        .await
        .unwrap();

    let victim_pid = description["servers"][1]["pid"].as_i64().unwrap();
    kill_process(Pid::from_raw(victim_pid as i32).unwrap(), Signal::KILL).unwrap();
    let find_report = || async {
        Ok(fs::read_to_string(directory.path().join("first.log"))?.find("server-2 ended"))
    };
    wait_until("dev reports the exit", TIMEOUT, find_report)
        .await
        .unwrap();
    client
        .execute("acme", "INSERT INTO items VALUES (2)")
        .await
        .unwrap();
    dev.send_signal(Signal::INT).unwrap();
    assert!(dev.wait_for_exit(TIMEOUT).await.unwrap().success());
    wait_until_children_exit(&description).await;

    let (dev, description) = start_dev(directory.path(), "second.log").await;
    let client = HranaClient::new(description["servers"][1]["url"].as_str().unwrap(), TIMEOUT);
    assert_eq!(
        client
            .execute("acme", "SELECT sum(id) FROM items")
            .await
            .unwrap()
            .rows,
        [[Value::Integer(3)]]
    );
    dev.send_signal(Signal::KILL).unwrap();
    wait_until_children_exit(&description).await;
}

#[tokio::test]
async fn dev_reports_why_a_server_did_not_start() {
    let directory = tempfile::tempdir().unwrap();
    let command = build_command(&[
        "dev",
        "--dir",
        directory.path().to_str().unwrap(),
        "--",
        "--unknown-flag",
    ]);
    expect_failure(command, "unexpected argument '--unknown-flag'").await;
}

#[tokio::test]
async fn demo_passes_its_checks_and_removes_its_files() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = build_command(&["demo", "--tenants", "3", "--size", "2 MiB"]);
    command.env("TMPDIR", directory.path());
    let output = expect_success(command).await;
    assert!(
        output.contains("KILL TO FIRST ANSWER") && output.contains("Byte-identical"),
        "{output}"
    );
    let first_row = (output
        .lines()
        .skip_while(|line| !line.contains("NEW OWNER")))
    .find(|line| line.contains("shop-"));
    let owner = first_row.unwrap().split_whitespace().nth(1).unwrap();
    assert!(owner.parse::<u64>().is_err(), "no owner in: {output}");
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}
