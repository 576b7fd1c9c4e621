//! The backend of `pagefill proxy`, which forwards each stream through the client core.
//!
//! A client never sees a baton that names state on a server. It gets one that only this process
//! accepts, so no request of its transaction can bypass the record that a replay is made from. A driver
//! keeps that record itself, so its requests are forwarded unchanged.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::http::StatusCode;
use bytes::Bytes;
use pagefill_client::relay::{
    ForwardedRequest, ForwardedResponse, RelayedStream, Response, Sender,
};
use pagefill_client::{Client, Config, Error};
use pagefill_cluster::Baton;
use pagefill_format::{RequestId, TenantName};
use pagefill_hrana::{Batch, PipelineRequest};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{ApiError, ErrorKind};

/// As on a server, whose limit on streams therefore bounds those of the proxy too.
const STREAM_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_CONFIG_COUNT: usize = 65_536;

/// The errors that keep their code. Any other means that no server has run the request.
const ERROR_STATUSES: [(&str, StatusCode); 16] = [
    ("INVALID_REQUEST", StatusCode::BAD_REQUEST),
    ("STREAM_EXPIRED", StatusCode::BAD_REQUEST),
    ("TRANSACTION_ABORTED", StatusCode::BAD_REQUEST),
    ("CURSOR_FAILED", StatusCode::BAD_REQUEST),
    ("CLIENT_REFUSED", StatusCode::BAD_REQUEST),
    ("AUTH_JWT_REQUIRED", StatusCode::UNAUTHORIZED),
    ("AUTH_JWT_INVALID", StatusCode::UNAUTHORIZED),
    ("AUTH_JWT_EXPIRED", StatusCode::UNAUTHORIZED),
    ("FORBIDDEN", StatusCode::FORBIDDEN),
    ("TENANT_NOT_FOUND", StatusCode::NOT_FOUND),
    ("REQUEST_TOO_LARGE", StatusCode::PAYLOAD_TOO_LARGE),
    ("IDEMPOTENCY_KEY_REUSED", StatusCode::UNPROCESSABLE_ENTITY),
    ("OVERLOADED", StatusCode::TOO_MANY_REQUESTS),
    ("OUTCOME_UNKNOWN", StatusCode::INTERNAL_SERVER_ERROR),
    ("INTERNAL", StatusCode::INTERNAL_SERVER_ERROR),
    ("KEYS_UNAVAILABLE", StatusCode::SERVICE_UNAVAILABLE),
];

fn convert_error(error: Error) -> ApiError {
    let kind = match error.code() {
        "STATE_LOST" => ErrorKind::StreamExpired,
        "MISUSE" => ErrorKind::InvalidRequest,
        _ => ErrorKind::Unavailable,
    };
    match ERROR_STATUSES
        .iter()
        .find(|(code, _)| *code == error.code())
    {
        Some((code, status)) => ApiError::new(*status, code, error.message()),
        None => kind.with_message(error.message()).into(),
    }
}

type StreamKey = (TenantName, RequestId);

/// Each with the time of its last request.
type IdleStreams = Mutex<HashMap<StreamKey, (RelayedStream, Instant)>>;

/// Runs until the proxy is dropped.
async fn remove_expired_streams(idle_streams: Weak<IdleStreams>) {
    while let Some(streams) = idle_streams.upgrade() {
        (streams.lock()).retain(|_, (_, used_at)| used_at.elapsed() < STREAM_IDLE_TIMEOUT);
        drop(streams);
        sleep(STREAM_IDLE_TIMEOUT / 8).await;
    }
}

type ConfigFactory = Box<dyn Fn(&TenantName) -> Result<Config, Error> + Send + Sync>;

pub struct Proxy {
    client: Client,
    create_config: ConfigFactory,
    configs: Mutex<HashMap<TenantName, Config>>,
    idle_streams: Arc<IdleStreams>,
}

/// A stream with a request in flight. Unless that finds it expired, it returns under its baton.
struct ActiveStream<'a> {
    proxy: &'a Proxy,
    tenant: &'a TenantName,
    id: Option<RequestId>,
    stream: Option<RelayedStream>,
}

