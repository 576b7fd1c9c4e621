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
