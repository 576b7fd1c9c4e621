//! A client that sends a request several times under one idempotency key, through any servers.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use pagefill_format::{KeyOrigin, TenantName};
use pagefill_hrana::Error;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    client::{Failure, HttpRequest},
    cluster::Cluster,
    random::{choose, draw_chance, draw_duration},
    trace::{has_recorded, record_event},
    workload::advance_counter,
};

/// After this the client reports an unknown outcome.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// It first tries to settle a timed key for this much longer, after which any read settles the write.
const MAX_CLOCK_ERROR: Duration = Duration::from_secs(2);
/// A copy can arrive this late, long after its client has an answer.
const MAX_DELIVERY_DELAY: Duration = Duration::from_secs(12);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_HEDGE_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyKind {
    /// An application's key, with the deadline and the epoch that a proxy adds.
    Opaque,
    /// With an origin, as from the client core.
    Timed,
}

#[derive(Clone)]
pub struct KeyedClient {
    pub cluster: Arc<Cluster>,
    pub kind: KeyKind,
}

/// The copies of one request.
struct Copies<'a> {
    cluster: &'a Arc<Cluster>,
    request: HttpRequest,
    origin: KeyOrigin,
    is_timed: bool,
    timeout: Duration,
    deadline: Instant,
}

impl Copies<'_> {
    /// Sends a copy through a random server. It is delivered even if the result is dropped.
    fn send_copy(
        &self,
        kind: &'static str,
    ) -> impl Future<Output = (&'static str, Result<Bytes, Failure>)> + use<> {
        let (cluster, mut request) = (self.cluster.clone(), self.request.clone());
        let KeyOrigin { time_ms, position } = self.origin;
        let deadline_ms = time_ms + self.timeout.as_millis() as u64;
        if self.is_timed {
            let mut attempt = format!("{kind}; time={time_ms}; deadline={deadline_ms}");
            attempt.extend(position.map(|(epoch, txid)| format!("; position={epoch}.{txid}")));
            request.headers.push(("pagefill-attempt", attempt));
        } else {
            (request.headers).push(("pagefill-deadline", deadline_ms.to_string()));
            (request.headers)
                .extend(position.map(|(epoch, _)| ("pagefill-epoch", epoch.to_string())));
        }
        let end = match kind == "settle" || !self.is_timed {
            true => self.deadline + MAX_CLOCK_ERROR,
            false => self.deadline,
        };
        let timeout_ms = (end - Instant::now()).as_millis() + 1;
        (request.headers).push(("pagefill-timeout-ms", timeout_ms.to_string()));
        // Without a fault, a disconnect could end a transaction.
        request.timeout = (request.closes_new_stream && draw_chance(0.1))
            .then(|| draw_duration(Duration::from_millis(30)));
        let is_late = self.is_timed && draw_chance(0.15);
        let task = tokio::spawn(async move {
            if is_late {
                sleep(MAX_DELIVERY_DELAY.mul_f64(fastrand::f64().powi(3))).await;
            }
            match cluster.find_server(cluster.draw_host_index()) {
                Some(server) => request.send(&server).await,
                None => Err(Failure::ConnectionLost),
            }
        });
        async move { (kind, task.await.expect("a copy does not panic")) }
    }

    /// Sends one copy, and then has no network until it reports an unknown outcome.
    async fn abandon_request(&self) -> Result<Bytes, Failure> {
        drop(self.send_copy("first"));
        sleep(self.timeout + MAX_CLOCK_ERROR).await;
        Err(Failure::ClientDisconnected)
    }

    /// Follows the rules of `docs/http-api.md` for a client that hedges.
    async fn find_outcome(&self) -> Result<Bytes, Failure> {
        let (is_timed, deadline) = (self.is_timed, self.deadline);
        let max_hedge_delay = Duration::from_millis(choose(&[5, 50, 1000]));
        let mut copies = FuturesUnordered::from_iter([self.send_copy("first")]);
        let (mut has_repeat, mut has_unknown_copy, mut next_kind) = (false, false, "repeat");
        let (mut last_error, mut unknown_error) = (None, None);
        let timeout_error = || Failure::Request(Error::new("UNAVAILABLE", "no copy was answered"));
        loop {
            let hedge_delay = match copies.len() {
                ..MAX_HEDGE_COUNT => draw_duration(max_hedge_delay),
                _ if Instant::now() > deadline => MAX_RETRY_DELAY / 2,
                _ => 4 * MAX_RETRY_DELAY,
            };
            match timeout(hedge_delay, copies.next()).await {
                Ok(Some(("first", Ok(_)))) if is_timed && has_repeat => {}
                Ok(Some((_, Ok(body)))) => break Ok(body),
                Ok(Some((_, Err(failure)))) => {
                    has_unknown_copy |= failure.is_outcome_unknown();
                    match failure.get_code() {
                        "NOT_APPLIED" => break Err(last_error.unwrap_or_else(timeout_error)),
                        "STREAM_EXPIRED" => break Err(failure),
                        _ if copies.is_empty() && !has_unknown_copy => break Err(failure),
                        _ if failure.is_outcome_unknown() => {
                            // The client's own disconnects need no fault.
                            unknown_error = Some(failure)
                                .filter(|failure| !matches!(failure, Failure::ConnectionLost))
                                .or(unknown_error)
                        }
                        // A missed deadline says less than the error that caused it.
                        _ if last_error.is_some() && Instant::now() >= deadline => {}
                        _ => {
                            last_error = Some(failure);
                            if is_timed && fastrand::bool() {
                                next_kind = "settle";
                            }
                        }
                    }
                    sleep(draw_duration(MAX_RETRY_DELAY)).await;
                }
                Ok(None) | Err(_) => {}
            }
            if is_timed && Instant::now() > deadline {
                next_kind = "settle";
            }
            if Instant::now() > deadline + MAX_CLOCK_ERROR {
                let failure = last_error.or(unknown_error).unwrap_or_else(timeout_error);
                break Err(Failure::KeyUnsettled(failure.into()));
            }
            has_repeat = true;
            record_event(
                &format!("copy sent {next_kind}"),
                format_args!("{:?}", self.request.headers),
            );
            copies.push(self.send_copy(next_kind));
        }
    }
}

impl KeyedClient {
    pub async fn send_request(
        &self,
        tenant: &TenantName,
        mut request: HttpRequest,
    ) -> Result<Bytes, Failure> {
        let (name, is_timed) = (tenant.clone(), self.kind == KeyKind::Timed);
        let server = self.cluster.find_server(self.cluster.draw_host_index());
        let server = server.ok_or(Failure::ConnectionLost)?;
        let origin = server.run(|node| async move { node.get_key_origin(&name) });
        let origin = origin.await.ok_or(Failure::ConnectionLost)?;
        request.path = request.path.replace("/pipeline", "/keyed/pipeline");
        (request.headers).push(("idempotency-key", advance_counter().to_string()));
        // No request fails in a schedule without faults.
        let has_fault = has_recorded("server stop") || has_recorded("link impairment");
        let is_abandoned = has_fault && is_timed && request.closes_new_stream && draw_chance(0.03);
        let timeout = match is_abandoned {
            true => draw_duration(REQUEST_TIMEOUT / 2),
            false => REQUEST_TIMEOUT,
        };
        let cluster = &self.cluster;
        let copies = Copies {
            cluster,
            request,
            origin,
            is_timed,
            timeout,
            deadline: Instant::now() + timeout,
        };
        match is_abandoned {
            true => copies.abandon_request().await,
            false => copies.find_outcome().await,
        }
    }
}