impl ActiveStream<'_> {
    fn get_stream(&mut self) -> &mut RelayedStream {
        self.stream.as_mut().expect("only drop takes the stream")
    }

    /// Gives the response a baton for the client.
    fn finish_request(mut self, result: Result<Response, Error>) -> Result<Response, ApiError> {
        let mut response = result.map_err(convert_error).inspect_err(|error| {
            self.id.take_if(|_| error.code == "STREAM_EXPIRED");
        })?;
        self.id = None;
        if let Some(Ok(mut baton)) = response.baton.as_deref().map(Baton::decode)
            && let Some((_, id)) = &mut baton.stream
        {
            *id = RequestId::generate();
            (self.id, response.baton) = (Some(*id), Some(baton.encode()));
        }
        Ok(response)
    }
}

impl Drop for ActiveStream<'_> {
    fn drop(&mut self) {
        let Some((id, stream)) = self.id.zip(self.stream.take()) else {
            return;
        };
        let key = (self.tenant.clone(), id);
        (self.proxy.idle_streams.lock()).insert(key, (stream, Instant::now()));
    }
}

impl Proxy {
    pub fn new(
        client: Client,
        create_config: impl Fn(&TenantName) -> Result<Config, Error> + Send + Sync + 'static,
    ) -> Self {
        let idle_streams = Arc::default();
        tokio::spawn(remove_expired_streams(Arc::downgrade(&idle_streams)));
        Self {
            client,
            create_config: Box::new(create_config),
            configs: Mutex::default(),
            idle_streams,
        }
    }

    fn get_config(&self, tenant: &TenantName) -> Result<Config, ApiError> {
        if let Some(config) = self.configs.lock().get(tenant) {
            return Ok(config.clone());
        }
        let config = (self.create_config)(tenant).map_err(convert_error)?;
        let mut configs = self.configs.lock();
        if configs.len() == MAX_CONFIG_COUNT {
            configs.clear();
        }
        configs.insert(tenant.clone(), config.clone());
        Ok(config)
    }

    fn resume_stream<'a>(
        &'a self,
        tenant: &'a TenantName,
        baton: Option<String>,
        sender: &Sender,
    ) -> Result<ActiveStream<'a>, ApiError> {
        let decoded_baton = baton.as_deref().map(Baton::decode).transpose()?;
        let id = decoded_baton.and_then(|baton| baton.get_stream_id());
        let stream = match id {
            Some(_) if sender.key.is_some() => {
                return Err(ApiError::invalid_request(
                    "through a proxy, a request with Idempotency-Key must not continue a stream that has a transaction, settings or stored SQL",
                ));
            }
            Some(id) => {
                let entry = self.idle_streams.lock().remove(&(tenant.clone(), id));
                let message =
                    "the stream has expired, or belongs to another proxy; this request was not run";
                entry
                    .ok_or_else(|| ErrorKind::StreamExpired.with_message(message))?
                    .0
            }
            None => RelayedStream::new(
                &self.client,
                &self.get_config(tenant)?,
                baton,
                Baton::has_transaction,
            ),
        };
        Ok(ActiveStream {
            proxy: self,
            tenant,
            id,
            stream: Some(stream),
        })
    }

    /// Returns the JSON encoding of the `PipelineResponse`.
    pub(crate) async fn send_pipeline(
        &self,
        tenant: &TenantName,
        PipelineRequest { baton, requests }: PipelineRequest,
        sender: &Sender,
    ) -> Result<Bytes, ApiError> {
        let mut active = self.resume_stream(tenant, baton, sender)?;
        let result = active.get_stream().send_pipeline(requests, sender).await;
        let Response { baton, content, .. } = active.finish_request(result)?;
        let baton = serde_json::to_vec(&baton).expect("a baton is valid JSON");
        Ok([br#"{"baton":"#, &baton[..], &content].concat().into())
    }

    pub(crate) async fn forward_request(
        &self,
        tenant: &TenantName,
        request: ForwardedRequest<'_>,
        sender: &Sender,
    ) -> Result<ForwardedResponse, ApiError> {
        let config = self.get_config(tenant)?;
        (request.send_request(&self.client, &config, sender).await).map_err(convert_error)
    }

    /// Without a `batch`, the response is the tenant's dump.
    pub(crate) async fn send_cursor(
        &self,
        tenant: &TenantName,
        baton: Option<String>,
        batch: Option<Batch>,
        sender: &Sender,
    ) -> Result<Response, ApiError> {
        let mut active = self.resume_stream(tenant, baton, sender)?;
        let result = match batch {
            Some(batch) => active.get_stream().send_cursor(batch, sender).await,
            None => active.get_stream().fetch_dump(sender).await,
        };
        active.finish_request(result)
    }
}
