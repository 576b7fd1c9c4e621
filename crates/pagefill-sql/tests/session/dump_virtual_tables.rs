//! A dump's virtual tables, loaded by SQLite and by a session.

use rusqlite::types::Value as SqliteValue;

use crate::dump::{load_dump, read_dump};
use crate::*;

const WORDS: [&str; 16] = [
    "agreed",
    "agree",
    "Running",
    "runs",
    "page",
    "Pages",
    "fill",
    "café",
    "CAFE",
    "it's",
    "a-b",
    "日本語",
    "x",
    "\"q\"",
    "one\r\ntwo",
    "|",
];

fn generate_text(random: &mut fastrand::Rng) -> String {
    let words: Vec<_> = (0..random.usize(..7))
        .map(|_| WORDS[random.usize(..WORDS.len())])
        .collect();
    words.join(" ")
}

fn query_rows(connection: &Connection, sql: &str) -> Result<Vec<Vec<SqliteValue>>, String> {
    let read_rows = || -> rusqlite::Result<_> {
        let mut statement = connection.prepare(sql)?;
        let column_count = statement.column_count();
        statement
            .query_map([], |row| {
                (0..column_count).map(|index| row.get(index)).collect()
            })?
            .collect()
    };
    read_rows().map_err(|error| error.to_string())
}

/// Fills `search` in many transactions, and deletes some rows. `source` gets other text than the index, if
/// `is_stale`, and `indexed` gets the same.
fn fill_index(
    connection: &Connection,
    declaration: &str,
    random: &mut fastrand::Rng,
    is_stale: bool,
) {
    let language = match declaration.contains("languageid") {
        true => (", language", ", abs(?1) % 3"),
        false => ("", ""),
    };
    for index in 0..120_i64 {
        let rowid = (index * 7919) % 1000 - 100;
        let row = (rowid, generate_text(random), generate_text(random));
        let (column, value) = language;
        for table in ["search", "source", "indexed"] {
            let sql = format!(
                "INSERT INTO {table} (rowid, title, body{column}) VALUES (?1, ?2, ?3{value})"
            );
            connection.execute(&sql, row.clone()).unwrap();
        }
        if index % 10 == 9 {
            delete_rows(connection, declaration, &format!("rowid = {rowid}"));
        }
    }
    if is_stale {
        connection.execute_batch("UPDATE source SET title = 'other'; INSERT INTO source (rowid, body) VALUES (5000, 'page')").unwrap();
    }
}

fn delete_rows(connection: &Connection, declaration: &str, condition: &str) {
    let is_index_only =
        declaration.contains("content=") && !declaration.contains("contentless_delete");
    let sql = match declaration.starts_with("fts5") {
        true if is_index_only => format!(
            "INSERT INTO search (search, rowid, title, body) SELECT 'delete', rowid, title, body FROM indexed WHERE {condition}"
        ),
        // FTS4 cannot delete a contentless row.
        false if declaration.contains("content=''") => return,
        _ => format!(
            "DELETE FROM search WHERE rowid IN (SELECT rowid FROM indexed WHERE {condition})"
        ),
    };
    connection
        .execute_batch(&format!(
            "{sql}; DELETE FROM source WHERE {condition}; DELETE FROM indexed WHERE {condition}"
        ))
        .unwrap();
}

/// Returns every result that a comparison of two copies needs.
fn list_results(
    connection: &Connection,
    declaration: &str,
) -> Vec<Result<Vec<Vec<SqliteValue>>, String>> {
    let is_fts5 = declaration.starts_with("fts5");
    let mut queries = vec![
        "SELECT type, name, sql FROM sqlite_schema ORDER BY name".to_owned(),
        "SELECT rowid, * FROM search ORDER BY rowid".to_owned(),
        "SELECT * FROM terms".to_owned(),
    ];
    let (score, suffixes) = match declaration {
        _ if is_fts5 => ("bm25(search), rank", ["config", "docsize"]),
        _ if declaration.starts_with("fts3") || declaration.contains("matchinfo") => {
            ("matchinfo(search, 'pcx')", ["content"; 2])
        }
        _ => ("matchinfo(search, 'pcnalx')", ["content", "docsize"]),
    };
    for suffix in suffixes {
        // The third column of FTS5's sizes identifies a segment.
        let columns = if is_fts5 && suffix == "docsize" {
            "id, sz"
        } else {
            "*"
        };
        queries.push(format!("SELECT {columns} FROM search_{suffix}"));
    }
    for query in [
        "agreed",
        "runs",
        "page",
        "Page",
        "cafe",
        "pa*",
        "ru*",
        "\"page fill\"",
        "title:fill",
        "日本語",
        "one two",
    ] {
        let language = if declaration.contains("languageid") {
            "AND language = 1"
        } else {
            ""
        };
        queries.push(format!("SELECT rowid, {score} FROM search WHERE search MATCH '{query}' {language} ORDER BY rowid"));
    }
    let results: Vec<_> = queries
        .iter()
        .map(|sql| query_rows(connection, sql))
        .collect();
    let match_count: usize = results[5..].iter().flatten().map(Vec::len).sum();
    assert!(match_count > 20, "{declaration}: {results:?}");
    results
}

