//! Lets a read settle the writes of a router that died before the read began.
//!
//! The owner may learn of that death late, and until then the router's leases are valid. So a
//! forwarded write is first registered, and runs only if its router is confirmed to be alive after
//! that. Every request then waits until each write that was registered before it has finished, has
//! lost its lease, or has a router that is confirmed again.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::future::select_all;
use pagefill_format::NodeIdentity;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::{
    message::{
        envelope::Rejection,
        wire::{Message, Response, ReturnPath},
    },
    peers::{
        Peers,
        request_lease::{LEASE_DURATION, LeaseState, LeaseTable, RENEWAL_INTERVAL, RequestLease},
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
            }
        }
    }
}

impl RouterProbe {
    /// Returns once the router, or its relay, has been unresponsive for as long as an owner that is
    /// replaced. One that this server cannot connect to has that long to answer a challenge.
    async fn wait_for_outage(&self, peers: &Arc<Peers>) {
        sleep(CHALLENGE_DELAY).await;
        let threshold = peers.get_takeover_timeout();
        let servers = std::iter::once(&self.path.router).chain(&self.path.relay);
        let outages =
            servers.map(|server| Box::pin(peers.wait_for_outage(server, threshold, None)));
        tokio::join!(biased; sleep(threshold), select_all(outages));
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
            return probe;
        }
        let probe = Arc::new(RouterProbe {
            path,
            ping_lock: Default::default(),
            sent_count: 0.into(),
            confirmed_count: 0.into(),
        });
        probes.retain(|probe| probe.strong_count() > 0);
        probes.push(Arc::downgrade(&probe));
        probe
    }
}

/// A check that the router of `lease` is alive at some time after the check's creation.
struct RouterCheck {
    lease: Arc<RequestLease>,
    probe: Arc<RouterProbe>,
    sent_count: u64,
    /// No term that the router granted before the check's creation has a later deadline.
    max_old_deadline: Duration,
}

impl RouterCheck {
    /// `now` is on the `LeaseClock`. Returns `None` if `lease` has no return path.
    fn new(lease: &Arc<RequestLease>, now: Duration) -> Option<Self> {
        lease.get_probe().map(|probe| Self {
            lease: lease.clone(),
            sent_count: probe.sent_count.load(SeqCst),
            probe,
            max_old_deadline: now + LEASE_DURATION,
        })
    }

    /// Returns true after a ping or a renewal has confirmed the router, and false if the lease ends first.
    async fn confirm_router(&self, peers: &Peers) -> bool {
        if self.probe.confirmed_count.load(SeqCst) > self.sent_count {
            return true;
        }
        let wait_for_renewal = async {
            let mut state = self.lease.state.subscribe();
            while state.borrow_and_update().deadline <= self.max_old_deadline {
                let remaining_time = self.lease.get_remaining_time();
                if remaining_time.is_zero() {
                    return false;
                }
                _ = timeout(remaining_time, state.changed()).await;
            }
            true
        };
        tokio::select! {
            biased;
            is_renewed = wait_for_renewal => is_renewed,
            () = Box::pin(self.probe.wait_for_response(peers, self.sent_count)) => true,
        }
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

    /// Returns once a sender that still waits has granted a term after this call.
    async fn wait_for_new_grant(&self) {
        let max_old_deadline = self.table.read_time() + LEASE_DURATION;
        let is_renewed = |state: &LeaseState| {
            state.deadline > max_old_deadline && !state.is_cancelled && !state.senders.is_empty()
        };
        _ = self.state.subscribe().wait_for(is_renewed).await;
    }
}

/// An owner's running requests from other servers that may commit, or delete or restore the tenant.
#[derive(Default)]
pub(crate) struct ForwardedWrites {
    /// By registration index. The token is cancelled when the run has finished.
    entries: Mutex<BTreeMap<u64, (Arc<RequestLease>, CancellationToken)>>,
    registration_count: AtomicU64,
    /// The lease of the running request that has begun to commit.
    pub committing_lease: watch::Sender<Option<Arc<RequestLease>>>,
}

/// Removes the entry with this index when it is dropped. A lease without a return path has none.
pub(crate) struct WriteRegistration<'a>(&'a ForwardedWrites, Option<u64>);

