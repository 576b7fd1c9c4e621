//! `import` of databases in the states in which users have them.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::{fs::PermissionsExt, process::CommandExt};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use pagefill_testkit::HranaClient;
use rusqlite::Connection;

use crate::fixture::{
    Fixture, TIMEOUT, create_database, expect_failure, expect_success, summarize_items,
};
use crate::writers::count_rows;

/// Returns the contents of the files whose names start with `prefix`.
fn read_files(fixture: &Fixture, prefix: &str) -> BTreeMap<OsString, Vec<u8>> {
    let entries = fs::read_dir(&fixture.directory)
        .unwrap()
        .map(Result::unwrap);
    entries
        .filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix))
        .map(|entry| (entry.file_name(), fs::read(entry.path()).unwrap()))
        .collect()
}

/// Copies the files of the open database `live.db` to `crashed.db`, as a crash would leave them.
fn copy_crash_image(fixture: &Fixture, recovery_suffix: &str) {
    for suffix in ["", recovery_suffix] {
        let [source, target] =
            ["live", "crashed"].map(|name| fixture.get_path(&format!("{name}.db{suffix}")));
        fs::copy(source, target).unwrap();
    }
}

#[tokio::test]
async fn closed_database_is_imported_byte_for_byte_and_left_untouched() {
    let fixture = Fixture::new().await;
    let settings = [
        "PRAGMA page_size = 512",
        "PRAGMA page_size = 65536; PRAGMA encoding = 'UTF-16be'",
        "PRAGMA auto_vacuum = FULL",
        "PRAGMA journal_mode = WAL",
        "PRAGMA journal_mode = PERSIST",
    ];
    for (index, pragmas) in settings.into_iter().enumerate() {
        let name = format!("file:source {index}?.db");
        drop(create_database(&fixture.get_path(&name), pragmas, 300));
        let files = read_files(&fixture, &name);
        let restored_path = fixture.round_trip(&format!("tenant-{index}"), &name).await;
        assert!(
            read_files(&fixture, &name) == files,
            "the source changed with {pragmas}"
        );
        assert!(
            fs::read(restored_path).unwrap() == files[&OsString::from(&name)],
            "{pragmas}"
        );
    }
}

#[tokio::test]
async fn import_without_write_permission_leaves_no_files_beside_the_source() {
    let fixture = Fixture::new().await;
    let path = fixture.get_path("source.db");
    drop(create_database(&path, "PRAGMA journal_mode = WAL", 10));
    fs::set_permissions(&path, fs::Permissions::from_mode(0o444)).unwrap();
    fs::set_permissions(&fixture.directory, fs::Permissions::from_mode(0o777)).unwrap();
    let files = read_files(&fixture, "source.db");
    for flags in [&["--cutover"][..], &[]] {
        let mut command = fixture.build_store_command("import", &["acme", "source.db"]);
        command.args(flags).env("TMPDIR", fixture.directory.path());
        // Root can write to any file, and another user may not reach the binary by its path.
        let binary = fs::File::open(command.get_program()).unwrap();
        if rustix::process::geteuid().is_root() {
            let mut unprivileged = Command::new(format!("/proc/self/fd/{}", binary.as_raw_fd()));
            let variables = command.get_envs();
            unprivileged.envs(variables.filter_map(|(name, value)| Some((name, value?))));
            (unprivileged
                .args(command.get_args())
                .current_dir(&fixture.directory))
            .uid(65534);
            command = unprivileged;
        }
        match flags {
            [] => drop(expect_success(command).await),
            _ => expect_failure(command, "cannot write to it").await,
        }
        assert!(read_files(&fixture, "source.db") == files);
    }
}

#[tokio::test]
async fn commits_in_a_write_ahead_log_are_included_through_a_symbolic_link() {
    let fixture = Fixture::new().await;
    let connection = create_database(
        &fixture.get_path("live.db"),
        "PRAGMA journal_mode = WAL; PRAGMA page_size = 4096",
        500,
    );
    connection
        .execute_batch("PRAGMA wal_checkpoint; UPDATE items SET value = 1")
        .unwrap();
    connection
        .execute_batch("PRAGMA cache_size = 1; BEGIN; UPDATE items SET value = 2")
        .unwrap();
    copy_crash_image(&fixture, "-wal");
    std::os::unix::fs::symlink("crashed.db", fixture.get_path("link")).unwrap();
    let files = read_files(&fixture, "crashed.db");

    assert_eq!(
        summarize_items(&fixture.round_trip("acme", "link").await),
        (500, 1, 1)
    );
    let mut actual_files = read_files(&fixture, "crashed.db");
    actual_files.remove(&OsString::from("crashed.db-shm"));
    assert!(actual_files == files);
}

