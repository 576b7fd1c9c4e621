//! A Hrana client that calls a server's HTTP router in that server's process.

use std::time::Duration;

use axum::{
    body::{Body, to_bytes},
    http::{Request, header},
};
use bytes::Bytes;
use pagefill_format::TenantName;
use pagefill_hrana::{
    Batch, BatchCond, BatchStep, CursorEntry, Error, PipelineRequest, PipelineResponse, Stmt,
    StreamRequest, StreamResponse, StreamResult, Value,
};
use serde_json::json;
use tower::ServiceExt;

use crate::{cluster::Server, keyed::KeyedClient};

pub type Rows = Vec<Vec<Value>>;
/// The result of each statement, or `None` for one that a condition skipped.
pub type StepResults = Vec<Option<Result<Rows, Error>>>;

/// Why a request did not succeed.
#[derive(Debug)]
pub enum Failure {
    /// The HTTP request failed as a whole.
    Request(Error),
    Statement(Error),
    /// The server that the client had sent the request to was killed.
    ConnectionLost,
    /// The client had no network from its first copy until the deadline of its key had passed.
    ClientDisconnected,
    /// No copy of a request with a key has had a final answer in time. Holds the last error.
    KeyUnsettled(Box<Failure>),
}

impl Failure {
    pub fn get_code(&self) -> &str {
        match self {
            Self::Request(error) | Self::Statement(error) => &error.code,
            Self::ConnectionLost => "CONNECTION_LOST",
            Self::ClientDisconnected => "CLIENT_DISCONNECTED",
            Self::KeyUnsettled(failure) => failure.get_code(),
        }
    }

    pub fn is_outcome_unknown(&self) -> bool {
        matches!(self, Self::KeyUnsettled(_) | Self::ClientDisconnected)
            || matches!(self.get_code(), "OUTCOME_UNKNOWN" | "CONNECTION_LOST")
    }
}

/// Chains `statements` as libSQL clients do: each runs if the one before it succeeded.
/// With `commits`, a COMMIT follows them, and a ROLLBACK if that did not succeed.
pub fn create_batch(statements: Vec<Stmt>, commits: bool) -> Batch {
    let commit = commits.then(|| Stmt::new("COMMIT", vec![]));
    let create_step = |(index, stmt): (usize, _)| BatchStep {
        condition: index.checked_sub(1).map(|step| BatchCond::Ok { step }),
        stmt,
    };
    let statements = statements.into_iter().chain(commit);
    let mut steps: Vec<_> = statements.enumerate().map(create_step).collect();
    let cond = Box::new(BatchCond::Ok {
        step: steps.len() - 1,
    });
    steps.extend(commits.then(|| BatchStep {
        condition: Some(BatchCond::Not { cond }),
        stmt: Stmt::new("ROLLBACK", vec![]),
    }));
    Batch { steps }
}

/// Returns the rows of every statement that ran, or the first error.
pub fn collect_rows(results: StepResults) -> Result<Vec<Rows>, Failure> {
    let rows: Result<_, _> = results.into_iter().flatten().collect();
    rows.map_err(Failure::Statement)
}

#[derive(Clone)]
pub struct HttpRequest {
    pub path: String,
    pub headers: Vec<(&'static str, String)>,
    body: String,
    pub closes_new_stream: bool,
    /// The client disconnects after this.
    pub timeout: Option<Duration>,
}

impl HttpRequest {
    pub async fn send(self, server: &Server) -> Result<Bytes, Failure> {
        let builder = Request::post(self.path).header(header::HOST, "localhost");
        let request = (self.headers.into_iter())
            .fold(builder, |builder, (name, value)| {
                builder.header(name, value)
            })
            .body(Body::from(self.body))
            .expect("the request is valid");
        let router = server.router.clone();
        let exchange = server.process.run(async move {
            let Ok(response) = match self.timeout {
                Some(duration) => tokio::time::timeout(duration, router.oneshot(request))
                    .await
                    .ok()?,
                None => router.oneshot(request).await,
            };
            let is_success = response.status().is_success();
            Some((is_success, to_bytes(response.into_body(), usize::MAX).await))
        });
        match exchange.await.flatten() {
            Some((true, Ok(body))) => Ok(body),
            Some((false, Ok(body))) => Err(Failure::Request(
                serde_json::from_slice(&body).expect("an error response is JSON"),
            )),
            Some((_, Err(_))) | None => Err(Failure::ConnectionLost),
        }
    }
}

/// One Hrana stream over HTTP.
pub struct Stream<'a> {
    pub server: &'a Server,
    tenant: &'a TenantName,
    baton: Option<String>,
    /// Sends the pipelines, through any servers.
    pub keyed_client: Option<KeyedClient>,
}

