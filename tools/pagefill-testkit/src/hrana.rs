//! A Hrana client over HTTP or a WebSocket. It never retries.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};

use crate::websocket::WebSocket;
use crate::{Value, build_http_client};

#[derive(Clone, Debug, Serialize)]
pub struct Statement {
    pub sql: String,
    pub args: Vec<Value>,
}

impl Statement {
    pub fn new(sql: impl Into<String>, args: impl IntoIterator<Item = Value>) -> Self {
        Self {
            sql: sql.into(),
            args: args.into_iter().collect(),
        }
    }
}

impl From<&str> for Statement {
    fn from(sql: &str) -> Self {
        Self::new(sql, [])
    }
}

#[derive(Clone, Debug, Deserialize)]
pub struct StatementResult {
    pub rows: Vec<Vec<Value>>,
    pub affected_row_count: u64,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum HranaError {
    /// No connection was established, so the server did not receive the request.
    #[error("connection failed: {0}")]
    Connect(String),
    /// The connection broke or the timeout passed. The request may have been executed.
    #[error("no response: {0}")]
    Transport(String),
    #[error("HTTP status {status}: {body}")]
    Status { status: u16, body: String },
    #[error("statement failed with code {code:?}: {message}")]
    Statement {
        code: Option<String>,
        message: String,
    },
    #[error("malformed response: {0}")]
    Protocol(String),
}

impl HranaError {
    /// Returns the server's error code, such as `SQLITE_BUSY` or `OUTCOME_UNKNOWN`.
    pub fn get_code(&self) -> Option<String> {
        match self {
            Self::Statement { code, .. } => code.clone(),
            Self::Status { body, .. } => {
                let body: Json = serde_json::from_str(body).ok()?;
                body["code"].as_str().map(str::to_owned)
            }
            _ => None,
        }
    }

    /// Returns whether the request may have taken effect, or still may, despite this error.
    pub fn is_outcome_unknown(&self) -> bool {
        matches!(self, Self::Transport(_)) || self.get_code().as_deref() == Some("OUTCOME_UNKNOWN")
    }

    pub(crate) fn from_json(error: &Json) -> Self {
        Self::Statement {
            code: error["code"].as_str().map(str::to_owned),
            message: error["message"].as_str().unwrap_or_default().to_owned(),
        }
    }
}

impl From<reqwest::Error> for HranaError {
    fn from(error: reqwest::Error) -> Self {
        let variant = if error.is_connect() {
            Self::Connect
        } else {
            Self::Transport
        };
        variant(format!("{:#}", anyhow::Error::from(error)))
    }
}

type Result<T> = std::result::Result<T, HranaError>;

/// A client of one server. Clones share the connection pool.
#[derive(Clone)]
pub struct HranaClient {
    http: reqwest::Client,
    pub server_url: String,
    tokens: Arc<HashMap<String, String>>,
}

impl HranaClient {
    pub fn new(server_url: &str, timeout: Duration) -> Self {
        Self::with_http_client(build_http_client(timeout), server_url)
    }

    pub fn with_http_client(http: reqwest::Client, server_url: &str) -> Self {
        let server_url = server_url.trim_end_matches('/').to_owned();
        Self {
            http,
            server_url,
            tokens: Arc::default(),
        }
    }

    /// Sets the bearer token of each tenant.
    pub fn with_tokens(self, tokens: Arc<HashMap<String, String>>) -> Self {
        Self { tokens, ..self }
    }

    /// Returns a stream that keeps its baton between requests, for interactive transactions.
    pub fn open_stream(&self, tenant: &str) -> HranaStream {
        HranaStream {
            http: self.http.clone(),
            url: format!("{}/t/{tenant}/v3", self.server_url),
            baton: None,
            token: self.tokens.get(tenant).cloned(),
            websocket: None,
        }
    }

    /// Returns a stream on a WebSocket of its own, with `timeout` for each request. It has no cursors.
    pub async fn open_websocket(&self, tenant: &str, timeout: Duration) -> Result<HranaStream> {
        let url = format!("{}/t/{tenant}", self.server_url.replacen("http", "ws", 1));
        let mut stream = self.open_stream(tenant);
        let websocket = WebSocket::connect(&url, stream.token.as_deref(), timeout).await?;
        stream.websocket = Some(websocket.into());
        Ok(stream)
    }

