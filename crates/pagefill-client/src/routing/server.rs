//! What a client knows about one server, for all of its tenants.
//!
//! A server is pinged only while a request waits for it and no other response arrives. It is suspected
//! once that ping is late, and counts as failed once another member confirms the silence. So a slow
//! statement or a busy server gets no second copy of a request. A wrong conclusion costs only time.

use std::io;
use std::pin::pin;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::select_all;
use http_body_util::Full;
use hyper::header::HOST;
use hyper::{HeaderMap, Request, Response};
use pagefill_hrana::route::PEER_ALIVE_HEADER;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::config::Origin;
use crate::transport::{Connection, Transport, parse_cluster_id};

/// With two round trips, the wait for a response before the first ping, and then for that ping.
const MIN_PING_DELAY: Duration = Duration::from_millis(3);
/// The pings for one request start this far apart, and slow down as it gets older.
const MIN_PING_INTERVAL: Duration = Duration::from_millis(20);
const MAX_PING_INTERVAL: Duration = Duration::from_millis(100);
/// The waits between the pings of a busy server grow by this multiple of their delay, so that waiting
/// clients do not take the CPU that their requests need.
const BUSY_INTERVAL_FACTOR: u32 = 8;
const MAX_BUSY_DELAY: Duration = Duration::from_millis(125);
/// A server's delay is forgotten this long after its last answer to a ping.
const BUSY_DELAY_VALIDITY: Duration = Duration::from_secs(3);
/// After a late ping has been answered, the server is not suspected for this long. It can still fail.
const FALSE_SUSPICION_BACKOFF: Duration = Duration::from_millis(250);
/// The questions about a suspect wait this long, so that a request's copy gets the standby's idle socket.
const QUESTION_DELAY: Duration = Duration::from_millis(1);
/// The further wait for a late ping if no member can be asked.
const UNCONFIRMED_TIMEOUT: Duration = Duration::from_millis(25);
/// The further wait for a late ping while members reach the server, which this client may not.
const PARTITION_TIMEOUT: Duration = Duration::from_millis(100);
/// While a request waits longer than this for a server that answers pings, members are asked at this
/// interval whether it is cut off from them. It has failed once they say so several times in a row.
const ISOLATION_INTERVAL: Duration = Duration::from_millis(75);
const MIN_ISOLATION_REPORT_COUNT: u32 = 3;
const PING_TIMEOUT: Duration = Duration::from_secs(5);
/// Both timeouts grow by twice the longest recent delay of an answered ping, up to this delay.
const MAX_JITTER: Duration = Duration::from_secs(1);
const JITTER_HALF_LIFE: Duration = Duration::from_secs(10);
/// After a seed has failed, requests prefer other seeds for this long.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(10);
/// The time between the pings of a member that has failed, or that has never been reached.
const RECOVERY_INTERVAL: Duration = Duration::from_millis(500);
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(10);

/// What the ping in flight has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Verdict {
    Pending,
    Suspected,
    Failed,
    Alive,
}

/// The members that can be asked about a server, and its id.
pub(super) struct Observers {
    pub member_id: u64,
    pub servers: Vec<Arc<Server>>,
}

impl Observers {
    /// Returns whether the server has left a ping of `observer` unanswered.
    ///
    /// The question outlives its caller, since dropping it would close a socket of a busy server.
    async fn ask_observer(&self, observer: &Arc<Server>) -> bool {
        let (observer, path) = (observer.clone(), format!("/ping?peer={:x}", self.member_id));
        let question = async move {
            timeout(PING_TIMEOUT, observer.send_ping(&path))
                .await
                .ok()?
        };
        let headers = tokio::spawn(question).await.ok().flatten();
        headers.as_ref().is_some_and(reports_silent_peer)
    }
}

pub(super) fn reports_silent_peer(headers: &HeaderMap) -> bool {
    (headers.get(PEER_ALIVE_HEADER)).is_some_and(|value| value == "false")
}

