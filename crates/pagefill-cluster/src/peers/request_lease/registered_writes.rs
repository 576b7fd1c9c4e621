//! Runs an owner's `WriteTable`, which lets a read settle the writes that their clients have lost.

use std::{
    collections::{BTreeMap, VecDeque},
    pin::pin,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::future::{OptionFuture, join_all};
use pagefill_protocol::settlement::{Settlement, Ticket, WriteTable};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::peers::{
    Peers,
    request_lease::{
        RequestLease,
        confirmation::{RouterCheck, RouterProbe},
        lost_client::LOST_WRITE_TIMEOUT,
    },
};

const WAITER_POLL_INTERVAL: Duration = Duration::from_millis(10);
const KEY_RENEWAL_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
struct State {
    table: WriteTable,
    writes: BTreeMap<Ticket, Write>,
}

/// An owner's running requests that may commit, or delete or restore the tenant.
#[derive(Clone, Default)]
pub(crate) struct RegisteredWrites(Arc<Mutex<State>>);

#[derive(Clone)]
struct Write {
    id: Ticket,
    lease: Arc<RequestLease>,
    /// Absent if this server is the router, or the write has a `deadline`.
    probe: Option<Arc<RouterProbe>>,
    /// Of its key, on the lease's clock. Its client loses the write no sooner, whatever its router does.
    deadline: Option<Duration>,
    ended: CancellationToken,
}

impl Write {
    /// Returns whether its client may still be waiting for it.
    fn is_awaited(&self) -> bool {
        match self.deadline {
            Some(deadline) => {
                self.lease.table.read_time() < deadline.max(*self.lease.renewed_key_deadline.lock())
            }
            None => self.lease.is_valid(),
        }
    }

    /// Returns whether the write, which has not been awaited since `lost_at`, must stop.
    fn is_overdue(&self, lost_at: Instant) -> bool {
        let timeout = match self.deadline {
            Some(_) => LOST_WRITE_TIMEOUT,
            None => self.lease.get_loss_timeout(),
        };
        self.lease.is_client_lost(lost_at, timeout)
    }

    /// Stops the write's run once it is overdue, unless its client waits again before that. The
    /// timer outlives the request that starts it, whose deadline may be earlier.
    fn spawn_stop_timer(self) {
        if self.lease.has_stop_timer.swap(true, Relaxed) {
            return;
        }
        tokio::spawn(self.ended.clone().run_until_cancelled_owned(async move {
            let started_at = Instant::now();
            while !self.is_awaited() {
                if self.is_overdue(started_at) {
                    return self.lease.stop_write();
                }
                sleep(WAITER_POLL_INTERVAL).await;
            }
            self.lease.has_stop_timer.store(false, Relaxed);
        }));
    }

    fn may_commit(&self) -> bool {
        self.is_awaited() && (self.deadline.is_none() || self.lease.is_valid())
    }
}

/// What a read has learned about a router since it began.
#[derive(Clone, Copy)]
struct RouterState {
    is_confirmed: bool,
    is_silent: bool,
}

/// Ends its write when it is dropped.
pub(crate) struct WriteRegistration {
    writes: RegisteredWrites,
    write: Write,
}

impl WriteRegistration {
    /// Ends other requests' wait for this one, which will commit nothing more.
    pub fn end_write(&self) {
        let mut state = self.writes.0.lock();
        state.table.end_write(self.write.id);
        state.writes.remove(&self.write.id);
        drop(state);
        self.write.ended.cancel();
    }

    /// Returns whether the request may make its first commit.
    pub fn begin_commit(&self) -> bool {
        let mut state = self.writes.0.lock();
        // Under the lock, so that a read which follows the lease's end waits for a commit that passes.
        (state.table).begin_commit(self.write.id, self.write.may_commit())
    }

    /// Returns whether the lease is valid, and no read has revoked the write.
    pub fn is_valid(&self) -> bool {
        self.writes.0.lock().table.is_confirmed(self.write.id) && self.write.may_commit()
    }
}

impl Drop for WriteRegistration {
    fn drop(&mut self) {
        self.end_write();
    }
}

impl RequestLease {
    /// Lets the request's timed writes begin to commit within `get_timeout()`, also if their deadline has
    /// passed. The client reports no unknown outcome before a deadline that it has sent.
    pub fn renew_key_deadline(&self, get_timeout: impl FnOnce() -> Duration) {
        // Read first, so that a pause in between shortens the deadline.
        let deadline = self.table.read_time().saturating_add(get_timeout());
        let mut renewed_deadline = self.renewed_key_deadline.lock();
        *renewed_deadline = deadline.max(*renewed_deadline);
    }

    /// Cancels the remaining statements of the request's run. Its commits stay.
    pub fn stop_write(&self) {
        self.must_stop_write.store(true, Relaxed);
    }

    /// Returns whether the request's run must end because of `stop_write`.
    pub fn must_stop_write(&self) -> bool {
        self.must_stop_write.load(Relaxed)
    }

    /// Returns the registration of the request's last run, if it had one. That run may have ended.
    pub fn get_registration(&self) -> Option<Weak<WriteRegistration>> {
        self.registration.lock().clone()
    }
}

impl RegisteredWrites {
    /// Returns once the router of `write` has been alive since its registration and its last revocation.
    async fn confirm_router(&self, peers: &Peers, write: &Write) {
        loop {
            let ticket = match &mut self.0.lock().table {
                table if table.is_confirmed(write.id) => return,
                table => table.create_ticket(),
            };
            // A later attempt of the request can come from this server.
            let check = RouterCheck::new(&write.lease);
            OptionFuture::from(check.as_ref().map(|check| check.confirm_router(peers))).await;
            self.0.lock().table.confirm_router(write.id, ticket);
        }
    }

    fn add_write(
        &self,
        lease: &Arc<RequestLease>,
        probe: Option<Arc<RouterProbe>>,
        deadline: Option<Duration>,
    ) -> Arc<WriteRegistration> {
        let write = {
            let mut state = self.0.lock();
            let write = Write {
                id: state.table.register_write(probe.is_some()),
                lease: lease.clone(),
                probe,
                deadline,
                ended: CancellationToken::new(),
            };
            state.writes.insert(write.id, write.clone());
            write
        };
        let writes = self.clone();
        let registration = Arc::new(WriteRegistration { writes, write });
        lease.must_stop_write.store(false, Relaxed);
        lease.has_stop_timer.store(false, Relaxed);
        *lease.registration.lock() = Some(Arc::downgrade(&registration));
        registration
    }

    /// Like `register_write`, for a request that may begin to commit within `timeout`, and that no
    /// earlier read must settle. Its router needs no confirmation.
    pub fn register_timed_write(
        &self,
        lease: &Arc<RequestLease>,
        timeout: Duration,
    ) -> Arc<WriteRegistration> {
        let deadline = lease.table.read_time().saturating_add(timeout);
        self.add_write(lease, None, Some(deadline))
    }

    /// Lets a request commit until the result is dropped. The caller has suspended the peers' reads.
    ///
    /// Returns `None` if `lease` ends before its router is confirmed, or the router is unresponsive
    /// while `is_blocking_writer` holds. If `is_in_stream`, a retry cannot run the request, so an
    /// ended lease gets time for a renewal.
    pub async fn register_write(
        &self,
        peers: &Arc<Peers>,
        lease: &Arc<RequestLease>,
        is_in_stream: bool,
        is_blocking_writer: impl Fn() -> bool,
    ) -> Option<Arc<WriteRegistration>> {
        let probe = lease.get_probe();
        let registration = self.add_write(lease, probe.clone(), None);
        let Some(probe) = probe else {
            return Some(registration);
        };
        let confirm = async {
            self.confirm_router(peers, &registration.write).await;
            lease.is_valid() || (is_in_stream && lease.wait_until_valid().await)
        };
        let wait_for_end = async {
            match is_in_stream {
                true => _ = lease.wait_for_expiry().await,
                false => lease.wait_until_invalid().await,
            }
        };
        let wait_for_outage = async {
            sleep(WAITER_POLL_INTERVAL).await;
            while !is_blocking_writer() {
                sleep(WAITER_POLL_INTERVAL).await;
            }
            probe.wait_for_outage(peers).await
        };
        let is_confirmed = Box::pin(async {
            tokio::select! {
                biased;
                is_valid = confirm => is_valid,
                () = wait_for_end => false,
                () = wait_for_outage => false,
            }
        });
        is_confirmed.await.then_some(registration)
    }

    /// Removes the first of `ids` that can be settled now, and returns the next one's write.
    fn find_pending_write(
        &self,
        peers: &Arc<Peers>,
        ids: &mut VecDeque<Ticket>,
        ticket: Ticket,
        router: RouterState,
    ) -> Option<(Write, bool)> {
        let State { table, writes } = &mut *self.0.lock();
        while let Some(&id) = ids.front() {
            if router.is_confirmed {
                table.confirm_router(id, ticket);
            }
            if table.is_unsettled(id, ticket) {
                let (write, is_valid) = (&writes[&id], writes[&id].is_awaited());
                match table.settle_write(id, ticket, is_valid, router.is_silent) {
                    Settlement::Settled => {}
                    Settlement::Revoked => self.spawn_confirmation(peers, write.clone()),
                    Settlement::Pending => {
                        // Only a write that has committed is pending without a valid lease.
                        if !is_valid {
                            write.clone().spawn_stop_timer();
                        }
                        return Some((write.clone(), is_valid));
                    }
                }
            }
            ids.pop_front();
        }
        None
    }

    /// Lets a revoked `write` go on if its router answers.
    fn spawn_confirmation(&self, peers: &Arc<Peers>, write: Write) {
        metrics::counter!("pagefill_revoked_writes_total").increment(1);
        let (writes, peers, ended) = (self.clone(), peers.clone(), write.ended.clone());
        let confirm = async move { writes.confirm_router(&peers, &write).await };
        tokio::spawn(ended.run_until_cancelled_owned(confirm));
    }

    /// Returns once the writes `ids` of one router are settled for a read that began at `ticket`.
    /// They share one `check`, so the read's cost for each is a lookup.
    async fn settle_router(
        &self,
        peers: &Arc<Peers>,
        check: Option<RouterCheck>,
        mut ids: VecDeque<Ticket>,
        ticket: Ticket,
    ) {
        let check = check.as_ref();
        let mut confirmation = pin!(OptionFuture::from(
            check.map(|check| check.confirm_router(peers))
        ));
        let mut outage = pin!(OptionFuture::from(
            check.map(|check| check.probe.wait_for_outage(peers))
        ));
        let mut router = RouterState {
            is_confirmed: check.is_none(),
            is_silent: false,
        };
        while let Some((write, is_valid)) = self.find_pending_write(peers, &mut ids, ticket, router)
        {
            let lease = &write.lease;
            let may_be_renewed = write.deadline.is_none() && !lease.is_cancelled();
            tokio::select! {
                biased;
                _ = &mut confirmation, if !router.is_confirmed => router.is_confirmed = true,
                () = write.ended.cancelled() => {}
                () = lease.wait_until_invalid(), if is_valid => {}
                _ = lease.wait_until_valid(), if !is_valid && may_be_renewed => {}
                () = sleep(KEY_RENEWAL_POLL_INTERVAL), if write.deadline.is_some() => {}
                _ = &mut outage, if !router.is_confirmed && !router.is_silent => router.is_silent = true,
            }
        }
    }

    /// Returns a future that ends once each write that was lost before this call has ended, or
    /// cannot begin to commit. Returns `None` if that holds already.
    pub fn settle_writes<'a>(&'a self, peers: &'a Arc<Peers>) -> Option<impl Future + 'a> {
        let State { table, writes } = &mut *self.0.lock();
        let (ticket, mut routers) = (table.create_ticket(), Vec::<(&Write, VecDeque<_>)>::new());
        let get_address = |write: &Write| write.probe.as_ref().map(Arc::as_ptr);
        for id in table.iter_unsettled_writes(ticket) {
            let write = &writes[&id];
            match (routers.iter_mut()).find(|(first, _)| get_address(first) == get_address(write)) {
                Some((_, ids)) => ids.push_back(id),
                None => routers.push((write, [id].into())),
            }
        }
        let settle_router = |(first, ids): (&Write, _)| {
            let check = (first.probe.as_ref()).and_then(|_| RouterCheck::new(&first.lease));
            self.settle_router(peers, check, ids, ticket)
        };
        (!routers.is_empty()).then(|| join_all(routers.into_iter().map(settle_router)))
    }
}
