//! The replaced string functions must agree with SQLite's, and end under the statement timeout.

use std::time::Duration;

use crate::*;

/// Whole and partial characters, NUL, and hexadecimal digits.
const FRAGMENTS: [&str; 14] = [
    "61", "61", "62", "30", "2D", "00", "C3A9", "C3", "A9", "E282AC", "EDA080", "EFBFBD", "C0AD",
    "FF",
];

fn generate_value(random: &mut fastrand::Rng, max_length: usize) -> String {
    let length = random.usize(..=max_length);
    let hex: String = (0..length)
        .map(|_| random.choice(FRAGMENTS).unwrap())
        .collect();
    match random.u8(..12) {
        0 => random
            .choice([
                "NULL",
                "0",
                "10",
                "1.0",
                "1e100",
                "'aéb€'",
                "'é'",
                "zeroblob(2)",
            ])
            .unwrap()
            .to_owned(),
        1..4 => format!("x'{hex}'"),
        _ => format!("CAST(x'{hex}' AS TEXT)"),
    }
}

#[test]
fn results_are_those_of_the_built_in_functions() {
    let mut random = fastrand::Rng::with_seed(1);
    for encoding in ["UTF-8", "UTF-16le"] {
        let [stock, connection] = [(); 2].map(|()| {
            let connection = Connection::open_in_memory().unwrap();
            let script = format!("PRAGMA encoding = '{encoding}'; CREATE TABLE t (id)");
            connection.execute_batch(&script).unwrap();
            connection
        });
        let mut session = Session::new(connection, Limits::default(), Box::new(|| None)).unwrap();
        for _ in 0..30_000 {
            let (name, lengths) = random
                .choice([
                    ("instr", &[8, 2][..]),
                    ("replace", &[8, 2, 2]),
                    ("trim", &[6, 6]),
                    ("ltrim", &[6, 6]),
                    ("rtrim", &[6, 6]),
                    ("unhex", &[4, 10]),
                ])
                .unwrap();
            let arguments: Vec<_> = (lengths.iter())
                .map(|&length| generate_value(&mut random, length))
                .collect();
            let call = format!("{name}({})", arguments.join(", "));
            let sql = format!("SELECT typeof({call}) || ' ' || hex({call})");
            let expected: String = stock.query_one(&sql, [], |row| row.get(0)).unwrap();
            assert_eq!(
                query_text(&mut session, &sql),
                expected,
                "{encoding}: {call}"
            );
        }
    }
}

/// Each call takes from minutes to hours in SQLite.
#[test]
fn calls_on_large_values_end() {
    let database = Database::new();
    let mut session = database.open_session();
    let text = "printf('%.*c', 16000000, 'z')";
    let prefix = "printf('%.*c', 8000000, 'z') || 'y'";
    let set = "printf('%.*c', 8000000, 'y') || 'z'";
    for (call, expected) in [
        (format!("instr({text}, {prefix})"), "0"),
        (format!("length(replace({text}, {prefix}, ''))"), "16000000"),
        (format!("length(unhex({text}, {set}))"), "0"),
    ] {
        assert_eq!(
            query_text(&mut session, &format!("SELECT {call}")),
            expected
        );
    }
    let sql = format!("SELECT replace({text}, 'z', {text})");
    assert_eq!(get_error_code(&mut session, &sql), "SQLITE_TOOBIG");

    let mut session = database.open_limited_session(Limits {
        statement_timeout: Duration::from_millis(200),
        ..Limits::default()
    });
    let members = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 1000000)
                   SELECT json_group_object(i, i) FROM n";
    let script = format!("CREATE TABLE documents (body); INSERT INTO documents {members}");
    database.connect().execute_batch(&script).unwrap();
    let pattern = "printf('%.*c', 49000, 'z') || 'y'";
    let like = format!("{text} LIKE '%' || {pattern}");
    for (setting, call) in [
        ("", format!("trim({text}, {set})")),
        ("", like.clone()),
        ("", format!("{like} ESCAPE '!'")),
        ("", format!("{text} GLOB '*[z]' || {pattern}")),
        ("", "json_patch('{}', body)".into()),
        ("", "jsonb_patch('{}', json_object('a', json(body)))".into()),
        ("PRAGMA case_sensitive_like = ON", like),
    ] {
        run_script(&mut session, setting);
        let sql = format!("UPDATE t SET name = {call} FROM documents");
        assert_eq!(
            get_error_code(&mut session, &sql),
            "SQLITE_INTERRUPT",
            "{call}"
        );
    }
}

