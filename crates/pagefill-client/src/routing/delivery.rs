//! Sends copies of one request until its outcome is known.
//!
//! Invariants:
//!
//! - Every copy that can commit has a key and a deadline, unless a proxy forwards it without one. It
//!   then has no second copy, unless the baton is valid for only one.
//! - An error says that the request has not run only if that holds for every copy.
//! - Earlier copies stay open. Closing one would cancel it, and could lose its stream.
//! - Before a server's failure is confirmed, only a request without a key that cannot commit gets a
//!   second copy. The failure of that early hedge decides nothing.
//! - An unknown outcome is reported only once any read settles it. A proxy leaves that to the driver
//!   whose request it forwards.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{BoxFuture, OptionFuture};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use http_body_util::Full;
use hyper::header::HeaderValue;
use pagefill_hrana::route::{HEDGE_HEADER, SUSPECT_HEADER};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::exchange::Connected;
use super::key::{Attempt, Key, KeySource};
use super::server::{Server, Verdict};
use super::settlement::RequestInDoubt;
use super::tenant::Target;
use super::watchdog::Watchdog;
use super::{Router, Safety};
use crate::Error;
use crate::codec::{Failure, Remedy, Reply};
use crate::request::{Request, RequestKind};

/// A tenant that is unavailable is so through every server, and each one may wait before it says so.
/// Only a commit whose outcome is unknown is sent again after this many failures in turn.
const MAX_FAILURE_COUNT: u32 = 3;
const MAX_REMEDY_COUNT: u32 = 8;
const MAX_OPEN_COPY_COUNT: usize = 8;
/// The delay between rounds over all servers doubles from the first to the second.
const MIN_ROUND_DELAY: Duration = Duration::from_millis(10);
const MAX_ROUND_DELAY: Duration = Duration::from_millis(500);
/// This long after a copy's deadline, it has passed on every server's reading of the store's clock.
const MAX_CLOCK_ERROR: Duration = Duration::from_secs(2);
/// A larger request goes to no other server on a mere suspicion.
const MAX_EARLY_BODY_BYTES: usize = 64 << 10;

/// A socket for the next copy, and whether that is an early hedge.
type NextSocket<'a> = BoxFuture<'a, Result<(Connected, bool), Option<Error>>>;
type Renewal<'a> = BoxFuture<'a, Result<(), Failure>>;

/// When to send the next copy.
enum Trigger {
    Delay(Duration),
    /// The failure of a server, which counts only after a delay.
    FailureOf(Arc<Server>, Duration),
    /// The suspicion of the first copy's server, which starts an early hedge or a prefetch.
    SuspicionOf(Arc<Server>),
    Never,
}

/// The state of a delivery when it sent a copy.
#[derive(Clone, Copy)]
struct SentCopy {
    attempt: Attempt,
    failure_count: u32,
    is_early: bool,
}

enum Step {
    Finish(Result<Reply, Failure>),
    Send(Trigger),
    /// The latest copy is still open, and its trigger stays.
    Continue,
}

/// Asks the receiver of `copy` not to forward it to a live suspect. Returns false if `copy` names no suspect.
fn mark_as_hedge(copy: &mut hyper::Request<Full<Bytes>>) -> bool {
    let headers = copy.headers_mut();
    headers.insert(HEDGE_HEADER, HeaderValue::from_static("true"));
    headers.contains_key(SUSPECT_HEADER)
}

pub(super) struct Delivery<'a> {
    router: &'a Router,
    request: &'a Request,
    body: Bytes,
    safety: Safety,
    deadline: Instant,
    key: Option<Key>,
    next_attempt: Attempt,
    has_sent_repeat: bool,
    /// Whether a copy that has ended may have run.
    may_have_run: bool,
    /// The servers of the open copies. The latest is last.
    open_servers: Vec<Arc<Server>>,
    /// The servers that have got a copy in this round.
    tried_servers: Vec<Arc<Server>>,
    /// The last failure that was passed over because a later copy was open.
    superseded_failure: Option<Box<(Failure, Arc<Server>, SentCopy)>>,
    /// How long a healthy server is likely to take.
    expected_duration: Duration,
    round_count: u32,
    failure_count: u32,
    remedy_count: u32,
    /// Present if `deadline` is that of a schema change.
    watchdog: Option<Watchdog>,
    /// Why the last renewal of the key's deadline has failed.
    renewal_error: Option<Error>,
    /// Settles the request if it ends, or is dropped, with an unknown outcome.
    runtime: Option<Handle>,
}

