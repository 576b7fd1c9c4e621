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
    let error = run_sql(
        &mut session,
        &format!("SELECT {text} LIKE '%' || printf('%.*c', 49000, 'z') || 'y'"),
    )
    .unwrap_err();
    assert!(
        error.message.ends_with("the limit is 2000 bytes"),
        "{error}"
    );

    let mut session = database.open_limited_session(Limits {
        statement_timeout: Duration::from_millis(200),
        ..Limits::default()
    });
    let sql = format!("UPDATE t SET name = trim({text}, {set})");
    assert_eq!(get_error_code(&mut session, &sql), "SQLITE_INTERRUPT");
}
