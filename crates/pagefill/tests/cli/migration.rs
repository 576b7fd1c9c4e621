//! `import` of Litestream replicas and of many databases, and `cutover`.

use std::fs;
use std::path::PathBuf;
use std::process::Stdio;

use pagefill_s3sim::{Fault, FaultKind};
use pagefill_storage::{Log, StorageError, TenantBucket};
use pagefill_store::{Priority, Store, StoreOptions};
use pagefill_testkit::{build_http_client, wait_until};
use rusqlite::{Connection, ErrorCode, MAIN_DB};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStderr, Command};

use crate::fixture::{
    Fixture, TIMEOUT, build_command, create_database, expect_failure, expect_json, expect_success,
    summarize_items,
};
use crate::replica_writer::ReplicaWriter;
use crate::temporary_files::zero_open_files;

const INCREMENT: &str = "UPDATE items SET value = value + 1";
const ACCEPT_MISSING: &str = "--accept-missing-commits";
const IMPORT: [&str; 3] = ["acme", "replica", ACCEPT_MISSING];
const DIRECT_IMPORT: [&str; 3] = ["acme", "source.db", "--cutover"];
/// It has the token that a follower of the fixture has printed last.
const TOKEN_FILE_NAME: &str = ".token";

struct FollowProcess {
    token_path: PathBuf,
    child: Child,
    stderr: Lines<BufReader<ChildStderr>>,
}

impl FollowProcess {
    /// Returns the process once it follows, and its output until then.
    async fn start(fixture: &Fixture) -> (Self, String) {
        let mut process = Self::spawn(fixture, &["acme", "replica", "--follow", "--log", "info"]);
        let output = process.wait_for_output("Following acme").await;
        (process, output)
    }

    fn spawn(fixture: &Fixture, arguments: &[&str]) -> Self {
        Self::spawn_command(
            fixture,
            fixture.build_store_command("import", arguments).into(),
        )
    }

    fn spawn_command(fixture: &Fixture, mut command: Command) -> Self {
        command.env("TMPDIR", fixture.directory.path());
        command.stdout(Stdio::null()).stderr(Stdio::piped());
        let mut child = command.kill_on_drop(true).spawn().unwrap();
        let stderr = BufReader::new(child.stderr.take().unwrap()).lines();
        let token_path = fixture.get_path(TOKEN_FILE_NAME);
        Self {
            token_path,
            child,
            stderr,
        }
    }

    async fn wait_for_output(&mut self, expected: &str) -> String {
        let mut output = String::new();
        while !output.contains(expected) {
            match tokio::time::timeout(TIMEOUT, self.stderr.next_line()).await {
                Ok(Ok(Some(line))) => output += &format!("{line}\n"),
                result => panic!("expected {expected:?}, got {result:?} after: {output}"),
            }
        }
        if let Some((_, rest)) = output.rsplit_once("--token ") {
            fs::write(&self.token_path, rest.split(' ').next().unwrap()).unwrap();
        }
        output
    }

    async fn wait_for_exit(mut self) -> bool {
        let status = tokio::time::timeout(TIMEOUT, self.child.wait()).await;
        status.unwrap().unwrap().success()
    }
}

/// It passes the token of the last follower, or else one of `0059abb1`, whose followers register none.
fn build_cutover(fixture: &Fixture, source_name: &str) -> std::process::Command {
    let token = fs::read_to_string(fixture.get_path(TOKEN_FILE_NAME))
        .unwrap_or_else(|_| "0000000000000000b28a".to_owned());
    let path = fixture.get_path(source_name);
    build_command(&["cutover", "--token", &token, path.to_str().unwrap()])
}

async fn run_cutover(fixture: &Fixture, source_name: &str, writer: &mut ReplicaWriter) {
    expect_success(build_cutover(fixture, source_name)).await;
    writer.commit("");
}

/// Its access key differs from that of the imports, so their faults do not apply.
fn build_undo(fixture: &Fixture, arguments: &[&str]) -> std::process::Command {
    let mut command = fixture.build_store_command("cutover", &["--undo", "source.db"]);
    command.args(arguments).env("AWS_ACCESS_KEY_ID", "undo");
    command
}

fn replace_replica(fixture: &Fixture, directory_name: &str) {
    let replica_path = fixture.get_path("replica");
    fs::rename(&replica_path, fixture.get_path("previous")).unwrap();
    fs::rename(fixture.get_path(directory_name), replica_path).unwrap();
}

async fn restore_tenant(fixture: &Fixture, tenant: &str) -> PathBuf {
    expect_success(fixture.build_store_command("restore", &[tenant, tenant])).await;
    fixture.get_path(tenant)
}

async fn expect_no_tenant(fixture: &Fixture) {
    let verify = fixture.build_store_command("verify", &["acme"]);
    expect_failure(verify, "tenant acme does not exist").await;
}

#[tokio::test]
async fn overlapping_levels_with_a_truncation_are_imported_byte_for_byte() {
    let fixture = Fixture::new().await;
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    writer.record_state("DELETE FROM items WHERE id > 100");
    writer.record_state(INCREMENT);
    writer.record_state("INSERT INTO items SELECT id + 100, value, padding FROM items");
    writer.write_file(9, 1, 2);
    writer.write_file(1, 2, 4);
    writer.commit("DELETE FROM items WHERE id > 150");
    let unconfirmed_import = fixture.build_store_command("import", &["acme", "replica/"]);
    expect_failure(unconfirmed_import, ACCEPT_MISSING).await;
    expect_success(fixture.build_store_command("import", &["acme", "replica/", ACCEPT_MISSING]))
        .await;
    let restored_path = restore_tenant(&fixture, "acme").await;
    assert!(fs::read(restored_path).unwrap() == writer.get_database());
}

#[tokio::test]
async fn damaged_replica_is_refused_and_creates_no_tenant() {
    let fixture = Fixture::new().await;
    let expect_refusal = async |message| {
        expect_failure(fixture.build_store_command("import", &IMPORT), message).await
    };
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    writer.record_state(INCREMENT);
    writer.commit(INCREMENT);
    expect_refusal("no file holds TXID 0000000000000002").await;

    let path = writer.write_file(0, 2, 2);
    let mut bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..bytes.len() / 2]).unwrap();
    expect_refusal("cannot apply ltx/0/0000000000000002").await;
    // A reserved byte of the header, which only the checksum covers.
    bytes[99] ^= 1;
    fs::write(&path, bytes).unwrap();
    expect_refusal("checksum mismatch").await;
    writer.write_file(0, 2, 2);

    writer.wal_end_offset = 2000;
    writer.write_file(9, 1, 2);
    writer.wal_end_offset = 1000;
    writer.write_file(0, 3, 3);
    expect_refusal("before the state of its snapshot").await;
    expect_no_tenant(&fixture).await;
}

#[tokio::test]
async fn replica_that_lacks_pages_is_refused_with_the_remedy() {
    let fixture = Fixture::new().await;
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    writer.lose_commit("CREATE TABLE lost (value); CREATE TABLE last (value)");
    writer.commit("INSERT INTO last VALUES (1); ALTER TABLE last RENAME TO renamed");
    let command = fixture.build_store_command("import", &IMPORT);
    expect_failure(command, "pagefill import TENANT FILE --cutover").await;
    expect_no_tenant(&fixture).await;
}

#[tokio::test]
async fn replica_with_two_lineages_is_refused() {
    let fixture = Fixture::new().await;
    let mut earlier = ReplicaWriter::new(&fixture, "earlier.db", "replica");
    earlier.record_state(INCREMENT);
    earlier.record_state(INCREMENT);
    earlier.write_file(9, 1, 3);
    let mut later = ReplicaWriter::new(&fixture, "later.db", "replica");
    // The later lineage is at first shorter than the earlier one, and then longer.
    for _ in 0..2 {
        later.commit(INCREMENT);
        expect_failure(
            fixture.build_store_command("import", &IMPORT),
            "mixes two lineages",
        )
        .await;
        later.commit(INCREMENT);
    }
    expect_no_tenant(&fixture).await;
}

#[tokio::test]
async fn killed_follower_resumes_without_the_snapshot_and_waits_at_a_gap() {
    let fixture = Fixture::new().await;
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    writer.commit(INCREMENT);
    for sql in [
        "DELETE FROM items WHERE id > 100",
        "DELETE FROM items WHERE id > 90",
    ] {
        let (mut follower, _) = FollowProcess::start(&fixture).await;
        follower.child.kill().await.unwrap();
        _ = fs::remove_file(writer.write_file(0, 1, 1));
        writer.commit(sql);
    }
    writer.commit("INSERT INTO items SELECT id + 90, value, padding FROM items");
    let (mut follower, output) = FollowProcess::start(&fixture).await;
    assert!(output.contains("resuming"), "{output}");
    let import_file = fixture.build_store_command("import", &["acme", "source.db"]);
    expect_failure(import_file, "is being imported from a replica").await;
    let txid = writer.record_state(INCREMENT);
    run_cutover(&fixture, "source.db", &mut writer).await;
    follower.wait_for_output("cannot follow the replica").await;
    expect_no_tenant(&fixture).await;
    writer.write_file(0, txid, txid);
    assert!(follower.wait_for_exit().await);

    let restored_path = restore_tenant(&fixture, "acme").await;
    assert_eq!(summarize_items(&restored_path), (180, 2, 2));
    let restored = Connection::open(restored_path).unwrap();
    restored.execute_batch(INCREMENT).unwrap();
}

