//! The driver's failover for a program that forwards the Hrana requests of other clients.

mod forwarding;

use bytes::Bytes;
use hyper::header::HeaderValue;
use pagefill_hrana::{
    Batch, BatchResult, CursorEntry, PipelineResponse, StreamRequest, StreamResponse, StreamResult,
};
use tokio::time::Instant;

pub use self::forwarding::{ForwardedRequest, ForwardedResponse};
use crate::effects::Effects;
use crate::request::Request;
pub use crate::request::{BatonInspector, Payload, RequestKind};
pub use crate::routing::SenderLimits;
use crate::routing::{Router, Safety};
use crate::session::Session;
use crate::{Client, Config, Error, Result};

/// What a forwarded request has besides its body.
#[derive(Clone, Default)]
pub struct Sender {
    pub token: Option<String>,
    /// Whether the client has asked for SQLite's own behavior, in the header `x-pagefill-client`.
    pub is_native: bool,
    /// The client's own `Idempotency-Key`, which only a stream's first request may have. A key is bound
    /// to a body, and a failover changes the baton in any later one.
    pub key: Option<Bytes>,
    /// The client's own deadline. It applies if it precedes the configuration's timeout.
    pub deadline: Option<Instant>,
    pub limits: SenderLimits,
}

impl Sender {
    fn apply(&self, config: &Config) -> Result<Config> {
        let name = concat!("pagefill-proxy/", env!("CARGO_PKG_VERSION"));
        let mut config = (config.clone()).with_token(self.token.as_deref().unwrap_or_default())?;
        config.client_name = self.is_native.then(|| HeaderValue::from_static(name));
        if let Some(deadline) = self.deadline {
            config.schema_change_timeout = deadline - Instant::now();
            config.timeout = config.timeout.min(config.schema_change_timeout);
        }
        Ok(config)
    }
}

pub struct Response {
    pub baton: Option<String>,
    /// Of a pipeline, the JSON that follows the baton's value. Of a cursor, the lines after the first.
    pub content: Bytes,
    pub may_have_committed: bool,
}

/// One stream of another client. Its batons must reach no server except through this value: a
/// `COMMIT` that succeeded elsewhere would look like a lost transaction, which is then replayed.
pub struct RelayedStream {
    session: Session,
    config: Config,
    inspect_baton: BatonInspector,
}

impl RelayedStream {
    /// `baton` must have no other state than counters.
    pub fn new(
        client: &Client,
        config: &Config,
        baton: Option<String>,
        inspect_baton: BatonInspector,
    ) -> Self {
        let session = Session::new(client.create_router(config), baton);
        Self {
            session,
            config: config.clone(),
            inspect_baton,
        }
    }

    pub async fn send_pipeline(
        &mut self,
        requests: Vec<StreamRequest>,
        sender: &Sender,
    ) -> Result<Response> {
        self.send_payload(Payload::Pipeline(requests), sender).await
    }

    /// A cursor that can commit runs as a pipeline, because only a pipeline's response survives a failover.
    pub async fn send_cursor(&mut self, batch: Batch, sender: &Sender) -> Result<Response> {
        let (payload, mut stored_sql) = (
            Payload::Cursor(batch),
            self.session.get_state().stored_sql.clone(),
        );
        let effects = Effects::predict_payload(self.session.get_facts(), &payload, &mut stored_sql);
        match payload {
            Payload::Cursor(batch) if effects.may_commit => {
                let mut response = self
                    .send_pipeline(vec![StreamRequest::Batch { batch }], sender)
                    .await?;
                response.content = convert_to_cursor(&response.content)?;
                Ok(response)
            }
            payload => self.send_payload(payload, sender).await,
        }
    }

    async fn send_payload(&mut self, payload: Payload, sender: &Sender) -> Result<Response> {
        let session = &mut self.session;
        (session.router.config, session.router.limits) =
            (sender.apply(&self.config)?, sender.limits);
        let mut state = session.get_state().clone();
        let mut effects =
            Effects::predict_payload(session.get_facts(), &payload, &mut state.stored_sql);
        if !effects.closes_stream {
            session.check_state_in_doubt().await?;
        }
        // For such a client, the statements that follow an `OR ROLLBACK` commit by themselves.
        effects.may_commit |= sender.is_native && effects.may_write;
        let mut request =
            session.prepare_request(payload, &effects, state, Some(self.inspect_baton), false)?;
        let key = sender.key.clone().map(HeaderValue::from_maybe_shared);
        request.application_key =
            (key.transpose()).map_err(|_| Error::misuse("the Idempotency-Key is invalid"))?;
        let reply = session.send_request(request, &effects).await?;
        Ok(Response {
            baton: reply.baton,
            content: reply.content,
            may_have_committed: effects.may_commit,
        })
    }

    /// Returns the tenant as SQL text.
    pub async fn fetch_dump(&mut self, sender: &Sender) -> Result<Response> {
        let router = &mut self.session.router;
        router.config = sender.apply(&self.config)?;
        Ok(Response {
            baton: None,
            content: fetch_dump(router).await?,
            may_have_committed: false,
        })
    }
}

pub(crate) async fn fetch_dump(router: &mut Router) -> Result<Bytes> {
    let (request, deadline) = (Request::dump(), Instant::now() + router.config.timeout);
    let reply = router.send_request(&request, None, Safety::default(), deadline);
    Ok(reply.await.map_err(|failure| failure.error)?.content)
}

/// Converts the `content` of a pipeline with one batch to the lines of a cursor.
fn convert_to_cursor(content: &[u8]) -> Result<Bytes> {
    let response = serde_json::from_slice(&[br#"{"baton":null"#, content].concat());
    let BatchResult {
        step_results,
        step_errors,
    } = match response.map(|mut response: PipelineResponse| response.results.pop()) {
        Ok(Some(StreamResult::Ok {
            response: StreamResponse::Batch { result },
        })) => result,
        Ok(Some(StreamResult::Error { error })) => {
            return Err(Error::new("CURSOR_FAILED", error.message));
        }
        _ => {
            return Err(Error::new(
                "OUTCOME_UNKNOWN",
                "the response to the cursor's batch is invalid",
            ));
        }
    };
    let mut lines = Vec::new();
    let mut write_entry = |entry: CursorEntry| {
        serde_json::to_writer(&mut lines, &entry).expect("an entry is valid JSON");
        lines.push(b'\n');
    };
    for (step, (result, error)) in step_results.into_iter().zip(step_errors).enumerate() {
        if let Some(result) = result {
            write_entry(CursorEntry::StepBegin {
                step,
                cols: result.cols,
            });
            (result.rows.into_iter()).for_each(|row| write_entry(CursorEntry::Row { row }));
            write_entry(CursorEntry::StepEnd(result.changes));
        }
        if let Some(error) = error {
            write_entry(CursorEntry::StepError { step, error });
        }
    }
    Ok(lines.into())
}