impl<'a> Delivery<'a> {
    pub fn new(
        router: &'a Router,
        request: &'a Request,
        body: Bytes,
        safety: Safety,
        deadline: Instant,
    ) -> Self {
        let expected_duration = match safety.may_commit {
            true => (router.tenant.lock_state().commit_duration).unwrap_or(Duration::MAX),
            false => Duration::ZERO,
        };
        Self {
            router,
            request,
            body,
            safety,
            deadline,
            key: None,
            next_attempt: Attempt::First,
            has_sent_repeat: false,
            may_have_run: false,
            open_servers: Vec::new(),
            tried_servers: Vec::new(),
            superseded_failure: None,
            expected_duration,
            round_count: 0,
            failure_count: 0,
            remedy_count: 0,
            watchdog: Watchdog::new(&router.config, deadline),
            renewal_error: None,
            runtime: None,
        }
    }

    /// If the request may commit, its settlement is repeated until `deadline`.
    pub fn create_settlement(
        router: &'a Router,
        original: &'a RequestInDoubt,
        deadline: Instant,
    ) -> Self {
        let safety = Safety {
            may_commit: original.may_commit,
            ..Safety::default()
        };
        let mut delivery = Self::new(
            router,
            &original.request,
            original.body.clone(),
            safety,
            deadline,
        );
        (delivery.key, delivery.next_attempt) = (Some(original.key.clone()), Attempt::Settle);
        (delivery.may_have_run, delivery.watchdog) = (true, None);
        delivery
    }

    /// Makes the next copy the first of a new key, or gives the application's key the present epoch.
    pub fn create_key(&mut self) -> Result<(), Error> {
        let key = self.router.create_key(&self.safety)?;
        self.runtime = matches!(key.source, KeySource::Client { .. }).then(Handle::current);
        (self.key, self.next_attempt, self.has_sent_repeat) = (Some(key), Attempt::First, false);
        Ok(())
    }

    pub fn adopt_forwarded_key(&mut self) {
        if let RequestKind::Pipeline | RequestKind::Cursor = self.request.kind
            && let Some((key, attempt)) =
                self.request.headers.as_deref().and_then(Key::from_headers)
        {
            (self.key, self.next_attempt) = (Some(key), attempt);
        }
    }

    pub async fn run(mut self) -> Result<Reply, Failure> {
        match self.send_until_deadline().await {
            Err(failure) if self.is_commit_in_doubt() => {
                Box::pin(self.settle_commit(failure)).await
            }
            result => result,
        }
    }

    pub async fn send_until_deadline(&mut self) -> Result<Reply, Failure> {
        let commit_started_at = self.safety.may_commit.then(Instant::now);
        let result = timeout_at(self.deadline, self.send_copies()).await;
        let mut failure = match result {
            Ok(Ok(reply)) => {
                self.runtime = None;
                self.router.servers.record_success();
                if let Some(time) = commit_started_at {
                    self.router.tenant.lock_state().commit_duration = Some(time.elapsed());
                }
                return Ok(reply);
            }
            Ok(Err(failure)) => failure,
            Err(_) => Failure::not_run(self.report_timeout()),
        };
        // The application may have sent its key before.
        let is_key_refused = failure.remedy.is_some_and(Remedy::replaces_key)
            && self.safety.application_key.is_some();
        failure.may_have_run = !self.is_known_not_run() || is_key_refused;
        Err(failure)
    }

    /// Returns the time after which no copy that was sent so far begins to commit.
    fn get_commit_deadline(&self) -> Instant {
        (self.watchdog).map_or(self.deadline, |watchdog| {
            watchdog.get_deadline().min(self.deadline)
        })
    }