#[tokio::test]
async fn replaced_replica_is_read_from_its_snapshot_and_a_second_follower_fences_the_first() {
    let fixture = Fixture::new().await;
    let mut earlier = ReplicaWriter::new(&fixture, "earlier.db", "replica");
    earlier.commit(INCREMENT);
    let (mut first, _) = FollowProcess::start(&fixture).await;
    let first_cutover = build_cutover(&fixture, "later.db");
    let (mut second, _) = FollowProcess::start(&fixture).await;
    second.child.kill().await.unwrap();

    let mut later = ReplicaWriter::new(&fixture, "later.db", "next");
    later.commit("UPDATE items SET value = 7");
    later.commit("DELETE FROM items WHERE id = 1");
    expect_success(first_cutover).await;
    later.commit("");
    replace_replica(&fixture, "next");
    later.directory = fixture.get_path("replica");
    first.wait_for_output("another writer has changed").await;
    assert!(!first.wait_for_exit().await);
    expect_no_tenant(&fixture).await;

    let (third, output) = FollowProcess::start(&fixture).await;
    assert!(output.contains("reading its snapshot"), "{output}");
    run_cutover(&fixture, "later.db", &mut later).await;
    assert!(third.wait_for_exit().await);
    assert_eq!(
        summarize_items(&restore_tenant(&fixture, "acme").await),
        (299, 7, 7)
    );
}

#[tokio::test]
async fn running_follower_does_not_continue_with_the_txids_of_another_lineage() {
    let fixture = Fixture::new().await;
    ReplicaWriter::new(&fixture, "earlier.db", "replica").commit(INCREMENT);
    let (follower, _) = FollowProcess::start(&fixture).await;
    let mut later = ReplicaWriter::new(&fixture, "later.db", "next");
    later.commit("UPDATE items SET value = 7");
    run_cutover(&fixture, "later.db", &mut later).await;
    replace_replica(&fixture, "next");
    assert!(follower.wait_for_exit().await);
    let restored_path = restore_tenant(&fixture, "acme").await;
    assert_eq!(summarize_items(&restored_path), (300, 7, 7));
}

#[tokio::test]
async fn follower_whose_mirror_is_zeroed_creates_no_tenant() {
    let fixture = Fixture::new().await;
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    let (mut follower, _) = FollowProcess::start(&fixture).await;
    let process_id = follower.child.id().unwrap();
    let is_import_directory = |entry: &fs::DirEntry| entry.path().join("mirror.db").exists();
    let mut entries = fs::read_dir(&fixture.directory).unwrap().flatten();
    let directory = entries.find(is_import_directory).unwrap().path();
    assert_eq!(zero_open_files(process_id, &directory, 8192), 1);
    writer.commit(INCREMENT);
    follower.wait_for_output("lost or damaged").await;
    assert!(!follower.wait_for_exit().await);
    expect_no_tenant(&fixture).await;
}

#[tokio::test]
async fn commit_that_the_replica_lacks_fails_the_cutover_and_is_taken_from_the_file() {
    let fixture = Fixture::new().await;
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    let (mut follower, _) = FollowProcess::start(&fixture).await;
    writer.lose_commit("UPDATE items SET value = 9 WHERE id = 200");
    run_cutover(&fixture, "source.db", &mut writer).await;
    follower
        .wait_for_output("Litestream has lost commits")
        .await;
    assert!(!follower.wait_for_exit().await);
    expect_no_tenant(&fixture).await;

    let arguments = ["acme", "source.db", "--cutover", "--json"];
    let report = expect_json(fixture.build_store_command("import", &arguments)).await;
    assert_eq!(report["layer_count"], 3, "the follower's snapshot is kept");
    assert_eq!(
        summarize_items(&restore_tenant(&fixture, "acme").await),
        (300, 0, 9)
    );
}

#[tokio::test]
async fn file_is_cut_over_with_every_commit_of_a_writer_that_checkpoints() {
    let fixture = Fixture::new().await;
    let setup =
        "PRAGMA auto_vacuum = FULL; PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 50";
    let source = create_database(&fixture.get_path("source.db"), setup, 3000);
    let writer = tokio::task::spawn_blocking(move || {
        let mut commit_count = 0;
        // Each commit touches other pages, and every second one shrinks the file.
        let format_write = |index: u32| {
            format!(
                "UPDATE items SET value = value + 1, padding = randomblob({}) WHERE id = {}",
                [20000, 1000][index as usize % 2],
                index / 2 * 7 % 3000 + 1
            )
        };
        let deadline = std::time::Instant::now() + TIMEOUT;
        while source.execute_batch(&format_write(commit_count)).is_ok() {
            assert!(
                std::time::Instant::now() < deadline,
                "the source was not fenced"
            );
            commit_count += 1;
            std::thread::sleep(std::time::Duration::from_millis(2));
        }
        commit_count
    });
    expect_success(fixture.build_store_command("import", &["acme", "source.db", "--cutover"]))
        .await;
    let commit_count = writer.await.unwrap();
    let restored_path = restore_tenant(&fixture, "acme").await;
    assert_eq!(summarize_items(&restored_path).0, 3000);
    let restored = Connection::open(restored_path).unwrap();
    let sum = restored.query_row("SELECT sum(value) FROM items", [], |row| row.get(0));
    assert_eq!(sum, Ok(commit_count));
    restored.execute_batch(INCREMENT).unwrap();
}

#[tokio::test]
async fn cutover_refuses_writes_until_it_is_undone() {
    let fixture = Fixture::new().await;
    let source = create_database(&fixture.get_path("source.db"), "", 10);
    let path = fixture.get_path("source.db").display().to_string();
    expect_failure(build_cutover(&fixture, "source.db"), "needs WAL").await;
    source.execute_batch("PRAGMA journal_mode = WAL").unwrap();
    expect_failure(build_cutover(&fixture, "source.db"), "never replicated").await;
    let schema = r#"CREATE TABLE _litestream_seq (id); CREATE TABLE "a ""b" (id);
        CREATE VIRTUAL TABLE search USING fts5 (body);
        CREATE VIRTUAL TABLE places USING rtree (id, low, high);
        CREATE TABLE latin1 (id);
        PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET name = 'caf' || x'e9', tbl_name = 'caf' || x'e9',
            sql = 'CREATE TABLE caf' || x'e9' || ' (id)' WHERE name = 'latin1';
        PRAGMA writable_schema = RESET"#;
    source.execute_batch(schema).unwrap();
    let writes = [
        INCREMENT,
        "DELETE FROM items",
        r#"INSERT INTO "a ""b" VALUES (1)"#,
        "INSERT INTO search VALUES ('text')",
        "INSERT OR IGNORE INTO places VALUES (1, 2, 3)",
        "INSERT INTO _litestream_lock VALUES (1)",
        "CREATE TABLE later (id)",
        "PRAGMA user_version = 1",
        "VACUUM",
    ];
    (source.execute_batch("CREATE TABLE _litestream_lock (id)")).unwrap();
    for _ in 0..2 {
        expect_success(build_cutover(&fixture, "source.db")).await;
    }
    // The first connection is older than the cutover. Closing it checkpoints the WAL.
    let mut older_connection = Some(source);
    for _ in 0..2 {
        let connection =
            (older_connection.take()).unwrap_or_else(|| Connection::open(&path).unwrap());
        (connection.set_db_config(rusqlite::config::DbConfig::SQLITE_DBCONFIG_DEFENSIVE, true))
            .unwrap();
        for sql in writes {
            let error = connection.execute_batch(sql).expect_err(sql);
            assert_eq!(
                error.sqlite_error_code(),
                Some(ErrorCode::ReadOnly),
                "{sql}"
            );
        }
        assert!(connection.is_readonly(MAIN_DB).unwrap());
        assert_eq!(summarize_items(path.as_ref()), (10, 0, 0));
        // Litestream takes its read lock by this query.
        (connection.query_row("SELECT count(1) FROM _litestream_seq", [], |_| Ok(()))).unwrap();
    }
    expect_failure(
        fixture.build_store_command("import", &["acme", &path]),
        "--undo",
    )
    .await;
    let undo_without_store = build_command(&["cutover", "--undo", &path]);
    expect_failure(undo_without_store, "pass the import's --store").await;
    expect_failure(build_undo(&fixture, &[]), "has not used s3://test").await;
    (fixture.store).set_faults(vec![Fault::new(FaultKind::AccessDenied)]);
    expect_failure(build_undo(&fixture, &[]), "may yet create a tenant").await;
    assert!(
        Connection::open(&path)
            .unwrap()
            .execute_batch(INCREMENT)
            .is_err()
    );
    expect_success(build_undo(&fixture, &["--force"])).await;
    let source = Connection::open(&path).unwrap();
    for sql in writes
        .into_iter()
        .chain(["INSERT INTO _litestream_seq VALUES (1)"])
    {
        source.execute_batch(sql).expect(sql);
    }
}

#[tokio::test]
async fn cutover_gets_the_lock_from_a_writer_that_never_pauses() {
    let fixture = Fixture::new().await;
    let source = create_database(
        &fixture.get_path("source.db"),
        "PRAGMA journal_mode = WAL",
        1,
    );
    let writer = tokio::task::spawn_blocking(move || {
        let deadline = std::time::Instant::now() + TIMEOUT;
        let mut commit_count = 0;
        source.busy_timeout(TIMEOUT).unwrap();
        source.execute_batch("BEGIN IMMEDIATE").unwrap();
        while std::time::Instant::now() < deadline {
            source.execute_batch(INCREMENT).unwrap();
            std::thread::sleep(std::time::Duration::from_millis(50));
            source.execute_batch("COMMIT").unwrap();
            commit_count += 1;
            // Far shorter than the sleeps of SQLite's busy handler.
            std::thread::sleep(std::time::Duration::from_micros(20));
            if source.execute_batch("BEGIN IMMEDIATE").is_err() {
                break;
            }
        }
        commit_count
    });
    expect_success(fixture.build_store_command("import", &DIRECT_IMPORT)).await;
    let commit_count = writer.await.unwrap();
    let restored_path = restore_tenant(&fixture, "acme").await;
    assert_eq!(
        summarize_items(&restored_path),
        (1, commit_count, commit_count)
    );
}

