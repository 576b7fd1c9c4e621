//! Size quotas and usage reports on a running cluster, through handovers and failovers.

use std::process::Command;

use futures::future::join_all;
use pagefill_testkit::{AdminClient, Cluster, HranaClient, HranaError};
use serde_json::{Value, json};

use crate::fixture::{
    Fixture, TIMEOUT, build_admin_command, create_database, expect_failure, expect_json,
    expect_success,
};
use crate::writers::count_rows;

const INSERT_ROW: &str = "INSERT INTO items (value, padding) VALUES (0, randomblob(3000))";

/// Imports `acme` with 1,000 rows and `idle` with 3,000, and starts `server_count` servers.
async fn start_with_tenants(server_count: usize, durability: &str) -> (Fixture, Cluster) {
    let fixture = Fixture::new().await;
    for (tenant, row_count) in [("acme", 1000), ("idle", 3000)] {
        drop(create_database(&fixture.get_path(tenant), "", row_count));
        expect_success(fixture.build_store_command("import", &[tenant, tenant])).await;
    }
    // A takeover after a short stall would end transactions, and count requests in flight twice.
    let arguments = ["--wal-size=16MiB", "--takeover-timeout=3s"];
    let cluster = fixture.start_cluster(server_count, &arguments).await;
    expect_success(build_command(
        &cluster,
        &format!("durability acme {durability}"),
    ))
    .await;
    (fixture, cluster)
}

/// Builds a command for the first server that is running.
fn build_command(cluster: &Cluster, arguments: &str) -> Command {
    let server = cluster.servers.iter().find(|server| server.is_running());
    build_admin_command(server.unwrap(), &Vec::from_iter(arguments.split(' ')))
}

async fn run_json(cluster: &Cluster, arguments: &str) -> Value {
    expect_json(build_command(cluster, &format!("{arguments} --json"))).await
}

/// Returns the index of the owner of `acme`, and a client of another running server.
async fn locate_owner(cluster: &Cluster) -> (usize, HranaClient) {
    let status = run_json(cluster, "quota acme").await;
    let owner_index = (cluster.find_server_index(status["owner"].as_str().unwrap())).unwrap();
    let mut servers = cluster.servers.iter().enumerate();
    let other = servers.find(|(index, server)| *index != owner_index && server.is_running());
    let client = HranaClient::new(&other.unwrap().1.url(), TIMEOUT);
    (owner_index, client)
}

#[track_caller]
fn assert_over_quota(error: HranaError, quota_bytes: u64) {
    assert_eq!(error.get_code().as_deref(), Some("SQLITE_FULL"), "{error}");
    let expected = format!("size quota of {quota_bytes} bytes");
    assert!(error.to_string().contains(&expected), "{error}");
}

async fn query_size(client: &HranaClient) -> u64 {
    let result = client.execute("acme", "PRAGMA page_count").await.unwrap();
    result.rows[0][0].as_integer().unwrap() as u64 * 4096
}

/// Eight writers insert until the quota stops them, and the owner is killed meanwhile.
async fn check_quota_through_failover(durability: &str) {
    let (_fixture, cluster) = start_with_tenants(3, durability).await;
    let (owner_index, client) = locate_owner(&cluster).await;
    let status = run_json(&cluster, "quota acme 2MiB").await;
    assert_eq!(status["size_quota_bytes"], 2 << 20);
    let insert_rows = async |writer_index: usize| {
        for row_count in 0..1000 {
            if (writer_index, row_count) == (0, 2) {
                cluster.servers[owner_index].kill().unwrap();
            }
            if let Err(error) = client.execute("acme", INSERT_ROW).await {
                assert_over_quota(error, 2 << 20);
                return row_count;
            }
        }
        panic!("the quota did not stop writer {writer_index}");
    };
    let row_counts = join_all((0..8).map(insert_rows)).await;
    assert!(row_counts[0] >= 2, "the owner was not killed");
    let expected_count = 1000 + row_counts.iter().sum::<i64>();
    assert_eq!(count_rows(&client, "acme", "items").await, expected_count);
    let size = query_size(&client).await;
    assert!(((2 << 20) - 2 * 4096..=2 << 20).contains(&size), "{size}");
    let result = client.execute("acme", "PRAGMA integrity_check").await;
    assert_eq!(result.unwrap().rows[0][0].as_text(), Some("ok"));
}

