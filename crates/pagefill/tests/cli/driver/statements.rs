//! Values, results, batches and scripts.

use pagefill_client::{ErrorKind, IntoValue, Statement, Value, named_params, params};

use super::{Service, TENANT, list_values, query_value};

const INSERT: &str = "INSERT INTO t (value) VALUES (?)";

#[tokio::test]
async fn values_round_trip_exactly() {
    let service = Service::start(1, &[]).await;
    let mut connection = service.connect();
    for value in [
        Value::Null,
        i64::MIN.into_value(),
        ((1_i64 << 53) + 1).into_value(),
        (0.1 + 0.2).into_value(),
        5e-324.into_value(),
        f64::NEG_INFINITY.into_value(),
        "a\0\"\u{1f600}".into_value(),
        Value::RawText { value: vec![0xff] },
        Vec::<u8>::new().into_value(),
        vec![0_u8, 0xff].into_value(),
    ] {
        let sql = "INSERT INTO t (value) VALUES (?) RETURNING value";
        let result = connection.execute(sql, [value.clone()]).await.unwrap();
        assert_eq!(result.rows[0].values(), [value]);
    }
}

#[tokio::test]
async fn row_conversions_refuse_to_lose_information() {
    let service = Service::start(1, &[]).await;
    let parameters = named_params! { ":large" => (1_i64 << 53) + 1, "none" => None::<i64> };
    let mut connection = service.connect();
    let result = connection.execute("SELECT :large AS Large, @none, 2", parameters);
    let row = result.await.unwrap().rows.remove(0);
    assert_eq!(row.get::<u64>("large"), Ok((1 << 53) + 1));
    assert_eq!(row.get::<Option<String>>(1), Ok(None));
    assert_eq!(row.get::<f64>(2), Ok(2.0));
    for error in [
        row.get::<f64>(0).unwrap_err(),
        row.get::<i32>(0).unwrap_err(),
        row.get::<String>(1).unwrap_err(),
        row.get::<i64>(3).unwrap_err(),
    ] {
        assert_eq!(error.kind(), ErrorKind::Misuse);
    }
}

#[tokio::test]
async fn sql_reaches_sqlite_unchanged() {
    let service = Service::start(1, &[]).await;
    let mut connection = service.connect();
    let script = "BEGIN; INSERT INTO t (value) VALUES (-10; INSERT INTO t (value) VALUES (10); END";
    let error = connection.execute_script(script).await.unwrap_err();
    assert_eq!(error.code(), "SQLITE_ERROR");
    connection.rollback().await;

    let script = "INSERT INTO t (value) VALUES (1), (2), (3), (4); \
                  DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY id LIMIT 1, 2)";
    connection.execute_script(script).await.unwrap();
    assert_eq!(list_values(&mut connection).await, [1, 4]);
    let result = connection.execute("SELECT count(*), 1+2 FROM t", ());
    let columns = result.await.unwrap().columns;
    assert_eq!([&columns[0].name, &columns[1].name], ["count(*)", "1+2"]);
}

#[tokio::test]
async fn counters_belong_to_their_statement_and_connection() {
    let service = Service::start(1, &[]).await;
    let mut connection = service.connect();
    connection.execute(INSERT, [0]).await.unwrap();
    let sql = "INSERT INTO t VALUES (40, 1), (41, 2) RETURNING id";
    let result = connection.execute(sql, ()).await.unwrap();
    assert_eq!(
        (result.affected_row_count, result.last_insert_rowid),
        (2, Some(41))
    );
    service.connect().execute(INSERT, [3]).await.unwrap();
    let rowid: i64 = query_value(&mut connection, "SELECT last_insert_rowid()").await;
    assert_eq!(rowid, 41);
}

#[tokio::test]
async fn errors_have_kinds_and_codes() {
    let service = Service::start(1, &[]).await;
    let mut connection = service.connect();
    connection.execute(INSERT, [1]).await.unwrap();
    let error = connection.execute(INSERT, [1]).await.unwrap_err();
    assert_eq!(
        (error.code(), error.extended_code(), error.raw_code()),
        (
            "SQLITE_CONSTRAINT",
            Some("SQLITE_CONSTRAINT_UNIQUE"),
            Some(2067)
        )
    );
    for (sql, expected_kind) in [
        (INSERT, ErrorKind::Misuse),
        ("SELECT 1; SELECT 2", ErrorKind::Misuse),
        ("SELEC", ErrorKind::Sql),
        ("COMMIT", ErrorKind::Sql),
    ] {
        let error = connection.execute(sql, ()).await.unwrap_err();
        assert_eq!((error.kind(), error.is_retryable()), (expected_kind, false));
    }
    let mut stranger = service.client.connect(&service.create_config("missing"));
    let error = stranger.execute(INSERT, [1]).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::TenantNotFound);

    connection.execute("BEGIN IMMEDIATE", ()).await.unwrap();
    let result = connection.execute(INSERT, [vec![0_u8; 25 << 20]]).await;
    assert_eq!(result.unwrap_err().code(), "REQUEST_TOO_LARGE");
    assert!(!connection.has_lost_transaction());
}