    /// Executes one statement on a new stream and closes it, in one HTTP request.
    pub async fn execute(
        &self,
        tenant: &str,
        statement: impl Into<Statement>,
    ) -> Result<StatementResult> {
        let mut results = self.execute_pipeline(tenant, &[statement.into()]).await?;
        Ok(results.remove(0))
    }

    /// Executes `statements` in autocommit mode in one HTTP request. Returns the first error.
    pub async fn execute_pipeline(
        &self,
        tenant: &str,
        statements: &[Statement],
    ) -> Result<Vec<StatementResult>> {
        let mut requests: Vec<_> = statements.iter().map(encode_execute).collect();
        requests.push(json!({"type": "close"}));
        let responses = self.open_stream(tenant).send_requests(requests).await?;
        let responses = responses[..statements.len()].iter();
        responses
            .map(|response| decode(&response["result"]))
            .collect()
    }

    /// Executes `statements` as one batch between `BEGIN` and `COMMIT`, rolling back on an error.
    pub async fn execute_transaction(
        &self,
        tenant: &str,
        statements: &[Statement],
    ) -> Result<Vec<StatementResult>> {
        let commit_index = statements.len() + 1;
        let require_success = |step: usize| json!({"type": "ok", "step": step});
        let mut steps = vec![json!({"stmt": {"sql": "BEGIN"}})];
        for (index, statement) in statements.iter().chain([&"COMMIT".into()]).enumerate() {
            steps.push(json!({"stmt": statement, "condition": require_success(index)}));
        }
        let not_committed = json!({"type": "not", "cond": require_success(commit_index)});
        steps.push(json!({"stmt": {"sql": "ROLLBACK"}, "condition": not_committed}));
        let requests = vec![
            json!({"type": "batch", "batch": {"steps": steps}}),
            json!({"type": "close"}),
        ];
        let responses = self.open_stream(tenant).send_requests(requests).await?;
        let batch = &responses[0]["result"];
        let mut results = Vec::new();
        for index in 0..=commit_index {
            match &batch["step_errors"][index] {
                Json::Null => results.push(decode(&batch["step_results"][index])?),
                error => return Err(HranaError::from_json(error)),
            }
        }
        Ok(results.drain(1..commit_index).collect())
    }

    /// Executes `statements` in a write transaction as the libSQL clients do: a request for each
    /// statement, the first with `BEGIN IMMEDIATE`, and one for `COMMIT`.
    pub async fn execute_interactive_transaction(
        &self,
        tenant: &str,
        statements: &[Statement],
    ) -> Result<Vec<StatementResult>> {
        let mut stream = self.open_stream(tenant);
        let mut requests = vec![encode_execute(&"BEGIN IMMEDIATE".into())];
        let mut results = Vec::new();
        for statement in statements {
            requests.push(encode_execute(statement));
            let responses = stream.send_requests(std::mem::take(&mut requests)).await?;
            results.push(decode(&responses[responses.len() - 1]["result"])?);
        }
        requests.extend([encode_execute(&"COMMIT".into()), json!({"type": "close"})]);
        stream.send_requests(requests).await?;
        Ok(results)
    }
}

/// A sequence of requests on one server-side connection.
pub struct HranaStream {
    http: reqwest::Client,
    url: String,
    baton: Option<String>,
    token: Option<String>,
    websocket: Option<Box<WebSocket>>,
}

impl HranaStream {
    pub async fn execute(&mut self, statement: impl Into<Statement>) -> Result<StatementResult> {
        let requests = vec![encode_execute(&statement.into())];
        decode(&self.send_requests(requests).await?[0]["result"])
    }

    pub async fn close(mut self) -> Result<()> {
        let requests = vec![json!({"type": "close"})];
        self.send_requests(requests).await.map(drop)
    }

    /// Returns whether the server has returned a baton, without which a request starts a new stream,
    /// or whether the WebSocket is connected.
    pub fn is_open(&self) -> bool {
        self.baton.is_some() || self.websocket.as_deref().is_some_and(WebSocket::is_open)
    }