#[tokio::test]
async fn restarted_follower_ignores_a_cutover_that_was_undone_without_a_record() {
    for is_replica_late in [false, true] {
        let fixture = Fixture::new().await;
        let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
        let (mut follower, _) = FollowProcess::start(&fixture).await;
        follower.child.kill().await.unwrap();
        expect_success(build_cutover(&fixture, "source.db")).await;
        let fence_txid = writer.record_state("");
        expect_success(build_undo(&fixture, &[])).await;
        // A forced undo of `0059abb1` leaves no record.
        let store = connect_bucket(&fixture).store;
        let records = store.list("cutovers", Priority::Commit).await.unwrap();
        let keys = Vec::from_iter(records.into_iter().map(|record| record.key));
        store.delete(&keys, Priority::Commit).await.unwrap();
        let undo_txid = writer.record_state(INCREMENT);
        if !is_replica_late {
            writer.write_file(0, fence_txid, fence_txid);
        }
        let (mut follower, output) = FollowProcess::start(&fixture).await;
        if is_replica_late {
            writer.write_file(0, fence_txid, fence_txid);
            follower.wait_for_output("ignoring a cutover").await;
        } else {
            assert!(output.contains("ignoring a cutover"), "{output}");
        }
        expect_no_tenant(&fixture).await;
        writer.write_file(0, undo_txid, undo_txid);
        run_cutover(&fixture, "source.db", &mut writer).await;
        assert!(follower.wait_for_exit().await);
        let restored_path = restore_tenant(&fixture, "acme").await;
        assert_eq!(summarize_items(&restored_path), (300, 1, 1));
    }
}

#[tokio::test]
async fn cutover_with_an_outdated_token_is_finished_by_the_command_in_the_warning() {
    let fixture = Fixture::new().await;
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    let (mut follower, _) = FollowProcess::start(&fixture).await;
    follower.child.kill().await.unwrap();
    let outdated_cutover = build_cutover(&fixture, "source.db");
    let (mut follower, _) = FollowProcess::start(&fixture).await;
    fs::remove_file(&follower.token_path).unwrap();
    expect_success(outdated_cutover).await;
    writer.commit("");
    follower
        .wait_for_output("finish with `pagefill cutover --token")
        .await;
    expect_no_tenant(&fixture).await;
    run_cutover(&fixture, "source.db", &mut writer).await;
    assert!(follower.wait_for_exit().await);
    assert_eq!(
        count_fence_objects(&restore_tenant(&fixture, "acme").await),
        0
    );
}

#[tokio::test]
async fn cutover_without_a_valid_token_leaves_the_source_writable() {
    let fixture = Fixture::new().await;
    ReplicaWriter::new(&fixture, "source.db", "replica");
    for (arguments, expected_message) in [
        (&["source.db"][..], "--token <TOKEN>"),
        (
            &["source.db", "--token", "0123456789abcdef0000"],
            "20 hex digits",
        ),
    ] {
        expect_failure(
            fixture.build_store_command("cutover", arguments),
            expected_message,
        )
        .await;
        assert!(accepts_writes(&fixture, "source.db"));
    }
}

#[tokio::test]
async fn imports_reject_each_undone_cutover_although_it_has_the_token() {
    let fixture = Fixture::new().await;
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    let (mut follower, _) = FollowProcess::start(&fixture).await;
    let mut fence_txids = Vec::new();
    for _ in 0..2 {
        expect_success(build_cutover(&fixture, "source.db")).await;
        fence_txids.push(writer.record_state(""));
    }
    expect_success(build_undo(&fixture, &[])).await;
    let undo_txid = writer.record_state(INCREMENT);

    for txid in fence_txids {
        writer.write_file(0, txid, txid);
        (follower.wait_for_output("ignoring a cutover that has been undone")).await;
    }
    let import_as_other =
        fixture.build_store_command("import", &["other", "replica", ACCEPT_MISSING]);
    expect_failure(import_as_other, "ends in a cutover that has been undone").await;
    writer.write_file(0, undo_txid, undo_txid);
    run_cutover(&fixture, "source.db", &mut writer).await;
    assert!(follower.wait_for_exit().await);
    let restored_path = restore_tenant(&fixture, "acme").await;
    assert_eq!(summarize_items(&restored_path), (300, 1, 1));
    expect_failure(build_undo(&fixture, &[]), "has created tenant acme").await;
    assert!(!accepts_writes(&fixture, "source.db"));
}

#[tokio::test]
async fn import_does_not_resume_from_another_replica_with_the_same_headers() {
    let fixture = Fixture::new().await;
    let mut other = ReplicaWriter::new(&fixture, "other.db", "replica");
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "intended");
    for (writer, value) in [(&mut other, 1), (&mut writer, 2)] {
        let txid = writer.record_state(&format!("UPDATE items SET value = {value}"));
        writer.set_timestamps(1000);
        writer.write_file(0, 1, 1);
        writer.write_file(0, txid, txid);
    }
    let (mut follower, _) = FollowProcess::start(&fixture).await;
    follower.child.kill().await.unwrap();
    let arguments = ["acme", "intended", ACCEPT_MISSING];
    expect_success(fixture.build_store_command("import", &arguments)).await;
    let restored_path = restore_tenant(&fixture, "acme").await;
    assert_eq!(summarize_items(&restored_path), (300, 2, 2));
}

/// Stalls an import's PUT requests to keys with `key_part`. The result waits for the first.
fn stall_puts(fixture: &Fixture, key_part: &str) -> impl Future<Output = ()> {
    let fault = (Fault::new(FaultKind::Stall).with_method("PUT")).with_client("test");
    (fixture.store).set_faults(vec![fault.with_key_contains(key_part).with_count(u64::MAX)]);
    let check_count = move || async move {
        Ok((fixture.store.get_faults()[0].count < Some(u64::MAX)).then_some(()))
    };
    async move { (wait_until("a request stalls", TIMEOUT, check_count).await).unwrap() }
}

fn connect_bucket(fixture: &Fixture) -> TenantBucket {
    let options = StoreOptions::for_stand_in("s3://test", &fixture.location.endpoint);
    let store = Store::connect(&options, Default::default()).unwrap();
    TenantBucket::new(&store, &"acme".parse().unwrap())
}

async fn wait_for_announcement(fixture: &Fixture) {
    let bucket = connect_bucket(fixture);
    let check_txid = || async {
        let manifest = bucket.read_existing_manifest(Priority::Commit).await?;
        Ok((manifest.state.txid.get() == 2).then_some(()))
    };
    (wait_until("the activation is announced", TIMEOUT, check_txid).await).unwrap();
}

async fn wait_for_checkpoint(fixture: &Fixture) {
    let bucket = connect_bucket(fixture);
    let key = bucket.format_key("import");
    let read_checkpoint = || async { Ok(bucket.store.get(&key, Priority::Commit).await?) };
    (wait_until("the import has a checkpoint", TIMEOUT, read_checkpoint).await).unwrap();
}

#[tokio::test]
async fn index_that_becomes_stale_after_the_check_is_rebuilt() {
    let schema = "CREATE TABLE prices (amount, label AS (amount + 100) UNIQUE);
        CREATE INDEX computed ON items (id + 100);
        CREATE TABLE names (name PRIMARY KEY COLLATE rtrim) WITHOUT ROWID";
    // The expressions and the collation then have other results, as they can in the servers' SQLite.
    let late_change = "INSERT INTO prices VALUES (1), (2); INSERT INTO names VALUES ('a'), ('B');
        PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(replace(sql, '100', '200'), 'rtrim', 'nocase')";
    for is_direct in [false, true] {
        let fixture = Fixture::new().await;
        let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
        writer.commit(schema);
        let import = if is_direct {
            let source = Connection::open(fixture.get_path("source.db")).unwrap();
            // The import waits for this lock after its check and its checkpoint.
            source.execute_batch("BEGIN IMMEDIATE").unwrap();
            let import = FollowProcess::spawn(&fixture, &DIRECT_IMPORT);
            wait_for_checkpoint(&fixture).await;
            (source.execute_batch(&format!("{late_change}; COMMIT"))).unwrap();
            import
        } else {
            let (follower, _) = FollowProcess::start(&fixture).await;
            writer.commit(late_change);
            run_cutover(&fixture, "source.db", &mut writer).await;
            follower
        };
        assert!(import.wait_for_exit().await);
        let restored_path = restore_tenant(&fixture, "acme").await;
        assert_eq!(summarize_items(&restored_path), (300, 0, 0));
    }
}

