//! Selects the server of each request, and repeats the request on another where that is safe.

use std::collections::HashMap;
use std::error::Error as _;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HOST, HeaderValue};
use pagefill_hrana::CLIENT_HEADER;
use tokio::time::{Instant, timeout_at};

use crate::codec::{Failure, Reply, decode_response};
use crate::config::{Endpoint, Origin};
use crate::request::Request;
use crate::tls::is_tls_error;
use crate::transport::{Socket, Transport};
use crate::{Config, Error};

/// Applies while the request has another server to try.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// A tenant that is unavailable is so through every server, and each one may wait before it says so.
const MAX_SEND_COUNT: usize = 3;
/// After a server has failed, connections prefer other servers for this long.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(10);

/// What all connections of a client share.
#[derive(Default)]
pub(crate) struct Servers {
    transport: Transport,
    avoided_until: Mutex<HashMap<Origin, Instant>>,
}

impl Servers {
    pub fn new(transport: Transport) -> Self {
        Self {
            transport,
            avoided_until: Mutex::default(),
        }
    }
}

#[derive(Clone)]
pub(crate) struct Router {
    servers: Arc<Servers>,
    pub config: Config,
    /// The endpoint to try first. It is random at the start, which spreads the connections.
    preferred_index: usize,
}

impl Router {
    pub fn new(servers: Arc<Servers>, config: Config) -> Self {
        Self {
            servers,
            preferred_index: fastrand::usize(..config.endpoints.len()),
            config,
        }
    }

    /// Returns the endpoints in the order in which to try them.
    pub fn order_endpoints(&self) -> Vec<&Endpoint> {
        let mut endpoints: Vec<_> = self.config.endpoints.iter().collect();
        if endpoints.len() > 1 {
            endpoints.rotate_left(self.preferred_index);
            let (avoided_until, now) = (self.servers.avoided_until.lock().unwrap(), Instant::now());
            endpoints.sort_by_key(|endpoint| {
                (avoided_until.get(&endpoint.origin)).filter(|until| **until > now)
            });
        }
        endpoints
    }

    /// Sends `request` on the stream of `baton`. Tries each server once, and the first one again if
    /// a response was lost. Unless `is_repeatable`, stops after an attempt that may have run.
    pub async fn send_request(
        &self,
        request: &Request,
        baton: Option<&str>,
        is_repeatable: bool,
        deadline: Instant,
    ) -> Result<Reply, Failure> {
        let (endpoints, body) = (self.order_endpoints(), request.encode_body(baton));
        let (mut attempt_index, mut send_count, mut may_have_run) = (0, 0, false);
        loop {
            let endpoint = endpoints[attempt_index % endpoints.len()];
            let has_alternative = attempt_index + 1 < endpoints.len();
            let mut failure = match self.connect(endpoint, deadline, has_alternative).await {
                Ok(socket) => {
                    send_count += 1;
                    match (self.exchange(endpoint, socket, request, body.clone(), deadline)).await {
                        Ok(reply) => return Ok(reply),
                        Err(failure) => failure,
                    }
                }
                Err(error) => Failure::not_run(error),
            };
            may_have_run |= failure.may_have_run;
            let is_server_fault = failure.may_have_run
                || matches!(
                    failure.error.code(),
                    "UNAVAILABLE" | "TIMEOUT" | "TLS_FAILED"
                );
            if is_server_fault {
                let mut avoided_until = self.servers.avoided_until.lock().unwrap();
                avoided_until.insert(endpoint.origin.clone(), Instant::now() + AVOIDANCE_PERIOD);
            }
            let has_attempt = send_count < MAX_SEND_COUNT
                && (has_alternative || (failure.may_have_run && attempt_index < endpoints.len()));
            let is_safe = is_repeatable || !may_have_run;
            if !(is_server_fault && has_attempt && is_safe) || Instant::now() >= deadline {
                failure.may_have_run = may_have_run;
                return Err(failure);
            }
            attempt_index += 1;
        }
    }

    async fn connect(
        &self,
        Endpoint { origin, .. }: &Endpoint,
        deadline: Instant,
        has_alternative: bool,
    ) -> Result<Box<dyn Socket>, Error> {
        let transport = &self.servers.transport;
        if let Some(socket) = transport.take_idle_socket(origin) {
            return Ok(socket);
        }
        let deadline = match has_alternative {
            true => deadline.min(Instant::now() + CONNECT_TIMEOUT),
            false => deadline,
        };
        let (code, cause) = match timeout_at(deadline, Box::pin(transport.connect(origin))).await {
            Ok(Ok(socket)) => return Ok(socket),
            Ok(Err(error)) if is_tls_error(&error) => ("TLS_FAILED", error.to_string()),
            Ok(Err(error)) => ("UNAVAILABLE", error.to_string()),
            Err(_) => ("TIMEOUT", "the timeout has passed".to_owned()),
        };
        Err(Error::new(
            code,
            format!("cannot connect to {origin}: {cause}"),
        ))
    }

    async fn exchange(
        &self,
        endpoint: &Endpoint,
        socket: Box<dyn Socket>,
        request: &Request,
        body: Bytes,
        deadline: Instant,
    ) -> Result<Reply, Failure> {
        let (transport, origin) = (&self.servers.transport, &endpoint.origin);
        let http_request = self.build_http_request(endpoint, request, body);
        let response = transport.send_request(origin, socket, http_request);
        let (code, cause) = match timeout_at(deadline, response).await {
            Ok(Ok(response)) => return decode_response(request, &response),
            Ok(Err(error)) => ("UNAVAILABLE", error.source().unwrap_or(&error).to_string()),
            Err(_) => (
                "TIMEOUT",
                format!("the timeout is {:?}", self.config.timeout),
            ),
        };
        let message = format!("no response from {origin}: {cause}");
        Err(Failure::possibly_run(Error::new(code, message)))
    }

    fn build_http_request(
        &self,
        endpoint: &Endpoint,
        request: &Request,
        body: Bytes,
    ) -> hyper::Request<Full<Bytes>> {
        let path = match request.is_cursor {
            true => &endpoint.cursor_path,
            false => &endpoint.pipeline_path,
        };
        let mut builder = hyper::Request::post(path)
            .header(HOST, &endpoint.host_header)
            .header(CONTENT_TYPE, HeaderValue::from_static("application/json"))
            .header(CLIENT_HEADER, &self.config.client_name);
        if let Some(authorization) = &self.config.authorization {
            builder = builder.header(AUTHORIZATION, authorization);
        }
        (builder.body(Full::new(body))).expect("the configuration has validated each part")
    }
}
