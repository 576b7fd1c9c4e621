use super::*;

#[test]
fn row_counts_cover_results_full_scans_and_triggers() {
    let database = Database::new();
    let mut session = database.open_session();
    run_script(
        &mut session,
        "CREATE TABLE audit (id);
         CREATE TRIGGER log AFTER UPDATE ON t BEGIN INSERT INTO audit VALUES (new.id); END",
    );
    session.take_row_counts();
    for (sql, expected) in [
        ("INSERT INTO t VALUES (3, 'c'), (4, 'd')", (0, 2)),
        ("SELECT * FROM t WHERE id = 2", (1, 0)),
        ("SELECT * FROM t WHERE id > 1", (3, 0)),
        ("SELECT * FROM t WHERE name = 'x'", (4, 0)),
        // The cached statement must not report its previous run again.
        ("SELECT * FROM t WHERE name = 'x'", (4, 0)),
        ("UPDATE t SET name = 'x' WHERE name = 'a'", (4, 2)),
        ("INSERT INTO t VALUES (5, 'e'), (6, 'invalid')", (0, 0)),
    ] {
        _ = run_sql(&mut session, sql);
        let counts = session.take_row_counts();
        let actual = (counts.read_row_count, counts.written_row_count);
        assert_eq!(actual, expected, "{sql}");
    }
}