#[tokio::test]
async fn undo_cancels_the_activation_of_a_killed_import() {
    let fixture = Fixture::new().await;
    let path = fixture.get_path("source.db");
    let source = create_database(&path, "PRAGMA journal_mode = WAL", 10);
    // The import waits for this lock after its checkpoint.
    source.execute_batch("BEGIN IMMEDIATE").unwrap();
    let mut import = FollowProcess::spawn(&fixture, &DIRECT_IMPORT);
    wait_for_checkpoint(&fixture).await;
    let stall = stall_puts(&fixture, "/boot");
    source.execute_batch("COMMIT").unwrap();
    stall.await;
    wait_for_announcement(&fixture).await;
    stall_puts(&fixture, "/manifest").await;
    import.child.kill().await.unwrap();

    let mut undo = build_command(&["cutover", "--undo", path.to_str().unwrap()]);
    undo.env_clear();
    expect_failure(undo, "may yet create tenant acme").await;
    let mut undo = build_command(&["cutover", "--undo", path.to_str().unwrap()]);
    undo.envs([
        ("AWS_ACCESS_KEY_ID", "undo"),
        ("AWS_SECRET_ACCESS_KEY", "test"),
    ]);
    expect_success(undo).await;
    Connection::open(&path)
        .unwrap()
        .execute_batch(INCREMENT)
        .unwrap();
    fixture.store.set_faults(Vec::new());
    expect_success(fixture.build_store_command("import", &DIRECT_IMPORT)).await;
    let restored_path = restore_tenant(&fixture, "acme").await;
    assert_eq!(summarize_items(&restored_path), (10, 1, 1));

    // After a forced undo, `--all` does not take the tenant for done.
    expect_failure(
        build_undo(&fixture, &["--force"]),
        "has created tenant acme",
    )
    .await;
    (fixture.store).set_faults(vec![Fault::new(FaultKind::AccessDenied)]);
    expect_success(build_undo(&fixture, &["--force"])).await;
    fixture.store.set_faults(Vec::new());
    fs::create_dir(fixture.get_path("all")).unwrap();
    std::os::unix::fs::symlink(&path, fixture.get_path("all/acme.db")).unwrap();
    let import_all = fixture.build_store_command("import", &["--all", "all", "--cutover"]);
    expect_failure(import_all, "has not been cut over").await;
}

#[tokio::test]
async fn follower_settles_or_reports_an_activation_with_an_unknown_outcome() {
    let fixture = Fixture::new().await;
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    let mut follower = stall_activation(&fixture, &mut writer).await;
    let process_id = rustix::process::Pid::from_raw(follower.child.id().unwrap() as i32).unwrap();
    rustix::process::kill_process(process_id, rustix::process::Signal::INT).unwrap();
    follower.wait_for_output("tenant acme may yet appear").await;
    assert!(!follower.wait_for_exit().await);

    let fixture = Fixture::new().await;
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    let mut follower = stall_last_upload(&fixture, &mut writer).await;
    let fault = Fault::new(FaultKind::AccessDenied).with_method("PUT");
    (fixture.store).set_faults(vec![fault.with_key_contains("/manifest").with_count(1)]);
    follower.wait_for_output("will not appear").await;
    assert!(!follower.wait_for_exit().await);
    expect_no_tenant(&fixture).await;
}

/// Runs a follower and a cutover, and returns once the write before the activation stalls.
async fn stall_last_upload(fixture: &Fixture, writer: &mut ReplicaWriter) -> FollowProcess {
    let (follower, _) = FollowProcess::start(fixture).await;
    let stall = stall_puts(fixture, "/boot");
    run_cutover(fixture, "source.db", writer).await;
    stall.await;
    wait_for_announcement(fixture).await;
    follower
}

async fn stall_activation(fixture: &Fixture, writer: &mut ReplicaWriter) -> FollowProcess {
    let follower = stall_last_upload(fixture, writer).await;
    stall_puts(fixture, "/manifest").await;
    follower
}

#[tokio::test]
async fn undo_cancels_the_activation_of_a_follower() {
    let fixture = Fixture::new().await;
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    // It stays alive, so that its exit shows that the store has answered the activation.
    let follower = stall_activation(&fixture, &mut writer).await;
    expect_success(build_undo(&fixture, &[])).await;
    fixture.store.set_faults(Vec::new());
    assert!(!follower.wait_for_exit().await);
    expect_no_tenant(&fixture).await;
}

#[tokio::test]
async fn second_follower_cancels_the_activation_of_a_killed_one() {
    let fixture = Fixture::new().await;
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    let mut first = stall_activation(&fixture, &mut writer).await;
    first.child.kill().await.unwrap();
    let bucket = connect_bucket(&fixture);
    let read_nonce = async || {
        let manifest = bucket.read_existing_manifest(Priority::Commit).await;
        manifest.unwrap().state.epoch_nonce
    };
    let first_nonce = read_nonce().await;
    // Another access key avoids the stall, so this import precedes the activation.
    let mut command = fixture.build_store_command("import", &["acme", "replica", "--follow"]);
    command.env("AWS_ACCESS_KEY_ID", "second");
    let mut second = FollowProcess::spawn_command(&fixture, command.into());
    second.wait_for_output("Following acme").await;
    // The read in `expect_no_tenant` would cancel the activation too.
    assert_ne!(read_nonce().await, first_nonce);
    fixture.store.set_faults(Vec::new());
    expect_no_tenant(&fixture).await;
    expect_success(build_undo(&fixture, &[])).await;
    writer.commit(INCREMENT);
    run_cutover(&fixture, "source.db", &mut writer).await;
    assert!(second.wait_for_exit().await);
    let restored_path = restore_tenant(&fixture, "acme").await;
    assert_eq!(summarize_items(&restored_path), (300, 1, 1));
}

#[tokio::test]
async fn undo_of_a_follower_needs_its_store_even_if_forced() {
    let (fixture, other) = (Fixture::new().await, Fixture::new().await);
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    let path = fixture.get_path("source.db").display().to_string();
    expect_success(other.build_store_command("import", &["acme", &path])).await;
    let (mut follower, _) = FollowProcess::start(&fixture).await;
    follower.child.kill().await.unwrap();
    run_cutover(&fixture, "source.db", &mut writer).await;
    let forced_undo = ["--undo", "--force", &path];
    expect_failure(
        other.build_store_command("cutover", &forced_undo),
        "has not used",
    )
    .await;
    (fixture.store).set_faults(vec![Fault::new(FaultKind::AccessDenied)]);
    expect_failure(build_undo(&fixture, &["--force"]), "may yet create").await;
    assert!(!accepts_writes(&fixture, "source.db"));

    // The documented way back if that store is lost.
    let replica = fixture.get_path("replica").display().to_string();
    let mut follower = FollowProcess::spawn(&other, &["next", &replica, "--follow"]);
    follower.wait_for_output("Following next").await;
    follower.child.kill().await.unwrap();
    expect_success(build_cutover(&other, &path)).await;
    expect_failure(
        other.build_store_command("cutover", &["--undo", &path]),
        "another store",
    )
    .await;
    expect_success(other.build_store_command("cutover", &forced_undo)).await;
    assert!(accepts_writes(&fixture, "source.db"));
}

#[tokio::test]
async fn undo_with_a_copy_of_the_followers_store_needs_force() {
    let mut fixture = Fixture::new().await;
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    expect_success(fixture.build_store_command("import", &["other", "replica", ACCEPT_MISSING]))
        .await;
    let (follower, _) = FollowProcess::start(&fixture).await;
    expect_success(build_copy(&fixture)).await;
    run_cutover(&fixture, "source.db", &mut writer).await;
    assert!(follower.wait_for_exit().await);
    fixture.location.bucket = "copy".to_owned();
    let _cluster = fixture.start_cluster(1, &["--wal-size", "8MiB"]).await;
    expect_failure(build_undo(&fixture, &[]), "began as a copy").await;
    assert!(!accepts_writes(&fixture, "source.db"));
    expect_success(build_undo(&fixture, &["--force"])).await;
    assert!(accepts_writes(&fixture, "source.db"));
}

#[tokio::test]
async fn plain_import_creates_no_tenant_after_a_commit_during_its_upload() {
    for (journal_mode, flags) in [
        ("WAL", &[][..]),
        ("WAL", &["--copy"]),
        ("DELETE", &["--copy"]),
    ] {
        let fixture = Fixture::new().await;
        let (path, setup) = (
            fixture.get_path("source.db"),
            format!("PRAGMA journal_mode = {journal_mode}"),
        );
        drop(create_database(&path, &setup, 10));
        let stall = stall_puts(&fixture, "/layers/");
        let mut import = FollowProcess::spawn(&fixture, &[&["acme", "source.db"], flags].concat());
        stall.await;
        assert!(accepts_writes(&fixture, "source.db"));
        fixture.store.set_faults(Vec::new());
        import
            .wait_for_output("has changed during the import")
            .await;
        assert!(!import.wait_for_exit().await);
        expect_no_tenant(&fixture).await;
    }
}

#[tokio::test]
async fn import_of_all_sources_skips_only_the_tenants_of_their_cutovers() {
    for (source, method) in [("replica", "--follow"), ("source.db", "--cutover")] {
        let fixture = Fixture::new().await;
        let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
        let rehearsal = ["rehearsed", "replica", ACCEPT_MISSING];
        expect_success(fixture.build_store_command("import", &rehearsal)).await;
        let (follower, _) = FollowProcess::start(&fixture).await;
        run_cutover(&fixture, "source.db", &mut writer).await;
        assert!(follower.wait_for_exit().await);
        fs::create_dir(fixture.get_path("all")).unwrap();
        let add_source =
            |name| std::os::unix::fs::symlink(fixture.get_path(source), fixture.get_path(name));
        let build_import =
            || fixture.build_store_command("import", &["--all", "all", method, "--json"]);
        add_source("all/acme").unwrap();
        assert_eq!(
            expect_json(build_import()).await["skipped_tenants"],
            json!(["acme"])
        );
        add_source("all/rehearsed").unwrap();
        expect_failure(
            build_import(),
            "tenant rehearsed: it already exists, and was not",
        )
        .await;
    }
}