fn create_database(declaration: &str, seed: u64, is_stale: bool) -> Database {
    let database = Database::new();
    let (connection, is_fts5) = (database.connect(), declaration.starts_with("fts5"));
    let (terms, settings) = match is_fts5 {
        true => (
            "fts5vocab(search, instance)",
            "(search, rank) VALUES ('rank', 'bm25(2, 1)'), ('pgsz', 64)",
        ),
        false => ("fts4aux(search)", "(search) VALUES ('automerge=2')"),
    };
    let language = if declaration.contains("languageid") {
        ", language"
    } else {
        ""
    };
    let schema = format!(
        "CREATE TABLE source (title, body{language}); CREATE TABLE indexed (title, body{language});
         CREATE VIRTUAL TABLE search USING {declaration};
         CREATE VIRTUAL TABLE terms USING {terms}; INSERT INTO search {settings}"
    );
    connection.execute_batch(&schema).expect(declaration);
    fill_index(
        &connection,
        declaration,
        &mut fastrand::Rng::with_seed(seed),
        is_stale,
    );
    database
}

#[test]
fn full_text_table_gives_the_same_results_after_a_load() {
    let mut declarations = vec![
        "fts3(title, body)".to_owned(),
        "fts3(title, body, tokenize porter)".to_owned(),
        "fts4(content=source)".to_owned(),
        "fts5(title, body, content='', contentless_delete=1, tok=porter)".to_owned(),
        "fts5(title, body UNINDEXED, content='', contentless_unindexed=1, contentless_delete=1)"
            .to_owned(),
        "fts5(title, body, content=source, tokenize='trigram case_sensitive 1')".to_owned(),
    ];
    for content in ["", ", content=''", ", content=source"] {
        for options in [
            "tokenize=porter",
            "prefix='2,3', order=desc",
            "languageid=language, prefix=2",
            "matchinfo=fts3",
            "notindexed=title, tokenize=unicode61 \"tokenchars=-'|\"",
        ] {
            declarations.push(format!("fts4(title, body, {options}{content})"));
        }
        for options in [
            "tokenize=porter",
            "prefix='2 3'",
            "tokenize=trigram",
            "tokenize=\"unicode61 tokenchars '-''\"\"|'\"",
            "detail=column",
            "detail=none",
            "columnsize=0",
            "detail=none, columnsize=0, tokenize=porter",
            "detail=column, columnsize=0",
            "locale=0",
        ] {
            declarations.push(format!("fts5(title, body, {options}{content})"));
        }
    }
    for (seed, declaration) in declarations.iter().enumerate() {
        for is_stale in [false, true] {
            let database = create_database(declaration, seed as u64, is_stale);
            let mut session = database.open_session();
            let dump = read_dump(&mut session).expect(declaration);
            assert!(!session.has_stream_state());
            assert!(!dump.contains("INSERT INTO sqlite_schema"), "{declaration}");
            let [first, second] = load_dump(&dump);
            let connections = [&database, &first, &second].map(Database::connect);
            for is_changed in [false, true] {
                let [expected, actual @ ..] = connections.each_ref().map(|connection| {
                    if is_changed && !is_stale {
                        delete_rows(connection, declaration, "rowid % 2 = 0");
                        connection
                            .execute_batch(
                                "INSERT INTO search (rowid, body) VALUES (7000, 'Agreed, pages')",
                            )
                            .unwrap();
                        connection
                            .execute_batch(
                                "INSERT INTO source (rowid, body) VALUES (7000, 'Agreed, pages')",
                            )
                            .unwrap();
                    }
                    list_results(connection, declaration)
                });
                for (actual, expected) in actual
                    .iter()
                    .flat_map(|results| results.iter().zip(&expected))
                {
                    assert_eq!(
                        actual, expected,
                        "{declaration}, stale: {is_stale}, changed: {is_changed}"
                    );
                }
            }
            for connection in &connections[1..] {
                let result: String = connection
                    .query_one("PRAGMA integrity_check", [], |row| row.get(0))
                    .unwrap();
                assert!(is_stale || result == "ok", "{declaration}: {result}");
            }
        }
    }
}

