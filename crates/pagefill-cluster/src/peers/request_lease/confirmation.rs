//! Finds out whether the router of a forwarded request is alive.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::future::select_all;
use pagefill_format::NodeIdentity;
use tokio::time::{sleep, timeout};

use crate::{
    message::{
        envelope::Rejection,
        wire::{Message, Response, ReturnPath},
    },
    peers::{
        Peers,
        request_lease::{LEASE_DURATION, LeaseTable, RENEWAL_INTERVAL, RequestLease},
    },
    transport::Lane,
};

const PING_RETRY_DELAY: Duration = Duration::from_millis(50);
/// A router whose ping has not succeeded in this time also gets a challenge.
const CHALLENGE_DELAY: Duration = Duration::from_millis(3);

impl ReturnPath {
    /// `received_probe` is that of the lease which `sender` relays for another server.
    pub(super) fn new(sender: &NodeIdentity, received_probe: Option<&RouterProbe>) -> Self {
        Self {
            router: (received_probe.map_or(sender, |probe| &probe.path.router)).clone(),
            relay: received_probe.map(|_| sender.clone()),
        }
    }
}

/// Pings one router. Concurrent requests share the pings.
pub(super) struct RouterProbe {
    path: ReturnPath,
    ping_lock: tokio::sync::Mutex<()>,
    sent_count: AtomicU64,
    /// The value of `sent_count` that includes the last answered ping.
    confirmed_count: AtomicU64,
    /// An outage was found, and the router has neither answered nor sent a request since.
    is_silent: AtomicBool,
}

impl RouterProbe {
    /// Returns once the router has answered a ping that followed the first `sent_count`.
    async fn wait_for_response(&self, peers: &Peers, sent_count: u64) {
        let _guard = self.ping_lock.lock().await;
        while self.confirmed_count.load(SeqCst) <= sent_count {
            let ping_index = self.sent_count.fetch_add(1, SeqCst);
            let is_confirmed = match &self.path.relay {
                Some(relay) => {
                    let ping = Message::PingRouter(self.path.router.clone());
                    peers.send_router_ping(relay, ping).await
                }
                None => peers.ping_router(&self.path.router).await,
            };
            if is_confirmed {
                self.confirmed_count.store(ping_index + 1, SeqCst);
                self.is_silent.store(false, SeqCst);
            }
        }
    }

    /// Returns once the router, or its relay, has been unresponsive for as long as an owner that is
    /// replaced. One that this server cannot connect to has that long to answer a challenge, once.
    pub async fn wait_for_outage(&self, peers: &Arc<Peers>) {
        sleep(CHALLENGE_DELAY).await;
        let threshold = peers.get_takeover_timeout();
        let servers = std::iter::once(&self.path.router).chain(&self.path.relay);
        let outages =
            servers.map(|server| Box::pin(peers.wait_for_outage(server, threshold, None)));
        let challenge_timeout = match self.is_silent.load(SeqCst) {
            true => Duration::ZERO,
            false => threshold,
        };
        tokio::join!(biased; sleep(challenge_timeout), select_all(outages));
        self.is_silent.store(true, SeqCst);
    }
}

impl Peers {
    /// Returns whether `ping` has confirmed its router. A failure takes at least `PING_RETRY_DELAY`.
    async fn send_router_ping(&self, receiver: &NodeIdentity, ping: Message) -> bool {
        let call = self.exchange(receiver, &ping, Lane::Control);
        // A router that is shutting down measures no load, but still waits for its requests.
        let is_confirmed = matches!(
            timeout(RENEWAL_INTERVAL, call).await,
            Ok(Ok(
                Ok(Response::Load(_) | Response::Done) | Err(Rejection::Stalled)
            ))
        );
        if !is_confirmed {
            sleep(PING_RETRY_DELAY).await;
        }
        is_confirmed
    }

    /// Returns whether `router` has answered a ping or a challenge that was sent during this call.
    pub async fn ping_router(&self, router: &NodeIdentity) -> bool {
        let challenge = async {
            sleep(CHALLENGE_DELAY).await;
            (self.leases.challenges.challenge_router(router.incarnation)).await
        };
        tokio::select! {
            biased;
            is_confirmed = self.send_router_ping(router, Message::Ping) => is_confirmed,
            () = challenge => true,
        }
    }
}

impl LeaseTable {
    pub(super) fn get_probe(&self, path: ReturnPath) -> Arc<RouterProbe> {
        let mut probes = self.probes.lock();
        if let Some(probe) =
            (probes.iter().filter_map(Weak::upgrade)).find(|probe| probe.path == path)
        {
            probe.is_silent.store(false, SeqCst);
            return probe;
        }
        let probe = Arc::new(RouterProbe {
            path,
            ping_lock: Default::default(),
            sent_count: 0.into(),
            confirmed_count: 0.into(),
            is_silent: false.into(),
        });
        probes.retain(|probe| probe.strong_count() > 0);
        probes.push(Arc::downgrade(&probe));
        probe
    }
}

impl RequestLease {
    pub(super) fn get_probe(&self) -> Option<Arc<RouterProbe>> {
        self.state.borrow().probe.clone()
    }

    /// Returns whether the request's router answers. Without a return path, it is this server.
    pub async fn probe_router(&self, peers: &Arc<Peers>) -> bool {
        let Some(probe) = self.get_probe() else {
            return true;
        };
        tokio::select! {
            biased;
            () = probe.wait_for_response(peers, probe.sent_count.load(SeqCst)) => true,
            () = probe.wait_for_outage(peers) => false,
        }
    }
}

/// A check that the router of `lease` is alive at some time after the check's creation.
pub(super) struct RouterCheck {
    lease: Arc<RequestLease>,
    pub probe: Arc<RouterProbe>,
    sent_count: u64,
    /// No term that the router granted before the check's creation has a later deadline.
    max_old_deadline: Duration,
}

impl RouterCheck {
    /// Returns `None` if `lease` has no return path.
    pub fn new(lease: &Arc<RequestLease>) -> Option<Self> {
        lease.get_probe().map(|probe| Self {
            lease: lease.clone(),
            sent_count: probe.sent_count.load(SeqCst),
            probe,
            max_old_deadline: lease.table.read_time() + LEASE_DURATION,
        })
    }

    /// Returns once a ping or a renewal has confirmed the router.
    pub async fn confirm_router(&self, peers: &Peers) {
        if self.probe.confirmed_count.load(SeqCst) > self.sent_count {
            return;
        }
        let mut state = self.lease.state.subscribe();
        tokio::select! {
            biased;
            _ = state.wait_for(|state| state.lease.get_deadline() > self.max_old_deadline) => {}
            () = Box::pin(self.probe.wait_for_response(peers, self.sent_count)) => {}
        }
    }
}