fn accepts_writes(fixture: &Fixture, file_name: &str) -> bool {
    let connection = Connection::open(fixture.get_path(file_name)).unwrap();
    connection.execute_batch(INCREMENT).is_ok()
}

#[tokio::test]
async fn undo_of_several_files_removes_each_fence_whose_import_it_has_cancelled() {
    let fixture = Fixture::new().await;
    for (tenant, name) in [("acme", "source.db"), ("b", "b.db"), ("c", "c.db")] {
        let replica_name = format!("{tenant}-replica");
        let mut writer = ReplicaWriter::new(&fixture, name, &replica_name);
        run_cutover(&fixture, name, &mut writer).await;
        if tenant != "b" {
            expect_success(
                fixture.build_store_command("import", &[tenant, &replica_name, ACCEPT_MISSING]),
            )
            .await;
        }
    }
    let mut undo = Command::from(build_undo(&fixture, &["b.db", "c.db"]));
    let output = undo.output().await.unwrap();
    assert_eq!(output.status.code(), Some(1));
    let is_writable = ["source.db", "b.db", "c.db"].map(|name| accepts_writes(&fixture, name));
    assert_eq!(is_writable, [false, true, false]);
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    assert!(stdout.contains("b.db accepts writes now"), "{stdout}");
    for expected in ["created tenant acme", "created tenant c", "2 of 3"] {
        assert!(stderr.contains(expected), "{stderr}");
    }
}

#[tokio::test]
async fn missing_file_does_not_prevent_the_undo_of_others() {
    let fixture = Fixture::new().await;
    for name in ["source.db", "last.db"] {
        let mut writer = ReplicaWriter::new(&fixture, name, &format!("{name}-replica"));
        run_cutover(&fixture, name, &mut writer).await;
    }
    let undo = build_undo(&fixture, &["missing.db", "last.db", "--force"]);
    expect_failure(undo, "cannot use missing.db").await;
    assert!(accepts_writes(&fixture, "source.db") && accepts_writes(&fixture, "last.db"));
    assert!(!fixture.get_path("missing.db").exists());
}

#[tokio::test]
async fn undo_refuses_the_fence_of_an_earlier_release_without_force() {
    // The fence of 2c31e40, which names neither its store nor its tenant.
    let earlier_fence = "CREATE TRIGGER _pagefill_cutover_0_update BEFORE update ON items
        BEGIN SELECT RAISE(ABORT, 'this database has moved to pagefill'); END;
        CREATE TABLE _pagefill_cutover AS SELECT '----------------' AS checksum";
    for later_cutover_count in [0, 2] {
        let fixture = Fixture::new().await;
        let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
        expect_success(fixture.build_store_command("import", &IMPORT)).await;
        writer.commit(earlier_fence);
        for _ in 0..later_cutover_count {
            run_cutover(&fixture, "source.db", &mut writer).await;
        }
        expect_failure(build_undo(&fixture, &[]), "an earlier release").await;
        assert!(!accepts_writes(&fixture, "source.db"));
        if later_cutover_count > 0 {
            let arguments = ["other", "source.db", "--cutover"];
            expect_success(fixture.build_store_command("import", &arguments)).await;
            let restored_path = restore_tenant(&fixture, "other").await;
            assert_eq!(count_fence_objects(&restored_path), 0);
            let cluster = fixture.start_cluster(1, &["--wal-size", "8MiB"]).await;
            (cluster.servers[0].admin().delete_tenant("other").await).unwrap();
        }
        expect_success(build_undo(&fixture, &["--force"])).await;
        assert!(accepts_writes(&fixture, "source.db"));
        assert_eq!(count_fence_objects(&fixture.get_path("source.db")), 0);
    }
}

fn count_fence_objects(path: &std::path::Path) -> u32 {
    let sql = "SELECT count(*) FROM sqlite_schema WHERE name GLOB '_pagefill*'";
    let connection = Connection::open(path).unwrap();
    connection.query_row(sql, [], |row| row.get(0)).unwrap()
}

#[tokio::test]
async fn undo_refuses_while_the_tenant_of_a_direct_import_exists() {
    for follows_cutover in [true, false] {
        let fixture = Fixture::new().await;
        let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
        if follows_cutover {
            run_cutover(&fixture, "source.db", &mut writer).await;
        }
        expect_success(fixture.build_store_command("import", &DIRECT_IMPORT)).await;
        expect_failure(build_undo(&fixture, &[]), "has created tenant acme").await;
        assert!(!accepts_writes(&fixture, "source.db"));
    }
}

#[tokio::test]
async fn plain_import_of_a_fenced_file_names_the_remedy() {
    let fixture = Fixture::new().await;
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    let expect_refusal = async |arguments: &[&str]| {
        let import = fixture.build_store_command("import", arguments);
        expect_failure(import, "import it with --cutover").await
    };
    // This connection keeps the fence in the WAL.
    let source = Connection::open(fixture.get_path("source.db")).unwrap();
    source.execute_batch(INCREMENT).unwrap();
    run_cutover(&fixture, "source.db", &mut writer).await;
    expect_refusal(&["acme", "source.db"]).await;
    drop(source);
    expect_refusal(&["acme", "source.db", "--copy"]).await;
}

#[tokio::test]
async fn read_fences_the_activation_of_a_follower_that_is_not_registered() {
    let fixture = Fixture::new().await;
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    let _follower = stall_activation(&fixture, &mut writer).await;
    let bucket = connect_bucket(&fixture);
    // The deletion of an earlier tenant of this name can arrive this late.
    let keys = ["tenants/acme".to_owned()];
    bucket.store.delete(&keys, Priority::Commit).await.unwrap();
    let read_revision = async || {
        let manifest = bucket.read_existing_manifest(Priority::Commit).await;
        manifest.unwrap().revision
    };
    let revision = read_revision().await;
    let result = Log::open_settled(bucket.clone(), Priority::Commit).await;
    assert!(matches!(result, Err(StorageError::TenantNotFound(_))));
    assert!(read_revision().await > revision);
}

#[tokio::test]
async fn follower_that_is_killed_in_its_last_upload_does_not_fail_a_copy() {
    let fixture = Fixture::new().await;
    create_database(&fixture.get_path("other.db"), "", 1);
    expect_success(fixture.build_store_command("import", &["other", "other.db"])).await;
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    let mut follower = stall_last_upload(&fixture, &mut writer).await;
    follower.child.kill().await.unwrap();
    fixture.store.set_faults(Vec::new());
    expect_success(fixture.build_store_command("copy", &["--to", "s3://copy"])).await;
    let verify = fixture.build_store_command("verify", &["--all", "--json"]);
    assert_eq!(expect_json(verify).await["verified_count"], 1);
    expect_no_tenant(&fixture).await;
}

#[tokio::test]
async fn cutover_keeps_the_wal_until_litestream_has_read_it() {
    check_wait_for_litestream("source.db").await;
}

#[tokio::test]
async fn cutover_through_a_symlink_waits_for_litestream() {
    check_wait_for_litestream("link.db").await;
}

async fn check_wait_for_litestream(file_name: &str) {
    let fixture = Fixture::new().await;
    let mut writer = ReplicaWriter::new(&fixture, "source.db", ".source.db-litestream");
    let path = fixture.get_path("source.db");
    std::os::unix::fs::symlink("source.db", fixture.get_path("link.db")).unwrap();
    let mut command = Command::from(build_cutover(&fixture, file_name));
    let mut cutover = (command.stdout(Stdio::piped()).kill_on_drop(true).spawn()).unwrap();
    let mut output = BufReader::new(cutover.stdout.take().unwrap()).lines();
    // Litestream reads the WAL until the fence's transaction is in it.
    let mut record_wal_position = |wal: &[u8]| {
        writer.wal_salts = u64::from_be_bytes(wal[16..24].try_into().unwrap());
        writer.wal_end_offset = wal.len() as u64;
        writer.write_file(0, 1, 1);
    };
    let line = loop {
        let poll_interval = std::time::Duration::from_millis(20);
        if let Ok(line) = tokio::time::timeout(poll_interval, output.next_line()).await {
            break line.unwrap().unwrap();
        }
        let wal = fs::read(fixture.get_path("source.db-wal")).unwrap_or_default();
        if wal.len() > 32 && !wal.windows(12).any(|bytes| bytes == b"timestamp_ms") {
            record_wal_position(&wal);
        }
    };
    assert!(line.contains("refuses writes"));
    let source = Connection::open(&path).unwrap();
    source
        .busy_timeout(std::time::Duration::from_millis(200))
        .unwrap();
    let is_busy = source.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0));
    assert_eq!(is_busy, Ok(true));

    record_wal_position(&fs::read(fixture.get_path("source.db-wal")).unwrap());
    assert!(cutover.wait().await.unwrap().success());
}

#[tokio::test]
async fn interrupted_first_upload_is_continued() {
    let fixture = Fixture::new().await;
    let path = fixture.get_path("source.db");
    let _source = create_database(&path, "PRAGMA journal_mode = WAL", 36_000);
    // The first checkpoint has 32 MiB, and leaves 3 MB.
    let stall = stall_puts(&fixture, "/acme/import");
    let mut import = FollowProcess::spawn(&fixture, &DIRECT_IMPORT);
    stall.await;
    import.child.kill().await.unwrap();
    fixture.store.set_faults(Vec::new());
    let first_bytes = fixture.store.get_stats().bytes_received;
    expect_success(fixture.build_store_command("import", &DIRECT_IMPORT)).await;
    let second_bytes = fixture.store.get_stats().bytes_received - first_bytes;
    assert!(
        (1 << 20..8 << 20).contains(&second_bytes),
        "the runs uploaded {first_bytes} and {second_bytes} bytes"
    );
    let restored_path = restore_tenant(&fixture, "acme").await;
    assert_eq!(summarize_items(&restored_path), (36_000, 0, 0));
}

