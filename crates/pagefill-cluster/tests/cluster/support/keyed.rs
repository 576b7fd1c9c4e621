//! A client's request with an idempotency key.

use std::time::Duration;

use pagefill_cluster::{ClientAttempt, CopyKind, ErrorKind, IdempotencyKey, ParsedPipeline};
use pagefill_format::KeyOrigin;
use pagefill_sql::Access;
use serde_json::{Value, json};

use crate::crashes::Cluster;

#[derive(Clone)]
pub struct KeyedRequest {
    pub key: String,
    pub body: Value,
    /// `None` makes the key opaque.
    pub origin: Option<KeyOrigin>,
    pub heartbeat_timeout: Option<Duration>,
    pub deadline_ms: Option<u64>,
}

impl KeyedRequest {
    /// Returns a request with an opaque key that runs `sql` and closes its stream.
    pub fn new_opaque(sql: &str) -> Self {
        let requests = json!([{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]);
        Self {
            key: fastrand::u128(..).to_string(),
            body: json!({"requests": requests}),
            origin: None,
            heartbeat_timeout: None,
            deadline_ms: None,
        }
    }

    /// Like `new_opaque`, with the origin that the server `index` reports, and a deadline 60 s later.
    pub fn new_timed(cluster: &Cluster, index: usize, sql: &str) -> Self {
        let origin = cluster.get_node(index).get_key_origin(&cluster.tenant);
        Self {
            origin: Some(origin),
            deadline_ms: Some(origin.time_ms + 60_000),
            ..Self::new_opaque(sql)
        }
    }

    /// Continues the stream of `response`, or opens one if that is null, and leaves it open.
    pub fn in_stream(mut self, response: &Value) -> Self {
        self.body["baton"] = response["baton"].clone();
        self.body["requests"].as_array_mut().unwrap().pop();
        self
    }

    pub async fn send(
        &self,
        cluster: &Cluster,
        index: usize,
        kind: CopyKind,
    ) -> Result<Value, ErrorKind> {
        let request = serde_json::from_value(self.body.clone()).unwrap();
        let mut pipeline = ParsedPipeline::new(request, Default::default())
            .await
            .unwrap();
        let attempt = self.origin.map(|origin| ClientAttempt {
            kind,
            origin,
            heartbeat_timeout: self.heartbeat_timeout,
            deadline_ms: self.deadline_ms,
            replayed_epoch: None,
        });
        let (body, access) = (self.body.to_string(), Access::ReadWrite);
        pipeline.key = Some(IdempotencyKey::new(
            self.key.as_bytes(),
            body.as_bytes(),
            access,
            attempt,
        ));
        let node = cluster.get_node(index);
        let result = node
            .execute_parsed(&cluster.tenant, &pipeline, access.into())
            .await;
        Ok(serde_json::from_slice(&result.map_err(|error| error.kind)?).unwrap())
    }
}