#[tokio::test]
async fn hot_journal_is_rolled_back_in_a_copy() {
    let fixture = Fixture::new().await;
    let connection = create_database(&fixture.get_path("live.db"), "PRAGMA cache_size = 1", 500);
    let committed_bytes = fs::read(fixture.get_path("live.db")).unwrap();
    connection
        .execute_batch("BEGIN; UPDATE items SET value = 1")
        .unwrap();
    copy_crash_image(&fixture, "-journal");
    let files = read_files(&fixture, "crashed.db");
    assert!(
        files[&OsString::from("crashed.db")] != committed_bytes,
        "no page was spilled"
    );

    assert!(fs::read(fixture.round_trip("acme", "crashed.db").await).unwrap() == committed_bytes);
    assert!(read_files(&fixture, "crashed.db") == files);
}

#[tokio::test]
async fn database_in_use_is_imported_at_one_transaction() {
    const ROW_COUNT: u32 = 20_000;
    let fixture = Fixture::new().await;
    for (tenant, journal_mode, extra_sql, flags) in [
        ("rollback", "DELETE", "", &[][..]),
        ("rollback-copy", "DELETE", "", &["--copy"]),
        ("wal", "WAL", "", &[]),
        (
            "empty-wal",
            "WAL",
            "PRAGMA busy_timeout = 0; PRAGMA wal_checkpoint(TRUNCATE)",
            &[],
        ),
    ] {
        let connection = create_database(
            &fixture.get_path(tenant),
            &format!("PRAGMA journal_mode = {journal_mode}"),
            ROW_COUNT,
        );
        let progress = Arc::new((AtomicU32::new(0), AtomicBool::new(false)));
        let writer_progress = progress.clone();
        let writer = std::thread::spawn(move || {
            let (commit_count, is_stopped) = &*writer_progress;
            while !is_stopped.load(Ordering::SeqCst) {
                let sql = format!(
                    "PRAGMA busy_timeout = 60000; UPDATE items SET value = value + 1; {extra_sql}"
                );
                connection.execute_batch(&sql).unwrap();
                commit_count.fetch_add(1, Ordering::SeqCst);
                std::thread::sleep(Duration::from_millis(30));
            }
        });
        for attempt in 0..3 {
            let (name, minimum_value) = (
                format!("{tenant}-{attempt}"),
                progress.0.load(Ordering::SeqCst),
            );
            expect_success(fixture.build_store_command(
                "import",
                &[&[&*name, tenant, "--accept-missing-commits"], flags].concat(),
            ))
            .await;
            expect_success(fixture.build_store_command("restore", &[&name, &name])).await;
            let (row_count, lowest_value, highest_value) =
                summarize_items(&fixture.get_path(&name));
            assert_eq!(
                (row_count, lowest_value),
                (ROW_COUNT, highest_value),
                "{name}"
            );
            assert!(lowest_value >= minimum_value, "{name}");
        }
        progress.1.store(true, Ordering::SeqCst);
        writer.join().unwrap();
    }
}

#[tokio::test]
async fn bad_input_is_rejected_with_its_cause_and_uploads_nothing() {
    let fixture = Fixture::new().await;
    fs::write(
        fixture.get_path("dump.sql"),
        "CREATE TABLE items (id);\n".repeat(50),
    )
    .unwrap();
    drop(create_database(&fixture.get_path("good.db"), "", 100));
    fs::write(
        fixture.get_path("truncated.db"),
        &fs::read(fixture.get_path("good.db")).unwrap()[..20_000],
    )
    .unwrap();
    for (tenant, file, expected_message) in [
        ("acme", "absent.db", "absent.db: No such file"),
        ("acme", "dump.sql", "not a database"),
        ("acme", "truncated.db", "malformed"),
        ("acme", ".", "not a regular file"),
        ("../acme", "good.db", "tenant name"),
    ] {
        expect_failure(
            fixture.build_store_command("import", &[tenant, file]),
            expected_message,
        )
        .await;
    }
    assert_eq!(fixture.store.get_stats().put_count, 0);
    assert!(!fixture.get_path("absent.db").exists());
}