#[tokio::test]
async fn directory_marker_does_not_fail_the_listing_of_replicas() {
    let fixture = Fixture::new().await;
    let writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    let bytes = fs::read(writer.write_file(0, 1, 1)).unwrap();
    let file_name = format!("0000/{:016x}-{:016x}.ltx", 1, 1);
    for (key, body) in [
        (format!("acme/{file_name}"), bytes.clone()),
        (format!("acme-2/{file_name}"), bytes),
        ("acme/".to_owned(), Vec::new()),
    ] {
        let url = format!(
            "{}/replicas/prod/{key}",
            fixture.location.endpoint.trim_end_matches('/')
        );
        let request = (build_http_client(TIMEOUT).put(url)).header("content-length", body.len());
        let response = request.body(body).send().await;
        response.unwrap().error_for_status().unwrap();
    }
    let arguments = ["--all", "s3://replicas/prod", "--json", ACCEPT_MISSING];
    let report = expect_json(fixture.build_store_command("import", &arguments)).await;
    assert_eq!(report["imported_count"], 2);
}

#[tokio::test]
async fn import_of_a_directory_reports_failures_and_resumes() {
    let fixture = Fixture::new().await;
    let build_import =
        || fixture.build_store_command("import", &["--all", "all", "--json", ACCEPT_MISSING]);
    fs::create_dir(fixture.get_path("all")).unwrap();
    expect_failure(build_import(), "no SQLite files or replicas").await;
    let _open_database = create_database(
        &fixture.get_path("all/a.db"),
        "PRAGMA journal_mode = WAL",
        1,
    );
    create_database(&fixture.get_path("all/b"), "", 2);
    ReplicaWriter::new(&fixture, "source.db", "all/c.db");
    fs::write(fixture.get_path("all/notes.txt"), "text").unwrap();
    fs::write(fixture.get_path("all/b.sqlite"), "text".repeat(200)).unwrap();
    expect_failure(build_import(), "would both be tenant b").await;
    fs::rename(
        fixture.get_path("all/b.sqlite"),
        fixture.get_path("all/d.sqlite"),
    )
    .unwrap();
    expect_failure(build_import(), "1 of 4 tenants failed").await;

    fs::remove_file(fixture.get_path("all/d.sqlite")).unwrap();
    create_database(&fixture.get_path("all/d.sqlite"), "", 4);
    let report = expect_json(build_import()).await;
    assert_eq!(report["imported_count"], 1);
    assert_eq!(report["skipped_tenants"], json!(["a", "b", "c"]));
    for (tenant, row_count) in [("a", 1), ("b", 2), ("c", 300), ("d", 4)] {
        assert_eq!(
            summarize_items(&restore_tenant(&fixture, tenant).await).0,
            row_count
        );
    }
    assert!(accepts_writes(&fixture, "all/b"));
    expect_failure(build_import(), "tenant b: it already exists, and differs").await;
}

/// Creates a replicated WAL-mode `source.db` with 8 reserved bytes, which are `trailer` in page 1.
fn create_source_with_page_trailer(fixture: &Fixture, trailer: [u8; 8]) -> Vec<u8> {
    let path = fixture.get_path("source.db");
    (Connection::open(&path).unwrap())
        .execute_batch("PRAGMA page_size = 4096; PRAGMA journal_mode = WAL")
        .unwrap();
    let mut bytes = fs::read(&path).unwrap();
    // The reserved byte count, and the start of the empty page's cell content area.
    bytes[20] = 8;
    bytes[105..107].copy_from_slice(&4088u16.to_be_bytes());
    fs::write(&path, bytes).unwrap();
    create_database(&path, "CREATE TABLE _litestream_seq (id, seq)", 10);
    let mut bytes = fs::read(&path).unwrap();
    bytes[4088..4096].copy_from_slice(&trailer);
    fs::write(&path, &bytes).unwrap();
    bytes
}

#[tokio::test]
async fn cutover_refuses_a_source_with_page_checksums_and_leaves_it_unchanged() {
    let fixture = Fixture::new().await;
    let bytes = create_source_with_page_trailer(&fixture, *b"checksum");
    for command in [
        fixture.build_store_command("import", &DIRECT_IMPORT),
        build_cutover(&fixture, "source.db"),
    ] {
        expect_failure(command, "checksum VFS").await;
        assert!(fs::read(fixture.get_path("source.db")).unwrap() == bytes);
    }
    assert!(fs::read(fixture.round_trip("acme", "source.db").await).unwrap() == bytes);

    let fixture = Fixture::new().await;
    create_source_with_page_trailer(&fixture, [0; 8]);
    expect_success(fixture.build_store_command("import", &DIRECT_IMPORT)).await;
}

#[tokio::test]
async fn cutover_refuses_page_checksums_that_are_enabled_only_in_the_wal() {
    use rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE;
    for (wal_trailer, file_reserved_byte_count) in [([0; 8], 0), (*b"checksum", 8)] {
        let fixture = Fixture::new().await;
        let path = fixture.get_path("source.db");
        let mut bytes = create_source_with_page_trailer(&fixture, wal_trailer);
        let connection = Connection::open(&path).unwrap();
        (connection.set_db_config(SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)).unwrap();
        (connection.execute_batch("PRAGMA user_version = 1; UPDATE items SET value = 1")).unwrap();
        drop(connection);
        bytes[20] = file_reserved_byte_count;
        bytes[4088..4096].fill(0);
        fs::write(&path, &bytes).unwrap();
        for command in [
            fixture.build_store_command("import", &DIRECT_IMPORT),
            build_cutover(&fixture, "source.db"),
        ] {
            expect_failure(command, "checksum VFS").await;
            assert!(fs::read(&path).unwrap() == bytes);
        }
    }
}

#[tokio::test]
async fn each_import_method_refuses_a_row_above_max_value_size() {
    let fixture = Fixture::new().await;
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    // The table hides the eponymous virtual table of that name.
    writer.commit("CREATE TABLE dbstat AS SELECT zeroblob(17000000) AS body");
    let sources: [&[&str]; 4] = [
        &["file", "source.db"],
        &["copied", "source.db", "--copy"],
        &["replicated", "replica", ACCEPT_MISSING],
        &DIRECT_IMPORT,
    ];
    for arguments in sources {
        let build_import = || fixture.build_store_command("import", arguments);
        expect_failure(build_import(), "dbstat has a row of 17000005 bytes").await;
        assert!(accepts_writes(&fixture, "source.db"));
        let mut command = build_import();
        command.args(["--max-value-size", "17000005"]);
        expect_success(command).await;
    }
}

#[tokio::test]
async fn import_of_all_sources_fails_for_a_replica_of_litestream_0_3() {
    for location in ["s3://replicas/all", "all"] {
        let fixture = Fixture::new().await;
        let writer = ReplicaWriter::new(&fixture, "source.db", "replica");
        let bytes = fs::read(writer.write_file(0, 1, 1)).unwrap();
        let snapshot_name = "generations/0123456789abcdef/snapshots/00000000.snapshot.lz4";
        for key in [
            format!("all/upgraded/0000/{:016x}-{:016x}.ltx", 1, 1),
            format!("all/upgraded/{snapshot_name}"),
            format!("all/upgraded.db/{snapshot_name}"),
            format!("all/archive/nested/{snapshot_name}"),
            format!("all/legacy/{snapshot_name}"),
        ] {
            let path = fixture.get_path(&key);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, &bytes).unwrap();
            let endpoint = fixture.location.endpoint.trim_end_matches('/');
            let request = build_http_client(TIMEOUT).put(format!("{endpoint}/replicas/{key}"));
            let response = request.body(bytes.clone()).send().await;
            response.unwrap().error_for_status().unwrap();
        }
        let build_import = || {
            fixture.build_store_command("import", &["--all", location, "--json", ACCEPT_MISSING])
        };
        expect_failure(
            build_import(),
            "tenant legacy: it is a replica of Litestream 0.3",
        )
        .await;
        expect_failure(build_import(), "warning: archive is ").await;
        expect_success(fixture.build_store_command("import", &["legacy", "source.db"])).await;
        for expected in ["Skipped upgraded", "tenant legacy: it is a replica"] {
            expect_failure(build_import(), expected).await;
        }
    }
}

#[tokio::test]
async fn recovered_cluster_has_the_claim_and_the_undo_of_a_cutover() {
    for is_undone in [true, false] {
        let mut fixture = Fixture::new().await;
        let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
        expect_success(
            fixture.build_store_command("import", &["other", "replica", ACCEPT_MISSING]),
        )
        .await;
        run_cutover(&fixture, "source.db", &mut writer).await;
        expect_success(match is_undone {
            true => build_undo(&fixture, &[]),
            false => fixture.build_store_command("import", &IMPORT),
        })
        .await;
        expect_success(fixture.build_store_command("copy", &["--to", "s3://copy"])).await;
        fixture.location.bucket = "copy".to_owned();
        let _cluster = fixture.start_cluster(1, &["--wal-size", "8MiB"]).await;
        let import = fixture.build_store_command("import", &IMPORT);
        match is_undone {
            true => expect_failure(import, "a cutover that has been undone").await,
            false => expect_failure(build_undo(&fixture, &[]), "has created tenant acme").await,
        }
    }
}

