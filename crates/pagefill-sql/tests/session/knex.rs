//! Statements that Knex sends without the application's request.

use crate::*;

const REBUILD_SQL: &str = r#"CREATE TABLE `_knex_temp_alter123` (id INTEGER PRIMARY KEY);
    INSERT INTO "_knex_temp_alter123" SELECT id FROM "t"; DROP TABLE "t";
    ALTER TABLE "_knex_temp_alter123" RENAME TO "t""#;

#[test]
fn knex_rebuild_neither_uses_nor_enables_the_implicit_delete() {
    let (disable, enable) = ("PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys = ON");
    let rebuild = format!("BEGIN; {REBUILD_SQL}; COMMIT");
    let read = "PRAGMA foreign_keys";
    let checked_rebuild = format!("BEGIN; {read}; {REBUILD_SQL}; PRAGMA foreign_key_check; COMMIT");
    let wrapped_rebuild = format!("{read}; {disable}; {checked_rebuild}; {enable}");
    let unchecked_rebuild = format!("{disable}; {rebuild}; {enable}");
    // Knex checks the keys after the COMMIT if the program calls `commit()` itself.
    let explicit_commit =
        format!("{read}; {disable}; {rebuild}; PRAGMA foreign_key_check; {enable}");
    let other_rebuild = rebuild.replace("_knex_temp_alter", "new");
    for (script, expected_row_count) in [
        (format!("{wrapped_rebuild}; {rebuild}"), "1"),
        (format!("{wrapped_rebuild}; {other_rebuild}"), "1"),
        (format!("{enable}; {rebuild}"), "1"),
        (format!("{enable}; {other_rebuild}"), "0"),
        (format!("{disable}; {enable}; DROP TABLE t"), "0"),
        (format!("{rebuild}; {enable}; DROP TABLE t"), "0"),
        (format!("{unchecked_rebuild}; {rebuild}"), "1"),
        (format!("{unchecked_rebuild}; {other_rebuild}"), "1"),
        (format!("{enable}; {unchecked_rebuild}; DROP TABLE t"), "0"),
        (format!("{unchecked_rebuild}; {enable}; DROP TABLE t"), "0"),
        (format!("{explicit_commit}; {other_rebuild}"), "1"),
        (
            format!("{disable}; {read}; {checked_rebuild}; {enable}; DROP TABLE t"),
            "0",
        ),
        (format!("{enable}; {wrapped_rebuild}; DROP TABLE t"), "0"),
        (format!("{wrapped_rebuild}; {enable}; DROP TABLE t"), "0"),
        (format!("{enable}; BEGIN; {REBUILD_SQL}; DROP TABLE t"), "0"),
    ] {
        let database = Database::new();
        let mut session = database.open_session();
        let schema =
            "CREATE TABLE child (id REFERENCES t ON DELETE CASCADE); INSERT INTO child VALUES (1)";
        run_script(&mut session, &format!("{schema}; {script}"));
        let row_count = query_text(&mut session, "SELECT count(*) FROM child");
        assert_eq!(row_count, expected_row_count, "{script}");
    }
}

