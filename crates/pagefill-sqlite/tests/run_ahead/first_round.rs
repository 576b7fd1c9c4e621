//! Which reads the first round of a prefetch has, through sketches and placeholders.

use std::time::Duration;

use futures::FutureExt;

use crate::*;

/// Returns once no task can run and no blocking work is left. It needs a single-threaded runtime.
pub async fn wait_until_idle() {
    // A paused clock advances only then.
    tokio::time::pause();
    tokio::time::sleep(Duration::from_millis(100)).await;
    tokio::time::resume();
}

impl Fixture {
    /// Returns the number of reads of `stmt` on a new standby, and fails unless its prefetch sends
    /// them all before any is answered.
    pub async fn count_single_round_reads(&self, stmt: Stmt) -> usize {
        let description = format!("{stmt:?}");
        let requests = vec![StreamRequest::Execute { stmt }];
        let workload = Arc::new(Workload::new(
            requests,
            Default::default(),
            Default::default(),
        ));
        // The store's scheduler would take the stalls for a queue, and hold back some later reads.
        let tuning = Tuning {
            scheduler_disabled: true,
            ..Tuning::default()
        };
        let fixture = Self {
            directory: TempDir::new().unwrap(),
            backend: self.backend.clone(),
            store: Store::from_object_store(self.backend.clone(), tuning),
        };
        let database = fixture.open_standby(false).await;
        wait_until_idle().await;
        self.backend.stall_next_ranges(usize::MAX);
        // A later pass of run-ahead would see some pages arrived and others not, and guess more.
        tokio::select! {
            _ = database.prefetch(&workload) => panic!("the prefetch ended while its reads were stalled"),
            () = wait_until_idle() => {}
        }
        let read_count = self.backend.count_ranges();
        self.backend.release_ranges();
        wait_until_idle().await;
        let volume = database.volume.clone();
        let database = create_database(volume.clone(), true);
        let execution = run_blocking(move || {
            let (mut connection, access) = (
                database.acquire_connection().unwrap(),
                WriteAccess::new(&database.volume),
            );
            database.execute(
                &mut connection,
                &workload,
                Access::ReadWrite,
                Some(access),
                None,
            )
        })
        .await;
        volume.close(false).await;
        assert_eq!(self.backend.count_ranges(), read_count, "{description}");
        assert_eq!(execution.misses.wait_count, 0, "{description}");
        read_count
    }
}

#[tokio::test]
async fn sketches_fetch_rows_together_with_their_index_leaf() {
    for (encoding, id, options) in [
        (
            "UTF-8",
            "n * 2654435761 % 4294967291",
            "id INTEGER PRIMARY KEY",
        ),
        (
            "UTF-16le",
            "printf('%x', n * 7919 % 20011)",
            "id TEXT PRIMARY KEY DESC",
        ),
    ] {
        let suffix = if encoding == "UTF-8" {
            ""
        } else {
            "WITHOUT ROWID"
        };
        let schema = format!(
            "PRAGMA encoding = '{encoding}';
            CREATE TABLE users ({options}, team INTEGER, email TEXT, bio TEXT) {suffix};
            CREATE UNIQUE INDEX users_by_email ON users (lower(email));
            CREATE INDEX users_by_team ON users (team);
            WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 20000)
            INSERT INTO users SELECT {id}, n % 4000, printf('User%d@example.com', n), hex(randomblob(100)) || printf('%100d', n) FROM series;"
        );
        let fixture = Fixture::new(&schema).await;
        let email = Value::Text {
            value: "USER4321@example.com".into(),
        };
        let team = Value::Float { value: 2345.0 };
        for (sql, arguments, max_read_count) in [
            (
                "SELECT bio FROM users WHERE lower(email) = lower(?)",
                vec![email],
                2,
            ),
            ("SELECT bio FROM users WHERE team = ?", vec![team], 6),
            ("SELECT bio FROM users WHERE team = 1234", vec![], 6),
            ("SELECT bio FROM users WHERE team = 1234 LIMIT 1", vec![], 2),
            ("SELECT count(*) FROM users WHERE team = 1234", vec![], 1),
        ] {
            let read_count = fixture
                .count_single_round_reads(Stmt::new(sql, arguments))
                .await;
            assert!(
                read_count <= max_read_count,
                "{encoding}: {sql}: {read_count} reads"
            );
        }
        fixture
            .execute(&["SELECT * FROM users WHERE team = 1234"], false)
            .await;
    }
}

