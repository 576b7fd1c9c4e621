//! A baton carries a discarded transaction without any state on a server. Time is virtual.

use std::time::Duration;

use pagefill_format::Durability;
use pagefill_sql::Access;
use serde_json::{Value, json};

use crate::crashes::Cluster;

#[tokio::test(start_paused = true)]
async fn writes_after_a_discarded_savepoint_fail_until_rollback_however_late() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let insert = "INSERT INTO item VALUES (1)";
    for (row_count, index) in cluster.get_group(0).await.into_iter().enumerate() {
        let mut baton = Value::Null;
        for (sql, expected_code) in [
            ("SAVEPOINT a", Some("TRANSACTION_ABORTED")),
            (insert, Some("TRANSACTION_ABORTED")),
            ("ROLLBACK", None),
            (insert, None),
        ] {
            let requests = json!([
                {"type": "execute", "stmt": {"sql": sql}}, {"type": "get_autocommit"}, {"type": "close"},
            ]);
            let request = serde_json::from_value(json!({"baton": baton, "requests": requests}));
            let node = cluster.get_node(index);
            let body = node.execute(&cluster.tenant, request.unwrap(), Access::ReadWrite);
            let mut response: Value = serde_json::from_slice(&body.await.unwrap()).unwrap();
            let mut results = response["results"].as_array().unwrap().iter();
            let code = results.find_map(|result| result["error"]["code"].as_str());
            assert_eq!(code, expected_code, "{sql}");
            baton = response["baton"].take();
            tokio::time::sleep(Duration::from_secs(70)).await;
        }
        assert_eq!(
            cluster.count_rows(index).await.unwrap() as usize,
            row_count + 1
        );
    }
}

#[tokio::test(start_paused = true)]
async fn baton_of_a_stream_with_settings_records_autocommit_mode() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let mut baton = Value::Null;
    for (sql, expected) in [
        ("PRAGMA defer_foreign_keys = ON", true),
        ("BEGIN", false),
        ("INSERT INTO item VALUES (1)", false),
        ("COMMIT", true),
    ] {
        let request = json!({"baton": baton, "requests": [{"type": "sequence", "sql": sql}]});
        let request = serde_json::from_value(request).unwrap();
        let body = (cluster.get_node(0)).execute(&cluster.tenant, request, Access::ReadWrite);
        let mut response: Value = serde_json::from_slice(&body.await.unwrap()).unwrap();
        baton = response["baton"].take();
        let is_autocommit = pagefill_cluster::has_autocommit_flag(baton.as_str().unwrap());
        assert_eq!(is_autocommit, expected, "{sql}");
    }
}
