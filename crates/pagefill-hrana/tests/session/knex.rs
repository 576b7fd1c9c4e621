//! Statements that Knex sends without the application's request.

use crate::*;

const REBUILD_SQL: &str = r#"CREATE TABLE `_knex_temp_alter123` (id INTEGER PRIMARY KEY);
    INSERT INTO "_knex_temp_alter123" SELECT id FROM "t"; DROP TABLE "t";
    ALTER TABLE "_knex_temp_alter123" RENAME TO "t""#;

#[test]
fn knex_rebuild_neither_uses_nor_enables_the_implicit_delete() {
    let (disable, enable) = ("PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys = ON");
    let rebuild = format!("BEGIN; {REBUILD_SQL}; COMMIT");
    let wrapped_rebuild = format!("{disable}; {rebuild}; {enable}");
    let other_rebuild = rebuild.replace("_knex_temp_alter", "new");
    for (script, expected_row_count) in [
        (format!("{wrapped_rebuild}; {rebuild}"), "1"),
        (format!("{wrapped_rebuild}; {other_rebuild}"), "1"),
        (format!("{enable}; {rebuild}"), "1"),
        (format!("{enable}; {other_rebuild}"), "0"),
        (format!("{disable}; {enable}; DROP TABLE t"), "0"),
        (format!("{rebuild}; {enable}; DROP TABLE t"), "0"),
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
        ("BEGIN;", "COMMIT;", Some(true), true, false),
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
