//! A client's stream.

use pagefill_cluster::{Node, RequestError};
use pagefill_format::TenantName;
use pagefill_sql::Access;
use serde_json::{Value, json};

pub struct Stream<'a> {
    node: &'a Node,
    tenant: &'a TenantName,
    baton: Value,
}

impl<'a> Stream<'a> {
    pub fn new(node: &'a Node, tenant: &'a TenantName) -> Self {
        Self {
            node,
            tenant,
            baton: Value::Null,
        }
    }

    /// Sends `statements` as one pipeline. Panics if the response has the error of a statement.
    pub async fn execute(&mut self, statements: &[&str]) -> Result<(), RequestError> {
        let create_request = |sql| json!({"type": "execute", "stmt": {"sql": sql}});
        let requests = Vec::from_iter(statements.iter().map(create_request));
        let request = serde_json::from_value(json!({"baton": self.baton, "requests": requests}));
        let body = (self.node).execute(self.tenant, request.unwrap(), Access::ReadWrite);
        let response: Value = serde_json::from_slice(&body.await?).unwrap();
        let mut results = response["results"].as_array().unwrap().iter();
        assert!(results.all(|result| result["type"] == "ok"), "{response}");
        self.baton = response["baton"].clone();
        Ok(())
    }
}