#[tokio::test]
async fn copy_refuses_forks_imports_and_undos_until_a_server_starts() {
    let mut fixture = Fixture::new().await;
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    create_database(&fixture.get_path("other.db"), "", 10);
    expect_success(fixture.build_store_command("import", &IMPORT)).await;
    run_cutover(&fixture, "source.db", &mut writer).await;
    let [first_round, second_round] =
        [(); 2].map(|()| fixture.build_store_command("copy", &["--to", "s3://copy"]));
    expect_success(first_round).await;
    fixture.location.bucket = "copy".to_owned();
    for (subcommand, arguments) in [
        ("fork", ["acme", "fork"]),
        ("import", ["other", "other.db"]),
        ("import", ["--all", "."]),
        ("cutover", ["--undo", "source.db"]),
    ] {
        let command = fixture.build_store_command(subcommand, &arguments);
        expect_failure(command, "--store is a copy of s3://test").await;
    }
    expect_success(second_round).await;
    let _cluster = fixture.start_cluster(1, &["--wal-size", "8MiB"]).await;
    expect_success(fixture.build_store_command("fork", &["acme", "fork"])).await;
}

/// Its access key differs from that of other commands, so that faults can select it.
fn build_copy(fixture: &Fixture) -> std::process::Command {
    let mut command = fixture.build_store_command("copy", &["--to", "s3://copy"]);
    command.env("AWS_ACCESS_KEY_ID", "copier");
    command
}

async fn is_tenant_copied(fixture: &Fixture, tenant: &str) -> bool {
    let options = StoreOptions::for_stand_in("s3://copy", &fixture.location.endpoint);
    let store = Store::connect(&options, Default::default()).unwrap();
    let bucket = TenantBucket::new(&store, &tenant.parse().unwrap());
    (bucket.read_existing_manifest(Priority::Commit).await)
        .is_ok_and(|manifest| manifest.lifecycle == pagefill_format::TenantLifecycle::Active)
}

#[tokio::test]
async fn claim_that_is_made_during_a_round_is_copied_before_its_tenant() {
    let fixture = Fixture::new().await;
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    expect_success(fixture.build_store_command("import", &["other", "replica", ACCEPT_MISSING]))
        .await;
    let (follower, _) = FollowProcess::start(&fixture).await;
    let stall = Fault::new(FaultKind::Stall).with_client("copier");
    (fixture.store).set_faults(vec![stall.with_key_contains("acme")]);
    let cut_over = async {
        let check_other = || async { Ok(is_tenant_copied(&fixture, "other").await.then_some(())) };
        (wait_until("`other` is copied", TIMEOUT, check_other).await).unwrap();
        run_cutover(&fixture, "source.db", &mut writer).await;
        assert!(follower.wait_for_exit().await);
        let denial = Fault::new(FaultKind::AccessDenied).with_method("PUT");
        (fixture.store).set_faults(vec![denial.with_key_contains("cutovers/")]);
    };
    tokio::join!(expect_failure(build_copy(&fixture), "cutovers/"), cut_over);
    assert!(!is_tenant_copied(&fixture, "acme").await);
    fixture.store.set_faults(Vec::new());
    expect_success(build_copy(&fixture)).await;
    assert!(is_tenant_copied(&fixture, "acme").await);
}

#[tokio::test]
async fn failed_merge_of_a_cutover_record_never_allows_the_undo_of_a_copied_tenant() {
    // Without a denied method, the source's record is corrupt.
    for (denied_method, expected) in [
        (None, [true, true]),
        (Some("GET"), [true, true]),
        (Some("PUT"), [false, true]),
        (Some("LIST"), [false, false]),
    ] {
        let mut fixture = Fixture::new().await;
        let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
        expect_success(
            fixture.build_store_command("import", &["other", "replica", ACCEPT_MISSING]),
        )
        .await;
        run_cutover(&fixture, "source.db", &mut writer).await;
        expect_success(fixture.build_store_command("import", &IMPORT)).await;
        if let Some(method) = denied_method {
            let denial = Fault::new(FaultKind::AccessDenied).with_method(method);
            (fixture.store).set_faults(vec![denial.with_key_contains("cutovers")]);
        } else {
            let store = connect_bucket(&fixture).store;
            let key = &store.list("cutovers", Priority::Commit).await.unwrap()[0].key;
            (store.put(key, "corrupt".into(), Priority::Commit).await).unwrap();
        }
        expect_failure(build_copy(&fixture), "cutovers").await;
        fixture.store.set_faults(Vec::new());
        let actual = [
            is_tenant_copied(&fixture, "acme").await,
            is_tenant_copied(&fixture, "other").await,
        ];
        assert_eq!(actual, expected, "{denied_method:?}");
        if denied_method.is_some() {
            expect_success(build_copy(&fixture)).await;
        }
        fixture.location.bucket = "copy".to_owned();
        let _cluster = fixture.start_cluster(1, &["--wal-size", "8MiB"]).await;
        let import = fixture.build_store_command("import", &["second", "replica", ACCEPT_MISSING]);
        if denied_method.is_some() {
            expect_success(import).await;
            expect_failure(build_undo(&fixture, &[]), "has created tenant acme").await;
        } else {
            expect_failure(import, "`copy` could not read").await;
            expect_failure(build_undo(&fixture, &[]), "`copy` could not read").await;
            expect_success(build_undo(&fixture, &["--force"])).await;
        }
    }
}

#[tokio::test]
async fn foreign_object_among_the_cutover_records_does_not_fail_a_copy() {
    let fixture = Fixture::new().await;
    ReplicaWriter::new(&fixture, "source.db", "replica");
    expect_success(fixture.build_store_command("import", &IMPORT)).await;
    let endpoint = fixture.location.endpoint.trim_end_matches('/');
    for (name, body) in [(".keep", ""), ("", ""), ("README", "text")] {
        let request = build_http_client(TIMEOUT).put(format!("{endpoint}/test/cutovers/{name}"));
        let response = request
            .header("content-length", body.len())
            .body(body)
            .send()
            .await;
        response.unwrap().error_for_status().unwrap();
        expect_success(build_copy(&fixture)).await;
    }
}

#[tokio::test]
async fn cutover_refuses_an_oversized_row_that_is_written_after_the_check() {
    let insertion = "INSERT INTO items VALUES (1000, 0, zeroblob(100000))";
    let index_entry = "INSERT INTO items VALUES (1000, 0, zeroblob(60000));
        CREATE INDEX doubled ON items (padding, padding)";
    let deletion = format!("{insertion}; DELETE FROM items WHERE id = 1000");
    for (late_change, is_valid) in [(insertion, false), (index_entry, false), (&deletion, true)] {
        for is_direct in [false, true] {
            let fixture = Fixture::new().await;
            let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
            let spawn_import = |source, method| {
                FollowProcess::spawn(
                    &fixture,
                    &["acme", source, method, "--max-value-size", "100000"],
                )
            };
            let mut import;
            if is_direct {
                let source = Connection::open(fixture.get_path("source.db")).unwrap();
                source.execute_batch("BEGIN IMMEDIATE").unwrap();
                import = spawn_import("source.db", "--cutover");
                wait_for_checkpoint(&fixture).await;
                (source.execute_batch(&format!("{late_change}; COMMIT"))).unwrap();
            } else {
                import = spawn_import("replica", "--follow");
                import.wait_for_output("Following acme").await;
                writer.commit(late_change);
                run_cutover(&fixture, "source.db", &mut writer).await;
            }
            if is_valid {
                assert!(import.wait_for_exit().await);
                continue;
            }
            import.wait_for_output("above --max-value-size").await;
            assert!(!import.wait_for_exit().await);
            expect_no_tenant(&fixture).await;
            expect_success(fixture.build_store_command("import", &DIRECT_IMPORT)).await;
        }
    }
}

#[tokio::test]
async fn undo_does_not_checkpoint_a_source_with_page_checksums() {
    use rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE;
    let fixture = Fixture::new().await;
    let path = fixture.get_path("source.db");
    let bytes = create_source_with_page_trailer(&fixture, *b"checksum");
    let connection = Connection::open(&path).unwrap();
    (connection.set_db_config(SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)).unwrap();
    connection.execute_batch(INCREMENT).unwrap();
    drop(connection);
    for arguments in [&[][..], &["--force"]] {
        expect_failure(build_undo(&fixture, arguments), "no cutover to undo").await;
        assert!(fs::read(&path).unwrap() == bytes);
    }
}

#[tokio::test]
async fn undo_finds_the_tenant_in_a_bucket_of_the_same_name_at_the_default_endpoint() {
    let (fixture, recovered) = (Fixture::new().await, Fixture::new().await);
    ReplicaWriter::new(&fixture, "source.db", "replica");
    create_database(&recovered.get_path("source.db"), "", 10);
    expect_success(recovered.build_store_command("import", &["acme", "source.db"])).await;
    expect_success(fixture.build_store_command("import", &DIRECT_IMPORT)).await;
    let cluster = fixture.start_cluster(1, &["--wal-size", "8MiB"]).await;
    cluster.servers[0]
        .admin()
        .delete_tenant("acme")
        .await
        .unwrap();
    let mut undo = build_command(&["cutover", "--undo", "source.db", "--store", "s3://test"]);
    undo.current_dir(&fixture.directory).envs([
        ("AWS_ENDPOINT_URL", recovered.location.endpoint.as_str()),
        ("AWS_ACCESS_KEY_ID", "undo"),
        ("AWS_SECRET_ACCESS_KEY", "undo"),
    ]);
    expect_failure(undo, "has created tenant acme").await;
}

