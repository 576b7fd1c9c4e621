//! Finds a socket for one copy of a request, and sends that copy.

use std::error::Error as _;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use http_body_util::Full;
use hyper::Method;
use hyper::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE, HOST, HeaderValue};
use pagefill_hrana::route::{ROUTE_HEADER, SUSPECT_HEADER};
use pagefill_hrana::{CLIENT_HEADER, TIMEOUT_HEADER};
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use super::Router;
use super::key::parse_position;
use super::server::{Server, Verdict};
use super::tenant::Target;
use crate::Error;
use crate::codec::{Failure, Reply, decode_response, split_baton};
use crate::request::{Request, RequestKind};
use crate::tls::is_tls_error;
use crate::transport::Connection;

const MAX_CONCURRENT_CONNECT_COUNT: usize = 16;
/// A larger response is decoded on another thread, so that the runtime can send heartbeats meanwhile.
const MAX_INLINE_DECODING_BYTES: usize = 2 << 20;

pub(super) type Connected = (Target, Connection);

async fn connect_target(target: Target) -> Result<Connected, Error> {
    match target.server.connect(target.cluster_id).await {
        Ok(socket) => Ok((target, socket)),
        Err(error) => {
            let code = if is_tls_error(&error) {
                "TLS_FAILED"
            } else {
                "UNAVAILABLE"
            };
            Err(Error::new(
                code,
                format!("cannot connect to {}: {error}", target.server.origin),
            ))
        }
    }
}

impl Router {
    /// Connects to the best target that is not in `excluded`, and also to the next whenever the latest
    /// is suspected. The first socket wins. The error is `None` if there was no target.
    pub(super) async fn connect(
        &self,
        mut excluded: Vec<Arc<Server>>,
        expected_duration: Duration,
    ) -> Result<Connected, Option<Error>> {
        let (mut connects, mut last_error) = (FuturesUnordered::new(), None);
        loop {
            let has_room = connects.len() < MAX_CONCURRENT_CONNECT_COUNT;
            let target = has_room.then(|| self.select_target(&excluded)).flatten();
            let server = target.as_ref().map(|target| target.server.clone());
            connects.extend(target.map(connect_target));
            excluded.extend(server.clone());
            let wait_for_suspicion = async {
                match &server {
                    Some(server) => {
                        (self.wait_for_silence(server, Verdict::Suspected, expected_duration)).await
                    }
                    None => std::future::pending().await,
                }
            };
            tokio::select! {
                biased;
                result = connects.next() => match result {
                    Some(Ok(connected)) => return Ok(connected),
                    Some(Err(error)) => last_error = Some(error),
                    None if last_error.is_some() && self.wait_for_discovery().await => {}
                    None => return Err(last_error),
                },
                _ = wait_for_suspicion => {}
            }
        }
    }

    pub(super) fn build_http_request(
        &self,
        target @ Target { endpoint, .. }: &Target,
        (request, body): (&Request, Bytes),
        has_key: bool,
        deadline: Instant,
    ) -> hyper::Request<Full<Bytes>> {
        let (method, path) = match request.kind {
            RequestKind::Pipeline | RequestKind::Time => (Method::POST, &endpoint.pipeline_path),
            RequestKind::Renewal => (Method::POST, &endpoint.renewal_path),
            RequestKind::Cursor if has_key => (Method::POST, &endpoint.keyed_cursor_path),
            RequestKind::Cursor => (Method::POST, &endpoint.cursor_path),
            RequestKind::Heartbeat => (Method::POST, &endpoint.heartbeat_path),
            RequestKind::Dump => (Method::GET, &endpoint.dump_path),
        };
        let is_empty_post = body.is_empty() && method == Method::POST;
        let request_headers = request.headers.as_deref().cloned();
        let mut request = hyper::Request::new(Full::new(body));
        *request.headers_mut() = request_headers.unwrap_or_default();
        (*request.method_mut(), *request.uri_mut()) = (method, path.clone());
        let (headers, timeout) = (request.headers_mut(), deadline - Instant::now());
        headers.reserve(8);
        if is_empty_post {
            // Some gateways refuse a POST without a length.
            headers.insert(CONTENT_LENGTH, HeaderValue::from_static("0"));
        }
        headers.insert(HOST, endpoint.host_header.clone());
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        headers.insert(ROUTE_HEADER, self.tenant.get_route_header());
        // Rounded up, so that the server does not give up before the client.
        headers.insert(TIMEOUT_HEADER, (timeout.as_millis() as u64 + 1).into());
        if let Some(id) = self.find_suspect_id(target) {
            let id = HeaderValue::try_from(format!("{id:x}")).expect("it is ASCII");
            headers.insert(SUSPECT_HEADER, id);
        }
        if let Some(name) = &self.config.client_name {
            headers.insert(CLIENT_HEADER, name.clone());
        }
        if let Some(authorization) = &self.config.authorization {
            headers.insert(AUTHORIZATION, authorization.clone());
        }
        request
    }

    pub(super) async fn exchange(
        &self,
        (Target { server, .. }, socket): Connected,
        http_request: hyper::Request<Full<Bytes>>,
        request: &Request,
    ) -> Result<Reply, Failure> {
        let mut heartbeats = None;
        let start_heartbeats = |prefix: Bytes| {
            heartbeats = (split_baton(request.kind, &prefix).and_then(|(baton, _)| baton))
                .map(|baton| self.start_receipt_heartbeats(&baton));
        };
        let response = server
            .send_request(socket, http_request, start_heartbeats)
            .await
            .map_err(|error| {
                let (origin, cause) = (&server.origin, error.source().unwrap_or(&error));
                let message = format!("no response from {origin}: {cause}");
                Failure::possibly_run(Error::new("UNAVAILABLE", message))
            })?;
        (self.tenant).learn_from_response(&response, &self.servers, &self.config);
        let position = parse_position(response.headers());
        let mut result = match response.body().len() > MAX_INLINE_DECODING_BYTES {
            true => {
                let request = request.clone();
                let task = spawn_blocking(move || decode_response(&request, response));
                task.await
                    .unwrap_or_else(|error| Err(Failure::from_invalid_response(error)))
            }
            false => decode_response(request, response),
        };
        drop(heartbeats);
        if let Ok(reply) = &mut result {
            reply.epoch = position.map(|(epoch, _)| epoch);
        }
        // A server that names the tenant's route is not itself the cause.
        if result.as_ref().is_err_and(Failure::is_server_fault) && self.get_route_tag().is_none() {
            server.record_failure();
        }
        result
    }
}