impl ForwardedWrites {
    fn insert_lease(&self, lease: &Arc<RequestLease>) -> WriteRegistration<'_> {
        let index = self.registration_count.fetch_add(1, SeqCst);
        lease.state.send_modify(|state| state.run_count += 1);
        (self.entries.lock()).insert(index, (lease.clone(), CancellationToken::new()));
        WriteRegistration(self, Some(index))
    }

    /// Lets a request commit until the result is dropped. The caller has suspended the peers' reads.
    /// Returns `None` if `lease` ends or `stepped_down` is cancelled before the router is confirmed.
    /// If `is_in_stream`, a retry cannot run the request, so an ended lease gets time for a renewal.
    pub async fn register_write(
        &self,
        peers: &Peers,
        lease: &Arc<RequestLease>,
        is_in_stream: bool,
        stepped_down: &CancellationToken,
    ) -> Option<WriteRegistration<'_>> {
        if lease.get_probe().is_none() {
            return Some(WriteRegistration(self, None));
        }
        let register = async {
            while lease.is_valid() || (is_in_stream && lease.wait_until_valid().await) {
                let registration = self.insert_lease(lease);
                let check = RouterCheck::new(lease, peers.leases.read_time())?;
                if check.confirm_router(peers).await && lease.is_valid() {
                    return Some(registration);
                }
            }
            None
        };
        stepped_down.run_until_cancelled(register).await?
    }
}

impl Drop for WriteRegistration<'_> {
    fn drop(&mut self) {
        let entry = self
            .1
            .and_then(|index| self.0.entries.lock().remove(&index));
        if let Some((lease, finished)) = entry {
            lease.state.send_modify(|state| {
                state.run_count -= 1;
                state.is_revoked &= state.run_count > 0;
            });
            finished.cancel();
        }
    }
}

impl ForwardedWrites {
    /// Waits for a request that has committed and outlived its lease. It runs to its end, so that it
    /// is applied as a whole, and its client may already be reading to learn its outcome.
    /// A renewal that its router grants after this call also ends the wait.
    pub async fn wait_for_abandoned_writer(&self, revoked_leases: &[Arc<RequestLease>]) {
        let mut committing_lease = self.committing_lease.subscribe();
        // Another request may have cleared a revocation, on a proof that is too old for this one.
        let is_abandoned = |lease: &Arc<RequestLease>| {
            !lease.is_valid() || revoked_leases.iter().any(|other| Arc::ptr_eq(other, lease))
        };
        loop {
            let lease = committing_lease.borrow_and_update().clone();
            let Some(lease) = lease.filter(is_abandoned) else {
                return;
            };
            tokio::select! {
                biased;
                _ = committing_lease.changed() => continue,
                () = lease.wait_for_new_grant() => {}
            }
            // The requests that have relied on the revocation began before `committing_lease` was
            // set, and the router was alive after that. The borrow excludes a later run's commit.
            let current_lease = committing_lease.borrow();
            if !current_lease.has_changed() {
                lease.state.send_modify(|state| state.is_revoked = false);
                return;
            }
        }
    }

    /// Returns once no write whose router died before this call can begin to commit, or this owner
    /// has stepped down. The result holds the leases that the call has revoked.
    pub async fn revoke_unconfirmed_leases(
        &self,
        peers: &Peers,
        stepped_down: &CancellationToken,
    ) -> Vec<Arc<RequestLease>> {
        let mut revoked_leases = Vec::new();
        let entries = Vec::from_iter(self.entries.lock().values().cloned());
        if entries.is_empty() {
            return revoked_leases;
        }
        let now = peers.leases.read_time();
        let create_check = |(lease, finished)| Some((RouterCheck::new(&lease, now)?, finished));
        for (check, finished) in Vec::from_iter(entries.into_iter().filter_map(create_check)) {
            tokio::select! {
                biased;
                () = finished.cancelled() => {}
                is_confirmed = check.confirm_router(peers) => if !is_confirmed {
                    // A renewal or another attempt may still be in transit.
                    (check.lease.state).send_modify(|state| state.is_revoked = state.run_count > 0);
                    revoked_leases.push(check.lease.clone());
                },
                () = stepped_down.cancelled() => break,
            }
        }
        revoked_leases
    }
}