#[tokio::test]
async fn sketches_fetch_the_index_leaves_of_an_updated_row_together_with_it() {
    // The row, its two index leaves, and with a text key the leaf of that key's index.
    for (key_type, read_count) in [("INTEGER", 3), ("TEXT", 4)] {
        let schema = format!(
            "CREATE TABLE tasks (id {key_type} PRIMARY KEY, owner INTEGER, due INTEGER, body BLOB);
            CREATE INDEX tasks_by_owner ON tasks (owner);
            CREATE INDEX tasks_by_due ON tasks (due);
            WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 20000)
            INSERT INTO tasks SELECT n, n % 4000, n * 7919 % 20011, randomblob(1000) FROM series;"
        );
        let fixture = Fixture::new(&schema).await;
        let stmt = Stmt::new("DELETE FROM tasks WHERE id = '13457'", Vec::new());
        assert_eq!(
            fixture.count_single_round_reads(stmt).await,
            read_count,
            "{key_type}"
        );
    }
}

#[tokio::test]
async fn a_conditional_update_fetches_the_pages_of_its_trigger_with_its_row() {
    let schema = "CREATE TABLE notes (id INTEGER PRIMARY KEY, version INTEGER, body BLOB);
        CREATE TABLE sizes (id INTEGER PRIMARY KEY, size INTEGER, padding BLOB);
        WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 5000)
        INSERT INTO notes SELECT n, 1, randomblob(200) FROM series;
        INSERT INTO sizes SELECT * FROM notes;
        CREATE TRIGGER measure AFTER UPDATE ON notes BEGIN
            UPDATE sizes SET size = length(new.body) WHERE id = new.id;
        END;";
    let fixture = Fixture::new(schema).await;
    let stmt = Stmt::new(
        "UPDATE notes SET version = 2 WHERE id = 2500 AND version < 2",
        Vec::new(),
    );
    assert_eq!(fixture.count_single_round_reads(stmt).await, 2);
}

const WORKSPACE_SCHEMA: &str = "PRAGMA page_size = 1024;
    CREATE TABLE tasks (id INTEGER PRIMARY KEY, code TEXT, rank INTEGER, body BLOB,
        workspace TEXT AS (iif(rank < 0, 'sandbox', 'production')) VIRTUAL);
    CREATE UNIQUE INDEX tasks_by_code ON tasks (workspace, code);
    CREATE INDEX tasks_by_rank ON tasks (workspace, rank);
    CREATE TRIGGER audit AFTER UPDATE ON tasks BEGIN SELECT 1; END;
    WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 20000)
    INSERT INTO tasks SELECT n, printf('code-%d', n * 7919 % 20011), n * 7919 % 20011, randomblob(400) FROM series;";

#[tokio::test]
async fn a_constant_first_column_of_an_index_selects_no_other_rows() {
    let fixture = Fixture::new(WORKSPACE_SCHEMA).await;
    let sql = "SELECT body FROM tasks WHERE workspace = 'production' AND code = 'code-4321'";
    let stmt = Stmt::new(sql, Vec::new());
    assert_eq!(fixture.count_single_round_reads(stmt).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_key_of_a_placeholder_row_causes_no_scan_of_a_local_index_leaf() {
    let fixture = Fixture::new(WORKSPACE_SCHEMA).await;
    let database = fixture.open_standby(false).await;
    let format_update = |id| format!("UPDATE tasks SET rank = rank + 1 WHERE id = {id}");
    // Every placeholder row has the same key, so this update makes its index leaf local. Its own
    // number of reads depends on which of them arrives first.
    (database.prefetch(&create_workload(&[&format_update(5000)]))).await;
    for id in [10_000, 15_000, 18_000] {
        let sql = format_update(id);
        fixture.backend.stall_next_ranges(0);
        let misses = database.prefetch(&create_workload(&[&sql])).await;
        let read_count = fixture.backend.count_ranges();
        assert!(
            misses.wait_count > 0 && read_count <= 4,
            "{sql}: {read_count} reads"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prefetch_that_is_dropped_during_its_pass_still_sends_its_reads() {
    let fixture = Fixture::new(WORKSPACE_SCHEMA).await;
    let database = fixture.open_standby(false).await;
    let workload = create_workload(&["SELECT body FROM tasks WHERE id = 12345"]);
    fixture.backend.stall_next_ranges(1);
    assert!(database.prefetch(&workload).now_or_never().is_none());
    fixture.backend.wait_for_ranges(1).await;
}
