//! The limits that need a whole server.

use std::time::Duration;

use pagefill_testkit::{Cluster, HranaClient, HranaStream, Value, build_http_client, wait_until};
use serde_json::json;

use crate::fixture::{Fixture, TIMEOUT};

/// Returns a query for `megabytes` MB of random rows.
fn format_row_query(megabytes: u32) -> String {
    format!(
        "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT {megabytes}000)
         SELECT i, randomblob(1000) AS padding FROM n"
    )
}

/// Starts one server with `serve_arguments`, creates the tenant `acme`, and returns a client.
async fn start_server_with_tenant(
    fixture: &Fixture,
    serve_arguments: &[&str],
) -> (Cluster, HranaClient) {
    let cluster = fixture.start_cluster(1, serve_arguments).await;
    let server = &cluster.servers[0];
    server.admin().create_tenant("acme").await.unwrap();
    let client = HranaClient::new(&server.url(), TIMEOUT);
    (cluster, client)
}

#[tokio::test]
async fn allocation_past_the_heap_limit_fails_only_its_statement() {
    let fixture = Fixture::new().await;
    let (_cluster, client) =
        start_server_with_tenant(&fixture, &["--max-sqlite-heap-size=4MB"]).await;
    let allocate = async |byte_count: u32| {
        let sql = format!("SELECT length(randomblob({byte_count}))");
        client.execute("acme", sql.as_str()).await
    };
    let error = allocate(6_000_000).await.unwrap_err();
    assert_eq!(error.get_code().unwrap(), "SQLITE_NOMEM");
    assert_eq!(allocate(1000).await.unwrap().rows, [[Value::Integer(1000)]]);
}

#[tokio::test]
async fn idle_streams_leave_heap_for_another_tenant() {
    let fixture = Fixture::new().await;
    let (cluster, client) =
        start_server_with_tenant(&fixture, &["--max-sqlite-heap-size=32MB"]).await;
    (cluster.servers[0].admin().create_tenant("globex").await).unwrap();
    for tenant in ["acme", "globex"] {
        let sql = format!("CREATE TABLE t AS {}", format_row_query(2));
        client.execute(tenant, sql.as_str()).await.unwrap();
    }
    // Their page caches would take twice the heap. Each temporary table keeps 300 kB.
    let scan = "SELECT sum(length(padding)) FROM t";
    let create_table = "CREATE TEMP TABLE copy AS SELECT * FROM t LIMIT 300";
    let mut streams = Vec::new();
    for (tenant, sql) in [
        ("acme", "PRAGMA recursive_triggers = ON"),
        ("globex", create_table),
    ] {
        for _ in 0..32 {
            let mut stream = client.open_stream(tenant);
            match stream.execute(sql).await {
                Ok(_) => drop(stream.execute(scan).await.unwrap()),
                Err(error) => {
                    assert_eq!(error.get_code().unwrap(), "OVERLOADED");
                    assert!(
                        error.to_string().contains("max-sqlite-heap-size"),
                        "{error}"
                    );
                    break;
                }
            }
            streams.push(stream);
        }
    }
    assert!((9..64).contains(&streams.len()), "{}", streams.len());
    (cluster.servers[0].admin().create_tenant("hooli").await).unwrap();
    let result = client
        .execute("hooli", "SELECT length(randomblob(2000000))")
        .await;
    assert_eq!(result.unwrap().rows, [[Value::Integer(2_000_000)]]);
}

