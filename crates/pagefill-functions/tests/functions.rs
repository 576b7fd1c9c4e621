use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use pagefill_functions::{register_functions, register_interruptible_functions};
use pagefill_runtime::inline::{InlineAbort, run_inline};
use rusqlite::{Connection, ErrorCode, limits::Limit};

fn open_connection() -> Connection {
    let connection = Connection::open_in_memory().unwrap();
    (connection.set_limit(Limit::SQLITE_LIMIT_LENGTH, 1 << 20)).unwrap();
    register_functions(&connection).unwrap();
    connection
}

fn evaluate_expression(connection: &Connection, expression: &str) -> rusqlite::Result<String> {
    let sql = format!("SELECT quote(({expression}))");
    connection.query_one(&sql, [], |row| row.get(0))
}

/// Each line of `cases` is an expression, `=>`, and its value as an SQL literal.
fn assert_values(cases: &str) {
    let connection = open_connection();
    for case in cases.trim().lines() {
        let (expression, expected) = case.split_once(" => ").unwrap();
        let actual = evaluate_expression(&connection, expression);
        assert_eq!(actual.as_deref(), Ok(expected), "{expression}");
    }
}

#[test]
fn regexp_searches_text() {
    assert_values(
        r"
        'a cat' REGEXP 'c.t$' => 1
        'a cat' REGEXP '^cat' => 0
        'ÉCOLE' REGEXP '(?i)' || 'école' => 1
        'é cat é' REGEXP '\bcat\b' => 1
        'écat' REGEXP '\bcat\b' => 0
        'Éa' REGEXP '(?i)^[\s\S][\p{Lu}&&[^b]]$' => 1
        'a' REGEXP '(?i)' || repeat('[^x]?[a-z]?', 300) => 1
        'a' REGEXP repeat('[\s\S]', 600) => 0
        '' REGEXP '' => 1
        42 REGEXP '^\d+$' => 1
        x'ff61' REGEXP 'a' => 1
        NULL REGEXP 'a' => NULL
        'a' REGEXP NULL => NULL
        SELECT group_concat('ab' REGEXP column1) FROM (VALUES ('a'), ('c'), ('b')) => '1,0,1'",
    );
}

#[test]
fn text_functions_count_characters() {
    assert_values(
        "
        lpad('é', 6, 'añ') => 'añañaé'
        rpad('é', 4, 'añ') => 'éaña'
        lpad('héllo', 2, 'x') => 'hé'
        rpad('a', 5, '') => 'a'
        rpad('a', -1, 'x') => ''
        lpad('a', NULL, 'x') => NULL
        repeat('ab', 3) => 'ababab'
        repeat('', 9223372036854775807) => ''
        reverse('añb') => 'bña'
        reverse(x'ffc3a9') => X'A9C3FF'
        repeat(x'ff', 2) => X'FFFF'
        lpad('é', 5, x'00ff') => X'00FF00C3A9'
        rpad(x'c3a9', 1, 'x') => X'C3'
        md5('abc') => '900150983cd24fb0d6963f7d28e17f72'
        sha1(x'616263') => 'a9993e364706816aba3e25717850c26c9cd0d89d'
        substr(sha224('abc'), 1, 8) => '23097d22'
        substr(sha256('abc'), 1, 8) => 'ba7816bf'
        substr(sha384('abc'), 1, 8) => 'cb00753f'
        substr(sha512('abc'), 1, 8) => 'ddaf35a1'
        md5(NULL) => NULL",
    );
}

#[test]
fn arguments_are_converted_as_by_cast() {
    let connection = open_connection();
    let values = "1e-5, 1e100, 0.1 + 0.2, -0.0, 1e15, 1e17, 9e999, -5e-324, 2.5, '9007199254740993', \
        ' -12abc', '1e3', 'abc', '', '+ 1', '-9223372036854775808', '99999999999999999999', \
        '-99999999999999999999', char(11) || '7', char(160) || '7', x'3132', random() / 7e9";
    let sql = format!(
        "WITH numbers (value) AS MATERIALIZED (VALUES ({})) SELECT group_concat(quote(value)) FROM numbers
         WHERE bitxor(value, 0) IS NOT value | 0 OR md5(value) IS NOT md5(CAST(value AS TEXT))",
        values.replace(", ", "), (")
    );
    assert_eq!(evaluate_expression(&connection, &sql).unwrap(), "NULL");
    // Indexes store this text, so a SQLite that changes it needs an upgrade step.
    assert_values("repeat(1e-5, 1) || repeat(0.1 + 0.2, 1) => '1.0e-050.30000000000000004'");
}

