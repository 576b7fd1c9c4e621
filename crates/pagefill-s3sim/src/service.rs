//! The path of a request: routing, faults, rate limit, latency and links.
//!
//! The process that owns the key applies everything except the client's link, which belongs to the
//! process that the client connected to. An error from a handler closes the connection.

use std::{
    collections::HashMap,
    fs::File,
    io::{self, Write},
    net::IpAddr,
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use hyper::{
    HeaderMap, Request, Response, StatusCode,
    body::{Body, Incoming},
    http::request::Parts,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    Config, FaultKind, Stats,
    conflicts::ConditionalWrites,
    control,
    faults::{FaultTable, FaultTarget, damage_payload, format_shifted_date},
    link::{SharedLinks, Transfer, wait_until},
    reply::{Chunk, Payload, Reply, S3Error},
    s3::{Api, Operation, S3Request, get_prefix, split_path},
    shards::{HttpBody, Shards, create_http_body, stream_http_body},
    stats::Client,
    storage::Storage,
    throttle::RateLimits,
    trace::Trace,
};

/// Carries the client id on a request that another process forwarded.
const FORWARDED_CLIENT_HEADER: &str = "x-s3sim-client";
/// The end of a write's latency, at most half of it, is left for the group commit.
const COMMIT_ALLOWANCE: Duration = Duration::from_millis(15);
const MINIMUM_CHECK_TO_WRITE_DELAY: Duration = Duration::from_millis(5);
const BARE_BODY: &str = "<html><body>No backend is available.</body></html>";

pub struct Service {
    pub config: Config,
    pub api: Api,
    pub faults: FaultTable,
    pub trace: Trace,
    conditional_writes: ConditionalWrites,
    read_limits: RateLimits,
    write_limits: RateLimits,
    download_links: SharedLinks,
    upload_links: SharedLinks,
    /// Keyed by client id and by whether the client's requests are forwarded.
    clients: Mutex<HashMap<(String, bool), Arc<Client>>>,
    counters: Mutex<Stats>,
    access_log: Option<File>,
}

fn create_response(
    status: StatusCode,
    mut headers: HeaderMap,
    length: u64,
    body: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
) -> Response<HttpBody> {
    if !matches!(status, StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED) {
        headers.entry("content-length").or_insert(length.into());
    }
    let mut response = Response::new(create_http_body(body));
    (*response.status_mut(), *response.headers_mut()) = (status, headers);
    response
}

fn send_unpaced_reply(
    Reply {
        status,
        headers,
        payload,
    }: Reply,
) -> Response<HttpBody> {
    create_response(
        status,
        headers,
        payload.length,
        payload.chunks.and_then(Chunk::load_bytes),
    )
}

impl Service {
    pub fn new(config: Config, storage: Option<Storage>) -> anyhow::Result<Self> {
        let link_mb_per_s = if storage.is_some() {
            config.total_mb_per_s / config.shards.len().max(1) as f64
        } else {
            0.0
        };
        let open_access_log = |path: &std::path::Path| {
            (File::options().create(true).append(true).open(path))
                .with_context(|| format!("cannot open --access-log {}", path.display()))
        };
        Ok(Self {
            access_log: (config.access_log.as_deref().map(open_access_log)).transpose()?,
            api: Api::new(Shards::new(&config, storage)?),
            faults: FaultTable::default(),
            trace: Trace::default(),
            conditional_writes: ConditionalWrites::default(),
            read_limits: RateLimits::new(&config, false),
            write_limits: RateLimits::new(&config, true),
            download_links: SharedLinks::new(link_mb_per_s, &config.link_shares),
            upload_links: SharedLinks::new(link_mb_per_s, &config.link_shares),
            clients: Mutex::default(),
            counters: Mutex::default(),
            config,
        })
    }

    /// Returns the statistics of this process alone.
    pub fn get_stats(&self) -> Stats {
        let mut stats = self.counters.lock().clone();
        if let Ok(storage) = self.api.shards.get_storage() {
            (stats.object_count, stats.object_bytes, stats.disk_bytes) = storage.get_usage();
        }
        stats.total_links = self.download_links.list_stats();
        for client in self.clients.lock().values() {
            stats.add_client(client.id.clone(), client.get_stats());
        }
        stats
    }

    /// Sets this shard's part of `total_mb_per_s`, toward the clients.
    pub fn set_egress(&self, total_mb_per_s: f64) {
        let shard_count = self.config.shards.len().max(1);
        (self.download_links).set_rate(total_mb_per_s / shard_count as f64);
    }

    pub fn count_connection(&self) {
        self.counters.lock().connection_count += 1;
    }

    pub async fn handle_request(
        self: Arc<Self>,
        source_ip: IpAddr,
        request: Request<Incoming>,
    ) -> io::Result<Response<HttpBody>> {
        if request.uri().path().starts_with("/_") {
            return Ok(send_unpaced_reply(
                control::handle_control_request(&self, request)
                    .await
                    .unwrap_or_else(Reply::from),
            ));
        }
        let (parts, body) = request.into_parts();
        let request = match S3Request::parse(parts.clone()) {
            Ok(request) => request,
            Err(error) => return Ok(send_unpaced_reply(error.into())),
        };
        let forwarded_id = request.get_header(FORWARDED_CLIENT_HEADER);
        let is_forwarded = forwarded_id.is_some();
        let client_id = forwarded_id.map_or_else(
            || format!("{source_ip}/{}", request.get_access_key_id()),
            str::to_owned,
        );
        let client = self.get_client(client_id, is_forwarded);
        let is_write = request.operation.is_write();
        let response = async move {
            match self.api.shards.find_remote_owner(&request.path) {
                None => self.serve_request(request, body, client).await,
                Some(index) if !is_forwarded => {
                    self.forward_request(index, parts, body, client).await
                }
                Some(index) => {
                    let message = format!(
                        "{:?} belongs to shard {index}; --shards or --shard differs between processes",
                        request.path
                    );
                    Ok(send_unpaced_reply(
                        S3Error::new(500, "InternalError", message).into(),
                    ))
                }
            }
        };
        // A closed connection cancels this future, but must not cancel a received write.
        if is_write {
            tokio::spawn(response).await?
        } else {
            response.await
        }
    }

    fn get_client(&self, id: String, is_forwarded: bool) -> Arc<Client> {
        let mb_per_s = if is_forwarded {
            0.0
        } else {
            self.config.client_mb_per_s
        };
        let mut clients = self.clients.lock();
        clients
            .entry((id, is_forwarded))
            .or_insert_with_key(|(id, _)| Arc::new(Client::new(id.clone(), mb_per_s)))
            .clone()
    }

    async fn forward_request(
        &self,
        index: usize,
        mut parts: Parts,
        body: Incoming,
        client: Arc<Client>,
    ) -> io::Result<Response<HttpBody>> {
        parts.headers.insert(
            FORWARDED_CLIENT_HEADER,
            client.id.parse().map_err(io::Error::other)?,
        );
        parts.headers.remove("expect");
        if body.is_end_stream() && !parts.headers.contains_key("content-length") {
            parts.headers.insert("content-length", 0.into());
        }
        let upload = Transfer::new(0.0, [None, client.upload_link.clone()], Instant::now());
        let request = Request::from_parts(parts, create_http_body(pace_upload(body, upload)));
        let (parts, body) = self
            .api
            .shards
            .send_request(index, request)
            .await?
            .into_parts();
        let length = body.size_hint().lower();
        let payload = Payload {
            length,
            chunks: stream_http_body(body).map_ok(Chunk::Memory).boxed(),
        };
        let download = Transfer::new(0.0, [None, client.download_link.clone()], Instant::now());
        Ok(create_response(
            parts.status,
            parts.headers,
            length,
            download.send_payload(payload).await,
        ))
    }

    /// Counts the request and returns whether the rate limit admits it.
    fn admit_request(&self, request: &S3Request, client: &Client, has_fault: bool) -> bool {
        let is_admitted = match request.operation.is_write() {
            true => self.write_limits.admit_request(&request.path),
            false => self.read_limits.admit_request(&request.path),
        };
        client.counters.lock().request_count += 1;
        let mut counters = self.counters.lock();
        counters.throttled_count += u64::from(!is_admitted);
        counters.fault_count += u64::from(has_fault);
        match request.operation.get_method() {
            "GET" => counters.get_count += 1,
            "HEAD" => counters.head_count += 1,
            "LIST" => counters.list_count += 1,
            "DELETE" => counters.delete_count += 1,
            _ => counters.put_count += 1,
        }
        is_admitted
    }

    async fn serve_request(
        self: Arc<Self>,
        mut request: S3Request,
        body: Incoming,
        client: Arc<Client>,
    ) -> io::Result<Response<HttpBody>> {
        let (method, key) = (request.operation.get_method(), split_path(&request.path).1);
        if let Some(mut file) = self.access_log.as_ref() {
            file.write_all(format!("{method} {}\n", key.escape_debug()).as_bytes())?;
        }
        let mut trace_guard = self.trace.begin_request(method, key);
        let faults = self.faults.select_faults(&FaultTarget {
            method,
            key,
            client_id: &client.id,
            is_conditional: request.is_conditional(),
            is_bulk_delete: request.operation == Operation::DeleteObjects,
        });
        let is_admitted = self.admit_request(&request, &client, !faults.is_empty());
        let mut rejection = (!is_admitted)
            .then(|| S3Error::new(503, "SlowDown", "the request rate exceeds the limit"));

        let [upload_link, download_link] = [&self.upload_links, &self.download_links]
            .map(|links| links.select_link(get_prefix(&request.path)));
        let mut start = Instant::now();
        let upload = Transfer::new(
            self.config.stream_mb_per_s,
            [upload_link, client.upload_link.clone()],
            start,
        );
        let body = pace_upload(body, upload).inspect_ok(|bytes| {
            client.counters.lock().bytes_received += bytes.len() as u64;
            start = Instant::now();
        });
        let body = self.api.receive_body(&request, body.boxed()).await;

        let mut latency = self.config.sample_latency();
        let (mut late_delay, mut is_reply_lost) = (None, false);
        let (mut bare_status, mut is_check_separate) = (None, false);
        for (kind, replaced) in &faults {
            match *kind {
                FaultKind::Down => return Err(io::Error::other("injected fault down")),
                FaultKind::Stall => {
                    replaced.cancelled().await;
                    start = Instant::now();
                }
                FaultKind::Slow { delay_ms } => latency += Duration::from_millis(delay_ms.into()),
                FaultKind::Unavailable => {
                    rejection = Some(S3Error::new(503, "SlowDown", "injected fault"))
                }
                FaultKind::InternalError => {
                    rejection = Some(S3Error::new(500, "InternalError", "injected fault"))
                }
                FaultKind::Conflict => {
                    rejection = Some(S3Error::new(
                        409,
                        "ConditionalRequestConflict",
                        "injected fault",
                    ))
                }
                FaultKind::AccessDenied => {
                    rejection = Some(S3Error::new(403, "AccessDenied", "injected fault"))
                }
                FaultKind::NoBulkDelete => {
                    rejection = Some(S3Error::new(501, "NotImplemented", "injected fault"))
                }
                FaultKind::BareStatus { status } => bare_status = StatusCode::from_u16(status).ok(),
                FaultKind::ShiftDate { offset_s } => request.clock_offset_s = offset_s,
                FaultKind::CheckThenWrite => is_check_separate = true,
                FaultKind::LoseReply => is_reply_lost = true,
                FaultKind::ApplyLate { delay_ms } => {
                    late_delay = Some(Duration::from_millis(delay_ms.into()))
                }
                FaultKind::IgnoreConditions => request.remove_conditions(),
                _ => {}
            }
        }

        let may_conflict = self.config.write_conflicts
            && method == "PUT"
            && request.is_conditional()
            && rejection.is_none();
        let claim = may_conflict.then(|| self.conditional_writes.claim_path(&request.path));
        if let Some(None) = claim {
            let message = "another conditional write of the key is in progress";
            rejection = Some(S3Error::new(409, "ConditionalRequestConflict", message));
        }

        let operation = request.operation;
        let commit_allowance = if operation.is_write() {
            COMMIT_ALLOWANCE.min(latency / 2)
        } else {
            Duration::ZERO
        };
        let effect_delay = late_delay.map_or_else(
            || (latency - commit_allowance).mul_f64(fastrand::f64()),
            |delay| latency + delay,
        );
        let (effect_time, first_byte_time) = (start + effect_delay, start + latency);
        let service = self.clone();
        let execution = async move {
            let _claim = claim;
            let check = match is_check_separate {
                true => service.api.check_and_remove_conditions(&mut request).await,
                false => Ok(()),
            };
            if is_check_separate {
                tokio::time::sleep(MINIMUM_CHECK_TO_WRITE_DELAY).await;
            }
            wait_until(effect_time).await;
            if let Some(status) = bare_status {
                return Ok(Reply::new(status, BARE_BODY).with_header("content-type", "text/html"));
            }
            let body = rejection.map_or(body, Err)?;
            check?;
            service.api.execute_request(&request, body).await
        };
        let reply = if late_delay.is_some() {
            tokio::spawn(execution);
            None
        } else {
            Some(execution.await.unwrap_or_else(Reply::from)).filter(|_| !is_reply_lost)
        };
        let Some(Reply {
            status,
            mut headers,
            mut payload,
        }) = reply
        else {
            wait_until(first_byte_time).await;
            return Err(io::Error::other("injected fault lose_reply or apply_late"));
        };

        if operation == Operation::HeadObject {
            headers.insert("content-length", payload.length.into());
            payload = Bytes::new().into();
        }
        for (kind, replaced) in faults.into_iter().filter(|_| status.is_success()) {
            if let FaultKind::ShiftDate { offset_s } = kind {
                headers.insert("date", format_shifted_date(offset_s));
            }
            payload = damage_payload(payload, kind, replaced);
        }
        let length = payload.length;
        let download = Transfer::new(
            self.config.stream_mb_per_s,
            [download_link, client.download_link.clone()],
            first_byte_time,
        );
        if let Some(guard) = &mut trace_guard {
            guard.set_length(length);
        }
        let body = download.send_payload(payload).await;
        // An empty body is never polled.
        if let Some(guard) = &mut trace_guard {
            guard.count_sent_bytes(0);
        }
        let body = body.inspect_ok(move |bytes| {
            client.counters.lock().bytes_sent += bytes.len() as u64;
            if let Some(guard) = &mut trace_guard {
                guard.count_sent_bytes(bytes.len() as u64);
            }
        });
        Ok(create_response(status, headers, length, body))
    }
}

fn pace_upload(body: Incoming, transfer: Transfer) -> impl Stream<Item = io::Result<Bytes>> + Send {
    stream::try_unfold(
        (stream_http_body(body), transfer),
        |(mut body, mut transfer)| async move {
            let Some(bytes) = body.try_next().await? else {
                return Ok(None);
            };
            transfer.receive_bytes(bytes.len()).await;
            Ok(Some((bytes, (body, transfer))))
        },
    )
}