#[derive(Default)]
struct Health {
    /// From the last ping, which carries no token.
    cluster_id: Option<u64>,
    failed_at: Option<Instant>,
    responded_at: Option<Instant>,
    /// The estimate, which rises while the server is busy, and the time of its last sample.
    round_trip: Option<(Duration, Instant)>,
    shortest_round_trip: Option<Duration>,
    longest_ping: Option<(Duration, Instant)>,
    /// The delays of the last two answered pings, and when the later one ended.
    last_pings: Option<([Duration; 2], Instant)>,
    ping_started_at: Option<Instant>,
    /// When the last question about the server's isolation was sent, and when it ended.
    isolation_check: Option<(Instant, Option<Instant>)>,
    isolation_report_count: u32,
    ping_verdict: Option<watch::Receiver<Verdict>>,
    /// When a late ping that had observers was last answered.
    false_suspicion_at: Option<Instant>,
    /// When a spare connection was last begun, and a channel that closes once that attempt has ended.
    spare_connection: Option<(Instant, watch::Receiver<()>)>,
}

impl Health {
    fn get_jitter(&self) -> Duration {
        self.longest_ping.map_or(Duration::ZERO, |(delay, time)| {
            delay.mul_f64(0.5f64.powf(time.elapsed().div_duration_f64(JITTER_HALF_LIFE)))
        })
    }

    /// Returns how late both of the last two pings were. One stall leaves it at zero.
    fn get_busy_delay(&self) -> Duration {
        let pings = (self.last_pings).filter(|(_, time)| time.elapsed() < BUSY_DELAY_VALIDITY);
        let delay = pings.map_or(Duration::ZERO, |([earlier, later], _)| earlier.min(later));
        let usual_delay = MIN_PING_DELAY + self.get_round_trip().unwrap_or_default();
        delay.saturating_sub(usual_delay).min(MAX_BUSY_DELAY)
    }

    /// A ping that no request awaits may seem late only because a blocking client ran no task between calls.
    fn record_ping(&mut self, delay: Duration, is_awaited: bool) {
        self.record_round_trip(delay);
        if delay > self.get_jitter() {
            self.longest_ping = Some((delay, Instant::now()));
        }
        let earlier = self
            .last_pings
            .map_or(Duration::ZERO, |([_, later], _)| later);
        if is_awaited {
            self.last_pings = Some(([earlier, delay], Instant::now()));
        }
    }

    /// Follows the shortest samples, as one stall says nothing about the network.
    fn record_round_trip(&mut self, sample: Duration) {
        let limit =
            (self.get_round_trip()).map_or(MAX_JITTER, |last| last + last / 8 + MIN_PING_DELAY / 8);
        let estimate = sample.min(limit);
        self.round_trip = Some((estimate, Instant::now()));
        self.shortest_round_trip = Some(estimate.min(self.shortest_round_trip.unwrap_or(estimate)));
    }

    /// Pings end with the load that delayed them, so no later sample would lower the estimate.
    fn get_round_trip(&self) -> Option<Duration> {
        let recent = (self.round_trip).filter(|(_, time)| time.elapsed() < BUSY_DELAY_VALIDITY);
        (recent.map(|(estimate, _)| estimate)).or(self.shortest_round_trip)
    }
}

pub(super) struct Server {
    pub origin: Arc<Origin>,
    transport: Arc<Transport>,
    health: Mutex<Health>,
}

impl Server {
    pub fn new(origin: Origin, transport: Arc<Transport>) -> Self {
        Self {
            origin: origin.into(),
            transport,
            health: Mutex::default(),
        }
    }