#[tokio::test]
async fn temporary_files_are_limited_singly_for_each_tenant_and_together() {
    let fixture = Fixture::new().await;
    let (cluster, client) =
        start_server_with_tenant(&fixture, &["--max-temporary-size=64MB"]).await;
    let sort = async |megabytes| {
        let rows = format_row_query(megabytes);
        let sql = format!("SELECT sum(i) FROM (SELECT i FROM ({rows}) GROUP BY padding)");
        client.execute("acme", sql.as_str()).await
    };
    let error = sort(30).await.unwrap_err();
    assert_eq!(error.get_code().unwrap(), "SQLITE_FULL");
    assert!(
        error.to_string().contains("quarter of max-temporary-size"),
        "{error}"
    );

    let create_table = format!("CREATE TEMP TABLE t AS {}", format_row_query(14));
    for tenant in ["globex", "hooli"] {
        cluster.servers[0]
            .admin()
            .create_tenant(tenant)
            .await
            .unwrap();
    }
    let mut streams = Vec::new();
    for (tenant, expected_text) in [
        ("acme", None),
        ("acme", None),
        ("acme", Some("the tenant's temporary files exceed half")),
        ("globex", None),
        ("globex", None),
        ("hooli", Some("the server's temporary files exceed")),
    ] {
        let mut stream = client.open_stream(tenant);
        match (stream.execute(create_table.as_str()).await, expected_text) {
            (Ok(_), None) => streams.push(stream),
            (Err(error), Some(text)) if error.to_string().contains(text) => {
                stream.close().await.unwrap()
            }
            (result, _) => panic!("{tenant}: expected {expected_text:?}, received {result:?}"),
        }
    }

    // The tenants that hold most have left space for a smaller file.
    let sql = format!("CREATE TEMP TABLE t AS {}", format_row_query(4));
    let mut stream = client.open_stream("hooli");
    stream.execute(sql.as_str()).await.unwrap();
    stream.close().await.unwrap();

    let expected_rows = [[Value::Integer((1..=14_000).sum())]];
    for mut stream in streams {
        let result = stream.execute("SELECT sum(i) FROM t").await;
        assert_eq!(result.unwrap().rows, expected_rows);
        stream.close().await.unwrap();
    }
    assert_eq!(sort(14).await.unwrap().rows, expected_rows);
}

#[tokio::test]
async fn busy_transaction_loses_the_write_lock_at_its_timeout() {
    let fixture = Fixture::new().await;
    let arguments = ["--transaction-timeout=1s", "--transaction-idle-timeout=60s"];
    let (_cluster, client) = start_server_with_tenant(&fixture, &arguments).await;
    client.execute("acme", "CREATE TABLE t (a)").await.unwrap();
    let mut stream = client.open_stream("acme");
    stream.execute("BEGIN IMMEDIATE").await.unwrap();
    let error = loop {
        match stream.execute("INSERT INTO t VALUES (1)").await {
            Ok(_) => tokio::time::sleep(Duration::from_millis(50)).await,
            Err(error) => break error,
        }
    };
    assert_eq!(error.get_code().unwrap(), "TRANSACTION_TIMEOUT");
    client
        .execute("acme", "INSERT INTO t VALUES (2)")
        .await
        .unwrap();
    stream.execute("COMMIT").await.unwrap_err();
    stream.execute("ROLLBACK").await.unwrap();
    let result = stream.execute("SELECT a FROM t").await.unwrap();
    assert_eq!(result.rows, [[Value::Integer(2)]]);
}

#[tokio::test]
async fn unread_cursors_count_toward_the_limit_on_temporary_files() {
    let fixture = Fixture::new().await;
    let (cluster, _) = start_server_with_tenant(&fixture, &["--max-temporary-size=128MB"]).await;
    // About 28 MB of JSON, which is more than the sockets can buffer.
    let body = json!({"batch": {"steps": [{"stmt": {"sql": format_row_query(20)}}]}});
    let url = format!("{}/t/acme/v3/cursor", cluster.servers[0].url());
    let open_cursor = || build_http_client(TIMEOUT).post(&url).json(&body).send();
    let mut responses = Vec::new();
    for _ in 0..5 {
        responses.push(open_cursor().await.unwrap());
    }
    let mut texts = Vec::new();
    for response in responses {
        texts.push(response.text().await.unwrap());
    }
    texts.push(open_cursor().await.unwrap().text().await.unwrap());
    let is_refused = |index: usize| texts[index].contains("max-temporary-size");
    assert_eq!([0, 4, 5].map(is_refused), [false, true, false]);
}

/// Returns a query of `count` tables, each of which applies `expression` to the column `x` of the last.
fn format_chained_query(count: usize, expression: &str) -> String {
    let format_table = |index| {
        format!(
            ", t{} AS (SELECT {expression} AS x FROM t{index})",
            index + 1
        )
    };
    let tables: String = (0..count).map(format_table).collect();
    format!("WITH t0 AS (SELECT rootpage AS x FROM sqlite_schema){tables} SELECT x FROM t{count}")
}