#[test]
fn numeric_functions_skip_null() {
    assert_values(
        "
        bitxor(6, 3) => 5
        round(cot(pi() / 4), 9) => 1.0
        cot(0) => NULL
        SELECT var_pop(column1 + 1e9) FROM (VALUES (1), (NULL), (5)) => 4.0
        SELECT var_samp(column1) FROM (VALUES (1), (5)) => 8.0
        SELECT stddev_pop(column1) FROM (VALUES (1), (5)) => 2.0
        SELECT stddev_samp(column1) FROM (VALUES (1), (3), (5)) => 2.0
        SELECT stddev_samp(1) => NULL
        SELECT var_pop(1) WHERE false => NULL
        rand() BETWEEN 0 AND 1 => 1
        uuid() GLOB '????????-????-4???-[89ab]???-????????????' AND uuid() != uuid() => 1",
    );
}

#[test]
fn date_functions_convert_time_zones() {
    assert_values(
        "
        django_date_extract('iso_year', '2021-01-03') => 2020
        django_datetime_trunc('hour', '9999-12-31 23:59:59', 'America/New_York', 'UTC') => '9999-12-31 18:00:00'
        django_datetime_extract('hour', '9999-07-01 12:00:00', 'Europe/Paris', 'UTC') => 14
        django_date_extract('week', '2021-01-03') => 53
        django_date_extract('week_day', '2021-01-03') => 1
        django_date_extract('year', 'yesterday') => NULL
        django_time_extract('minute', '10:20:30.5') => 20
        django_datetime_extract('hour', '2021-03-14 06:59:59', 'America/New_York', 'UTC') => 1
        django_datetime_extract('hour', '2021-03-14 07:00:00', 'America/New_York', 'UTC') => 3
        django_datetime_extract('hour', '2021-03-14 07:00:00+02:00', NULL, NULL) => 7
        django_datetime_cast_time('2021-01-01 00:00:00.5', 'UTC-05:17', 'UTC') => '18:43:00.500000'
        django_datetime_cast_time('2021-01-01 12:00:00', '-0330', 'UTC') => '08:30:00'
        django_datetime_cast_time('2021-01-01 12:00:00', '+0530', 'UTC') => '17:30:00'
        django_datetime_cast_time('2021-01-01 12:00:00', '+0545', 'UTC') => '17:45:00'
        django_datetime_cast_date('2021-01-01 03:00:00', 'UTC', 'Asia/Ust-Nera') => '2020-12-31'
        django_datetime_trunc('week', '2021-01-03 12:00:00', 'UTC', 'UTC') => '2020-12-28 00:00:00'
        django_date_trunc('quarter', '2021-06-30 23:00:00', 'Asia/Tokyo', 'UTC') => '2021-07-01'
        django_date_trunc('day', '2021-06-30', 'America/Lima', 'UTC') => '2021-06-30'
        django_time_trunc('minute', '10:20:30.5', NULL, NULL) => '10:20:00'
        django_time_diff('10:00:01', '10:00:00.25') => 750000
        django_timestamp_diff('2021-01-01', '2021-01-02') => -86400000000
        django_format_dtdelta('+', 1, '2020-02-28 23:59:59.999999') => '2020-02-29 00:00:00'
        django_format_dtdelta('-', '2020-03-01', 86400000001) => '2020-02-29'
        django_format_dtdelta('*', 10, 2.5) => 25.0
        django_format_dtdelta('/', 10, 4) => 2.5
        django_format_dtdelta('+', NULL, 1) => NULL",
    );
}

