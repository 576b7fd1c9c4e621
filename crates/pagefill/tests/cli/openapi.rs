//! Every operation of the OpenAPI document takes and returns what the document says.

use std::collections::BTreeSet;

use pagefill_testkit::build_http_client;
use serde_json::{Value, json};

use crate::fixture::{Fixture, TIMEOUT};

const DOCUMENT_URL: &str = "urn:pagefill:openapi";

/// Makes a field that the document lacks an error.
fn close_objects(schema: &mut Value) {
    if let Some(fields) = schema.as_object_mut() {
        fields.values_mut().for_each(close_objects);
        if fields.contains_key("properties") {
            fields.insert("additionalProperties".into(), false.into());
        }
    } else if let Some(items) = schema.as_array_mut() {
        items.iter_mut().for_each(close_objects);
    }
}

struct CheckedClient {
    url: String,
    document: Value,
    /// The JSON pointers of the operations that have not succeeded yet.
    untested_operations: BTreeSet<String>,
}

fn format_pointer(path: &str, method: &str) -> String {
    format!(
        "/paths/{}/{}",
        path.replace('/', "~1"),
        method.to_lowercase()
    )
}

impl CheckedClient {
    fn validate_json(&self, pointer: &str, value: &Value) {
        let pointer = format!("{pointer}/content/application~1json/schema");
        let mut schema = self.document.pointer(&pointer).expect(&pointer).clone();
        schema["components"] = self.document["components"].clone();
        close_objects(&mut schema);
        let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
        compiler.add_resource(DOCUMENT_URL, schema).unwrap();
        let index = compiler.compile(DOCUMENT_URL, &mut schemas).unwrap();
        if let Err(error) = schemas.validate(value, index) {
            panic!("{pointer}: {error:#}\n{value}");
        }
    }

    /// `request` is a method and a path below `/admin/v1/`, in which `{tenant}` stands for `tenant`.
    async fn call(&mut self, tenant: &str, request: &str, body: &[u8], status: u16) -> Vec<u8> {
        let (method, target) = request.split_once(' ').unwrap();
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let pointer = format_pointer(&format!("/admin/v1/{path}"), method);
        let operation = self.document.pointer(&pointer).expect(request);
        for (name, _) in query.split('&').filter_map(|pair| pair.split_once('=')) {
            let mut parameters = operation["parameters"].as_array().unwrap().iter();
            assert!(
                parameters.any(|parameter| parameter["name"] == name),
                "{request}"
            );
        }
        if let Ok(json) = serde_json::from_slice(body) {
            self.validate_json(&format!("{pointer}/requestBody"), &json);
        }
        let target = target
            .replace("{tenant}", tenant)
            .replace("{node_id}", tenant);
        let url = format!("{}/admin/v1/{target}", self.url);
        let builder = build_http_client(TIMEOUT).request(method.parse().unwrap(), url);
        let response = builder.body(body.to_vec()).send().await.unwrap();
        let (actual_status, headers) = (response.status(), response.headers().clone());
        let bytes = response.bytes().await.unwrap();
        assert_eq!(actual_status, status, "{request}: {bytes:?}");
        let key = if status < 400 {
            &status.to_string()
        } else {
            "default"
        };
        let content = &operation["responses"].get(key).expect(request)["content"];
        match headers
            .get("content-type")
            .map(|value| value.to_str().unwrap())
        {
            None => assert!(content.is_null(), "{request}"),
            Some("application/json") => {
                let json = serde_json::from_slice(&bytes).unwrap();
                self.validate_json(&format!("{pointer}/responses/{key}"), &json);
            }
            Some(media_type) => assert!(content.get(media_type).is_some(), "{request}"),
        }
        if status < 400 {
            self.untested_operations.remove(&pointer);
        }
        bytes.into()
    }
}

