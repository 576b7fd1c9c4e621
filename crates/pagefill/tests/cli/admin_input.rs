//! Every admin endpoint applies or refuses each field and parameter.

use pagefill_testkit::{HranaClient, build_http_client};
use serde_json::{Value, json};

use crate::fixture::{Fixture, TIMEOUT};

/// Sends `request`, a method and a path below `/admin/v1/`. Returns the status and the JSON body, if any.
async fn call_admin(server_url: &str, request: &str, body: impl ToString) -> (u16, Value) {
    let (method, path) = request.split_once(' ').unwrap();
    let url = format!("{server_url}/admin/v1/{path}");
    let request = build_http_client(TIMEOUT).request(method.parse().unwrap(), url);
    let response = request.body(body.to_string()).send().await.unwrap();
    (
        response.status().as_u16(),
        response.json().await.unwrap_or_default(),
    )
}

#[tokio::test]
async fn unknown_field_or_parameter_is_refused_by_every_endpoint() {
    let fixture = Fixture::new().await;
    let cluster = fixture.start_cluster(1, &[]).await;
    let url = &cluster.servers[0].url();
    assert_eq!(call_admin(url, "PUT tenants/acme", "").await.0, 201);
    let operations = "checkpoint compact snapshot gc fill/pause fill/resume revoke accept-data-loss restore undelete purge";
    let mut requests = Vec::from_iter(
        operations
            .split(' ')
            .map(|name| format!("POST tenants/acme/{name}")),
    );
    let paths =
        "tenants tenants/acme tenants/acme/restore-points keys settings usage versions nodes";
    requests.extend(paths.split(' ').map(|path| format!("GET {path}")));
    let other_requests = [
        "PUT tenants/new",
        "PATCH tenants/acme",
        "DELETE tenants/acme",
        "PATCH settings",
        "POST keys/reload",
        "POST nodes/absent/drain",
    ];
    requests.extend(other_requests.map(str::to_owned));
    for request in requests {
        for (query, body, expected_text) in [
            ("?dry_run=true", "", "dry_run"),
            ("", r#"{"dry_run": true}"#, "dry_run"),
            ("", "dry_run=true", "must be a JSON object"),
            ("", "[null]", "must be a JSON object"),
        ] {
            let (status, error) = call_admin(url, &format!("{request}{query}"), body).await;
            assert_eq!(status, 400, "{request}{query} {body}: {error}");
            assert!(
                error["message"].to_string().contains(expected_text),
                "{request}: {error}"
            );
        }
    }
    let (_, tenants) = call_admin(url, "GET tenants?", " {}\n").await;
    assert_eq!(tenants.as_array().unwrap().len(), 1, "{tenants}");
    let dump = build_http_client(TIMEOUT).get(format!("{url}/t/acme/dump?txid=1"));
    assert_eq!(dump.send().await.unwrap().status(), 400);
}

#[tokio::test]
async fn creation_applies_its_settings_and_its_seed_or_creates_nothing() {
    let fixture = Fixture::new().await;
    let cluster = fixture.start_cluster(3, &[]).await;
    let url = &cluster.servers[0].url();
    let client = HranaClient::new(url, TIMEOUT);
    let settings = json!({"durability": "replicated", "size_quota": "1MB"});
    assert_eq!(call_admin(url, "PUT tenants/source", settings).await.0, 201);
    let error = client
        .execute("source", "CREATE TABLE t AS SELECT zeroblob(2000000)")
        .await;
    assert!(error.unwrap_err().to_string().contains("SQLITE_FULL"));
    client
        .execute("source", "CREATE TABLE t AS SELECT 1 AS a")
        .await
        .unwrap();
    let (_, source) = call_admin(url, "GET tenants/source", "").await;
    assert_eq!(source["durability"], "replicated");
    client
        .execute("source", "INSERT INTO t VALUES (2)")
        .await
        .unwrap();

    for (tenant, body, expected) in [
        (
            "latest",
            json!({"seed": {"tenant": "source"}}),
            json!(["replicated", null, 2]),
        ),
        (
            "earlier",
            json!({"seed": {"tenant": "source", "txid": source["txid"]}, "durability": "bucket", "size_quota": 9000}),
            json!(["bucket", 9000, 1]),
        ),
        (
            "turso",
            json!({"seed": {"type": "database", "name": "earlier"}}),
            json!(["bucket", null, 1]),
        ),
    ] {
        let (status, error) = call_admin(url, &format!("PUT tenants/{tenant}"), body).await;
        assert_eq!(status, 201, "{error}");
        let row_count = client
            .execute(tenant, "SELECT a FROM t")
            .await
            .unwrap()
            .rows
            .len();
        let (_, status) = call_admin(url, &format!("GET tenants/{tenant}"), "").await;
        assert_eq!(
            json!([status["durability"], status["size_quota_bytes"], row_count]),
            expected
        );
    }

    for (body, expected_status, expected_text) in [
        (json!({"seed": {"tenant": "absent"}}), 404, "absent"),
        (
            json!({"seed": {"tenant": "source", "txid": 9999}}),
            400,
            "no restore point",
        ),
        (
            json!({"seed": {"tenant": "source", "timestamp": "2020-01-01T00:00:00Z"}}),
            400,
            "no restore point",
        ),
        (
            json!({"seed": {"tenant": "source", "txid": 1, "timestamp": "1m ago"}}),
            400,
            "exclude each other",
        ),
        (json!({"seed": {"tenant": "source", "at": 1}}), 400, "`at`"),
        (
            json!({"seed": {"type": "dump", "name": "source"}}),
            400,
            "`dump`",
        ),
        (json!({"seed": {"tenant": "../source"}}), 400, "../source"),
        (json!({"seed": "source"}), 400, "an object such as"),
        (json!({"size_quota": 0}), 400, "ambiguous"),
        (json!({"durability": "disk"}), 400, "`disk`"),
    ] {
        let (status, error) = call_admin(url, "PUT tenants/refused", &body).await;
        assert_eq!(status, expected_status, "{body}: {error}");
        assert!(
            error["message"].to_string().contains(expected_text),
            "{body}: {error}"
        );
        assert_eq!(call_admin(url, "GET tenants/refused", "").await.0, 404);
    }
    let seed = json!({"seed": {"tenant": "latest"}, "durability": "bucket"});
    assert_eq!(call_admin(url, "PUT tenants/source", &seed).await.0, 409);
    assert_eq!(call_admin(url, "PATCH tenants/source", &seed).await.0, 400);
    assert_eq!(
        call_admin(url, "GET tenants/source", "").await.1["durability"],
        "replicated"
    );
}