#[test]
fn r_tree_keeps_its_coordinates_and_auxiliary_columns() {
    let database = Database::new();
    let schema = format!(
        "CREATE VIRTUAL TABLE boxes USING rtree(id, low, high, +label); CREATE VIRTUAL TABLE cells USING rtree_i32(id, low, high);
         CREATE TABLE boxes_data AS {ENDLESS_QUERY} LIMIT 500;
         INSERT INTO boxes SELECT i * 3, i / 7.0, i / 3.0, 'box ' || i FROM boxes_data; INSERT INTO cells SELECT i, -i, i FROM boxes_data"
    );
    database.connect().execute_batch(&schema).unwrap();
    for copy in load_dump(&read_dump(&mut database.open_session()).unwrap()) {
        for sql in [
            "SELECT * FROM boxes WHERE low > 9 ORDER BY id",
            "SELECT * FROM cells ORDER BY id",
            "SELECT * FROM boxes_data",
            "SELECT rtreecheck('boxes')",
        ] {
            assert_eq!(
                query_rows(&copy.connect(), sql).unwrap(),
                query_rows(&database.connect(), sql).unwrap(),
                "{sql}"
            );
        }
    }
}

#[test]
fn index_that_no_documents_reproduce_is_copied_for_the_shell_only() {
    for script in [
        "CREATE VIRTUAL TABLE search USING fts5(body, content='');
         INSERT INTO search (rowid, body) VALUES (1, 'lazy page fill'), (2, 'page');
         INSERT INTO search (search, rowid, body) VALUES ('delete', 1, 'lazy')",
        "CREATE VIRTUAL TABLE search USING fts5(body); INSERT INTO search VALUES ('page'); PRAGMA writable_schema = ON;
         UPDATE sqlite_schema SET sql = replace(sql, 'body', 'body, tokenize=missing') WHERE name = 'search'",
        "CREATE VIRTUAL TABLE search USING fts5(body, locale=1); INSERT INTO search VALUES (fts5_locale('en', 'page'))",
    ] {
        let database = Database::new();
        database.connect().execute_batch(script).unwrap();
        let dump = read_dump(&mut database.open_session()).unwrap();
        let copy = Connection::open_in_memory().unwrap();
        copy.execute_batch(&dump).unwrap();
        let sql = "SELECT * FROM search_data";
        assert_eq!(
            query_rows(&copy, sql).unwrap(),
            query_rows(&database.connect(), sql).unwrap()
        );
        let mut session = Session::new(
            Connection::open_in_memory().unwrap(),
            Limits::default(),
            Box::new(|| None),
        )
        .unwrap();
        let result = send_request(
            &mut session,
            StreamRequest::Sequence(dump.as_str().into()),
            Access::ReadWrite,
        );
        assert_eq!(result.unwrap_err().code, "SQLITE_AUTH");
    }
}

