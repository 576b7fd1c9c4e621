//! Read leases, which let an owner answer without asking the bucket.
//!
//! A lease has two parts. The *long* one covers the whole server, and lasts while its revocation
//! listing is recent. The *short* one is granted for one tenant by its standby. So the standby can
//! succeed the owner after `SHORT_LEASE`, and any other server after `LONG_LEASE`.

use std::{collections::HashMap, sync::Arc, time::Duration};

use pagefill_format::{Epoch, Ownership, TenantName};
use pagefill_store::{Priority, StoreError};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    Node,
    message::{Reply, TenantRequest},
};

pub(crate) const SHORT_LEASE: Duration = Duration::from_millis(45);
const LONG_LEASE: Duration = Duration::from_secs(2);
const REVOCATION_POLL_INTERVAL: Duration = Duration::from_millis(800);
/// Whoever waits for a lease to end waits this much longer, which bounds the tolerated difference in clock rates.
const CLOCK_RATE_MARGIN: f64 = 1.1;
const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Default)]
struct TenantLeases {
    /// This incarnation neither grants nor activates an earlier epoch. It only ever increases.
    min_epoch: Epoch,
    last_grant: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct LeaseTable {
    tenants: Mutex<HashMap<TenantName, TenantLeases>>,
    long_lease_end: Mutex<Option<Instant>>,
}

impl LeaseTable {
    fn get_leases(&self, tenant: &TenantName) -> TenantLeases {
        self.tenants.lock().get(tenant).copied().unwrap_or_default()
    }

    pub fn is_retired(&self, tenant: &TenantName, epoch: Epoch) -> bool {
        epoch < self.get_leases(tenant).min_epoch
    }

    pub fn grant_short_lease(&self, tenant: &TenantName, epoch: Epoch) -> bool {
        let mut tenants = self.tenants.lock();
        let leases = tenants.entry(tenant.clone()).or_default();
        let is_granted = epoch >= leases.min_epoch;
        if is_granted {
            leases.last_grant = Some(Instant::now());
        }
        is_granted
    }

    pub fn has_long_lease(&self) -> bool {
        self.long_lease_end
            .lock()
            .is_some_and(|end| Instant::now() < end)
    }
}

fn format_notice_prefix(incarnation: u64) -> String {
    format!("revocations/{incarnation:016x}/")
}

impl Node {
    /// Gives up `epoch` and all earlier ones for good, as their owner and as their standby.
    pub(crate) fn retire_epoch(&self, tenant: &TenantName, epoch: Epoch) {
        {
            let mut tenants = self.leases.tenants.lock();
            let leases = tenants.entry(tenant.clone()).or_default();
            leases.min_epoch = leases.min_epoch.max(epoch.next());
        }
        if let Some(replica) = self.find_replica(tenant) {
            replica.depose(epoch);
        }
    }

    /// Returns once `previous`, the ownership of `epoch`, can no longer hold a lease.
    /// This server has retired `epoch`.
    pub(crate) async fn settle_lease(
        self: &Arc<Self>,
        tenant: &TenantName,
        epoch: Epoch,
        previous: &Ownership,
    ) {
        if previous.owner == self.identity {
            return;
        }
        let (node, owner, request) = (
            self.clone(),
            previous.owner.clone(),
            TenantRequest::RetireEpoch { epoch }.address(tenant),
        );
        let retirement = self.spawn(async move {
            matches!(node.peers.call_live(&owner, request).await, Ok(Reply::Done))
        });
        if previous.standby.as_ref() == Some(&self.identity) {
            if let Some(last_grant) = self.leases.get_leases(tenant).last_grant {
                sleep_until(last_grant + SHORT_LEASE.mul_f64(CLOCK_RATE_MARGIN)).await;
            }
            return;
        }
        let revoke = async {
            let key = format!(
                "{}{tenant},{epoch}",
                format_notice_prefix(previous.owner.incarnation)
            );
            while let Err(error) = self
                .store
                .put(&key, Default::default(), Priority::Commit)
                .await
            {
                tracing::warn!(%tenant, %error, "cannot revoke the previous owner's lease");
                sleep(RETRY_DELAY).await;
            }
            sleep(LONG_LEASE.mul_f64(CLOCK_RATE_MARGIN)).await;
        };
        tokio::select! {
            biased;
            Ok(Some(true)) = retirement => {}
            () = revoke => {}
        }
    }

    pub(crate) async fn renew_long_lease(&self) -> Result<(), StoreError> {
        let (prefix, sent_at) = (
            format_notice_prefix(self.identity.incarnation),
            Instant::now(),
        );
        let keys: Vec<_> = self
            .store
            .list(&prefix, Priority::Commit)
            .await?
            .into_iter()
            .map(|entry| entry.key)
            .collect();
        let parse_notice = |key: &String| {
            let (tenant, epoch) = key.strip_prefix(&prefix)?.split_once(',')?;
            Some((tenant.parse().ok()?, epoch.parse().ok()?))
        };
        keys.iter()
            .filter_map(parse_notice)
            .for_each(|(tenant, epoch)| self.retire_epoch(&tenant, epoch));
        *self.leases.long_lease_end.lock() = Some(sent_at + LONG_LEASE);
        self.store.delete(&keys, Priority::Commit).await
    }

    pub(crate) async fn run_long_lease(self: Arc<Self>) {
        loop {
            let next_poll = Instant::now() + REVOCATION_POLL_INTERVAL;
            if let Err(error) = self.renew_long_lease().await {
                tracing::warn!(%error, "cannot renew the read lease; reads ask the bucket instead");
            }
            sleep_until(next_poll).await;
        }
    }
}