#[tokio::test]
async fn quota_holds_through_failover_at_bucket_level() {
    check_quota_through_failover("bucket").await;
}

#[tokio::test]
async fn quota_holds_through_failover_at_replicated_level() {
    check_quota_through_failover("replicated").await;
}

#[tokio::test]
async fn tenant_over_quota_can_do_everything_but_grow() {
    let (fixture, cluster) = start_with_tenants(2, "bucket").await;
    let (_, client) = locate_owner(&cluster).await;
    let execute = async |sql: &str| client.execute("acme", sql).await.map(drop);
    let output = expect_success(build_command(&cluster, "quota acme 0.5mb")).await;
    assert!(output.contains("quota of 500.0 kB. It cannot"), "{output}");
    let size = query_size(&client).await;

    execute("PRAGMA max_page_count = 99999").await.unwrap_err();
    // The last one overflows the page cache, and so writes before it commits.
    for sql in [
        INSERT_ROW,
        "CREATE INDEX by_value ON items (value)",
        "INSERT INTO items (padding) SELECT randomblob(30000) FROM items",
    ] {
        assert_over_quota(execute(sql).await.unwrap_err(), 500_000);
    }
    let mut stream = client.open_stream("acme");
    for sql in ["BEGIN", "DELETE FROM items WHERE id = 1"] {
        stream.execute(sql).await.unwrap();
    }
    stream.execute(INSERT_ROW).await.unwrap();
    assert_over_quota(stream.execute("COMMIT").await.unwrap_err(), 500_000);
    stream.close().await.unwrap();
    assert_eq!(
        count_rows(&client, "acme", "items WHERE id <= 1000").await,
        1000
    );
    assert_eq!(count_rows(&client, "acme", "items").await, 1000);

    execute("UPDATE items SET value = 1").await.unwrap();
    execute("DELETE FROM items WHERE id > 800").await.unwrap();
    execute(INSERT_ROW).await.unwrap();
    assert_eq!(query_size(&client).await, size);
    execute("VACUUM").await.unwrap();
    assert!((500_000..size).contains(&query_size(&client).await));

    let get_quota = async |tenant: &str| {
        run_json(&cluster, &format!("quota {tenant}")).await["size_quota_bytes"].take()
    };
    expect_success(fixture.build_store_command("fork", &["acme", "branch"])).await;
    assert_eq!(get_quota("branch").await, Value::Null);
    run_json(&cluster, "restore-in-place acme --txid 1").await;
    assert_over_quota(execute(INSERT_ROW).await.unwrap_err(), 500_000);
    for arguments in ["delete acme --yes", "create acme"] {
        expect_success(build_command(&cluster, arguments)).await;
    }
    assert_eq!(get_quota("acme").await, Value::Null);
    run_json(&cluster, "quota acme 4096").await;
    for arguments in ["delete acme --yes", "undelete acme"] {
        expect_success(build_command(&cluster, arguments)).await;
    }
    assert_over_quota(execute("CREATE TABLE t (x)").await.unwrap_err(), 4096);
    run_json(&cluster, "quota acme none").await;
    execute("CREATE TABLE t (x)").await.unwrap();

    for (arguments, message) in [
        ("quota acme 0", "a size quota of 0 is ambiguous"),
        ("quota acme 5parsecs", r#"invalid size quota "5parsecs""#),
        ("quota absent 1GB", "absent"),
        ("usage absent", "absent"),
        ("usage --since 1hago --until 2hago", "must be earlier"),
        ("usage --since soon", r#"invalid since "soon""#),
    ] {
        expect_failure(build_command(&cluster, arguments), message).await;
    }
    let url = format!("{}/admin/v1/tenants/acme", cluster.servers[0].url());
    for (body, expected) in [
        (
            json!({"size_quota": 9000, "durability": "bucket"}),
            Some(json!(9000)),
        ),
        (json!({"durability": "bucket"}), Some(json!(9000))),
        (json!({"size_quota": " 1.5 GiB "}), Some(json!(3_u64 << 29))),
        (json!({"size_quota": null}), Some(Value::Null)),
        (json!({"size_quota": -1}), None),
        (json!({}), None),
    ] {
        let response = reqwest::Client::new().patch(&url).json(&body).send().await;
        let response = response.unwrap();
        assert_eq!(
            response.status(),
            if expected.is_some() { 200 } else { 400 }
        );
        let status: Value = response.json().await.unwrap();
        assert_eq!(status.get("size_quota_bytes"), expected.as_ref(), "{body}");
    }
}

#[tokio::test]
async fn deletes_may_exceed_the_quota_unless_they_store_data() {
    let (_fixture, cluster) = start_with_tenants(1, "bucket").await;
    let client = HranaClient::new(&cluster.servers[0].url(), TIMEOUT);
    let execute = async |sql: &str| client.execute("acme", sql).await.map(drop);
    for sql in [
        "CREATE VIRTUAL TABLE search USING fts5 (body)",
        "INSERT INTO search SELECT replace(hex(padding), '0', ' ') FROM items WHERE id <= 200",
        "CREATE TABLE audit (padding)",
        "CREATE TRIGGER log AFTER DELETE ON items BEGIN INSERT INTO audit VALUES (zeroblob(100000)); END",
        "VACUUM",
    ] {
        execute(sql).await.unwrap();
    }
    let quota_bytes = query_size(&client).await;
    run_json(&cluster, &format!("quota acme {quota_bytes}")).await;

    let mut stream = client.open_stream("acme");
    for sql in ["BEGIN", INSERT_ROW, "DELETE FROM search WHERE rowid = 1"] {
        stream.execute(sql).await.unwrap();
    }
    assert_over_quota(stream.execute("COMMIT").await.unwrap_err(), quota_bytes);
    let delete = "WITH old AS (SELECT 100) DELETE FROM search WHERE rowid <= (SELECT * FROM old)";
    for sql in ["ROLLBACK", "BEGIN IMMEDIATE", "SELECT 1", delete, "COMMIT"] {
        stream.execute(sql).await.unwrap();
    }
    assert_eq!(count_rows(&client, "acme", "search").await, 100);
    assert!(query_size(&client).await > quota_bytes);

    let result = execute("DELETE FROM items WHERE id = 1").await;
    assert_over_quota(result.unwrap_err(), quota_bytes);
    assert!(query_size(&client).await <= quota_bytes * 3 / 2);
}

#[tokio::test]
async fn full_text_deletes_exceed_the_quota_by_at_most_half() {
    let (_fixture, cluster) = start_with_tenants(1, "bucket").await;
    let client = HranaClient::new(&cluster.servers[0].url(), TIMEOUT);
    let execute = async |sql: &str| client.execute("acme", sql).await.map(drop);
    // The index is most of the file, and its delete markers are larger than its entries.
    for sql in [
        "DROP TABLE items",
        "CREATE TABLE notes AS WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 4000) \
         SELECT randomblob(50) AS body FROM n",
        "CREATE VIEW texts AS SELECT rowid AS id, hex(body) AS body FROM notes",
        "CREATE VIRTUAL TABLE search USING fts5 (body, content=texts, content_rowid=id, detail=none, tokenize=trigram)",
        "INSERT INTO search (search) VALUES ('rebuild')",
        "INSERT INTO search (search, rank) VALUES ('automerge', 0)",
        "VACUUM",
    ] {
        execute(sql).await.unwrap();
    }
    let quota_bytes = query_size(&client).await;
    run_json(&cluster, &format!("quota acme {quota_bytes}")).await;

    let mut errors = Vec::new();
    for index in 0..8 {
        let sql = format!("DELETE FROM search WHERE (rowid - 1) / 500 = {index}");
        errors.extend(execute(&sql).await.err());
    }
    assert_over_quota(errors.pop().expect("no DELETE was refused"), quota_bytes);
    let size = query_size(&client).await;
    assert!(
        (quota_bytes * 5 / 4..=quota_bytes * 3 / 2).contains(&size),
        "{size} of {quota_bytes}"
    );
}

#[tokio::test]
async fn usage_survives_handover_shutdown_and_crash() {
    let (_fixture, cluster) = start_with_tenants(4, "bucket").await;
    // Each request scans the 1,000 rows and writes 10. Writes are never hedged, so counts are exact.
    let update_rows = async |client: &HranaClient| {
        let run_writer = async |_| {
            for _ in 0..10 {
                let sql = "UPDATE items SET value = value + 1 WHERE id % 100 = 0";
                client.execute("acme", sql).await.unwrap();
            }
        };
        join_all((0..4).map(run_writer)).await;
    };
    let read_counts = async || {
        let usage = run_json(&cluster, "usage acme").await["tenants"][0].take();
        ["request_count", "read_row_count", "written_row_count"]
            .map(|name| usage[name].as_u64().unwrap())
    };
    let (owner_index, client) = locate_owner(&cluster).await;
    update_rows(&client).await;
    assert_eq!(read_counts().await, [40, 40_000, 400]);
    assert_eq!(read_counts().await, [40, 40_000, 400]);

    // No report is requested before the shutdown, which hands the tenant over under load.
    update_rows(&client).await;
    let (status, ()) = tokio::join!(
        cluster.servers[owner_index].terminate(),
        update_rows(&client)
    );
    assert!(status.unwrap().success());
    assert_eq!(read_counts().await, [120, 120_000, 1200]);

    // A crash may lose what no report and no periodic flush has stored, and nothing else.
    let (owner_index, client) = locate_owner(&cluster).await;
    update_rows(&client).await;
    cluster.servers[owner_index].wipe().await.unwrap();
    let [request_count, ..] = read_counts().await;
    assert!((120..=160).contains(&request_count), "{request_count}");
    update_rows(&client).await;
    assert_eq!(read_counts().await[0], request_count + 40);
}

#[tokio::test]
async fn usage_ranks_open_closed_and_deleted_tenants() {
    let (_fixture, cluster) = start_with_tenants(1, "bucket").await;
    let client = HranaClient::new(&cluster.servers[0].url(), TIMEOUT);
    for _ in 0..5 {
        client
            .execute("acme", "SELECT id FROM items WHERE id <= 7")
            .await
            .unwrap();
    }
    client.execute("absent", "SELECT 1").await.unwrap_err();
    expect_success(build_command(&cluster, "create slow")).await;
    let sql = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 3000000) SELECT max(i) FROM n";
    client.execute("slow", sql).await.unwrap();
    expect_success(build_command(&cluster, "delete slow --yes")).await;
    run_json(&cluster, "quota acme 2MB").await;
    run_json(&cluster, "quota idle 1GB").await;

    for (order, expected) in [
        ("cpu", "slow"),
        ("requests", "acme"),
        ("size", "idle"),
        ("stored", "idle"),
        ("quota", "acme"),
    ] {
        let report = run_json(&cluster, &format!("usage --sort {order} --limit 1")).await;
        assert_eq!(report["tenant_count"], 3, "{report}");
        assert_eq!(report["tenants"].as_array().unwrap().len(), 1);
        assert_eq!(report["tenants"][0]["name"], expected, "{order}: {report}");
    }
    let report = run_json(&cluster, "usage --since 30dago").await;
    let [slow, acme, idle] = &report["tenants"].as_array().unwrap()[..] else {
        panic!("{report}");
    };
    assert_eq!(slow["size"], Value::Null);
    assert!(slow["p99_latency_ms"].as_f64() >= slow["cpu_ms"].as_f64());
    assert_eq!(acme["read_row_count"], 35);
    assert_eq!(acme["size"]["database_bytes"], query_size(&client).await);
    assert_eq!(idle["request_count"], 0);
    assert_eq!(idle["size"]["size_quota_bytes"], 1_000_000_000);
    let report = run_json(&cluster, "usage acme --since 9hago --until 3hago").await;
    assert_eq!(report["tenants"][0]["request_count"], 0);

    // After a snapshot, only the earlier restore points need the imported layer.
    assert_eq!(acme["size"]["history_bytes"], 0);
    client.execute("acme", "DELETE FROM items").await.unwrap();
    client.execute("acme", "VACUUM").await.unwrap();
    let admin = cluster.servers[0].admin();
    admin.run_action("acme", "snapshot").await.unwrap();
    let size = run_json(&cluster, "usage acme").await["tenants"][0]["size"].take();
    assert_eq!(size["history_bytes"], acme["size"]["stored_bytes"]);
    assert!(size["stored_bytes"].as_u64().unwrap() < 10_000, "{size}");

    let table = expect_success(build_command(&cluster, "usage --sort latency")).await;
    assert!(
        table.starts_with("TENANT") && table.contains("3 of 3 tenants"),
        "{table}"
    );
    let metrics = admin.get_metrics().await.unwrap();
    assert!(!metrics.contains("acme"), "{metrics}");
}

#[tokio::test]
async fn costliest_statements_are_listed_without_values_through_a_failover() {
    const UPDATE_SHAPE: &str = "UPDATE items SET value = ? WHERE id % ? = ?";
    const SLOW_SHAPE: &str = "WITH RECURSIVE n(i) AS (VALUES (?) UNION ALL SELECT i + ? FROM n LIMIT ?) SELECT max(i) FROM n";
    let (_fixture, cluster) = start_with_tenants(3, "bucket").await;
    let output = expect_success(build_command(&cluster, "usage idle")).await;
    assert!(output.contains("No server has reported recent"), "{output}");
    let (owner_index, client) = locate_owner(&cluster).await;
    let owner_id = cluster.servers[owner_index].node_id.as_str();
    let update_rows = async |run_count| {
        for index in 0..run_count {
            let sql = format!("UPDATE items SET value = 'secret{index}' WHERE id % 100 = {index}");
            client.execute("acme", sql.as_str()).await.unwrap();
        }
    };
    let get_update_counts = |report: &Value| {
        let mut shapes = report["shapes"].as_array().unwrap().iter();
        let usage = shapes.find(|usage| usage["shape"] == UPDATE_SHAPE).unwrap();
        ["run_count", "read_row_count", "written_row_count"]
            .map(|name| usage[name].as_u64().unwrap())
    };
    update_rows(20).await;
    for server in &cluster.servers {
        let report = expect_json(build_admin_command(server, &["usage", "acme", "--json"])).await;
        assert_eq!(get_update_counts(&report["statements"]), [20, 20_000, 200]);
        assert!(report["statements"]["since_by_server"][owner_id].is_string());
        assert!(!report.to_string().contains("secret"), "{report}");
    }

    // The counts of the lost owner are gone, and the report no longer names it.
    cluster.servers[owner_index].wipe().await.unwrap();
    update_rows(5).await;
    let report = run_json(&cluster, "usage acme").await["statements"].take();
    assert_eq!(get_update_counts(&report), [5, 5000, 50]);
    assert_eq!(report["since_by_server"][owner_id], Value::Null);

    // Each statement of a transaction counts by itself, and a slow one outlasts 3,000 other shapes.
    let mut stream = client.open_stream("acme");
    stream.execute("BEGIN IMMEDIATE").await.unwrap();
    let slow_sql = SLOW_SHAPE.replacen('?', "1", 2).replace('?', "3000000");
    stream.execute(slow_sql.as_str()).await.unwrap();
    for index in 0..3000 {
        let sql = format!("SELECT id AS name{index} FROM items WHERE id = 1");
        stream.execute(sql.as_str()).await.unwrap();
    }
    stream.close().await.unwrap();
    let report = run_json(&cluster, "usage acme").await["statements"].take();
    let shapes = report["shapes"].as_array().unwrap();
    assert_eq!(shapes.len(), 100);
    assert!(shapes.is_sorted_by_key(|usage| -usage["total_ms"].as_f64().unwrap()));
    let table = expect_success(build_command(&cluster, "usage acme --limit 10")).await;
    assert!(table.contains(SLOW_SHAPE), "{table}");
    let lines = table
        .lines()
        .skip_while(|line| !line.starts_with("TOTAL_MS"));
    assert_eq!(lines.count(), 12, "{table}");
    assert_eq!(run_json(&cluster, "usage").await["statements"], Value::Null);
}

#[tokio::test]
async fn invalid_quota_is_an_argument_error() {
    let fixture = Fixture::new().await;
    let cluster = fixture.start_cluster(1, &["--wal-size=16MiB"]).await;
    let mut command = tokio::process::Command::from(build_command(&cluster, "quota acme abc"));
    let output = command.output().await.unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(2), "{stderr}");
    assert!(stderr.contains(r#"invalid size quota "abc""#), "{stderr}");
}

#[tokio::test]
async fn statement_timeout_is_stored_with_one_tenant_and_needs_a_unit() {
    const ENDLESS_QUERY: &str =
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT count(*) FROM n";
    let (_fixture, cluster) = start_with_tenants(2, "bucket").await;
    let admin = AdminClient::new(&cluster.servers[0].url());
    let set_timeout = |value| admin.update_tenant("acme", json!({"statement_timeout": value}));
    set_timeout(json!("0.05 s")).await.unwrap();
    for server in &cluster.servers {
        let status = expect_json(build_admin_command(server, &["quota", "acme", "--json"])).await;
        assert_eq!(status["statement_timeout"], "50ms");
    }
    let (_, client) = locate_owner(&cluster).await;
    let error = client.execute("acme", ENDLESS_QUERY).await.unwrap_err();
    assert!(
        error.to_string().contains("statement-timeout is 50ms"),
        "{error}"
    );
    assert_eq!(
        run_json(&cluster, "quota idle").await["statement_timeout"],
        Value::Null
    );

    for value in [json!(30), json!("30"), json!("0s"), json!("2 days")] {
        let error = format!("{:#}", set_timeout(value).await.unwrap_err());
        assert!(error.contains("with a unit from 1ms to 24h"), "{error}");
    }
    set_timeout(Value::Null).await.unwrap();
    assert_eq!(
        run_json(&cluster, "quota acme").await["statement_timeout"],
        Value::Null
    );
    assert_eq!(count_rows(&client, "acme", "items").await, 1000);
}

#[tokio::test]
async fn standby_cache_is_shown_and_set_and_refuses_other_values_than_0_to_100() {
    let (_fixture, cluster) = start_with_tenants(1, "bucket").await;
    for (arguments, expected) in [("", 5), (" 25%", 25), ("", 25), (" 0", 0), (" 100", 100)] {
        let status = run_json(&cluster, &format!("standby-cache acme{arguments}")).await;
        assert_eq!(status["standby_cache_percent"], expected);
    }
    let admin = AdminClient::new(&cluster.servers[0].url());
    for value in [json!(101), json!(-1), json!(2.5), json!("half")] {
        let command = build_command(&cluster, &format!("standby-cache acme {value}"));
        let update = admin.update_tenant("acme", json!({"standby_cache_percent": value}));
        let api_error = format!("{:#}", update.await.unwrap_err());
        assert!(api_error.contains("from 0 to 100"), "{api_error}");
        let output = tokio::process::Command::from(command)
            .output()
            .await
            .unwrap();
        assert!(
            String::from_utf8_lossy(&output.stderr).contains("from 0 to 100"),
            "{output:?}"
        );
    }
    let reset = admin.update_tenant("acme", json!({"standby_cache_percent": null}));
    reset.await.unwrap();
    assert_eq!(
        run_json(&cluster, "standby-cache acme").await["standby_cache_percent"],
        5
    );
}