#[test]
fn statements_of_a_dump_can_only_change_a_tokenizer() {
    let format_update = |name: &str, sql: &str| {
        format!(
            "UPDATE sqlite_schema SET sql='{}' WHERE rowid=(SELECT max(rowid) FROM sqlite_schema WHERE name='{name}') /* dump */",
            sql.replace('\'', "''")
        )
    };
    let database = Database::new();
    let mut session = database.open_session();
    run_script(
        &mut session,
        "CREATE VIRTUAL TABLE five USING fts5(a, content=''); CREATE VIRTUAL TABLE four USING fts4(a, content='');
         CREATE VIRTUAL TABLE stored USING fts5(a);
         CREATE VIRTUAL TABLE terse USING fts5(a, content='', detail=none)",
    );
    let read_schema = || query_rows(&database.connect(), "SELECT * FROM sqlite_schema");
    let expected_schema = read_schema();
    let five = |arguments| {
        format_update(
            "five",
            &format!("CREATE VIRTUAL TABLE five USING {arguments}"),
        )
    };
    let valid_update = five("fts5(a, content='', tokenize=porter)");
    for sql in [
        format_update("t", "CREATE TABLE t (id)"),
        format_update("missing", "CREATE TABLE missing (id)"),
        format_update(
            "stored",
            "CREATE VIRTUAL TABLE stored USING fts5(a, tokenize=porter)",
        ),
        format_update(
            "four",
            "CREATE VIRTUAL TABLE four USING fts4(a, content='', tokenize=porter, tokenize=porter)",
        ),
        format_update(
            "four",
            "CREATE VIRTUAL TABLE four USING fts4(a, content='', tokenizeé x)",
        ),
        format_update(
            "five",
            "CREATE VIRTUAL TABLE other USING fts5(a, content='')",
        ),
        five("fts4(a, content='')"),
        five("fts5(a, b, content='')"),
        five("fts5(a, content='', detail=none)"),
        five("fts5(a, content='', tokenize=porter/*\0*/)"),
        five("fts5(a, content='', tokenize=$a(,detail=none))"),
        five("fts5(a, content='', tokenize=porter); DROP TABLE t"),
        // The expression would supply the row that the check reads, and so drop `detail=none`.
        "UPDATE sqlite_schema SET sql=0), 0 FROM main.sqlite_schema WHERE 0 UNION ALL
         SELECT rowid, name, replace(sql, 'detail', 'tok'), (replace(sql, 'detail=none', 'tok=porter') \
         WHERE rowid=(SELECT max(rowid) FROM sqlite_schema WHERE name='terse') /* dump */".to_owned(),
        "UPDATE sqlite_schema SET rootpage = 1".to_owned(),
        "DELETE FROM five_data".to_owned(),
        "DELETE FROM four_segdir".to_owned(),
    ] {
        for prefix in ["", &format!("{valid_update};")] {
            let script =
                format!("BEGIN; PRAGMA writable_schema=ON /* dump */;{prefix}{sql};COMMIT");
            let result = send_request(
                &mut session,
                StreamRequest::Sequence(script.as_str().into()),
                Access::ReadWrite,
            );
            assert!(result.is_err(), "{script}");
            run_sql(&mut session, "DELETE FROM five_data").unwrap_err();
            run_script(&mut session, "ROLLBACK");
            assert_eq!(read_schema(), expected_schema, "{script}");
            assert_eq!(query_text(&mut session, "PRAGMA writable_schema"), "0");
        }
    }
    assert_eq!(get_error_code(&mut session, &valid_update), "SQLITE_AUTH");
    let mut other_session = database.open_session();
    run_script(
        &mut other_session,
        "INSERT INTO five (rowid, a) VALUES (1, 'run')",
    );
    run_script(&mut session, "BEGIN");
    let result = send_request(
        &mut session,
        create_request(&valid_update),
        Access::ReadOnly,
    );
    assert_eq!(result.unwrap_err().code, "SQLITE_READONLY");
    run_script(
        &mut session,
        &format!(
            "INSERT INTO five (rowid, a) VALUES (2, 'run');{valid_update};INSERT INTO five (rowid, a) VALUES (3, 'runs'); COMMIT"
        ),
    );
    assert_eq!(
        query_text(&mut other_session, "SELECT count(*) FROM five('running')"),
        "3"
    );
    assert_eq!(
        query_text(&mut other_session, "PRAGMA integrity_check"),
        "ok"
    );
}

#[test]
fn table_with_the_name_of_an_unused_shadow_table_is_dumped() {
    for (declaration, table) in [
        ("fts3(body)", "page_stat"),
        ("fts3(body)", "page_docsize"),
        ("fts4(body, matchinfo=fts3)", "page_docsize"),
        ("fts5(body, columnsize=0)", "page_docsize"),
    ] {
        let database = Database::new();
        let schema = format!(
            "CREATE TABLE {table} (id INTEGER PRIMARY KEY, value); INSERT INTO {table} VALUES (7, 1200);
             CREATE VIRTUAL TABLE page USING {declaration}"
        );
        database.connect().execute_batch(&schema).unwrap();
        let dump = read_dump(&mut database.open_session()).unwrap();
        for loaded in load_dump(&dump) {
            let rows = query_rows(&loaded.connect(), &format!("SELECT value FROM {table}"));
            assert_eq!(rows, Ok(vec![vec![1200.into()]]), "{declaration}");
        }
    }
}