#[tokio::test]
async fn statement_that_is_nested_too_deeply_fails_and_the_server_goes_on() {
    let fixture = Fixture::new().await;
    let (_cluster, client) = start_server_with_tenant(&fixture, &[]).await;
    let expression = format!("x{}", "+1".repeat(900));
    let sql = format_chained_query(150, &expression);
    let error = client.execute("acme", sql.as_str()).await.unwrap_err();
    assert!(error.to_string().contains("nested too deeply"), "{error}");
    let sql = format_chained_query(8, &expression);
    client.execute("acme", sql.as_str()).await.unwrap();
}

#[tokio::test]
async fn statement_without_a_loop_is_interrupted() {
    let fixture = Fixture::new().await;
    let (_cluster, client) = start_server_with_tenant(&fixture, &["--statement-timeout=1s"]).await;
    // This would take several minutes, with no progress callback.
    let sum = ["length(hex(randomblob(8000000)))"; 500].join("+");
    let sql = format!("SELECT {}", [sum.as_str(); 30].join(","));
    let error = client.execute("acme", sql.as_str()).await.unwrap_err();
    assert_eq!(error.get_code().unwrap(), "SQLITE_INTERRUPT");
}

#[tokio::test]
async fn finished_statements_do_not_hold_the_heap() {
    let fixture = Fixture::new().await;
    let (_cluster, client) =
        start_server_with_tenant(&fixture, &["--max-sqlite-heap-size=32MB"]).await;
    for number in 0..60 {
        // The program takes over 1 MB.
        let sql = format!("{} WHERE {number} < 99", format_chained_query(14, "x + x"));
        client.execute("acme", sql.as_str()).await.unwrap();
    }
    let sql = "SELECT length(randomblob(15000000)), length(randomblob(10000000))";
    client.execute("acme", sql).await.unwrap();
}

#[tokio::test]
async fn open_streams_of_one_tenant_leave_heap_for_another() {
    let fixture = Fixture::new().await;
    let (cluster, client) =
        start_server_with_tenant(&fixture, &["--max-sqlite-heap-size=32MB"]).await;
    (cluster.servers[0].admin().create_tenant("other").await).unwrap();
    let mut stream = client.open_stream("acme");
    // The parsed schema of each view stays on the heap.
    let (literal, mut view_count) = ("x".repeat(200_000), 0);
    let error = loop {
        let sql = format!("CREATE TEMP VIEW v{view_count} AS SELECT 1 WHERE '{literal}'");
        stream.execute(sql.as_str()).await.unwrap();
        // It leaves room for the page cache, which an idle stream does not keep.
        match stream.execute("SELECT length(randomblob(2800000))").await {
            Ok(_) => view_count += 1,
            Err(error) => break error,
        }
    };
    assert_eq!(error.get_code().unwrap(), "SQLITE_NOMEM");
    // If the failure has freed the parsed schema, this loads it again.
    stream.execute("SELECT * FROM v0").await.unwrap();
    let sql = "SELECT length(randomblob(3000000))";
    let error = client.execute("acme", sql).await.unwrap_err();
    assert_eq!(error.get_code().unwrap(), "SQLITE_NOMEM");
    client.execute("other", sql).await.unwrap();
}

#[tokio::test]
async fn tenant_over_its_heap_share_can_end_transactions_and_drop_objects() {
    let fixture = Fixture::new().await;
    let flags = [
        "--max-sqlite-heap-size=64MB",
        "--transaction-idle-timeout=1m",
    ];
    let (cluster, client) = start_server_with_tenant(&fixture, &flags).await;
    (cluster.servers[0].admin().create_tenant("other").await).unwrap();
    client.execute("acme", "CREATE TABLE t (x)").await.unwrap();
    let [mut holder, mut writer, mut reader, mut other] =
        ["acme", "acme", "acme", "other"].map(|tenant| client.open_stream(tenant));
    // The parsed schema of each view stays on the heap.
    let create_views = async |stream: &mut HranaStream, view_count, length| {
        let literal = "x".repeat(length);
        for index in 0..view_count {
            let sql = format!("CREATE TEMP VIEW v{index} AS SELECT 1 WHERE '{literal}'");
            stream.execute(sql.as_str()).await.unwrap();
        }
    };
    create_views(&mut holder, 96, 500_000).await;
    for sql in ["BEGIN", "SELECT * FROM t"] {
        reader.execute(sql).await.unwrap();
    }
    for sql in [
        "BEGIN",
        "INSERT INTO t VALUES (1)",
        "SAVEPOINT s",
        "INSERT INTO t VALUES (2)",
    ] {
        writer.execute(sql).await.unwrap();
    }
    create_views(&mut other, 100, 100_000).await;
    let query = "SELECT sum(x), length(randomblob(100000)) FROM t";
    let assert_over_share = async || {
        let error = client.execute("acme", query).await.unwrap_err();
        assert_eq!(error.get_code().unwrap(), "SQLITE_NOMEM", "{error}");
    };
    assert_over_share().await;
    reader.execute("ROLLBACK").await.unwrap();
    for sql in ["ROLLBACK TO s", "RELEASE s", "COMMIT"] {
        writer.execute(sql).await.unwrap();
    }
    assert_over_share().await;
    for index in 0..48 {
        let sql = format!("DROP VIEW v{index}");
        holder.execute(sql.as_str()).await.unwrap();
    }
    let result = client.execute("acme", query).await.unwrap();
    assert_eq!(result.rows[0][0], 1.into());
}