#[test]
fn vector_functions_take_json_and_blobs() {
    assert_values(
        "
        vec_f32(' [1, -2.5]') => X'0000803F000020C0'
        vec_to_json(x'0000803F000020C0') => '[1.0,-2.5]'
        vec_length('[1, 2, 3]') => 3
        vec_distance_l2('[3,0,0,0,0,0,0,0,1]', vec_f32('[0,0,0,0,0,0,0,0,5]')) => 5.0
        vec_distance_l1('[3, 1]', '[0, 5]') => 7.0
        vec_distance_cosine('[1, 2]', '[-2, -4]') => 2.0
        vec_distance_cosine('[1, 0]', '[0, 0]') => NULL
        vec_distance_l2(NULL, '[1]') => NULL",
    );
}

#[test]
fn invalid_or_oversized_arguments_are_errors() {
    let connection = open_connection();
    for (expression, expected) in [
        ("vec_distance_l2('[1]', '[1, 2]')", "1 and 2 dimensions"),
        ("vec_length(x'000000')", "32-bit floats"),
        ("vec_f32('[1,')", "invalid JSON"),
        ("reverse(CAST(x'ff' AS TEXT))", "not UTF-8"),
        ("'a' REGEXP '(?=a)'", "look-around"),
        ("'a' REGEXP repeat('a', 4097)", "4097 bytes"),
        (r"'a' REGEXP '(\w{100}){100}'", "limit"),
        (r"'a' REGEXP '(?i)' || repeat('[\s\S]', 17)", "classes"),
        (r"'a' REGEXP repeat('(?i:\P{Any})', 17)", "classes"),
        (
            r"'a' REGEXP '(?i)[\W' || repeat('~~a', 20) || ']'",
            "classes",
        ),
        (r"'a' REGEXP '(?i)' || repeat('[a[^b]]', 17)", "classes"),
        (r"repeat('é', 500000) REGEXP '\b\w{20}x'", "word boundary"),
        ("repeat('ab', 9223372036854775807)", "too big"),
        ("lpad('a', 9223372036854775807, 'é')", "too big"),
        ("django_date_extract('eon', '2021-01-01')", "unknown field"),
        (
            "django_datetime_cast_date('2021-01-01 00:00', 'Mars', 'UTC')",
            "time zone Mars",
        ),
        (
            "django_format_dtdelta('+', '2021-01-01', 9223372036854775807)",
            "dtdelta()",
        ),
    ] {
        let error = evaluate_expression(&connection, expression).unwrap_err();
        assert!(
            error.to_string().contains(expected),
            "{expression}: {error}"
        );
    }
}

#[test]
fn only_deterministic_functions_can_be_indexed() {
    let connection = open_connection();
    let schema = "CREATE TABLE t (id DEFAULT (uuid()), a CHECK (a REGEXP '^x'));
        CREATE INDEX by_hash ON t (md5(a)); INSERT INTO t (a) VALUES ('x')";
    connection.execute_batch(schema).unwrap();
    for function in ["uuid", "rand"] {
        let result = connection.execute_batch(&format!("CREATE INDEX i ON t ({function}())"));
        assert!(
            result
                .unwrap_err()
                .to_string()
                .contains("non-deterministic")
        );
    }
}

#[test]
fn long_search_is_interrupted_within_the_call() {
    let connection = Connection::open_in_memory().unwrap();
    let check_count = AtomicUsize::new(0);
    let should_interrupt = Arc::new(move || check_count.fetch_add(1, Relaxed) >= 10);
    register_interruptible_functions(&connection, should_interrupt).unwrap();
    let result = evaluate_expression(&connection, "hex(randomblob(500000)) REGEXP 'A.{500}x'");
    let code = result.unwrap_err().sqlite_error_code();
    assert_eq!(code, Some(ErrorCode::OperationInterrupted));
}

#[test]
fn inline_run_is_aborted_before_a_pattern_is_compiled() {
    let connection = open_connection();
    // The pattern is invalid, so compiling it would give another error.
    let evaluate = || evaluate_expression(&connection, "'a' REGEXP '('");
    let (result, abort) = run_inline(Duration::from_secs(3600), evaluate);
    let code = result.unwrap_err().sqlite_error_code();
    assert_eq!(code, Some(ErrorCode::OperationInterrupted));
    assert_eq!(abort, Some(InlineAbort::WouldBlock));
}