    /// Executes `statements` in one request, each whatever the outcome of the earlier ones.
    pub async fn execute_each(
        &mut self,
        statements: &[Statement],
    ) -> Result<Vec<Result<StatementResult>>> {
        let requests = statements.iter().map(encode_execute).collect();
        let responses = self.send_pipeline(requests).await?.into_iter();
        Ok(responses
            .map(|response| decode(&response?["result"]))
            .collect())
    }

    /// Executes `statements` as a batch through `v3/cursor`, and returns the rows or the error of
    /// each. An error of the whole batch is the result of every step that had not ended.
    pub async fn execute_cursor(
        &mut self,
        statements: &[Statement],
    ) -> Result<Vec<Result<Vec<Vec<Value>>>>> {
        let steps: Vec<_> = statements
            .iter()
            .map(|statement| json!({"stmt": statement}))
            .collect();
        let body = json!({"baton": self.baton, "batch": {"steps": steps}});
        let text = self.post_json("cursor", &body).await?;
        let (mut results, mut rows) = (Vec::new(), Vec::new());
        for entry in serde_json::Deserializer::from_str(&text).into_iter::<Json>() {
            let entry = entry.map_err(|error| HranaError::Protocol(error.to_string()))?;
            let decode_error = || Err(HranaError::from_json(&entry["error"]));
            match entry["type"].as_str() {
                None => self.baton = decode(&entry["baton"])?,
                Some("row") => rows.push(decode(&entry["row"])?),
                Some("step_end") => results.push(Ok(std::mem::take(&mut rows))),
                Some("step_error") => results.push(decode_error()),
                Some("error") => results.resize_with(statements.len(), decode_error),
                Some(_) => rows.clear(),
            }
        }
        if results.len() != statements.len() {
            let message = format!("{} results for {} steps", results.len(), statements.len());
            return Err(HranaError::Protocol(message));
        }
        Ok(results)
    }

    /// Sends raw Hrana stream requests and returns one response each, or the first error.
    pub async fn send_requests(&mut self, requests: Vec<Json>) -> Result<Vec<Json>> {
        self.send_pipeline(requests).await?.into_iter().collect()
    }

    async fn post_json(&self, endpoint: &str, body: &Json) -> Result<String> {
        let mut request = self
            .http
            .post(format!("{}/{endpoint}", self.url))
            .json(body);
        if let Some(token) = &self.token {
            request = request.bearer_auth(token);
        }
        let response = request.send().await?;
        let status = response.status().as_u16();
        let body = response.text().await?;
        match status {
            200 => Ok(body),
            _ => Err(HranaError::Status { status, body }),
        }
    }

    async fn send_pipeline(&mut self, requests: Vec<Json>) -> Result<Vec<Result<Json>>> {
        #[derive(Deserialize)]
        struct PipelineResponse {
            baton: Option<String>,
            results: Vec<Json>,
        }
        if let Some(websocket) = &mut self.websocket {
            return Box::pin(websocket.send_requests(requests)).await;
        }
        let request_count = requests.len();
        let body = json!({"baton": self.baton, "requests": requests});
        let body = self.post_json("pipeline", &body).await?;
        let response: PipelineResponse =
            serde_json::from_str(&body).map_err(|error| HranaError::Protocol(error.to_string()))?;
        self.baton = response.baton;
        let result_count = response.results.len();
        if result_count != request_count {
            let message = format!("{result_count} results for {request_count} requests");
            return Err(HranaError::Protocol(message));
        }
        let results = response.results.into_iter();
        Ok(results
            .map(|mut result| match result["type"].as_str() {
                Some("ok") => Ok(result["response"].take()),
                _ => Err(HranaError::from_json(&result["error"])),
            })
            .collect())
    }
}

fn encode_execute(statement: &Statement) -> Json {
    json!({"type": "execute", "stmt": statement})
}

fn decode<T: DeserializeOwned>(json: &Json) -> Result<T> {
    T::deserialize(json).map_err(|error| HranaError::Protocol(format!("{error} in {json}")))
}
