//! Temporary files that read back as zeros, as they do after a failed writeback.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use pagefill_testkit::{HranaClient, Server, Value, build_http_client};
use serde_json::json;

use crate::fixture::{Fixture, TIMEOUT, build_admin_command, expect_success};

/// 20 MB, which is more than SQLite caches and than the sockets buffer.
const ROW_QUERY: &str =
    "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 2500)
                         SELECT i, printf('%.8000c', 'x') AS padding FROM n";

/// Zeroes the last `byte_count` bytes of each file in `directory` that the process has open.
/// Returns the number of those files that are not empty.
pub fn zero_open_files(process_id: u32, directory: &Path, byte_count: u64) -> usize {
    let entries = fs::read_dir(format!("/proc/{process_id}/fd")).unwrap();
    let links = (entries.map(|entry| entry.unwrap().path()))
        .filter(|link| fs::read_link(link).is_ok_and(|path| path.starts_with(directory)));
    let zero_file = |file: &File| {
        let length = file.metadata().unwrap().len();
        let zeros = vec![0; length.min(byte_count) as usize];
        file.write_all_at(&zeros, length - zeros.len() as u64)
            .unwrap();
        length > 0
    };
    let files = links.flat_map(|link| File::options().write(true).open(link));
    files.filter(zero_file).count()
}

struct TestServer {
    server: Server,
    client: HranaClient,
    fixture: Fixture,
}

impl TestServer {
    async fn start() -> Self {
        let fixture = Fixture::new().await;
        let mut server = Server::new(&fixture.location, fixture.directory.path(), "a", "a");
        fs::create_dir(fixture.get_path("temporary")).unwrap();
        (server.environment).push(("TMPDIR".into(), fixture.get_path("temporary").into()));
        server.start().await.unwrap();
        server.admin().create_tenant("acme").await.unwrap();
        Self {
            client: HranaClient::new(&server.url(), TIMEOUT),
            server,
            fixture,
        }
    }

    fn zero_temporary_files(&self, byte_count: u64) -> usize {
        let process_id = self.server.process().unwrap().id();
        zero_open_files(process_id, &self.fixture.get_path("temporary"), byte_count)
    }
}

#[tokio::test]
async fn statement_that_reads_a_zeroed_temporary_table_fails_and_commits_nothing() {
    let server = TestServer::start().await;
    let mut stream = server.client.open_stream("acme");
    let create = format!("CREATE TEMP TABLE staged AS {ROW_QUERY}");
    stream.execute(create.as_str()).await.unwrap();
    assert!(server.zero_temporary_files(8 << 20) > 0);
    let result = stream
        .execute("CREATE TABLE t AS SELECT * FROM staged")
        .await;
    let error = result.unwrap_err();
    assert_eq!(error.get_code().unwrap(), "SQLITE_IOERR");
    assert!(error.to_string().contains("lost or damaged"), "{error}");
    let result = server
        .client
        .execute("acme", "SELECT name FROM sqlite_schema")
        .await;
    assert!(result.unwrap().rows.is_empty());
}

#[tokio::test]
async fn statement_journal_of_the_tenant_is_in_memory_and_that_of_temporary_tables_is_verified() {
    let server = TestServer::start().await;
    let mut stream = server.client.open_stream("acme");
    let create = format!("CREATE TABLE t AS {ROW_QUERY}");
    let update = "UPDATE t SET padding = 'y'";
    for sql in [
        &create,
        "BEGIN",
        "DELETE FROM t WHERE i = 8",
        "SAVEPOINT a",
        update,
    ] {
        stream.execute(sql).await.unwrap();
    }
    assert_eq!(server.zero_temporary_files(u64::MAX), 0);
    stream.execute("ROLLBACK TO a").await.unwrap();
    stream.execute("COMMIT").await.unwrap();
    let result = stream
        .execute("SELECT count(*) FROM t WHERE padding != 'y'")
        .await;
    assert_eq!(result.unwrap().rows, [[Value::Integer(2499)]]);

    let create = "CREATE TEMP TABLE staged AS SELECT * FROM t";
    let update = "UPDATE staged SET padding = 'y'";
    for sql in ["BEGIN", create, "SAVEPOINT a", update] {
        stream.execute(sql).await.unwrap();
    }
    assert!(server.zero_temporary_files(1 << 20) > 0);
    let error = stream.execute("ROLLBACK TO a").await.unwrap_err();
    assert!(error.to_string().contains("lost or damaged"), "{error}");
    stream.execute("COMMIT").await.unwrap_err();
}

#[tokio::test]
async fn cursor_whose_file_is_zeroed_ends_in_an_error() {
    let server = TestServer::start().await;
    let sql = format!("SELECT i, hex(padding) FROM ({ROW_QUERY})");
    let body = json!({"batch": {"steps": [{"stmt": {"sql": sql}}]}});
    let url = format!("{}/t/acme/v3/cursor", server.server.url());
    let response = build_http_client(TIMEOUT)
        .post(&url)
        .json(&body)
        .send()
        .await;
    assert!(server.zero_temporary_files(1 << 20) > 0);
    assert!(response.unwrap().bytes().await.is_err());
}

#[tokio::test]
async fn restore_in_place_of_small_commits_needs_no_temporary_directory() {
    let server = TestServer::start().await;
    for sql in [
        "CREATE TABLE t (x)",
        "INSERT INTO t VALUES (1)",
        "DELETE FROM t",
    ] {
        server.client.execute("acme", sql).await.unwrap();
    }
    fs::remove_dir(server.fixture.get_path("temporary")).unwrap();
    for (txid, expected_row_count) in [("3", 1), ("4", 0)] {
        let arguments = ["restore-in-place", "acme", "--txid", txid];
        expect_success(build_admin_command(&server.server, &arguments)).await;
        let result = server.client.execute("acme", "SELECT x FROM t").await;
        assert_eq!(result.unwrap().rows.len(), expected_row_count);
    }
}