    fn describe_doubt(&self) -> Option<RequestInDoubt> {
        Some(RequestInDoubt {
            request: self.request.clone(),
            body: self.body.clone(),
            key: self.key.clone()?,
            may_commit: self.safety.may_commit,
            expires_at: self.get_commit_deadline() + MAX_CLOCK_ERROR,
            _settlement_guard: self.safety.settlement_guard.clone(),
        })
    }

    /// Returns the outcome of a commit that has ended in `failure`, or that failure once no copy
    /// can be applied after a read has shown it absent.
    async fn settle_commit(&mut self, failure: Failure) -> Result<Reply, Failure> {
        let original = self.describe_doubt().expect("a commit in doubt has a key");
        let result = match original.key.source {
            _ if failure.excludes_later_commit() => Err(failure),
            KeySource::Client { .. } => {
                match self
                    .router
                    .settle_key(
                        &original,
                        original.expires_at,
                        Failure::excludes_later_commit,
                    )
                    .await
                {
                    Some(Ok(reply)) => Ok(reply),
                    Some(Err(last)) if last.excludes_commit() => {
                        Err(Failure::not_run(failure.error))
                    }
                    Some(Err(last)) if last.is_final => Err(last),
                    Some(Err(_)) => Err(failure),
                    // The request's stream may still hold the write lock, which `drop` releases.
                    None => return Err(failure),
                }
            }
            _ => {
                sleep_until(original.expires_at).await;
                Err(failure)
            }
        };
        self.runtime = None;
        result
    }

    fn report_timeout(&self) -> Error {
        let timeout = self.router.config.timeout;
        let message = match self.open_servers.last().or(self.tried_servers.last()) {
            Some(server) => format!(
                "no response from {}: the timeout is {timeout:?}",
                server.origin
            ),
            None => format!(
                "cannot reach {}: the timeout is {timeout:?}",
                self.router.config.seeds[0].origin
            ),
        };
        let cause = (self.renewal_error.as_ref()).map_or(String::new(), |error| {
            format!(
                ", and it could not be extended for the schema change: {}",
                error.message()
            )
        });
        Error::new("TIMEOUT", message + &cause)
    }

    fn is_known_not_run(&self) -> bool {
        !self.may_have_run && self.open_servers.is_empty()
    }

    /// Returns whether another copy can find out what an earlier one has committed.
    fn is_commit_in_doubt(&self) -> bool {
        self.has_commit_deadline() && !self.is_known_not_run()
    }

    /// Returns whether the request can commit, and this delivery answers for the deadline of its copies.
    fn has_commit_deadline(&self) -> bool {
        self.safety.may_commit && self.key.is_some() && !self.request.is_forwarded
    }

    fn build_copy(&self, target: &Target) -> hyper::Request<Full<Bytes>> {
        let (router, content) = (self.router, (self.request, self.body.clone()));
        let mut copy =
            router.build_http_request(target, content, self.key.is_some(), self.deadline);
        if let Some(key) = &self.key {
            // Nothing renews the deadline of a long request that cannot commit, and it needs none.
            let deadline_ms = (self.safety.may_commit || self.watchdog.is_none())
                .then(|| router.convert_deadline(self.get_commit_deadline()));
            key.add_headers(copy.headers_mut(), self.next_attempt, deadline_ms);
        }
        copy
    }