#[test]
fn full_text_functions_stop_at_the_timeout() {
    let database = Database::new();
    let script = "CREATE VIRTUAL TABLE words USING fts5 (body);
                  INSERT INTO words VALUES (replace(printf('%.*c', 1000000, 'a'), 'a', 'a ')), ('b c')";
    database.connect().execute_batch(script).unwrap();
    let mut session = database.open_limited_session(Limits {
        statement_timeout: Duration::from_millis(200),
        ..Limits::default()
    });
    let snippet = "snippet(words, 0, '[', ']', '...', 8)";
    for sql in [
        format!("SELECT {snippet} FROM words('a')"),
        "SELECT highlight(words, 0, '<mark>', '</mark>') FROM words('a')".into(),
        "SELECT rank FROM words('a') WHERE rank MATCH 'snippet(0, 1, 2, 3, 8)'".into(),
        format!("UPDATE t SET name = (SELECT {snippet} FROM words('a'))"),
    ] {
        assert_eq!(
            get_error_code(&mut session, &sql),
            "SQLITE_INTERRUPT",
            "{sql}"
        );
    }
}

#[test]
fn fts4_and_json_functions_stop_at_the_timeout() {
    let database = Database::new();
    let script = r#"CREATE VIRTUAL TABLE words USING fts4 (body);
        INSERT INTO words VALUES (replace(printf('%.*c', 100000, 'a'), 'a', 'a '));
        CREATE TABLE documents AS SELECT
            jsonb('{' || replace(printf('%.*c', 1000000, 'a'), 'a', '"a":1,') || '"b":1}') AS body,
            '$."' || replace(printf('%.*c', 100000, 'a'), 'a', '\' || char(10)) || 'x"' AS path"#;
    database.connect().execute_batch(script).unwrap();
    let limits = Limits {
        statement_timeout: Duration::from_millis(100),
        ..Limits::default()
    };
    let matches = format!("words WHERE words MATCH '{}'", ["a"; 300].join(" OR "));
    let (paths, edits) = (["'$.b'"; 900].join(","), ["'$.b', 2"; 450].join(","));
    for sql in [
        format!("SELECT snippet(words, '[', ']', '...', -1, 64) FROM {matches}"),
        format!("SELECT matchinfo(words, 's') FROM {matches}"),
        format!("SELECT matchinfo(words, printf('%.*c', 2000, 'x')) FROM {matches}"),
        format!("SELECT matchinfo(words, printf('%.*c', 2000, 'y')) FROM {matches}"),
        format!("SELECT json_extract(body, {paths}) FROM documents"),
        format!("UPDATE documents SET body = jsonb_set(body, {edits})"),
        "SELECT body ->> path FROM documents".into(),
        "SELECT value FROM documents, json_each(body, documents.path)".into(),
    ] {
        let mut session = database.open_limited_session(limits.clone());
        let code = get_error_code(&mut session, &sql);
        assert_eq!(code, "SQLITE_INTERRUPT", "{sql:.80}");
    }
}

#[test]
fn full_text_functions_return_the_results_of_sqlite() {
    let script = "CREATE VIRTUAL TABLE words USING fts5 (title, body);
                  INSERT INTO words VALUES ('a b', replace(printf('%.*c', 500, 'a'), 'a', 'a c. ') || 'b a'), ('c', 'b')";
    let mut compare = create_comparison("UTF-8", script);
    for call in [
        "snippet(words, -1, '[', ']', '...', 4)",
        "snippet(words, 1)",
        "highlight(words, 1, '[', ']')",
        "bm25(words, 2, 1)",
        "fts5_get_locale(words, 0)",
        "rank",
    ] {
        for query in ["a", "b OR c", "NEAR(a b)"] {
            compare(&format!(
                "(SELECT {call} FROM words('{query}') ORDER BY rank)"
            ));
        }
    }
}

/// Runs `script` on a connection with the built-in functions and on a session, and returns a function
/// that compares their value or error for an expression.
fn create_comparison(encoding: &str, script: &str) -> impl FnMut(&str) -> String + use<> {
    let [stock, connection] = [(); 2].map(|()| {
        let connection = Connection::open_in_memory().unwrap();
        connection
            .pragma_update(None, "encoding", encoding)
            .unwrap();
        connection
    });
    let mut session = Session::new(connection, Limits::default(), Box::new(|| None)).unwrap();
    stock.execute_batch(script).unwrap();
    run_script(&mut session, script);
    move |expression| {
        let sql = format!(
            "SELECT typeof(value) || ' ' || hex(value) FROM (SELECT {expression} AS value)"
        );
        let expected =
            (stock.query_one(&sql, [], |row| row.get(0))).unwrap_or_else(|error| error.to_string());
        let actual =
            match run_sql(&mut session, &sql).map(|mut result| result.rows.remove(0).remove(0)) {
                Ok(Value::Text { value }) => value,
                result => result.unwrap_err().message,
            };
        assert!(
            actual == expected,
            "{expression}: expected {expected:.99}, got {actual:.99}"
        );
        expected
    }
}

#[test]
fn patterns_match_as_in_sqlite() {
    const TEXT: [&str; 13] = [
        "61", "61", "41", "62", "25", "5F", "2D", "5D", "C3A9", "C389", "A9", "C0AD", "00",
    ];
    const LIKE: [&str; 4] = ["25", "25", "5F", "21"];
    const GLOB: [&str; 9] = [
        "2A",
        "2A",
        "3F",
        "5B",
        "5B5E",
        "5D",
        "5B612D625D",
        "5B5E615D",
        "2D",
    ];
    let mut random = fastrand::Rng::with_seed(1);
    for (encoding, script) in [
        ("UTF-8", ""),
        ("UTF-8", "PRAGMA case_sensitive_like = ON"),
        ("UTF-16", ""),
    ] {
        let (mut compare, mut match_count) = (create_comparison(encoding, script), 0);
        for _ in 0..30_000 {
            let (operator, wildcards) = random
                .choice([("LIKE", &LIKE[..]), ("GLOB", &GLOB)])
                .unwrap();
            let escapes = ["'!'", "'%'", "'_'", "'a'", "'é'", "''", "'ab'", "NULL"];
            let escape = match operator == "LIKE" && random.bool() {
                true => format!("ESCAPE {}", random.choice(escapes).unwrap()),
                false => String::new(),
            };
            let [text, pattern] = [&TEXT[..3], wildcards].map(|fragments| {
                let hex: String = (0..random.usize(..6))
                    .map(|_| match random.bool() {
                        true => *random.choice(fragments).unwrap(),
                        false => random.choice(TEXT).unwrap(),
                    })
                    .collect();
                match random.u8(..20) {
                    0 => generate_value(&mut random, 3),
                    _ => format!("CAST(x'{hex}' AS TEXT)"),
                }
            });
            match_count += u32::from(
                compare(&format!("{text} {operator} {pattern} {escape}")) == "integer 31",
            );
        }
        assert!(match_count > 1500, "{match_count}");
        for count in [25_000, 25_001] {
            compare(&format!(
                "'a' LIKE replace(printf('%.*c', {count}, 'a'), 'a', '%a')"
            ));
        }
    }
}

#[test]
fn prefix_of_a_pattern_uses_an_index() {
    let database = Database::new();
    let mut session = database.open_session();
    run_script(
        &mut session,
        "CREATE INDEX exact ON t (name); CREATE INDEX folded ON t (name COLLATE NOCASE)",
    );
    for (setting, condition, index, expected_count) in [
        ("", "GLOB 'A*'", "exact", "0"),
        ("", "LIKE 'A%'", "folded", "1"),
        ("", "LIKE '!A_' ESCAPE '!'", "folded", "0"),
        ("PRAGMA case_sensitive_like = ON", "LIKE 'A%'", "exact", "0"),
        (
            "PRAGMA case_sensitive_like = OFF",
            "LIKE 'A%'",
            "folded",
            "1",
        ),
    ] {
        run_script(&mut session, setting);
        let sql = format!("SELECT count(*) FROM t WHERE name {condition}");
        let plan = format!(
            "{:?}",
            run_sql(&mut session, &format!("EXPLAIN QUERY PLAN {sql}"))
        );
        assert!(
            plan.contains(&format!("INDEX {index} (name>? AND name<?)")),
            "{sql}: {plan}"
        );
        assert_eq!(query_text(&mut session, &sql), expected_count, "{sql}");
    }
}

/// Returns an object of about `count` members, with repeated and escaped labels.
fn generate_object(random: &mut fastrand::Rng, count: usize, depth: u32) -> String {
    let members: Vec<_> = (0..count)
        .map(|index| {
            let label = match (index % 1000, random.usize(..count)) {
                (0, _) => "large".to_owned(),
                (1, number) => format!("\\u0061{number}"),
                (_, number) => format!("a{number}"),
            };
            let value = match random.u8(..8) {
                _ if index == 1000 && depth > 0 => generate_object(random, count, depth - 1),
                _ if label == "large" => "{\"kept\": 1}".into(),
                0 => "null".into(),
                1 if count > 2 => generate_object(random, 2, 0),
                2 => "[{\"a\": null}]".into(),
                _ => index.to_string(),
            };
            format!("\"{label}\": {value}")
        })
        .collect();
    format!("{{{}}}", members.join(","))
}

#[test]
fn patches_have_the_results_of_sqlite() {
    let mut random = fastrand::Rng::with_seed(1);
    // The patch is split, and so are its nested objects.
    let [target, patch] = [(); 2].map(|()| generate_object(&mut random, 4000, 2));
    let mut compare = create_comparison(
        "UTF-8",
        &format!(
            "CREATE TABLE documents (target, patch); INSERT INTO documents VALUES ('{target}', '{patch}')"
        ),
    );
    let values = [
        "NULL",
        "1.5",
        "'[1]'",
        "'{'",
        "'{a: {b: null}}'",
        "jsonb('{a: 2}')",
        "CAST('{b: 3}' AS BLOB)",
        "x''",
        "x'ff'",
    ];
    let pairs = values
        .iter()
        .flat_map(|target| values.map(|patch| format!("{target}, {patch}")));
    let mut compare_in_utf16 = create_comparison("UTF-16", "");
    for arguments in pairs {
        compare_in_utf16(&format!("json_patch({arguments})"));
        compare(&format!("json_array(json_patch({arguments}))"));
        compare(&format!("jsonb_patch({arguments})"));
    }
    for call in [
        "json_array(json_patch(target, patch))",
        "jsonb_patch(jsonb(target), jsonb(patch))",
        "json_patch(7, patch)",
        "json_patch(NULL, patch || '}')",
        "json_patch(target, patch || '}')",
        "json_patch(target, '[' || patch || ']')",
    ] {
        compare(&format!("(SELECT {call} FROM documents)"));
    }
}

fn open_session_with_short_timeout(database: &Database) -> Session {
    database.open_limited_session(Limits {
        statement_timeout: Duration::from_secs(10),
        ..Limits::default()
    })
}

#[test]
fn consecutive_wildcards_do_not_reach_the_timeout() {
    let database = Database::new();
    let mut session = open_session_with_short_timeout(&database);
    let sql = "SELECT hex(zeroblob(2000000)) LIKE '%' || printf('%.*c', 40000, '_') || 'x'";
    assert_eq!(query_text(&mut session, sql), "0");
}

#[test]
fn patch_of_narrow_objects_does_not_reach_the_timeout() {
    let document =
        [100, 100, 30]
            .iter()
            .fold(format!("\"{}\"", "v".repeat(40)), |value, &member_count| {
                let members = (0..member_count).map(|index| format!("\"k{index}\":{value}"));
                format!("{{{}}}", members.collect::<Vec<_>>().join(","))
            });
    let database = Database::new();
    let sql = "CREATE TABLE documents AS SELECT ?1 AS target, replace(?1, 'v', 'w') AS patch";
    database.connect().execute(sql, [document]).unwrap();
    let mut session = open_session_with_short_timeout(&database);
    let sql = "SELECT json_patch(target, patch) = patch FROM documents";
    assert_eq!(query_text(&mut session, sql), "1");
}

#[test]
fn case_sensitive_like_applies_after_a_write_to_an_rtree() {
    let database = Database::new();
    let mut session = database.open_session();
    run_script(
        &mut session,
        "CREATE TEMP TABLE words (word TEXT PRIMARY KEY); INSERT INTO words VALUES ('abc'), ('ABC');
         CREATE VIRTUAL TABLE temp.boxes USING rtree (id, low, high); BEGIN",
    );
    for (setting, expected) in [("ON", "1"), ("OFF", "2")] {
        run_script(&mut session, "INSERT INTO boxes VALUES (NULL, 1, 2)");
        run_script(
            &mut session,
            &format!("PRAGMA case_sensitive_like = {setting}"),
        );
        // The second cannot use the index.
        for column in ["word", "+word"] {
            let sql = format!("SELECT count(*) FROM words WHERE {column} LIKE 'ab%'");
            assert_eq!(query_text(&mut session, &sql), expected, "{sql}");
        }
    }
    run_script(&mut session, "ROLLBACK");
    assert_eq!(query_text(&mut session, "SELECT count(*) FROM boxes"), "0");
}
