use bytesize::ByteSize;

use crate::*;

const SCHEMA: &str = r#"
    PRAGMA user_version = 7;
    CREATE TABLE "any ""value" (value, rowid, kind AS (typeof(value)));
    INSERT INTO "any ""value" (_rowid_, value) VALUES (5, NULL), (7, -9223372036854775808), (9, 1.0),
        (10, 0.1 + 0.2), (11, -9e999), (12, 1e-300), (13, 'it''s' || char(10) || 'é'), (14, x'00ff'),
        (15, 'a' || char(0, 13, 10) || 'b'), (16, CAST(x'e9' AS TEXT)), (17, zeroblob(1200000));
    CREATE TABLE child (id INTEGER PRIMARY KEY AUTOINCREMENT, parent REFERENCES later);
    CREATE TABLE later (key TEXT PRIMARY KEY) WITHOUT ROWID;
    INSERT INTO later VALUES ('k');
    INSERT INTO child VALUES (1, 'k'), (8, 'k');
    DELETE FROM child WHERE id = 8;
    CREATE VIRTUAL TABLE documents USING fts5(body, content = '');
    INSERT INTO documents (rowid, body) VALUES (3, 'lazy page fill');
    CREATE VIRTUAL TABLE boxes USING rtree(id, low, high);
    INSERT INTO boxes VALUES (4, 1, 2);
    CREATE TRIGGER refuse BEFORE INSERT ON later BEGIN SELECT RAISE(ABORT, 'refused'); END;
    CREATE INDEX by_parent ON child (parent) -- comment
    ;
    ANALYZE;"#;

fn read_dump(session: &mut Session) -> Result<String, Error> {
    let (mut text, mut request) = (String::new(), StreamRequest::SpoolDump);
    loop {
        let StreamResponse::CursorChunk(chunk) = send_request(session, request, Access::ReadOnly)?
        else {
            panic!("expected a chunk");
        };
        text += &chunk.lines;
        if chunk.is_last {
            return Ok(text);
        }
        request = StreamRequest::ReadSpool;
    }
}

#[test]
fn dump_recreates_the_database_exactly() {
    let database = Database::new();
    let mut session = database.open_session();
    run_script(&mut session, SCHEMA);
    let dump = read_dump(&mut session).unwrap();
    assert!(!session.has_stream_state());
    let copy = Connection::open_in_memory().unwrap();
    copy.execute_batch(&dump).unwrap();
    for sql in [
        r#"SELECT concat_ws(' ', _rowid_, kind, hex(value), quote(value)) FROM "any ""value""#,
        "SELECT concat(type, name, trim(sql, char(10, 32))) FROM sqlite_schema ORDER BY 1",
        "SELECT concat(id, parent, name, seq) FROM child, sqlite_sequence",
        "SELECT concat(tbl, idx, stat) FROM sqlite_stat1 ORDER BY 1",
        "SELECT concat(documents.rowid, id) FROM documents('page'), boxes WHERE low < 2",
        "SELECT concat(user_version, integrity_check) FROM pragma_user_version, pragma_integrity_check",
    ] {
        let query_rows = |connection: &Connection| {
            let mut statement = connection.prepare(sql).unwrap();
            let rows = statement.query_map([], |row| Ok(row.get_ref(0)?.as_bytes()?.to_vec()));
            rows.unwrap().map(Result::unwrap).collect::<Vec<_>>()
        };
        let expected = query_rows(&database.connect());
        assert!(
            !expected.is_empty() && query_rows(&copy) == expected,
            "{sql}"
        );
    }

    let mut session = database.open_limited_session(Limits {
        max_cursor_size: ByteSize::mb(1),
        ..Limits::default()
    });
    assert_eq!(
        read_dump(&mut session).unwrap_err().code,
        "RESPONSE_TOO_LARGE"
    );
}
