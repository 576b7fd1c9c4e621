//! Statements that Knex sends without the application's request.

use crate::*;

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
