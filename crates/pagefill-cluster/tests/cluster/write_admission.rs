//! Every write transaction passes the limit on unshipped commits as it begins. Time is virtual.

use std::time::Duration;

use pagefill_cluster::{ErrorKind, Node, Operation, RequestError};
use pagefill_format::Durability;
use pagefill_sql::Access;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::fixture::Fixture;

const INSERT: &str = "INSERT INTO item VALUES (1)";
/// Longer than the bucket may be behind a replicated tenant.
const BACKLOG_AGE: Duration = Duration::from_secs(61);

fn create_statement(sql: &str) -> Value {
    json!({"type": "execute", "stmt": {"sql": sql}})
}

impl Fixture {
    /// Starts a replicated tenant whose owner's uploads never end, and returns that owner's index.
    async fn start_without_uploads() -> (Self, usize) {
        let fixture = Self::start_with_tenant(3, &["CREATE TABLE item (body)"]).await;
        let (node, tenant) = (&fixture.nodes[0], &fixture.tenant);
        let operation = Operation::SetDurability(Durability::Replicated);
        node.tenants.run_operation(tenant, operation).await.unwrap();
        sleep(Duration::from_secs(15)).await;
        let status = node.status.get_tenant_status(tenant).await.unwrap();
        assert!(status.is_replicating);
        for store in fixture.network.stores.lock().values() {
            store.config_mut(|config| config.wait_put_per_call = 10 * BACKLOG_AGE);
        }
        let owner_index = status.owner.unwrap().parse().unwrap();
        (fixture, owner_index)
    }

    async fn send_requests(
        &self,
        node: &Node,
        baton: &Value,
        requests: &[Value],
    ) -> Result<Value, RequestError> {
        let request = serde_json::from_value(json!({"baton": baton, "requests": requests}));
        let body = node.execute(&self.tenant, request.unwrap(), Access::ReadWrite);
        Ok(serde_json::from_slice(&body.await?).unwrap())
    }

    /// Opens a stream with `setup`, and sends `requests` on it once a second. Returns the first
    /// error of a request, and the errors of the statements before it.
    async fn write_until_refused(setup: Value, requests: &[Value]) -> (RequestError, Vec<Value>) {
        let (fixture, owner_index) = Self::start_without_uploads().await;
        let owner = &fixture.nodes[owner_index];
        let setup = [setup];
        let response = fixture.send_requests(owner, &Value::Null, &setup).await;
        let (mut baton, mut errors) = (response.unwrap()["baton"].clone(), Vec::new());
        for second in 0..BACKLOG_AGE.as_secs() + 3 {
            let response = match fixture.send_requests(owner, &baton, requests).await {
                Ok(response) => response,
                Err(error) => {
                    assert!(second >= 59, "refused after {second} s: {error}");
                    return (error, errors);
                }
            };
            let results = response["results"].as_array().unwrap().iter();
            errors.extend(results.filter_map(|result| result.get("error")).cloned());
            baton = response["baton"].clone();
            sleep(Duration::from_secs(1)).await;
        }
        panic!("no write was refused; statement errors: {errors:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn write_by_sql_id_is_refused_past_the_backlog_limit() {
    let setup = json!({"type": "store_sql", "sql_id": 1, "sql": INSERT});
    let request = json!({"type": "execute", "stmt": {"sql_id": 1}});
    let (error, statement_errors) = Fixture::write_until_refused(setup, &[request]).await;
    assert_eq!(error.kind, ErrorKind::Unavailable, "{error}");
    assert!(error.message.contains("the write was refused"), "{error}");
    assert_eq!(statement_errors, [] as [Value; 0]);
}

#[tokio::test(start_paused = true)]
async fn stream_that_keeps_the_write_lock_is_refused_past_the_backlog_limit() {
    let requests = [INSERT, "COMMIT", "BEGIN IMMEDIATE"].map(create_statement);
    let setup = create_statement("BEGIN IMMEDIATE");
    let (error, statement_errors) = Fixture::write_until_refused(setup, &requests).await;
    assert_eq!(error.kind, ErrorKind::Unavailable, "{error}");
    // The request that committed has a response, in which only its BEGIN failed.
    let [begin_error] = &statement_errors[..] else {
        panic!("expected one statement error, got {statement_errors:?}");
    };
    assert!(begin_error.to_string().contains("the write was refused"));
}
