//! Transactions of the `libsql` packages whose ROLLBACK a crashed server has not received.

use pagefill_testkit::{HranaClient, Server};
use serde_json::{Value, json};

use crate::fixture::{Fixture, TIMEOUT};
use crate::http_drain::{INSERT, create_tenant};

/// Sends `sql` as the packages do, updates `baton`, and returns the error code or `ok`.
async fn execute_sql(server: &Server, endpoint: &str, baton: &mut Value, sql: &str) -> String {
    let batch = json!({"steps": [{"stmt": {"sql": sql}}]});
    let mut requests = vec![
        json!({"type": "batch", "batch": batch}),
        json!({"type": "get_autocommit"}),
    ];
    requests.extend((sql == "ROLLBACK").then(|| json!({"type": "close"})));
    let body = match endpoint {
        "cursor" => json!({"baton": baton, "batch": batch}),
        _ => json!({"baton": baton, "requests": requests}),
    };
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = client.post(format!("{}/t/acme/v3/{endpoint}", server.url()));
    let request = request.header("x-libsql-client-version", "libsql-remote-0.10.0");
    let response = request.json(&body).send().await.unwrap();
    let text = response.text().await.unwrap();
    let first_line: Value = serde_json::from_str(text.lines().next().unwrap()).unwrap();
    if let Some(next_baton) = first_line.get("baton") {
        *baton = next_baton.clone();
    }
    let code = (text.split_once(r#""code":""#)).and_then(|(_, suffix)| suffix.split('"').next());
    code.unwrap_or("ok").to_owned()
}

#[tokio::test]
async fn transaction_expires_when_its_latest_server_has_restarted() {
    let fixture = Fixture::new().await;
    let arguments = ["--transaction-idle-timeout", "120s"];
    let mut cluster = fixture.start_cluster(2, &arguments).await;
    let (_, router) = create_tenant(&cluster).await;
    let router_index = cluster.find_server_index(&router.node_id).unwrap();
    let indices = [router_index, 1 - router_index];
    let [router, owner] = cluster.servers.get_disjoint_mut(indices).unwrap();
    for endpoint in ["pipeline", "cursor"] {
        let baton = &mut Value::Null;
        for (server, sql) in [(&*owner, "BEGIN"), (&*router, INSERT), (&*router, INSERT)] {
            assert_eq!(execute_sql(server, endpoint, baton, sql).await, "ok");
        }
        router.start().await.unwrap();
        for (server, endpoint, sql, expected) in [
            (&*router, endpoint, INSERT, "STREAM_EXPIRED"),
            (&*owner, endpoint, INSERT, "STREAM_EXPIRED"),
            (&*router, "pipeline", "BEGIN", "STREAM_EXPIRED"),
            (&*router, "pipeline", "BEGIN", "STREAM_EXPIRED"),
            (&*router, endpoint, "SELECT 1", "STREAM_EXPIRED"),
            (&*router, endpoint, INSERT, "STREAM_EXPIRED"),
            (&*router, "pipeline", "COMMIT", "STREAM_EXPIRED"),
            (&*router, "pipeline", "ROLLBACK", "ok"),
            (&*router, "pipeline", "BEGIN", "ok"),
            (&*router, endpoint, INSERT, "ok"),
            (&*router, "pipeline", "COMMIT", "ok"),
        ] {
            let outcome = execute_sql(server, endpoint, baton, sql).await;
            assert_eq!(outcome, expected, "{endpoint}: {sql}");
        }
    }
    let client = HranaClient::new(&owner.url(), TIMEOUT);
    let result = client.execute("acme", "SELECT * FROM items").await;
    assert_eq!(result.unwrap().rows.len(), 2);
}