    async fn send_copies(&mut self) -> Result<Reply, Failure> {
        let (router, request) = (self.router, self.request);
        let mut copies = FuturesUnordered::new();
        let mut renewal: Option<Renewal> = None;
        let idle_socket = (router.select_target(&[]))
            .and_then(|target| Some((target.server.take_idle_socket(target.cluster_id)?, target)));
        let mut next_socket = match idle_socket {
            Some((socket, target)) => std::future::ready(Ok(((target, socket), false))).boxed(),
            None => self.prepare_copy(Trigger::Delay(Duration::ZERO)),
        };
        loop {
            let step = tokio::select! {
                biased;
                Some((result, server, sent)) = copies.next() => self.handle_result(result, &server, sent),
                connected = &mut next_socket => match connected {
                    Ok((connected, is_early)) => {
                        let (server, attempt) = (connected.0.server.clone(), self.next_attempt);
                        let mut http_request = self.build_copy(&connected.0);
                        if is_early && !mark_as_hedge(&mut http_request) {
                            server.release_socket(connected.1);
                            self.wait_for_open_copy()
                        } else {
                            let response = router.exchange(connected, http_request, request);
                            let step = self.record_copy(&server);
                            let sent = SentCopy { attempt, failure_count: self.failure_count, is_early };
                            copies.push(response.map(move |result| (result, server, sent)));
                            step
                        }
                    }
                    Err(error) => self.end_round(error),
                },
                Some(result) = OptionFuture::from(renewal.as_mut()) => {
                    renewal = None;
                    self.record_renewal(result)
                }
                () = Watchdog::wait_for_check(self.watchdog) => self.check_progress(&mut renewal),
            };
            match step {
                Step::Finish(result) => return result,
                Step::Send(trigger) => next_socket = self.prepare_copy(trigger),
                Step::Continue => {}
            }
        }
    }

    /// Starts a `renewal` of the key's deadline, unless one is in flight.
    fn check_progress(&mut self, renewal: &mut Option<Renewal<'a>>) -> Step {
        // A load balancer with a shorter timeout would otherwise restart the statement all day.
        let may_be_running =
            self.failure_count < MAX_FAILURE_COUNT && !self.open_servers.is_empty();
        let (has_deadline, deadline) = (self.has_commit_deadline(), self.get_commit_deadline());
        let watchdog = self
            .watchdog
            .as_mut()
            .expect("only a watchdog is due for a check");
        match &self.key {
            _ if !may_be_running => {}
            Some(key) if has_deadline => {
                renewal.get_or_insert_with(|| self.router.renew_key(key, deadline));
            }
            _ => watchdog.ping_servers(&self.open_servers),
        }
        match watchdog.check_deadline() {
            true => Step::Continue,
            false => Step::Finish(Err(Failure::not_run(self.report_timeout()))),
        }
    }

    fn record_renewal(&mut self, result: Result<(), Failure>) -> Step {
        self.renewal_error = result.err().map(|failure| failure.error);
        if let (Some(watchdog), None) = (&mut self.watchdog, &self.renewal_error) {
            watchdog.record_progress();
        }
        Step::Continue
    }