impl<'a> Stream<'a> {
    pub fn new(server: &'a Server, tenant: &'a TenantName) -> Self {
        Self {
            server,
            tenant,
            baton: None,
            keyed_client: None,
        }
    }

    fn create_request(&self, endpoint: &str, body: serde_json::Value) -> HttpRequest {
        HttpRequest {
            path: format!("/t/{}/v3/{endpoint}", self.tenant),
            headers: Vec::new(),
            body: body.to_string(),
            closes_new_stream: false,
            timeout: None,
        }
    }

    pub async fn send_pipeline(
        &mut self,
        mut requests: Vec<StreamRequest>,
        closes: bool,
    ) -> Result<StepResults, Failure> {
        requests.extend(closes.then_some(StreamRequest::Close));
        let baton = self.baton.take();
        let request = HttpRequest {
            closes_new_stream: closes && baton.is_none(),
            ..self.create_request("pipeline", json!(PipelineRequest { baton, requests }))
        };
        let body = match &self.keyed_client {
            Some(client) => client.send_request(self.tenant, request).await?,
            None => request.send(self.server).await?,
        };
        let response: PipelineResponse = serde_json::from_slice(&body).expect("a response is JSON");
        self.baton = response.baton;
        let mut results = StepResults::new();
        for result in response.results {
            match result {
                StreamResult::Error { error } => results.push(Some(Err(error))),
                StreamResult::Ok { response } => match response {
                    StreamResponse::Execute { result } => results.push(Some(Ok(result.rows))),
                    StreamResponse::Batch { result } => {
                        let steps = result.step_results.into_iter().zip(result.step_errors);
                        results.extend(steps.map(|(result, error)| {
                            error.map(Err).or(result.map(|result| Ok(result.rows)))
                        }));
                    }
                    _ => {}
                },
            }
        }
        Ok(results)
    }

    /// Sends `create_batch(statements, commits)`, and closes the stream if `commits` is set.
    pub async fn send_batch(
        &mut self,
        statements: Vec<Stmt>,
        commits: bool,
    ) -> Result<Vec<Rows>, Failure> {
        let batch = create_batch(statements, commits);
        let requests = vec![StreamRequest::Batch { batch }];
        collect_rows(self.send_pipeline(requests, commits).await?)
    }

    pub async fn send_cursor(&mut self, batch: Batch) -> Result<StepResults, Failure> {
        let mut results: StepResults = batch.steps.iter().map(|_| None).collect();
        let request = json!({"baton": self.baton.take(), "batch": batch});
        let _blocking_pool = self.server.process.serialize_blocking_pool();
        let body = self
            .create_request("cursor", request)
            .send(self.server)
            .await?;
        let mut rows = Rows::new();
        let mut step_index = None;
        for line in body.split_inclusive(|byte| *byte == b'\n').skip(1) {
            match serde_json::from_slice(line) {
                Ok(CursorEntry::StepBegin { step, .. }) => {
                    (step_index, rows) = (Some(step), Rows::new())
                }
                Ok(CursorEntry::Row { row }) => rows.push(row),
                Ok(CursorEntry::StepEnd(_)) => {
                    let index = step_index.take().expect("step_end without step_begin");
                    results[index] = Some(Ok(std::mem::take(&mut rows)))
                }
                Ok(CursorEntry::StepError { step, error }) => {
                    (step_index, results[step]) = (None, Some(Err(error)))
                }
                Err(error) => panic!("invalid cursor entry {:?}: {error}", line.escape_ascii()),
            }
        }
        Ok(results)
    }
}
