//! A response whose rows are encoded directly equals the `serde` encoding of the same results.

use bytesize::ByteSize;

use super::*;

const STATEMENTS: [&str; 12] = [
    "SELECT * FROM t",
    "SELECT * FROM t WHERE 0",
    r#"SELECT NULL, 0, -9223372036854775808, 1.0, -0.0, 1e300, 0.1, '', 'é😀' AS "a""b", x'', x'00ff'"#,
    r#"SELECT 'a"b', 'a\b', char(0), char(31), char(127), 'line' || char(10), hex(zeroblob(300)) || '"'"#,
    "SELECT CAST(x'61ff' AS TEXT), CAST(x'22c3' AS TEXT)",
    "VALUES (1), (9e999)",
    "SELECT abs(column1) FROM (VALUES (1), (-9223372036854775808))",
    "INSERT INTO t (name) VALUES ('c'), ('d') RETURNING *",
    "SELECT 1, printf('%.*c', 4000, char(1))",
    "BEGIN",
    "SELECT name FROM t",
    "UPDATE t SET name = 'e' RETURNING id",
];

#[test]
fn encoded_rows_equal_serialized_values() {
    let requests = STATEMENTS.map(create_request).to_vec();
    let batch = create_batch(&STATEMENTS);
    let pipelines = [
        [requests.clone(), vec![StreamRequest::GetAutocommit]].concat(),
        [requests, vec![StreamRequest::Close]].concat(),
        vec![
            create_request("SELECT 1"),
            StreamRequest::Batch { batch },
            StreamRequest::Close,
        ],
        Vec::new(),
    ];
    for profile in [ClientProfile::Hrana, ClientProfile::Native] {
        for max_bytes in [100, 1000, 2500, 20_000, 1 << 20] {
            for (requests, baton) in pipelines.iter().zip([Some("b"), None, None, Some("")]) {
                let databases = [(); 2].map(|()| Database::new());
                let [mut expected_session, mut session] = databases.each_ref().map(|database| {
                    let mut session = database.open_limited_session(Limits {
                        max_response_size: ByteSize(max_bytes),
                        ..Limits::default()
                    });
                    session.set_profile(profile);
                    session
                });
                let expected = PipelineResponse {
                    baton: baton.map(str::to_owned),
                    base_url: None,
                    results: expected_session.execute(requests, Access::ReadWrite),
                };
                session.enable_row_encoding();
                let results = session.execute(requests, Access::ReadWrite);
                assert_eq!(
                    String::from_utf8(session.encode_response(baton, &results)).unwrap(),
                    serde_json::to_string(&expected).unwrap()
                );
            }
        }
    }
}

#[test]
fn reset_discards_encoded_rows() {
    let database = Database::new();
    let mut session = database.open_session();
    session.enable_row_encoding();
    session.execute(&[create_request("SELECT 'first'")], Access::ReadOnly);
    assert!(session.reset());
    assert_eq!(query_text(&mut session, "SELECT 'second'"), "second");
}