#[tokio::test]
async fn corrupt_database_is_refused_and_leaked_pages_are_not() {
    let fixture = Fixture::new().await;
    let path = fixture.get_path("source.db");
    drop(create_database(&path, "", 300));
    let mut bytes = fs::read(&path).unwrap();
    bytes[40 * 4096..41 * 4096].fill(0);
    fs::write(fixture.get_path("zeroed.db"), bytes).unwrap();
    let command = fixture.build_store_command("import", &["acme", "zeroed.db"]);
    expect_failure(command, "page 41").await;

    let damages = [
        (
            "CREATE INDEX by_value ON items (value) WHERE id > 1;
             PRAGMA writable_schema = ON;
             UPDATE sqlite_schema SET sql = replace(sql, 'WHERE id > 1', '')",
            "entries in index by_value",
        ),
        (
            "CREATE VIRTUAL TABLE search USING fts5 (body); INSERT INTO search VALUES ('text');
             DELETE FROM search_data WHERE id > 10",
            "full-text index search is damaged",
        ),
        (
            "CREATE VIRTUAL TABLE search USING fts5 (body, content='', contentless_delete=1);
             INSERT INTO search VALUES ('text'); DELETE FROM search_data WHERE id > 10",
            "full-text index search is damaged",
        ),
        (
            "CREATE VIRTUAL TABLE search USING fts5 (body, content='');
             INSERT INTO search VALUES ('text'); DELETE FROM search_data WHERE id > 10",
            "full-text index search is damaged",
        ),
        (
            "CREATE VIRTUAL TABLE search USING fts5 (body); INSERT INTO search VALUES ('text');
             UPDATE search_content SET c0 = 0.1 + 0.2; DELETE FROM search_data WHERE id > 10",
            "full-text index search is damaged",
        ),
        (
            "CREATE VIRTUAL TABLE search USING fts4 (content=items, value);
             INSERT INTO search (docid, value) VALUES (1, 'text');
             UPDATE search_segdir SET root = x'00ff'",
            "full-text index search is damaged",
        ),
    ];
    for (sql, expected_message) in damages {
        let damaged_path = fixture.get_path("damaged.db");
        fs::copy(&path, &damaged_path).unwrap();
        (Connection::open(damaged_path).unwrap().execute_batch(sql)).unwrap();
        let arguments = ["acme", "damaged.db", "--accept-unverified-fts"];
        expect_failure(
            fixture.build_store_command("import", &arguments),
            expected_message,
        )
        .await;
        expect_failure(
            fixture.build_store_command("import", &arguments[..2]),
            "index",
        )
        .await;
    }

    let sql = "CREATE TABLE leaked (id);
        CREATE TABLE nullable (id);
        INSERT INTO nullable VALUES (NULL);
        CREATE TABLE checked (id CHECK (id > 0));
        PRAGMA ignore_check_constraints = ON;
        INSERT INTO checked VALUES (-1);
        PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = 'CREATE TABLE nullable (id NOT NULL)' WHERE name = 'nullable';
        DELETE FROM sqlite_schema WHERE name = 'leaked'";
    Connection::open(&path).unwrap().execute_batch(sql).unwrap();
    expect_success(fixture.build_store_command("import", &["acme", "source.db"])).await;
}

