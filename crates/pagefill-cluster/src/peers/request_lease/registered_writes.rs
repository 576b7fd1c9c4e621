//! Runs an owner's `WriteTable`, which lets a read settle the writes that their clients have lost.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::future::{OptionFuture, join_all};
use pagefill_protocol::settlement::{Settlement, Ticket, WriteTable};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::peers::{
    Peers,
    request_lease::{RequestLease, confirmation::RouterCheck},
};

const WAITER_POLL_INTERVAL: Duration = Duration::from_millis(10);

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
    ended: CancellationToken,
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
        (state.table).begin_commit(self.write.id, self.write.lease.is_valid())
    }

    /// Returns whether the lease is valid, and no read has revoked the write.
    pub fn is_valid(&self) -> bool {
        self.writes.0.lock().table.is_confirmed(self.write.id) && self.write.lease.is_valid()
    }
}

impl Drop for WriteRegistration {
    fn drop(&mut self) {
        self.end_write();
    }
}

impl RequestLease {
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
        let write = {
            let mut state = self.0.lock();
            let write = Write {
                id: state.table.register_write(probe.is_some()),
                lease: lease.clone(),
                ended: CancellationToken::new(),
            };
            state.writes.insert(write.id, write.clone());
            write
        };
        let writes = self.clone();
        let registration = Arc::new(WriteRegistration { writes, write });
        *lease.registration.lock() = Some(Arc::downgrade(&registration));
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

    /// Returns once `write` is settled for a read that began at `ticket`.
    async fn settle_write(&self, peers: &Arc<Peers>, write: Write, ticket: Ticket) {
        let (lease, check) = (&write.lease, RouterCheck::new(&write.lease));
        let (mut is_confirmed, mut is_router_silent) = (check.is_none(), false);
        loop {
            let (settlement, is_valid) = {
                let (table, is_valid) = (&mut self.0.lock().table, lease.is_valid());
                if is_confirmed {
                    table.confirm_router(write.id, ticket);
                }
                (
                    table.settle_write(write.id, ticket, is_valid, is_router_silent),
                    is_valid,
                )
            };
            match settlement {
                Settlement::Settled => return,
                Settlement::Revoked => break,
                Settlement::Pending => {}
            }
            let check = check.as_ref().filter(|_| !is_confirmed);
            let confirmation = check.map(|check| check.confirm_router(peers));
            let outage = (check.filter(|_| !is_router_silent))
                .map(|check| check.probe.wait_for_outage(peers));
            tokio::select! {
                biased;
                () = write.ended.cancelled() => return,
                Some(()) = OptionFuture::from(confirmation) => is_confirmed = true,
                () = lease.wait_until_invalid(), if is_valid => {}
                _ = lease.wait_until_valid(), if !is_valid && !lease.is_cancelled() => {}
                Some(()) = OptionFuture::from(outage) => is_router_silent = true,
            }
        }
        metrics::counter!("pagefill_revoked_writes_total").increment(1);
        let (writes, peers, ended) = (self.clone(), peers.clone(), write.ended.clone());
        tokio::spawn(
            ended.run_until_cancelled_owned(
                async move { writes.confirm_router(&peers, &write).await },
            ),
        );
    }

    /// Returns a future that ends once each write that was lost before this call has ended, or
    /// cannot begin to commit. Returns `None` if that holds already.
    pub fn settle_writes<'a>(&'a self, peers: &'a Arc<Peers>) -> Option<impl Future + 'a> {
        let State { table, writes } = &mut *self.0.lock();
        let ticket = table.create_ticket();
        let settlements = Vec::from_iter(
            (table.iter_unsettled_writes(ticket))
                .map(|id| Box::pin(self.settle_write(peers, writes[&id].clone(), ticket))),
        );
        (!settlements.is_empty()).then(|| join_all(settlements))
    }
}