#[tokio::test]
async fn connections_of_a_tenant_over_its_heap_share_leave_heap_for_another() {
    let fixture = Fixture::new().await;
    let (cluster, client) =
        start_server_with_tenant(&fixture, &["--max-sqlite-heap-size=32MB"]).await;
    (cluster.servers[0].admin().create_tenant("other").await).unwrap();
    // Every connection parses these views.
    let literal = "x".repeat(100_000);
    for index in 0..30 {
        let sql = format!("CREATE VIEW v{index} AS SELECT 1 WHERE '{literal}'");
        client.execute("acme", sql.as_str()).await.unwrap();
    }
    let mut streams = Vec::new();
    let error = loop {
        let mut stream = client.open_stream("acme");
        match stream.execute("BEGIN").await {
            Ok(_) => streams.push(stream),
            Err(error) => break error,
        }
    };
    assert!(
        error.to_string().contains("max-sqlite-heap-size"),
        "{error}"
    );
    let sql = "SELECT length(randomblob(1000000))";
    client.execute("other", sql).await.unwrap();
}

#[tokio::test]
async fn slow_function_is_interrupted_and_the_commits_of_its_request_stand() {
    let fixture = Fixture::new().await;
    let (mut cluster, client) =
        start_server_with_tenant(&fixture, &["--statement-timeout=2s"]).await;
    client.execute("acme", "CREATE TABLE t (x)").await.unwrap();
    // `matchinfo` compares every phrase at each match, for minutes, and never allocates.
    let setup = [
        "CREATE VIRTUAL TABLE words USING fts4 (body)".into(),
        "INSERT INTO words VALUES (replace(printf('%.*c', 100000, 'a'), 'a', 'a '))".into(),
    ];
    client.execute_pipeline("acme", &setup).await.unwrap();
    // While a page is missing, run-ahead would make the call before the INSERT runs.
    let check_fill = || async {
        let status = cluster.servers[0].admin().get_tenant("acme").await?;
        Ok((status.missing_page_count == Some(0)).then_some(()))
    };
    (wait_until("the file is complete", TIMEOUT, check_fill).await).unwrap();
    let phrases = ["a"; 1000].join(" OR ");
    let query = format!("SELECT matchinfo(words, 's') FROM words WHERE words MATCH '{phrases}'");
    let statements = ["INSERT INTO t VALUES (1)".into(), query.as_str().into()];
    let sum_rows = async |client: &HranaClient| {
        let result = client.execute("acme", "SELECT total(x) FROM t").await;
        result.unwrap().rows.remove(0).remove(0)
    };
    let read_and_write = async {
        while sum_rows(&client).await != Value::Float(1.0) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        client
            .execute("acme", "INSERT INTO t VALUES (2)")
            .await
            .unwrap();
    };
    let (result, ()) = tokio::join!(client.execute_pipeline("acme", &statements), read_and_write);
    assert!(
        format!("{result:?}").contains("SQLITE_INTERRUPT"),
        "{result:?}"
    );
    let server = &mut cluster.servers[0];
    server.wipe().await.unwrap();
    server.start().await.unwrap();
    let client = HranaClient::new(&server.url(), TIMEOUT);
    assert_eq!(sum_rows(&client).await, Value::Float(3.0));
}