#[test]
fn failed_commit_aborts_only_a_knex_transaction() {
    let create_statement = |sql, want_rows| Stmt {
        want_rows,
        ..Stmt::new(sql, Vec::new())
    };
    for (begin_sql, commit_sql, want_rows, is_batch, is_knex) in [
        ("BEGIN;", "COMMIT;", Some(true), false, true),
        ("BEGIN;", "COMMIT;", Some(true), true, true),
        ("BEGIN;", "COMMIT;", Some(false), true, false),
        ("BEGIN;", "COMMIT;", Some(false), false, false),
        ("BEGIN;", "COMMIT;", None, false, false),
        ("BEGIN;", "COMMIT", Some(true), false, false),
        ("BEGIN", "COMMIT;", Some(true), false, false),
    ] {
        let database = Database::new();
        let mut session = database.open_session();
        let schema = "CREATE TABLE child (id REFERENCES t DEFERRABLE INITIALLY DEFERRED)";
        run_script(&mut session, schema);
        let [begin, commit] = [begin_sql, commit_sql].map(|sql| {
            let (stmt, condition) = (create_statement(sql, want_rows), None);
            if !is_batch {
                return StreamRequest::Execute { stmt };
            }
            let steps = vec![BatchStep { condition, stmt }];
            StreamRequest::Batch {
                batch: Batch { steps },
            }
        });
        let requests = [
            begin,
            create_request("INSERT INTO child VALUES (3)"),
            commit,
        ];
        let codes = list_request_codes(&mut session, &requests);
        assert_eq!(codes, ["OK", "OK", "SQLITE_CONSTRAINT"]);
        let statements = ["INSERT INTO t (id) VALUES (3)", "COMMIT"];
        let expected_code = if is_knex { "TRANSACTION_ABORTED" } else { "OK" };
        let codes = list_codes(&mut session, &statements);
        assert_eq!(codes, [expected_code; 2], "{requests:?}");
        if is_knex {
            // The write lock is free before the ROLLBACK, after which the transaction can be repeated.
            database.connect().execute_batch(statements[0]).unwrap();
            run_script(&mut session, "ROLLBACK");
            assert_eq!(list_request_codes(&mut session, &requests), ["OK"; 3]);
        }
        assert_eq!(query_text(&mut session, "SELECT count(*) FROM child"), "1");
    }
}

#[test]
fn only_the_programs_pragma_enables_the_implicit_delete_after_a_failed_rebuild() {
    let (read, disable) = ("PRAGMA foreign_keys", "PRAGMA foreign_keys = OFF");
    for (pragmas, expected_row_count) in [([read, disable], "1"), ([disable, read], "0")] {
        let database = Database::new();
        let mut session = database.open_session();
        let schema =
            "CREATE TABLE child (id REFERENCES t ON DELETE CASCADE); INSERT INTO child VALUES (1)";
        run_script(
            &mut session,
            &format!("{schema}; {}; BEGIN", pragmas.join(";")),
        );
        let create_sql = "CREATE TABLE _knex_temp_alter123 (id, CHECK (fax))";
        assert_eq!(list_codes(&mut session, &[create_sql]), ["SQLITE_ERROR"]);
        run_script(
            &mut session,
            "ROLLBACK; PRAGMA foreign_keys = ON; DROP TABLE t",
        );
        let row_count = query_text(&mut session, "SELECT count(*) FROM child");
        assert_eq!(row_count, expected_row_count, "{pragmas:?}");
    }
}

#[test]
fn writes_fail_after_a_failed_commit_of_knex() {
    for is_cursor in [false, true] {
        let database = Database::new();
        let mut session = database.open_session();
        let schema = "CREATE TABLE child (id REFERENCES t DEFERRABLE INITIALLY DEFERRED)";
        run_script(&mut session, schema);
        let [begin, commit] = ["BEGIN;", "COMMIT;"].map(|sql| {
            let (mut stmt, condition) = (Stmt::new(sql, Vec::new()), None);
            stmt.want_rows = Some(true);
            let batch = Batch {
                steps: vec![BatchStep { condition, stmt }],
            };
            match is_cursor {
                true => StreamRequest::SpoolBatch { batch },
                false => StreamRequest::Batch { batch },
            }
        });
        let requests = [begin, create_request("INSERT INTO child VALUES (3)")];
        assert_eq!(list_request_codes(&mut session, &requests), ["OK"; 2]);
        session.execute(&[commit], Access::ReadWrite);
        let insert_sql = "INSERT INTO t (id) VALUES (3)";
        let codes = list_codes(&mut session, &[insert_sql, "ROLLBACK", insert_sql]);
        assert_eq!(codes, ["TRANSACTION_ABORTED", "OK", "OK"], "{is_cursor}");
        assert!(!session.is_in_transaction());
        assert_eq!(query_text(&mut session, "SELECT count(*) FROM child"), "0");
    }
}