#[tokio::test]
async fn failed_output_does_not_prevent_the_undo_of_later_files() {
    let fixture = Fixture::new().await;
    for name in ["source.db", "last.db"] {
        let mut writer = ReplicaWriter::new(&fixture, name, &format!("{name}-replica"));
        run_cutover(&fixture, name, &mut writer).await;
    }
    let mut undo = Command::from(build_undo(&fixture, &["last.db", "--force"]));
    undo.stdout(fs::File::options().write(true).open("/dev/full").unwrap());
    assert!(!undo.stderr(Stdio::null()).status().await.unwrap().success());
    assert!(accepts_writes(&fixture, "source.db") && accepts_writes(&fixture, "last.db"));
}

const IMPORT_METHODS: [&[&str]; 4] = [
    &["file", "source.db"],
    &["copied", "source.db", "--copy"],
    &["replicated", "replica", ACCEPT_MISSING],
    &DIRECT_IMPORT,
];

/// Starts a cutover of `schema` as the tenant `acme`, and commits `late_change` after the import's
/// first check. A direct import finds it only behind its fence.
async fn import_with_late_change(
    fixture: &Fixture,
    is_direct: bool,
    flags: &[&str],
    schema: &str,
    late_change: &str,
) -> FollowProcess {
    let mut writer = ReplicaWriter::new(fixture, "source.db", "replica");
    writer.commit(schema);
    if is_direct {
        let source = Connection::open(fixture.get_path("source.db")).unwrap();
        // The import waits for this lock after its checks and its checkpoint.
        source.execute_batch("BEGIN IMMEDIATE").unwrap();
        let arguments = [&DIRECT_IMPORT, flags, &["--log", "info"]].concat();
        let mut import = FollowProcess::spawn(fixture, &arguments);
        import.wait_for_output("stopping the writes").await;
        (source.execute_batch(&format!("{late_change}; COMMIT"))).unwrap();
        return import;
    }
    let mut follower =
        FollowProcess::spawn(fixture, &[&["acme", "replica", "--follow"], flags].concat());
    follower.wait_for_output("Following acme").await;
    writer.commit(late_change);
    run_cutover(fixture, "source.db", &mut writer).await;
    follower
}

const ADD_COLUMN: &str = "ALTER TABLE items ADD COLUMN fee VARCHAR(20) DEFAULT 0.00";
const DEFAULT_REMEDY: &str = r#"UPDATE "items" SET "fee" = "fee""#;
const FULL_TEXT_SCHEMA: &str = "CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT, price REAL);
    CREATE VIEW labels AS SELECT id, 'EUR ' || price AS label FROM notes;
    CREATE VIRTUAL TABLE bodies USING fts5 (body, price UNINDEXED, content=notes, tokenize=trigram);
    CREATE VIRTUAL TABLE prices USING fts5 (price, content=notes, detail=none, columnsize=0);
    CREATE VIRTUAL TABLE computed USING fts5 (label, content=labels, content_rowid=id);
    CREATE VIRTUAL TABLE internal USING fts4 (price)";
/// The indexes get the terms of SQLite 3.40.1.
const STALE_ROWS: &str = "INSERT INTO notes VALUES (1, 'hello a' || char(0) || 'bcd', 0.1 + 0.2);
    INSERT INTO bodies (rowid, body) VALUES (1, 'hello a');
    INSERT INTO prices (rowid, price) VALUES (1, '0.3');
    INSERT INTO computed (rowid, label) VALUES (1, 'EUR 0.3');
    INSERT INTO internal VALUES ('0.3'); UPDATE internal_content SET c0price = 0.1 + 0.2";

#[tokio::test]
async fn each_import_method_refuses_rows_that_precede_a_version_dependent_default() {
    let fixture = Fixture::new().await;
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    writer.commit(ADD_COLUMN);
    for arguments in IMPORT_METHODS {
        expect_failure(
            fixture.build_store_command("import", arguments),
            DEFAULT_REMEDY,
        )
        .await;
    }
    writer.commit(DEFAULT_REMEDY);
    for arguments in IMPORT_METHODS {
        expect_success(fixture.build_store_command("import", arguments)).await;
    }
}

#[tokio::test]
async fn change_during_an_import_is_refused_before_the_fence_or_else_behind_it() {
    let view = "CREATE VIEW numbered AS SELECT rowid FROM (SELECT value FROM items)";
    let contentless = "CREATE VIRTUAL TABLE search USING fts5 (body, content='')";
    for (late_change, expected_message) in [
        (ADD_COLUMN, DEFAULT_REMEDY),
        (STALE_ROWS, "--rebuild-fts"),
        (view, "view numbered"),
        (contentless, "--accept-unverified-fts"),
    ] {
        let fixture = Fixture::new().await;
        let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
        writer.commit(FULL_TEXT_SCHEMA);
        let stall = stall_puts(&fixture, "/acme/import");
        let mut import = FollowProcess::spawn(&fixture, &DIRECT_IMPORT);
        stall.await;
        let source = Connection::open(fixture.get_path("source.db")).unwrap();
        source.execute_batch(late_change).unwrap();
        fixture.store.set_faults(Vec::new());
        import.wait_for_output(expected_message).await;
        assert!(!import.wait_for_exit().await);
        expect_failure(build_cutover(&fixture, "source.db"), expected_message).await;
        assert!(accepts_writes(&fixture, "source.db"));

        let fixture = Fixture::new().await;
        let mut import =
            import_with_late_change(&fixture, true, &[], FULL_TEXT_SCHEMA, late_change).await;
        let output = import.wait_for_output(expected_message).await;
        assert!(output.contains("may refuse writes"), "{output}");
        assert!(!import.wait_for_exit().await);
        expect_no_tenant(&fixture).await;
    }
}

async fn check_rebuilt_indexes(fixture: &Fixture, tenant: &str) {
    let path = restore_tenant(fixture, tenant).await;
    assert_eq!(summarize_items(&path), (300, 0, 0));
    let connection = Connection::open(path).unwrap();
    for (table, term, expected_count) in [
        ("bodies", "bcd", 1),
        ("prices", "3", 0),
        ("prices", "30000000000000004", 1),
        ("computed", "3", 0),
        ("computed", "eur", 1),
        ("internal", "3", 0),
        ("internal", "30000000000000004", 1),
    ] {
        let sql = format!("SELECT count(*) FROM {table} WHERE {table} MATCH '{term}'");
        let count = connection.query_row(&sql, [], |row| row.get(0));
        assert_eq!(count, Ok(expected_count), "{tenant}: {sql}");
    }
}

#[tokio::test]
async fn each_import_method_refuses_a_stale_full_text_index_or_rebuilds_it_on_request() {
    let fixture = Fixture::new().await;
    let mut writer = ReplicaWriter::new(&fixture, "source.db", "replica");
    writer.commit(&format!("{FULL_TEXT_SCHEMA}; {STALE_ROWS}"));
    for arguments in IMPORT_METHODS {
        expect_failure(
            fixture.build_store_command("import", arguments),
            "--rebuild-fts",
        )
        .await;
        assert!(fs::read(fixture.get_path("source.db")).unwrap() == writer.get_database());
        let rebuild_arguments = [arguments, &["--rebuild-fts"]].concat();
        expect_success(fixture.build_store_command("import", &rebuild_arguments)).await;
        check_rebuilt_indexes(&fixture, arguments[0]).await;
    }
    for is_direct in [false, true] {
        let fixture = Fixture::new().await;
        let flags = ["--rebuild-fts"];
        let import =
            import_with_late_change(&fixture, is_direct, &flags, FULL_TEXT_SCHEMA, STALE_ROWS);
        assert!(import.await.wait_for_exit().await);
        check_rebuilt_indexes(&fixture, "acme").await;
    }
}

#[tokio::test]
async fn cutover_applies_the_full_text_flags_of_its_import_to_an_index_of_plain_text() {
    let schema =
        "CREATE TABLE posts (title TEXT); INSERT INTO posts VALUES ('post'), ('draft post');
        CREATE VIRTUAL TABLE partial USING fts5 (title, content=posts);
        INSERT INTO partial (rowid, title) VALUES (1, 'post')";
    let contentless = "CREATE VIRTUAL TABLE search USING fts5 (body, content='')";
    for (flags, late_change, expected_count) in [
        (&["--rebuild-fts"][..], "SELECT 1", 2),
        (&["--accept-unverified-fts"], contentless, 1),
        (
            &["--rebuild-fts", "--accept-unverified-fts"],
            contentless,
            2,
        ),
    ] {
        for is_direct in [false, true] {
            let fixture = Fixture::new().await;
            let import = import_with_late_change(&fixture, is_direct, flags, schema, late_change);
            assert!(import.await.wait_for_exit().await);
            let restored = Connection::open(restore_tenant(&fixture, "acme").await).unwrap();
            let count =
                restored.query_row("SELECT count(*) FROM partial('post')", [], |row| row.get(0));
            assert_eq!(count, Ok(expected_count), "{flags:?}");
        }
    }
}

#[tokio::test]
async fn cutover_refuses_a_zeroed_page_trailer_while_the_wal_has_every_page() {
    let fixture = Fixture::new().await;
    create_source_with_page_trailer(&fixture, [0; 8]);
    let source = Connection::open(fixture.get_path("source.db")).unwrap();
    source.execute_batch("VACUUM").unwrap();
    let build_import = || fixture.build_store_command("import", &DIRECT_IMPORT);
    expect_failure(build_import(), "checksum VFS").await;
    let cutover = build_cutover(&fixture, "source.db");
    expect_failure(cutover, "checksum VFS").await;
    (source.execute_batch("PRAGMA wal_checkpoint(TRUNCATE); PRAGMA user_version = 1")).unwrap();
    expect_success(build_import()).await;
}