    fn prepare_copy(&self, trigger: Trigger) -> NextSocket<'a> {
        let (router, excluded) = (self.router, self.tried_servers.clone());
        let expected_duration = self.expected_duration;
        let prefetch = (matches!(trigger, Trigger::SuspicionOf(_))
            && (self.safety.may_commit || self.safety.is_in_transaction || self.key.is_some()))
        .then(|| (self.request, self.body.clone()));
        Box::pin(async move {
            let wait_for_failure =
                |server| router.wait_for_silence(server, Verdict::Failed, Duration::ZERO);
            let mut is_early = false;
            match &trigger {
                Trigger::Delay(Duration::ZERO) => {}
                Trigger::Delay(delay) => sleep(*delay).await,
                Trigger::FailureOf(server, delay) => {
                    if !delay.is_zero() {
                        sleep(*delay).await;
                    }
                    wait_for_failure(server).await;
                }
                Trigger::SuspicionOf(server) => {
                    let verdict =
                        router.wait_for_silence(server, Verdict::Suspected, expected_duration);
                    match (verdict.await, prefetch) {
                        (Verdict::Failed, _) => {}
                        _ if !router.is_owner(server) => _ = wait_for_failure(server).await,
                        (_, None) => is_early = true,
                        (_, Some((request, body))) => tokio::select! {
                            biased;
                            true = Box::pin(router.request_prefetch(server, request.clone(), body)) => {}
                            _ = Box::pin(wait_for_failure(server)) => {}
                        },
                    }
                }
                Trigger::Never => pending().await,
            }
            let connected = Box::pin(router.connect(excluded, expected_duration)).await?;
            Ok((connected, is_early))
        })
    }

    /// Continues with the copy that was open before an early hedge.
    fn wait_for_open_copy(&mut self) -> Step {
        match (self.open_servers.last(), self.superseded_failure.take()) {
            (Some(server), _) => Step::Send(Trigger::FailureOf(server.clone(), Duration::ZERO)),
            (None, Some(superseded)) => {
                let (failure, server, sent) = *superseded;
                self.handle_result(Err(failure), &server, sent)
            }
            (None, None) => Step::Send(Trigger::Delay(Duration::ZERO)),
        }
    }

    fn record_copy(&mut self, server: &Arc<Server>) -> Step {
        self.has_sent_repeat |= self.next_attempt == Attempt::Repeat;
        if self.next_attempt == Attempt::First {
            self.next_attempt = Attempt::Repeat;
        }
        self.watchdog.iter_mut().for_each(Watchdog::record_copy);
        self.open_servers.push(server.clone());
        self.tried_servers.push(server.clone());
        // Two copies of a cursor that has committed would compete for its rows.
        let may_hedge = !self.safety.may_commit
            || (self.key.is_some() && self.request.kind == RequestKind::Pipeline);
        let may_start_early = self.open_servers.len() == 1
            && self.request.kind == RequestKind::Pipeline
            && self.body.len() <= MAX_EARLY_BODY_BYTES;
        Step::Send(
            match may_hedge && self.open_servers.len() < MAX_OPEN_COPY_COUNT {
                true if may_start_early => Trigger::SuspicionOf(server.clone()),
                true => Trigger::FailureOf(server.clone(), Duration::ZERO),
                false => Trigger::Never,
            },
        )
    }

    /// Continues after no untried server has accepted a connection.
    fn end_round(&mut self, error: Option<Error>) -> Step {
        let has_reached_server = !self.tried_servers.is_empty();
        match error {
            Some(error)
                if !has_reached_server
                    && self.open_servers.is_empty()
                    && !self.is_commit_in_doubt() =>
            {
                Step::Finish(Err(Failure::not_run(error)))
            }
            _ => self.start_round(),
        }
    }

    fn start_round(&mut self) -> Step {
        let delay = (MIN_ROUND_DELAY * (1 << self.round_count.min(8))).min(MAX_ROUND_DELAY);
        self.round_count += 1;
        let delay = delay.mul_f64(0.5 + fastrand::f64() / 2.0);
        let step = self.restart_after(delay);
        (self.open_servers.last()).map_or(step, |server| {
            Step::Send(Trigger::FailureOf(server.clone(), delay))
        })
    }

    fn restart_after(&mut self, delay: Duration) -> Step {
        self.tried_servers.clone_from(&self.open_servers);
        Step::Send(Trigger::Delay(delay))
    }

    fn handle_result(
        &mut self,
        result: Result<Reply, Failure>,
        server: &Arc<Server>,
        sent: SentCopy,
    ) -> Step {
        let is_latest =
            (self.tried_servers.last()).is_some_and(|latest| Arc::ptr_eq(latest, server));
        self.open_servers.retain(|open| !Arc::ptr_eq(open, server));
        let needs_confirmation = sent.attempt == Attempt::First
            && self.has_sent_repeat
            && self.safety.may_commit
            && !self.safety.is_in_transaction;
        let failure = match result {
            // The first copy may have failed a constraint, and a repeat may still commit on a later owner.
            Ok(_) if needs_confirmation => {
                self.may_have_run = true;
                return self.restart_after(Duration::ZERO);
            }
            Ok(reply) => return Step::Finish(Ok(reply)),
            Err(failure) => failure,
        };
        self.may_have_run |= failure.may_have_run;
        if sent.is_early && is_latest {
            self.tried_servers.pop();
            return self.wait_for_open_copy();
        }
        if self.key.is_some() && failure.excludes_commit() {
            self.may_have_run = false;
            self.open_servers.clear();
            return Step::Finish(Err(failure));
        }
        if !is_latest && !self.open_servers.is_empty() {
            // An early hedge may have been refused, which says nothing about the request.
            let sent = SentCopy {
                is_early: false,
                ..sent
            };
            self.superseded_failure = Some((failure, server.clone(), sent).into());
            return Step::Continue;
        }
        self.renew_unused_key();
        let step = match failure.remedy {
            Some(remedy) => self.apply_remedy(remedy),
            None if failure.is_server_fault() => self.retry_after_fault(sent),
            None => None,
        };
        match step {
            Some(step) => step,
            None if !self.safety.may_commit || self.open_servers.is_empty() => {
                Step::Finish(Err(failure))
            }
            None if self.request.is_forwarded && failure.remedy.is_some() => {
                self.handle_refused_hedge(failure)
            }
            // An open copy can still tell what has happened.
            None => Step::Send(Trigger::Never),
        }
    }

    /// Only the sender of a forwarded request can correct a refused copy, such as one whose deadline
    /// it has renewed since. So it gets an unknown outcome once every open copy is on a failed server.
    fn handle_refused_hedge(&mut self, failure: Failure) -> Step {
        match (self.open_servers.iter()).all(|server| server.get_failure_time().is_some()) {
            true => Step::Finish(Err(failure)),
            false => self.start_round(),
        }
    }

    /// While no copy can have run, the next one is the first of a new key.
    fn renew_unused_key(&mut self) {
        if self.is_known_not_run() && self.key.is_some() && !self.request.is_forwarded {
            // After a failure, the next copy is a repeat under the same key.
            _ = self.create_key();
        }
    }

    fn retry_after_fault(&mut self, sent: SentCopy) -> Option<Step> {
        // Copies that were open together count as one failure, since one fault can end them all.
        self.failure_count = self.failure_count.max(sent.failure_count + 1);
        let Safety {
            may_commit,
            is_in_transaction,
            ..
        } = self.safety;
        let is_safe =
            self.key.is_some() || !may_commit || is_in_transaction || self.is_known_not_run();
        let has_untried_server = self.router.select_target(&self.tried_servers).is_some();
        // With one URL, a lost response is worth a second copy: a load balancer sends it elsewhere.
        let may_repeat_server = self.round_count == 0 || self.failure_count == 1;
        let has_attempt = self.failure_count < MAX_FAILURE_COUNT
            && (has_untried_server || (self.may_have_run && may_repeat_server));
        let is_due = is_safe && has_attempt || self.is_commit_in_doubt();
        is_due.then(|| match has_untried_server {
            true => Step::Send(Trigger::Delay(Duration::ZERO)),
            false => self.start_round(),
        })
    }

    fn apply_remedy(&mut self, remedy: Remedy) -> Option<Step> {
        self.remedy_count += 1;
        let (has_attempt, is_in_doubt) = (
            self.remedy_count <= MAX_REMEDY_COUNT,
            self.is_commit_in_doubt(),
        );
        let delay = match remedy {
            // The sender applies these itself.
            _ if self.request.is_forwarded && remedy.replaces_key() => return None,
            Remedy::Wait(_) if self.safety.is_retried_by_sender => return None,
            Remedy::Wait(delay) => {
                // Each refusal costs an overloaded server a part of what the request would.
                let factor = if is_in_doubt {
                    1
                } else {
                    1 << (self.remedy_count - 1).min(4)
                };
                let delay = (delay.saturating_mul(factor))
                    .min(self.router.config.timeout)
                    .mul_f64(1.0 + fastrand::f64() / 2.0);
                let is_due = Instant::now() + delay < self.get_commit_deadline()
                    && (is_in_doubt || has_attempt && self.router.servers.pay_for_retry());
                is_due.then_some(delay.max(MIN_ROUND_DELAY))?
            }
            _ if !has_attempt => return None,
            Remedy::DiscardRoute => {
                self.router.tenant.discard_route();
                Duration::ZERO
            }
            // `renew_unused_key` has replaced the key if that is safe.
            Remedy::ReplaceKey | Remedy::ReplaceObsoleteKey => (self.key.is_some()
                && self.next_attempt == Attempt::First)
                .then_some(Duration::ZERO)?,
        };
        Some(self.restart_after(delay))
    }
}

impl Drop for Delivery<'_> {
    fn drop(&mut self) {
        if !self.is_known_not_run()
            && let Some(runtime) = &self.runtime
            && let Some(request) = self.describe_doubt()
        {
            self.router.abandon_request(runtime, request);
        }
    }
}