    fn lock_health(&self) -> std::sync::MutexGuard<'_, Health> {
        self.health.lock().unwrap()
    }

    pub fn take_idle_socket(&self, cluster_id: Option<u64>) -> Option<Connection> {
        self.transport.take_idle_socket(&self.origin, cluster_id)
    }

    pub fn release_socket(&self, connection: Connection) {
        self.transport.release_socket(&self.origin, connection);
    }

    /// With `cluster_id`, returns only a connection that has shown that cluster.
    pub async fn connect(&self, cluster_id: Option<u64>) -> io::Result<Connection> {
        if let Some(connection) = self.take_idle_socket(cluster_id) {
            return Ok(connection);
        }
        let spare = (self.lock_health().spare_connection.as_ref())
            .and_then(|(_, end)| end.has_changed().is_ok().then(|| end.clone()));
        let take_spare = async {
            _ = spare?.changed().await;
            self.take_idle_socket(cluster_id)
        };
        tokio::select! {
            biased;
            Some(connection) = take_spare => Ok(connection),
            result = Box::pin(self.open_connection(cluster_id)) => {
                result.inspect_err(|_| self.record_failure())
            }
        }
    }

    /// Opens an idle connection that has shown its cluster, unless there is one or that was tried recently.
    fn start_spare_connection(self: &Arc<Self>) {
        let mut health = self.lock_health();
        if (health.spare_connection.as_ref())
            .is_some_and(|(time, _)| time.elapsed() < DISCOVERY_INTERVAL)
            || self.transport.has_idle_socket(&self.origin)
        {
            return;
        }
        let (server, cluster_id, (sender, end)) =
            (self.clone(), health.cluster_id, watch::channel(()));
        health.spare_connection = Some((Instant::now(), end));
        tokio::spawn(async move {
            let open = timeout(PING_TIMEOUT, server.open_connection(cluster_id));
            if let Ok(Ok(connection)) = open.await {
                server.release_socket(connection);
            }
            drop(sender);
        });
    }

    /// The address may have passed to another program since an earlier connection was verified.
    async fn open_connection(&self, cluster_id: Option<u64>) -> io::Result<Connection> {
        let record_round_trip = |sample| self.lock_health().record_round_trip(sample);
        let connection = self
            .transport
            .connect(&self.origin, record_round_trip)
            .await?;
        if cluster_id.is_none() {
            return Ok(connection);
        }
        let ping = self.build_ping("/ping").map_err(io::Error::other)?;
        let (_, connection) =
            (connection.send_request(ping, drop).await).map_err(io::Error::other)?;
        self.lock_health().cluster_id = connection
            .as_ref()
            .and_then(|connection| connection.cluster_id);
        (connection.filter(|connection| connection.cluster_id == cluster_id))
            .ok_or_else(|| io::Error::other("it has not shown that it belongs to the cluster"))
    }

    pub async fn send_request(
        &self,
        connection: Connection,
        request: Request<Full<Bytes>>,
        observe_prefix: impl FnMut(Bytes),
    ) -> hyper::Result<Response<Bytes>> {
        let sent_at = Instant::now();
        let result = (connection.send_request(request, observe_prefix).await).map(
            |(response, connection)| {
                if let Some(connection) = connection {
                    self.release_socket(connection);
                }
                response
            },
        );
        match &result {
            Ok(response) if !response.status().is_server_error() => {
                let (mut health, now) = (self.lock_health(), Instant::now());
                (health.responded_at, health.failed_at) = (Some(now), None);
                // The only other sample may be that of a handshake during a stall.
                if Some(now - sent_at) < health.shortest_round_trip {
                    health.record_round_trip(now - sent_at);
                }
            }
            Ok(_) => {}
            Err(_) => self.record_failure(),
        }
        result
    }

    pub fn record_failure(&self) {
        self.lock_health().failed_at = Some(Instant::now());
    }

    /// Returns the time of a failure that no response has followed.
    pub fn get_failure_time(&self) -> Option<Instant> {
        self.lock_health().failed_at
    }

    /// Returns whether the server has failed, or the ping in flight is late.
    pub fn is_suspected(&self) -> bool {
        let health = self.lock_health();
        health.failed_at.is_some()
            || (health.ping_verdict.as_ref()).is_some_and(|verdict| {
                verdict.has_changed().is_ok() && *verdict.borrow() == Verdict::Suspected
            })
    }

    pub fn is_avoided(&self) -> bool {
        (self.get_failure_time()).is_some_and(|time| time.elapsed() < AVOIDANCE_PERIOD)
    }

    /// Returns whether the server has shown that it belongs to `cluster_id`. An advertised address
    /// can be unreachable, or be that of another machine in the client's network.
    pub fn is_member_of(&self, cluster_id: u64) -> bool {
        self.lock_health().cluster_id == Some(cluster_id)
    }

    /// Pings a member that requests pass over, unless that was done recently.
    pub fn start_recovery(self: &Arc<Self>) {
        let health = self.lock_health();
        let interval = (health.responded_at).map_or(DISCOVERY_INTERVAL, |_| RECOVERY_INTERVAL);
        let is_due = (health.ping_started_at).is_none_or(|time| time.elapsed() >= interval);
        drop(health);
        if is_due && tokio::runtime::Handle::try_current().is_ok() {
            self.start_ping(None);
        }
    }

    /// Returns once no ping is in flight. A late one has a verdict before it ends.
    pub async fn wait_for_ping(&self) {
        let verdict = self.lock_health().ping_verdict.clone();
        if let Some(mut verdict) = verdict {
            while verdict.changed().await.is_ok() {}
        }
    }

    fn get_ping_delay(&self) -> Duration {
        let health = self.lock_health();
        MIN_PING_DELAY + 2 * (health.get_round_trip().unwrap_or_default() + health.get_busy_delay())
    }

    fn get_busy_interval(&self) -> Duration {
        BUSY_INTERVAL_FACTOR * self.lock_health().get_busy_delay()
    }

    /// Returns `min_verdict` or `Verdict::Failed` once a ping shows it, for a caller that has just begun
    /// to wait for the server. If `expected_duration` of that wait would cause a ping, it is sent at once.
    pub async fn wait_for_silence(
        self: &Arc<Self>,
        min_verdict: Verdict,
        expected_duration: Duration,
        find_observers: impl Fn() -> Option<Observers>,
    ) -> Verdict {
        let (started_at, mut delay) = (Instant::now(), self.get_ping_delay());
        if expected_duration > delay
            && (self.lock_health().responded_at).is_none_or(|time| started_at - time > delay)
        {
            delay = Duration::ZERO;
        }
        loop {
            let slept_at = Instant::now();
            if !delay.is_zero() {
                sleep(delay).await;
            }
            if started_at.elapsed() > ISOLATION_INTERVAL && self.check_isolation(&find_observers) {
                self.record_failure();
                return Verdict::Failed;
            }
            let has_responded = self.lock_health().responded_at > Some(slept_at + delay / 2);
            if !has_responded {
                let mut verdict = self.start_ping(find_observers());
                if let Ok(verdict) = verdict.wait_for(|verdict| *verdict >= min_verdict).await
                    && *verdict != Verdict::Alive
                {
                    return *verdict;
                }
            }
            delay = (started_at.elapsed() / 4).clamp(MIN_PING_INTERVAL, MAX_PING_INTERVAL)
                + self.get_busy_interval();
        }
    }

    /// Returns whether members cannot reach the server, and asks them again if that is due.
    /// One question is in flight at most, as each further one would open a socket of a busy observer.
    fn check_isolation(self: &Arc<Self>, find_observers: impl Fn() -> Option<Observers>) -> bool {
        let interval = ISOLATION_INTERVAL + self.get_busy_interval();
        let mut health = self.lock_health();
        let is_due = match health.isolation_check {
            None => true,
            // The question's runtime may have been dropped.
            Some((sent_at, None)) => sent_at.elapsed() > 2 * PING_TIMEOUT,
            Some((sent_at, Some(ended_at))) => {
                if ended_at.elapsed() > 4 * interval {
                    health.isolation_report_count = 0;
                }
                sent_at.elapsed() > interval.max(2 * (ended_at - sent_at))
            }
        };
        let is_isolated = health.isolation_report_count >= MIN_ISOLATION_REPORT_COUNT;
        if is_due {
            let (server, sent_at) = (self.clone(), Instant::now());
            health.isolation_check = Some((sent_at, None));
            drop(health);
            let observers = find_observers();
            tokio::spawn(async move {
                let is_silent = match observers {
                    Some(observers) => observers.ask_observer(&observers.servers[0]).await,
                    None => false,
                };
                let mut health = server.lock_health();
                health.isolation_check = Some((sent_at, Some(Instant::now())));
                health.isolation_report_count = match is_silent {
                    true => health.isolation_report_count.saturating_add(1),
                    false => 0,
                };
            });
        }
        is_isolated
    }

    /// Starts a ping, unless one is in flight.
    fn start_ping(self: &Arc<Self>, observers: Option<Observers>) -> watch::Receiver<Verdict> {
        let mut health = self.lock_health();
        if let Some(verdict) =
            (health.ping_verdict.as_ref()).filter(|verdict| verdict.has_changed().is_ok())
        {
            return verdict.clone();
        }
        let (sender, verdict) = watch::channel(Verdict::Pending);
        (health.ping_verdict, health.ping_started_at) =
            (Some(verdict.clone()), Some(Instant::now()));
        drop(health);
        tokio::spawn(self.clone().run_ping(observers, sender));
        verdict
    }

    async fn run_ping(
        self: Arc<Self>,
        observers: Option<Observers>,
        verdict: watch::Sender<Verdict>,
    ) {
        let (started_at, sent_at) = (Instant::now(), OnceLock::new());
        let mut ping = pin!(async {
            let socket = self.connect(None).await.ok()?;
            _ = sent_at.set(Instant::now());
            self.send_ping_on(socket, "/ping").await
        });
        // The handshake and the proof of the cluster then overlap the wait for this ping.
        let mut servers = observers.iter().flat_map(|observers| &observers.servers);
        if let Some(standby) = servers.find(|server| server.get_failure_time().is_none()) {
            standby.start_spare_connection();
        }
        let mut is_late = false;
        let detect_failure = async {
            let delay = self.get_ping_delay();
            sleep(delay).await;
            // A new connection, above all with TLS, has taken round trips of its own.
            if let Some(end) = sent_at.get().map(|time| *time + delay / 2)
                && end > Instant::now()
            {
                sleep_until(end).await;
            }
            is_late = observers.is_some();
            let is_backing_off = (self.lock_health().false_suspicion_at)
                .is_some_and(|time| time.elapsed() < FALSE_SUSPICION_BACKOFF);
            if is_late && !is_backing_off {
                verdict.send_replace(Verdict::Suspected);
                sleep(QUESTION_DELAY).await;
            }
            self.confirm_silence(observers).await
        };
        let headers = tokio::select! {
            biased;
            headers = &mut ping => headers,
            () = detect_failure => {
                self.record_failure();
                verdict.send_replace(Verdict::Failed);
                // A late answer ends the failure at once.
                timeout(PING_TIMEOUT, ping).await.ok().flatten()
            }
        };
        if let Some(headers) = &headers {
            let (mut health, delay) = (self.lock_health(), started_at.elapsed().min(MAX_JITTER));
            health.cluster_id = parse_cluster_id(headers);
            // `Health` has one receiver.
            health.record_ping(delay, verdict.receiver_count() > 1);
            health.false_suspicion_at = is_late.then(Instant::now).or(health.false_suspicion_at);
        }
        verdict.send_replace(headers.map_or(Verdict::Failed, |_| Verdict::Alive));
    }

    fn build_ping(&self, path: &str) -> hyper::http::Result<Request<Full<Bytes>>> {
        let request = Request::get(path).header(HOST, self.origin.to_string());
        request.body(Full::default())
    }

    async fn send_ping(&self, path: &str) -> Option<HeaderMap> {
        self.send_ping_on(self.connect(None).await.ok()?, path)
            .await
    }

    async fn send_ping_on(&self, socket: Connection, path: &str) -> Option<HeaderMap> {
        let response = self.send_request(socket, self.build_ping(path).ok()?, drop);
        Some(response.await.ok()?.into_parts().0.headers)
    }

    /// Returns once a ping that has just become late means a failure.
    ///
    /// Each wait starts when the last has ended, so a pause of this process shortens only one.
    async fn confirm_silence(&self, observers: Option<Observers>) {
        let jitter = self.lock_health().get_jitter();
        let margin = 2 * jitter + self.get_ping_delay();
        let Some(observers) = observers else {
            return sleep(UNCONFIRMED_TIMEOUT + margin).await;
        };
        let ask = async |observer: &Arc<Self>| {
            while !observers.ask_observer(observer).await {
                sleep(MIN_PING_INTERVAL + self.get_busy_interval()).await;
            }
        };
        let questions =
            select_all((observers.servers.iter()).map(|observer| Box::pin(ask(observer))));
        _ = timeout(PARTITION_TIMEOUT + margin, questions).await;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    fn create_server(port: u16) -> Arc<Server> {
        let origin = Origin {
            host: "127.0.0.1".to_owned(),
            port,
            tls_name: None,
        };
        Arc::new(Server::new(origin, Arc::default()))
    }

    #[tokio::test]
    async fn each_new_connection_must_show_the_cluster() {
        use std::io::{Read, Write};
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let server = create_server(listener.local_addr().unwrap().port());
        let responder = std::thread::spawn(move || {
            [
                "x-pagefill-cluster: 7",
                "x-pagefill-cluster: 8",
                "server: other",
            ]
            .map(|header| {
                let (mut socket, _) = listener.accept().unwrap();
                assert!(socket.read(&mut [0; 1024]).unwrap() > 0);
                write!(
                    socket,
                    "HTTP/1.1 200 OK\r\n{header}\r\ncontent-length: 0\r\n\r\n"
                )
                .unwrap();
                socket
            })
        });
        for is_member in [true, false, false] {
            assert_eq!(server.connect(Some(7)).await.is_ok(), is_member);
            assert_eq!(server.is_member_of(7), is_member);
        }
        responder.join().unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn observer_that_does_not_answer_has_one_question_at_a_time() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let [server, observer] = [listener.local_addr().unwrap().port(); 2].map(create_server);
        let question_count = Cell::new(0);
        let find_observers = || {
            question_count.set(question_count.get() + 1);
            let servers = vec![observer.clone()];
            Some(Observers {
                member_id: 1,
                servers,
            })
        };
        for (duration, expected_count) in [(PING_TIMEOUT, 1), (2 * PING_TIMEOUT, 2)] {
            for _ in 0..duration.div_duration_f64(MAX_PING_INTERVAL) as u32 {
                assert!(!server.check_isolation(find_observers));
                sleep(MAX_PING_INTERVAL).await;
            }
            assert_eq!(question_count.get(), expected_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn ping_delay_returns_to_the_network_round_trip_after_a_busy_period() {
        let (server, millisecond) = (create_server(0), Duration::from_millis(1));
        server.lock_health().record_round_trip(millisecond);
        (0..30).for_each(|_| server.lock_health().record_ping(40 * millisecond, true));
        assert_eq!(server.get_ping_delay(), MIN_PING_DELAY + 80 * millisecond);
        sleep(BUSY_DELAY_VALIDITY).await;
        assert_eq!(server.get_ping_delay(), MIN_PING_DELAY + 2 * millisecond);
    }

    #[tokio::test(start_paused = true)]
    async fn pings_slow_down_only_while_awaited_ones_stay_late() {
        let server = create_server(0);
        let record_ping = |delay_ms, is_awaited| {
            (server.lock_health()).record_ping(Duration::from_millis(delay_ms), is_awaited);
            server.get_busy_interval().as_millis()
        };
        assert_eq!(record_ping(1, true), 0);
        assert_eq!(record_ping(900, true), 0);
        assert_eq!(record_ping(900, false), 0);
        assert_eq!(record_ping(900, true), 1000);
        assert_eq!(record_ping(1, true), 0);
        assert_eq!(
            [50, 50].map(|delay_ms| record_ping(delay_ms, true) / 100),
            [0, 3]
        );
        sleep(BUSY_DELAY_VALIDITY).await;
        assert_eq!(server.get_busy_interval(), Duration::ZERO);
    }
}
