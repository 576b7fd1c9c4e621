//! A store without latency and a scratch directory.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use pagefill_s3sim::{Config, Handle};
use pagefill_testkit::{Cluster, Server, StoreLocation, wait_until};
use rusqlite::Connection;
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(60);
const BINARY: &str = env!("CARGO_BIN_EXE_pagefill");

pub struct Fixture {
    pub store: Handle,
    pub location: StoreLocation,
    pub directory: TempDir,
}

impl Fixture {
    pub async fn new() -> Self {
        let store = pagefill_s3sim::start(Config::zero_latency()).await.unwrap();
        let location = StoreLocation {
            binary: BINARY.into(),
            endpoint: store.url().to_string(),
            bucket: "test".to_owned(),
        };
        Self {
            store,
            location,
            directory: TempDir::new().unwrap(),
        }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Builds a command that takes `--store`, to run in the scratch directory.
    pub fn build_store_command(&self, subcommand: &str, arguments: &[&str]) -> Command {
        let mut command = self.location.build_command(subcommand, "test");
        command.args(arguments).current_dir(&self.directory);
        command
    }

    /// Starts `server_count` servers with `--no-auth`, each in its own rack.
    pub async fn start_cluster(&self, server_count: usize, serve_arguments: &[&str]) -> Cluster {
        let arguments: Vec<_> = serve_arguments.iter().map(ToString::to_string).collect();
        let mut cluster = Cluster::new(&self.location, self.directory.path(), &arguments);
        let racks: Vec<_> = (0..server_count)
            .map(|index| format!("rack-{index}"))
            .collect();
        cluster.add_servers(&racks).await.unwrap();
        for server in &cluster.servers {
            let check_members = || async {
                let nodes = server.admin().list_nodes().await?;
                Ok(nodes.get(server_count - 1).map(drop))
            };
            wait_until("the server knows all others", TIMEOUT, check_members)
                .await
                .unwrap();
        }
        cluster
    }

    /// Imports `file` as `tenant` and returns the path of its restored copy.
    pub async fn round_trip(&self, tenant: &str, file: &str) -> PathBuf {
        let restored = format!("{tenant}.restored");
        expect_success(self.build_store_command("import", &[tenant, file])).await;
        expect_success(self.build_store_command("restore", &[tenant, &restored])).await;
        self.get_path(&restored)
    }
}

pub fn build_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(BINARY);
    command.args(arguments);
    command
}

/// The URL has a trailing slash and no scheme, which both must be accepted.
pub fn build_admin_command(server: &Server, arguments: &[&str]) -> Command {
    let mut command = build_command(arguments);
    command.env("PAGEFILL_URL", format!("{}/", server.address));
    command
}

async fn run_command(command: Command) -> (bool, String, String) {
    let output = tokio::process::Command::from(command)
        .kill_on_drop(true)
        .output()
        .await
        .unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    (output.status.success(), stdout, stderr)
}

/// Returns the standard output.
pub async fn expect_success(command: Command) -> String {
    let (is_success, stdout, stderr) = run_command(command).await;
    assert!(is_success, "{stdout}{stderr}");
    stdout
}

pub async fn expect_json(command: Command) -> serde_json::Value {
    serde_json::from_str(&expect_success(command).await).unwrap()
}

pub async fn expect_failure(command: Command, expected_message: &str) {
    let (is_success, stdout, stderr) = run_command(command).await;
    assert!(
        !is_success,
        "expected {expected_message:?}, but the command succeeded: {stdout}"
    );
    assert!(
        stderr.contains(expected_message),
        "expected {expected_message:?} in: {stderr}"
    );
}

/// Runs `pragmas` on a new database and fills its table `items` with `row_count` rows of 1 kB.
pub fn create_database(path: &Path, pragmas: &str, row_count: u32) -> Connection {
    let connection = Connection::open(path).unwrap();
    let sql = format!(
        "{pragmas};
         PRAGMA synchronous = OFF;
         CREATE TABLE items (id INTEGER PRIMARY KEY, value INTEGER, padding BLOB);
         WITH RECURSIVE ids(id) AS (VALUES (1) UNION ALL SELECT id + 1 FROM ids LIMIT {row_count})
         INSERT INTO items SELECT id, 0, randomblob(1000) FROM ids"
    );
    connection.execute_batch(&sql).unwrap();
    connection
}

/// Checks the file's integrity, and returns the row count and the range of `items.value`.
pub fn summarize_items(path: &Path) -> (u32, u32, u32) {
    let connection = Connection::open(path).unwrap();
    let verdict: String = connection
        .query_row("PRAGMA integrity_check", [], |row| row.get(0))
        .unwrap();
    assert_eq!(verdict, "ok");
    connection
        .query_row(
            "SELECT count(*), min(value), max(value) FROM items",
            [],
            |row| row.try_into(),
        )
        .unwrap()
}