#[tokio::test]
async fn batch_is_atomic_in_one_request() {
    let service = Service::start(1, &[]).await;
    let (proxy, mut connection) = service.connect_through_proxy(TENANT).await;
    let create_batch = |values: [i64; 3]| values.map(|value| Statement::new(INSERT, [value]));
    let error = connection.execute_batch(create_batch([1, 1, 2])).await;
    assert_eq!(error.unwrap_err().statement_index(), Some(1));
    let results = connection.execute_batch(create_batch([3, 4, 5])).await;
    assert_eq!(results.unwrap()[2].last_insert_rowid, Some(3));
    assert_eq!(proxy.count_requests(), 2);
    let error = connection.execute_batch(["DELETE FROM t", "COMMIT"]).await;
    assert_eq!(error.unwrap_err().kind(), ErrorKind::Misuse);
    assert_eq!(list_values(&mut service.connect()).await, [3, 4, 5]);
}

#[tokio::test]
async fn execute_many_stops_at_the_failed_set_of_a_later_request() {
    let service = Service::start(1, &["--transaction-idle-timeout", "1m"]).await;
    let (proxy, mut connection) = service.connect_through_proxy(TENANT).await;
    connection.execute("BEGIN", ()).await.unwrap();
    let sets = (0..50_000).map(|index| params![index % 40_000]);
    let error = connection.execute_many(INSERT, sets).await.unwrap_err();
    assert_eq!(error.statement_index(), Some(40_000));
    assert!((2..10).contains(&proxy.count_requests()));
    let sql = "DELETE FROM t WHERE value >= ? AND value < 39999 RETURNING value";
    let result = connection.query_many(sql, [[39_998], [1]]).await.unwrap();
    assert_eq!(result.rows[0].get(0), Ok(39_998));
    assert_eq!(
        (result.rows.len(), result.affected_row_count),
        (39_998, 39_998)
    );
    connection.commit().await.unwrap();
    assert_eq!(list_values(&mut service.connect()).await, [0, 39_999]);
}

#[tokio::test]
async fn result_above_the_pipeline_limit_is_complete() {
    let service = Service::start(1, &["--max-response-size", "64KiB"]).await;
    let mut connection = service.connect();
    let sql = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 30000) \
               INSERT INTO t (value) SELECT i FROM n RETURNING value";
    let result = connection.execute(sql, ()).await.unwrap();
    assert_eq!(
        (result.rows.len(), result.affected_row_count),
        (30_000, 30_000)
    );
    let expected: Vec<i64> = (1..=30_000).collect();
    assert_eq!(list_values(&mut connection).await, expected);
    let results = connection.execute_batch(["DELETE FROM t WHERE value = 1", "SELECT * FROM t"]);
    let results = results.await.unwrap();
    assert_eq!(
        (results[0].affected_row_count, results[1].rows.len()),
        (1, 29_999)
    );

    connection.execute("BEGIN", ()).await.unwrap();
    assert_eq!(list_values(&mut connection).await, expected[1..]);
    let result = connection
        .execute("DELETE FROM t RETURNING value", ())
        .await;
    assert_eq!(result.unwrap_err().code(), "RESPONSE_TOO_LARGE");
    assert!(connection.has_lost_transaction());
}

#[tokio::test]
async fn describe_does_not_run_the_statement() {
    let service = Service::start(1, &[]).await;
    let mut connection = service.connect();
    let sql = "INSERT INTO t VALUES (?, :value) RETURNING id";
    let description = connection.describe(sql).await.unwrap();
    assert_eq!(description.parameter_names, [None, Some(":value".into())]);
    assert_eq!(
        (description.columns.len(), description.is_read_only),
        (1, false)
    );
    assert_eq!(list_values(&mut connection).await, [0; 0]);
}

#[tokio::test]
async fn query_many_splits_results_that_exceed_the_response_limit() {
    let service = Service::start(1, &[]).await;
    let mut connection = service.connect();
    connection.execute("BEGIN", ()).await.unwrap();
    let sql = "INSERT INTO t (value) VALUES (?) RETURNING value, printf('%.20000c', 'x')";
    let result = connection.query_many(sql, (0..2000_i64).map(|value| [value]));
    let rows = result.await.unwrap().rows;
    assert!((rows.iter().map(|row| row.get::<i64>(0).unwrap())).eq(0..2000));
    connection.commit().await.unwrap();
}

#[tokio::test]
async fn no_commit_comes_between_a_guard_and_its_statement() {
    const GUARD: &str = "WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 3000000)
        SELECT json_extract('0', iif((SELECT count(*) FROM t) = 0, '$', 'changed')), (SELECT max(i) FROM n)";
    let service = Service::start(1, &[]).await;
    let (mut connection, mut writer) = (service.connect(), service.connect());
    let [guard, query] = [GUARD, "SELECT count(*) FROM t"].map(|sql| Statement::new(sql, ()));
    let write = async {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        writer.execute(INSERT, [1]).await.unwrap();
    };
    match tokio::join!(connection.execute_with_guard(guard, query), write).0 {
        Ok(result) => assert_eq!(result.rows[0].get(0), Ok(0)),
        Err(error) => assert!(error.message().contains("changed"), "{error}"),
    }
    // As in autocommit mode, OR FAIL keeps the earlier rows.
    connection
        .execute("CREATE TEMP TABLE report (id)", ())
        .await
        .unwrap();
    let [guard, insert] = ["SELECT 1", "INSERT OR FAIL INTO t (value) VALUES (2), (1)"]
        .map(|sql| Statement::new(sql, ()));
    let error = connection
        .execute_with_guard(guard, insert)
        .await
        .unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Constraint);
    assert_eq!(list_values(&mut writer).await, [1, 2]);
}