#[tokio::test]
async fn full_text_index_is_imported_without_a_flag_only_if_it_matches_its_content() {
    let fixture = Fixture::new().await;
    let content =
        "CREATE TABLE posts (title, price); INSERT INTO posts VALUES ('post', 0.5), ('draft', 1);
        CREATE TABLE \"key ed\" (id INTEGER PRIMARY KEY, title, oid) WITHOUT ROWID;
        INSERT INTO \"key ed\" VALUES (7, 'post', 9);
        CREATE VIEW roots AS SELECT rowid AS id, sqrt(4) AS title FROM posts WHERE 0";
    let rebuild = r#"INSERT INTO "a""b" ("a""b") VALUES ('rebuild')"#;
    let first_row = r#"INSERT INTO "a""b" (rowid, title) VALUES (1, 'post')"#;
    let (differs, lacks_content) = (Some("differs from its content"), Some("has no content"));
    for (index, (module, rows, expected_message)) in [
        ("fts5 (title, price)", first_row, None),
        ("fts3 (title)", first_row, None),
        ("FTS5 (title, price, CONTENT = [POSTS])", rebuild, None),
        (
            "fts5 (title, content=posts, content_rowid=oid, prefix=2, detail=none)",
            rebuild,
            None,
        ),
        (
            "fts5 (title, content='key ed', content_rowid=oid, columnsize=0)",
            rebuild,
            None,
        ),
        ("fts5 (title, content=roots, content_rowid=id)", "", None),
        ("fts4 (content=posts)", rebuild, None),
        ("fts4 (content=posts, title)", first_row, differs),
        ("fts5 (title, content=posts)", first_row, differs),
        ("fts5 (title, content=posts)", "", differs),
        (
            "fts5 (title, absent, content=posts)",
            "",
            Some("no such column"),
        ),
        ("fts5 (title, content='')", first_row, lacks_content),
        (
            "fts5 (title, content='', contentless_delete=1)",
            first_row,
            None,
        ),
        (
            "fts5 (title, note UNINDEXED, content='', contentless_unindexed=1)",
            first_row,
            lacks_content,
        ),
        ("fts4 (title, content='')", first_row, lacks_content),
        ("fts5 (title, content=absent)", first_row, lacks_content),
    ]
    .into_iter()
    .enumerate()
    {
        let name = format!("tenant-{index}");
        let path = fixture.get_path(&name);
        let sql = format!(r#"{content}; CREATE VIRTUAL TABLE "a""b" USING {module}; {rows}"#);
        Connection::open(&path)
            .unwrap()
            .execute_batch(&sql)
            .unwrap();
        let bytes = fs::read(&path).unwrap();
        let mut import = fixture.build_store_command("import", &[&name, &name]);
        if let Some(message) = expected_message {
            expect_failure(
                fixture.build_store_command("import", &[&name, &name]),
                message,
            )
            .await;
            import.arg("--accept-unverified-fts");
        }
        expect_success(import).await;
        assert!(fs::read(&path).unwrap() == bytes, "{module}");
        fs::remove_file(&path).unwrap();
        expect_success(fixture.build_store_command("restore", &[&name, &name])).await;
        assert!(fs::read(&path).unwrap() == bytes, "{module}");
    }
}

#[tokio::test]
async fn index_that_servers_compute_differently_is_refused_with_its_name() {
    let fixture = Fixture::new().await;
    let schemas = [
        "CREATE TABLE t (a); CREATE INDEX computed ON t (a + 100)",
        "CREATE TABLE t (a, b AS (a + 100)); CREATE UNIQUE INDEX computed ON t (b)",
        "CREATE TABLE t (a); CREATE INDEX computed ON t (a) WHERE a = 100",
        "CREATE TABLE t (a, b AS (a + 100) UNIQUE)",
    ];
    for (index, schema) in schemas.into_iter().enumerate() {
        let file = format!("{index}.db");
        let execute_sql = |sql: &str| {
            let connection = Connection::open(fixture.get_path(&file)).unwrap();
            connection.execute_batch(sql).unwrap();
        };
        execute_sql(&format!("{schema}; INSERT INTO t (a) VALUES (100), (200)"));
        let tenant = format!("intact-{index}");
        expect_success(fixture.build_store_command("import", &[&tenant, &file])).await;
        // The expression now has other results, as it can in another version of SQLite.
        execute_sql(
            "PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, '100', '200')",
        );
        let command = fixture.build_store_command("import", &["stale", &file]);
        let expected_message = match schema.contains("computed") {
            true => "index computed; ",
            false => "a copy in which that version has run `REINDEX`",
        };
        expect_failure(command, expected_message).await;
    }
}

#[tokio::test]
async fn index_in_the_order_of_a_replaced_collation_is_refused() {
    let fixture = Fixture::new().await;
    for (index, suffix) in ["", "WITHOUT ROWID"].into_iter().enumerate() {
        let file = format!("{index}.db");
        // The index is then not in the order of the built-in NOCASE.
        let sql = format!(
            "CREATE TABLE t (a TEXT PRIMARY KEY COLLATE rtrim) {suffix};
             INSERT INTO t VALUES ('a'), ('B'), ('c'), ('D'); PRAGMA writable_schema = ON;
             UPDATE sqlite_schema SET sql = replace(sql, 'rtrim', 'nocase')"
        );
        (Connection::open(fixture.get_path(&file)).unwrap())
            .execute_batch(&sql)
            .unwrap();
        let command = fixture.build_store_command("import", &["stale", &file]);
        expect_failure(command, "collation differently; it belongs to a constraint").await;
    }
}

#[tokio::test]
async fn schema_that_uses_the_rowid_of_a_view_is_refused() {
    let fixture = Fixture::new().await;
    // Each schema, and the object that its refusal names.
    let cases = [
        ("CREATE VIEW w AS SELECT rowid, a FROM v", Some("view w")),
        (
            "CREATE VIEW w AS SELECT oid FROM t JOIN (t AS u JOIN t AS x)",
            Some("view w"),
        ),
        (
            "CREATE VIEW w AS SELECT s.OID FROM (SELECT a FROM t) AS s",
            Some("view w"),
        ),
        (
            "CREATE TRIGGER r AFTER INSERT ON t BEGIN SELECT _rowid_ FROM v; END",
            Some("a trigger of t"),
        ),
        (
            "CREATE TRIGGER r INSTEAD OF DELETE ON v BEGIN SELECT old.rowid; END",
            Some("a trigger of v"),
        ),
        (
            "CREATE TRIGGER r AFTER INSERT ON t BEGIN
                 DELETE FROM t WHERE rowid IN (SELECT rowid FROM v); END",
            Some("a trigger of t"),
        ),
        (
            "CREATE TRIGGER \"instead of\" Instead\n Of DELETE ON v BEGIN
                 DELETE FROM t WHERE rowid IN (SELECT oid FROM v WHERE a = old.a); END",
            Some("a trigger of v"),
        ),
        (
            "CREATE VIEW w AS SELECT a FROM t WHERE rowid IN (SELECT rowid FROM V)",
            Some("view w"),
        ),
        ("CREATE VIEW w AS SELECT \"rowid\" FROM v", Some("view w")),
        (
            "CREATE TRIGGER r AFTER UPDATE OF rowid ON t BEGIN SELECT rowid FROM v; END",
            Some("a trigger of t"),
        ),
        (
            "CREATE TRIGGER r AFTER UPDATE ON t BEGIN SELECT rowid FROM v; END;
             CREATE TRIGGER s BEFORE UPDATE OF a ON t BEGIN SELECT centroid; END",
            Some("a trigger of t"),
        ),
        (
            "CREATE TRIGGER r AFTER INSERT ON t BEGIN
                 DELETE FROM t WHERE rowid IN (SELECT rowid FROM (SELECT a FROM t)); END",
            Some("a trigger of t"),
        ),
        (
            "ANALYZE; CREATE TRIGGER r INSTEAD /* comment */ OF INSERT ON v BEGIN
                 SELECT * FROM sqlite_stat1; DELETE FROM t WHERE rowid IN (SELECT rowid FROM v); END",
            Some("a trigger of v"),
        ),
        (
            "CREATE TRIGGER r INSTEAD OF UPDATE ON v BEGIN
                 DELETE FROM t WHERE rowid = \"Old\" /* comment */ . [_ROWID_]; END",
            Some("a trigger of v"),
        ),
        ("CREATE VIEW w AS SELECT rowid FROM t JOIN v USING (a)", Some("view w")),
        ("CREATE VIEW w AS SELECT a AS oid FROM v WHERE oid = 1", Some("view w")),
        ("CREATE VIEW w AS SELECT t.rowid FROM t LEFT JOIN (v JOIN v AS x USING (a)) USING (a)", None),
        ("CREATE VIEW w AS SELECT i.oid FROM (v JOIN v AS x) JOIN t AS i", None),
        ("CREATE VIEW w AS SELECT t.rowid FROM v AS t JOIN (v JOIN v AS x)", Some("view w")),
        ("CREATE VIEW w AS SELECT t.rowid FROM v JOIN (t JOIN v AS x)", Some("view w")),
        ("CREATE VIEW w AS WITH t AS (SELECT 1) SELECT (SELECT i.rowid FROM v AS i) FROM t AS i", Some("view w")),
        ("CREATE VIEW w AS SELECT a FROM v UNION SELECT a AS oid FROM t ORDER BY oid", None),
        (
            "CREATE TABLE u (a, oid AS (a + 1));
             CREATE TRIGGER r AFTER UPDATE ON u BEGIN SELECT new.oid, new.rowid; END",
            None,
        ),
        (
            "CREATE VIRTUAL TABLE f USING fts5(a, content=t);
             CREATE TRIGGER r AFTER UPDATE ON t BEGIN
                 INSERT INTO f (f, rowid, a) VALUES ('delete', old.rowid, old.a);
                 INSERT INTO f (rowid, a) SELECT new.rowid, a FROM v; END;
             CREATE VIEW w AS SELECT rowid AS ROWID, a FROM t;
             CREATE VIEW joined AS SELECT t.rowid FROM t JOIN v USING (a);
             CREATE VIEW sorted AS SELECT a AS oid FROM v ORDER BY oid;
             CREATE VIEW found AS SELECT a FROM v WHERE a IN (SELECT rowid FROM f('term'));
             CREATE TRIGGER s INSTEAD OF UPDATE ON w BEGIN
                 UPDATE t SET a = new.a WHERE rowid = old.rowid;
                 DELETE FROM t WHERE rowid IN (SELECT rowid FROM w); END;
             CREATE TRIGGER u INSTEAD OF UPDATE ON v BEGIN SELECT last_insert_rowid(); END;
             CREATE TRIGGER x AFTER INSERT ON t BEGIN
                 UPDATE v SET a = t.a FROM t WHERE t.rowid = new.rowid; END",
            None,
        ),
        (
            "CREATE TRIGGER r AFTER UPDATE ON t BEGIN DELETE FROM t WHERE rowid = old.a; END;
             CREATE TRIGGER s AFTER UPDATE OF a ON t BEGIN SELECT rowid FROM t; END;
             CREATE TRIGGER u AFTER INSERT ON t BEGIN
                 UPDATE t SET a = 1 WHERE rowid = new.a AND a IS DISTINCT FROM 1; END",
            None,
        ),
        (
            "CREATE TRIGGER r AFTER UPDATE ON t BEGIN SELECT rowid FROM t JOIN v USING (a); END",
            Some("a trigger of t"),
        ),
        (
            "CREATE VIEW numbered AS SELECT rowid, a FROM t;
             CREATE VIEW w AS SELECT rowid FROM numbered;
             CREATE VIEW missing_column AS SELECT centroid FROM t;
             CREATE VIEW missing_function AS SELECT custom(rowid) FROM t;
             CREATE TRIGGER r AFTER INSERT ON t BEGIN SELECT new.rowid, rowid FROM w; END",
            None,
        ),
    ];
    for (index, (schema, expected_object)) in cases.into_iter().enumerate() {
        let (tenant, file) = (format!("tenant-{index}"), format!("{index}.db"));
        let sql = format!("CREATE TABLE t (a); CREATE VIEW v AS SELECT a FROM t; {schema}");
        let connection = Connection::open(fixture.get_path(&file)).unwrap();
        connection.execute_batch(&sql).unwrap();
        drop(connection);
        let command = fixture.build_store_command("import", &[&tenant, &file]);
        match expected_object {
            Some(object) => expect_failure(command, &format!("what uses it:\n  {object}: ")).await,
            None => _ = expect_success(command).await,
        }
    }
}

#[tokio::test]
async fn ordinary_table_with_the_name_of_a_shadow_table_is_refused() {
    let fixture = Fixture::new().await;
    let cases = [
        ("page_content", "fts5(body, content = page_content)"),
        ("Page_Docsize", "fts5(body, columnsize = 0)"),
        ("page_stat", "fts3(body)"),
    ];
    for (table, module) in cases {
        let connection = Connection::open(fixture.get_path(table)).unwrap();
        let sql = format!("CREATE TABLE {table} (body); CREATE VIRTUAL TABLE page USING {module}");
        connection.execute_batch(&sql).unwrap();
        let command = fixture.build_store_command("import", &["acme", table]);
        expect_failure(
            command,
            &format!("rename the other with ALTER TABLE:\n  table {table}"),
        )
        .await;
    }
}

#[tokio::test]
async fn schema_that_needs_an_extension_is_refused_with_its_name() {
    let fixture = Fixture::new().await;
    // Each schema is created with a built-in name, which is then replaced by `custom`.
    let schemas = [
        ("CREATE TABLE t (a TEXT COLLATE nocase)", "nocase"),
        (
            "CREATE TABLE t (a); CREATE INDEX i ON t (a COLLATE nocase)",
            "nocase",
        ),
        (
            "CREATE TABLE t (a); CREATE INDEX i ON t (lower(a))",
            "lower",
        ),
        ("CREATE TABLE t (a CHECK (lower(a) = a))", "lower"),
        ("CREATE TABLE t (a, b AS (lower(a)))", "lower"),
        (
            "CREATE TABLE t (a, b REAL NOT NULL AS (length(lower(a)))); INSERT INTO t VALUES (4)",
            "lower",
        ),
        (
            "CREATE TABLE t (a DEFAULT (lower(4)), b REFERENCES absent)",
            "lower",
        ),
        (
            "CREATE TABLE t (a); CREATE TRIGGER r AFTER INSERT ON t BEGIN SELECT * FROM json_each(1); END",
            "json_each",
        ),
        (
            "CREATE TABLE t (a); CREATE TRIGGER r AFTER UPDATE OF a ON t BEGIN SELECT lower(1); END",
            "lower",
        ),
        (
            "CREATE VIRTUAL TABLE t USING rtree (id, low, high)",
            "rtree",
        ),
        (
            "CREATE VIRTUAL TABLE t USING fts5 (a, tokenize = porter)",
            "porter",
        ),
        (
            "CREATE VIRTUAL TABLE t USING fts4 (a, tokenize=porter)",
            "porter",
        ),
    ];
    for (index, (schema, name)) in schemas.into_iter().enumerate() {
        let (tenant, file) = (format!("tenant-{index}"), format!("{index}.db"));
        let replace_name = |new_name: &str| {
            let sql = format!(
                "PRAGMA writable_schema = ON;
                 UPDATE sqlite_schema SET sql = replace(replace(sql, 'custom', '{name}'), '{name}', '{new_name}')"
            );
            let connection = Connection::open(fixture.get_path(&file)).unwrap();
            connection.execute_batch(&sql).unwrap();
        };
        let connection = Connection::open(fixture.get_path(&file)).unwrap();
        connection.execute_batch(schema).unwrap();
        let mut arguments = vec![tenant.as_str(), &file];
        arguments.extend(
            schema
                .contains("REFERENCES")
                .then_some("--accept-server-semantics"),
        );
        let import = || fixture.build_store_command("import", &arguments);
        replace_name("custom");
        expect_failure(import(), "custom").await;
        // Only the servers define the mathematical functions.
        replace_name(if name == "lower" { "sqrt" } else { name });
        expect_success(import()).await;
    }
}

#[tokio::test]
async fn foreign_key_without_a_unique_parent_key_is_refused() {
    let fixture = Fixture::new().await;
    let mismatch = Some("foreign key mismatch");
    let cases = [
        ("PARENT", None),
        ("parent (code)", None),
        ("absent", Some("the parent table absent does not exist")),
        ("parent (name)", mismatch),
        ("parent (absent)", mismatch),
        ("parent_view (id)", mismatch),
        ("child", mismatch),
    ];
    for (index, (parent, expected_problem)) in cases.into_iter().enumerate() {
        let (tenant, file) = (format!("tenant-{index}"), format!("{index}.db"));
        let sql = format!(
            "PRAGMA foreign_keys = OFF; CREATE TABLE parent (id INTEGER PRIMARY KEY, code UNIQUE, name);
             CREATE VIEW parent_view AS SELECT id FROM parent;
             CREATE TABLE child (a references {parent}); INSERT INTO child VALUES (1)"
        );
        let connection = Connection::open(fixture.get_path(&file)).unwrap();
        connection.execute_batch(&sql).unwrap();
        drop(connection);
        let mut arguments = vec![tenant.as_str(), &file];
        if let Some(problem) = expected_problem {
            let command = fixture.build_store_command("import", &arguments);
            expect_failure(command, &format!("table child: {problem}")).await;
            arguments.push("--accept-server-semantics");
        }
        expect_success(fixture.build_store_command("import", &arguments)).await;
    }
}

#[tokio::test]
async fn added_column_is_refused_unless_its_default_is_in_the_allowlist() {
    let fixture = Fixture::new().await;
    let tables = [
        "(a, b)",
        "(a INTEGER PRIMARY KEY, computed AS (a + 1), b)",
        "(a, computed AS (a + 1), b, PRIMARY KEY (b DESC)) WITHOUT ROWID",
    ];
    let columns = [
        ("TEXT DEFAULT 0.00", true),
        ("TEXT DEFAULT FALSE", true),
        ("TEXT DEFAULT 003000000000", true),
        ("INTEGER DEFAULT 0x100000000", true),
        ("REAL DEFAULT 9007199254740993", true),
        ("REAL DEFAULT 9.99", true),
        ("REAL DEFAULT (CAST('0.002877.' AS REAL))", true),
        ("JSON DEFAULT ' +1e293 '", true),
        ("DECIMAL DEFAULT \"0.002877\"", true),
        ("DECIMAL DEFAULT [0.002877]", true),
        ("DEFAULT (-x'3130')", true),
        ("TEXT DEFAULT (/* it's */ 0.00 /* it's */)", true),
        ("DEFAULT NULL", false),
        ("TEXT DEFAULT -1", false),
        ("INTEGER DEFAULT '0'", false),
        ("BOOLEAN DEFAULT false", false),
        ("DEFAULT x'3130'", false),
        ("VARCHAR(9) DEFAULT '0.00'", false),
        ("DATE DEFAULT '2020-01-01'", false),
        ("DEFAULT 'it''s'", false),
        (r##"JSON DEFAULT '{"color":"#1e293b"}'"##, false),
    ];
    for (index, (column, is_refused)) in columns.into_iter().enumerate() {
        let name = format!("tenant-{index}");
        let source = Connection::open(fixture.get_path(&name)).unwrap();
        let sql = format!(
            "CREATE TABLE t {}; INSERT INTO t VALUES (2, 2);
             ALTER TABLE t ADD COLUMN c {column}; INSERT INTO t (a, b) VALUES (1, 3);
             ALTER TABLE t ADD COLUMN later DEFAULT 1",
            tables[index % tables.len()]
        );
        source.execute_batch(&sql).unwrap();
        let build_import = || fixture.build_store_command("import", &[&name, &name]);
        if is_refused {
            let remedy = r#"UPDATE "t" SET "c" = "c""#;
            expect_failure(build_import(), remedy).await;
            (source.execute_batch(&format!("{remedy}; ALTER TABLE t ADD COLUMN d"))).unwrap();
        }
        expect_success(build_import()).await;
    }
}

#[tokio::test]
async fn views_of_a_tenant_have_no_rowid() {
    let fixture = Fixture::new().await;
    let source = create_database(&fixture.get_path("source.db"), "", 3);
    (source.execute_batch("CREATE VIEW kept AS SELECT id AS item FROM items WHERE id < 3"))
        .unwrap();
    expect_success(fixture.build_store_command("import", &["acme", "source.db"])).await;
    let cluster = fixture.start_cluster(1, &["--wal-size", "8MiB"]).await;
    let client = HranaClient::new(&cluster.servers[0].url(), TIMEOUT);
    let sql = "DELETE FROM items WHERE NOT EXISTS (SELECT 1 FROM kept WHERE item = rowid)";
    client.execute("acme", sql).await.unwrap();
    assert_eq!(count_rows(&client, "acme", "items").await, 2);
}

#[tokio::test]
async fn schema_with_the_functions_of_servers_is_imported_and_enforced() {
    let fixture = Fixture::new().await;
    let connection = Connection::open(fixture.get_path("app.db")).unwrap();
    pagefill_functions::register_functions(&connection).unwrap();
    let schema = "CREATE TABLE t (id DEFAULT (uuid()), a CHECK (a REGEXP '^x'), b AS (reverse(a)));
        CREATE INDEX by_hash ON t (md5(a)); INSERT INTO t (a) VALUES ('xy')";
    connection.execute_batch(schema).unwrap();
    drop(connection);
    let import = fixture.build_store_command("import", &["app", "app.db"]);
    expect_failure(import, "the servers' function `reverse`").await;
    let arguments = ["app", "app.db", "--accept-server-semantics"];
    expect_success(fixture.build_store_command("import", &arguments)).await;
    let cluster = fixture.start_cluster(1, &[]).await;
    let client =
        pagefill_testkit::HranaClient::new(&cluster.servers[0].url(), crate::fixture::TIMEOUT);
    let sql = "SELECT id FROM t INDEXED BY by_hash WHERE md5(a) = md5('xy') AND b = 'yx'";
    assert_eq!(client.execute("app", sql).await.unwrap().rows.len(), 1);
    let result = client
        .execute("app", "INSERT INTO t (a) VALUES ('y')")
        .await;
    assert!(
        result
            .unwrap_err()
            .to_string()
            .contains("CHECK constraint failed")
    );
}
