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

pub fn read_dump(session: &mut Session) -> Result<String, Error> {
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

/// Returns the databases that SQLite and a session make from `dump`.
pub fn load_dump(dump: &str) -> [Database; 2] {
    let copies = [(); 2].map(|()| Database {
        directory: TempDir::new().unwrap(),
    });
    copies[0].connect().execute_batch(dump).unwrap();
    let request = StreamRequest::Sequence(dump.into());
    send_request(&mut copies[1].open_session(), request, Access::ReadWrite).unwrap();
    copies
}

#[test]
fn dump_recreates_the_database_exactly() {
    let database = Database::new();
    let mut session = database.open_session();
    run_script(&mut session, SCHEMA);
    let dump = read_dump(&mut session).unwrap();
    assert!(!session.has_stream_state());
    let copies = load_dump(&dump);
    for sql in [
        r#"SELECT concat_ws(' ', _rowid_, kind, hex(value), quote(value)) FROM "any ""value""#,
        "SELECT concat(type, name, trim(sql, char(10, 32))) FROM sqlite_schema ORDER BY 1",
        "SELECT concat(id, parent, name, seq) FROM child, sqlite_sequence",
        "SELECT concat(tbl, idx, stat) FROM sqlite_stat1 ORDER BY 1",
        "SELECT concat(tbl, idx, neq, nlt, ndlt, hex(sample)) FROM sqlite_stat4 ORDER BY 1",
        "SELECT concat(documents.rowid, id) FROM documents('page'), boxes WHERE low < 2",
        "SELECT concat(user_version, integrity_check) FROM pragma_user_version, pragma_integrity_check",
    ] {
        let query_rows = |connection: &Connection| {
            let mut statement = connection.prepare(sql).unwrap();
            let rows = statement.query_map([], |row| Ok(row.get_ref(0)?.as_bytes()?.to_vec()));
            rows.unwrap().map(Result::unwrap).collect::<Vec<_>>()
        };
        let expected = query_rows(&database.connect());
        for copy in &copies {
            assert!(
                !expected.is_empty() && query_rows(&copy.connect()) == expected,
                "{sql}"
            );
        }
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

#[test]
fn dump_keeps_schema_text_that_the_shell_would_change() {
    let database = Database::new();
    let mut session = database.open_session();
    for sql in [
        "CREATE TABLE lines (id, body DEFAULT 'a\r\nb' CHECK (body != '\n'))",
        "INSERT INTO lines VALUES (1, 'a\r\nb'), (2, '\r\n')",
        "CREATE INDEX by_body ON lines (body || '\r\n') /* open",
        "CREATE VIEW halves AS SELECT id\n/\n2\n go\nFROM lines /* open",
        "CREATE TRIGGER lines AFTER INSERT ON t BEGIN INSERT INTO lines (id) VALUES ('\r\n'); END",
    ] {
        run_sql(&mut session, sql).expect(sql);
    }
    // The shell's treatment of lines.
    let dump = read_dump(&mut session).unwrap();
    let lines = dump.lines().map(|line| match line.trim() {
        "/" | "go" => ";",
        _ => line,
    });
    let copy = Connection::open_in_memory().unwrap();
    copy.execute_batch(&lines.collect::<Vec<_>>().join("\n"))
        .unwrap();
    assert!(copy.is_autocommit());
    let [_, tenant] = load_dump(&dump);
    let [expected, actual, actual_in_tenant] =
        [database.connect(), copy, tenant.connect()].map(|connection| {
            connection
                .execute_batch("INSERT INTO t VALUES (3, 'c')")
                .unwrap();
            let sql = "SELECT concat((SELECT group_concat(id || body) FROM lines),
            (SELECT group_concat(go) FROM halves), (SELECT * FROM pragma_integrity_check))";
            connection
                .query_one(sql, [], |row| row.get::<_, String>(0))
                .unwrap()
        });
    assert_eq!([&actual, &actual_in_tenant], [&expected; 2]);

    run_sql(&mut session, "CREATE TABLE \"a\r\nb\" (id)").unwrap();
    assert!(
        read_dump(&mut session)
            .unwrap_err()
            .message
            .contains("CRLF")
    );
}

fn create_database(encoding: &str, script: &str) -> Database {
    let database = Database {
        directory: TempDir::new().unwrap(),
    };
    let connection = Connection::open(database.directory.path().join("test.db")).unwrap();
    let script =
        format!("PRAGMA encoding = '{encoding}'; CREATE TABLE t (a); DROP TABLE t; {script}");
    connection.execute_batch(&script).unwrap();
    database
}

#[test]
fn dump_keeps_its_text_encoding_and_loads_only_into_a_tenant_with_it() {
    const ENCODINGS: [&str; 3] = ["UTF-8", "UTF-16le", "UTF-16be"];
    // In UTF-16, the blobs are a noncharacter and an unpaired surrogate.
    let script = "CREATE TABLE t (a DEFAULT 'b\r\nc');
        INSERT INTO t VALUES ('Łódź'), ('é' || char(13, 10, 0, 128512)), (CAST(x'ffff' AS TEXT)),
            (CAST(x'4141d8d8' AS TEXT));
        CREATE VIRTUAL TABLE stored USING fts5(a);
        INSERT INTO stored VALUES ('lazy' || char(13, 10) || 'Łódź');
        CREATE VIRTUAL TABLE contentless USING fts5(a, content = '');
        INSERT INTO contentless VALUES ('lazy Łódź')";
    let query_state = |database: &Database| -> String {
        let sql = "SELECT concat_ws(' ', (SELECT group_concat(hex(a) ORDER BY a) FROM t),
            (SELECT hex(sql) FROM sqlite_schema WHERE name = 't'), (SELECT hex(a) FROM stored('Łódź')),
            (SELECT rowid FROM contentless('Łódź')))";
        (database.connect().query_one(sql, [], |row| row.get(0))).unwrap()
    };
    for encoding in ENCODINGS {
        let source = create_database(encoding, script);
        let dump = read_dump(&mut source.open_session()).unwrap();
        let file = Database {
            directory: TempDir::new().unwrap(),
        };
        file.connect().execute_batch(&dump).unwrap();
        assert_eq!(query_state(&file), query_state(&source), "{encoding}");
        for tenant_encoding in ENCODINGS {
            let tenant = create_database(tenant_encoding, "");
            let request = StreamRequest::Sequence(dump.as_str().into());
            let result = send_request(&mut tenant.open_session(), request, Access::ReadWrite);
            if tenant_encoding == encoding {
                result.unwrap();
                assert_eq!(query_state(&tenant), query_state(&source), "{encoding}");
            } else {
                let expected = format!("is {encoding} and the tenant's is {tenant_encoding}");
                assert!(result.unwrap_err().message.contains(&expected));
            }
        }
    }
}