#[tokio::test]
async fn every_operation_matches_the_document() {
    let fixture = Fixture::new().await;
    let cluster = fixture.start_cluster(2, &[]).await;
    let url = cluster.servers[0].url();
    let request = build_http_client(TIMEOUT).get(format!("{url}/admin/v1/openapi.json"));
    let document: Value = request.send().await.unwrap().json().await.unwrap();
    let mut untested_operations = BTreeSet::new();
    for (path, item) in document["paths"].as_object().unwrap() {
        let methods = item
            .as_object()
            .unwrap()
            .keys()
            .filter(|key| *key != "parameters");
        untested_operations.extend(methods.map(|method| format_pointer(path, method)));
    }
    let mut client = CheckedClient {
        url,
        document,
        untested_operations,
    };
    let settings = json!({
        "durability": "bucket", "size_quota": "1GB", "cpu_quota": 2,
        "standby_cache_percent": null, "statement_timeout": "9s",
    });
    let seed = json!({"seed": {"tenant": "acme", "txid": 1}});
    for (tenant, request, body, status) in [
        (
            "acme",
            "PUT tenants/{tenant}",
            settings.to_string().as_str(),
            201,
        ),
        ("acme", "PUT tenants/{tenant}", "", 409),
        ("fork", "PUT tenants/{tenant}", &seed.to_string(), 201),
        ("acme", "GET tenants/{tenant}", "", 200),
        ("acme", "GET tenants/{tenant}?field=epoch", "", 200),
        ("none", "GET tenants/{tenant}", "", 404),
        (
            "acme",
            "PATCH tenants/{tenant}",
            r#"{"size_quota": 1000000}"#,
            200,
        ),
        ("acme", "POST tenants/{tenant}/checkpoint", "", 200),
        ("acme", "POST tenants/{tenant}/compact", "", 200),
        ("acme", "POST tenants/{tenant}/snapshot", "", 200),
        ("acme", "POST tenants/{tenant}/gc", "", 200),
        ("acme", "POST tenants/{tenant}/cancel", "", 200),
        ("acme", "POST tenants/{tenant}/fill/pause", "", 200),
        ("acme", "POST tenants/{tenant}/fill/resume", "", 200),
        ("acme", "POST tenants/{tenant}/accept-data-loss", "", 200),
        (
            "acme",
            "POST tenants/{tenant}/tokens",
            r#"{"read_only": true, "expires_in": "1h"}"#,
            200,
        ),
        ("acme", "POST tenants/{tenant}/revoke", "", 200),
        (
            "acme",
            "POST tenants/{tenant}/restore",
            r#"{"txid": 1}"#,
            200,
        ),
        ("", "GET tenants?limit=5&after=a", "", 200),
        ("", "GET usage?sort=size&limit=5", "", 200),
        ("", "GET usage?tenant=acme", "", 200),
        ("fork", "DELETE tenants/{tenant}", "", 204),
        ("fork", "GET tenants/{tenant}/restore-points", "", 200),
        (
            "acme",
            "GET tenants/{tenant}/restore-points?limit=5",
            "",
            200,
        ),
        ("fork", "POST tenants/{tenant}/undelete", "", 200),
        ("fork", "DELETE tenants/{tenant}", "", 204),
        ("fork", "POST tenants/{tenant}/purge", "", 204),
        ("", "PATCH settings", r#"{"retention": "2d"}"#, 200),
        ("", "GET settings", "", 200),
        ("", "GET keys", "", 200),
        ("", "POST keys/reload", "", 200),
        ("", "GET versions", "", 200),
        ("", "GET nodes", "", 200),
        (
            &cluster.servers[1].node_id,
            "POST nodes/{node_id}/drain",
            "",
            204,
        ),
    ] {
        client.call(tenant, request, body.as_bytes(), status).await;
    }
    let file = client
        .call("acme", "GET tenants/{tenant}/database?txid=1", b"", 200)
        .await;
    client
        .call(
            "copy",
            "PUT tenants/{tenant}/database?cpu_quota=1",
            &file,
            201,
        )
        .await;
    assert_eq!(client.untested_operations, BTreeSet::new());
}
