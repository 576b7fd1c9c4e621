//! Messages to a server through the bucket, for senders that cannot reach it.

use std::time::Duration;

use futures::future::try_join_all;
use pagefill_format::{Epoch, TenantName};
use pagefill_store::{Priority, StoreError};
use tokio::time::{Instant, sleep};

use crate::{Log, StorageError};

const SHIPPING_TIMEOUT: Duration = Duration::from_secs(10);
/// A server deletes a request to ship that it has not fulfilled only after this.
const SHIPPING_EXPIRY: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A running owner answers sooner. Otherwise `TAKEOVER_RECIPIENT_COUNT` servers are told, this often.
const TAKEOVER_INTERVAL: Duration = Duration::from_secs(2);
/// The records of dead servers stay listed for a while.
const TAKEOVER_RECIPIENT_COUNT: usize = 4;
/// Each server's record is below this prefix and its incarnation.
pub const MEMBER_RECORD_PREFIX: &str = "nodes/";

/// An empty object under the prefix of a server process, which lists that prefix to renew its lease.
pub enum Notice {
    /// The server must take no more part in this epoch or an earlier one.
    Revocation(TenantName, Epoch),
    /// The owner deletes this once every commit that it has acknowledged is in the bucket.
    Shipping {
        tenant: TenantName,
        expires_at_ms: u64,
        nonce: u64,
    },
    /// The server has the tenant taken over if its owner has failed.
    Takeover(TenantName),
}

impl Notice {
    pub const PREFIX: &str = "revocations/";

    pub fn format_prefix(incarnation: u64) -> String {
        format!("{}{incarnation:016x}/", Self::PREFIX)
    }

    pub fn format_key(&self, incarnation: u64) -> String {
        let prefix = Self::format_prefix(incarnation);
        match self {
            Self::Revocation(tenant, epoch) => format!("{prefix}{tenant},{epoch}"),
            Self::Takeover(tenant) => format!("{prefix}{tenant},takeover"),
            Self::Shipping {
                tenant,
                expires_at_ms,
                nonce,
            } => format!("{prefix}{tenant},ship,{expires_at_ms},{nonce}"),
        }
    }

    pub fn parse_key(key: &str) -> Option<Self> {
        match key.rsplit('/').next()?.split(',').collect::<Vec<_>>()[..] {
            [tenant, "takeover"] => Some(Self::Takeover(tenant.parse().ok()?)),
            [tenant, epoch] => Some(Self::Revocation(tenant.parse().ok()?, epoch.parse().ok()?)),
            [tenant, "ship", expires_at_ms, nonce] => Some(Self::Shipping {
                tenant: tenant.parse().ok()?,
                expires_at_ms: expires_at_ms.parse().ok()?,
                nonce: nonce.parse().ok()?,
            }),
            _ => None,
        }
    }
}

impl Log {
    /// Sends `Notice::Takeover` to a few servers, and adds the notices' keys to `keys`.
    async fn request_takeover(&self, keys: &mut Vec<String>) -> Result<(), StoreError> {
        let (store, notice) = (
            &self.bucket.store,
            Notice::Takeover(self.bucket.tenant.clone()),
        );
        let records = store.list(MEMBER_RECORD_PREFIX, Priority::Commit).await?;
        let format_key = |record_key: &str| {
            let incarnation = u64::from_str_radix(record_key.split('/').nth(1)?, 16).ok()?;
            Some(notice.format_key(incarnation)).filter(|key| !keys.contains(key))
        };
        let unsent_keys = records.iter().filter_map(|record| format_key(&record.key));
        let new_keys = fastrand::choose_multiple(unsent_keys, TAKEOVER_RECIPIENT_COUNT);
        keys.extend_from_slice(&new_keys);
        let send = |key| store.put(key, Default::default(), Priority::Commit);
        try_join_all(new_keys.iter().map(String::as_str).map(send))
            .await
            .map(drop)
    }

    /// Has the owner of a replicated epoch ship its commits, and reads them. The head must be at the
    /// end of the log. Returns whether it now holds every commit that was acknowledged before that
    /// end was read, which is false if no owner answers and no server takes over.
    pub async fn request_shipping(&self) -> Result<bool, StorageError> {
        let (epoch, incarnation) = match &self.lock_head().state {
            state if state.is_deleted || !state.may_have_unshipped_tail() => return Ok(true),
            state => (
                state.position.epoch,
                state
                    .ownership
                    .as_ref()
                    .map_or(0, |ownership| ownership.owner.incarnation),
            ),
        };
        let (store, deadline) = (&self.bucket.store, Instant::now() + SHIPPING_TIMEOUT);
        let notice = Notice::Shipping {
            tenant: self.bucket.tenant.clone(),
            expires_at_ms: store.get_time_bounds().latest_ms + SHIPPING_EXPIRY.as_millis() as u64,
            nonce: fastrand::u64(..),
        };
        let key = notice.format_key(incarnation);
        store
            .put(&key, Default::default(), Priority::Commit)
            .await?;
        let (mut keys, mut takeover_at) = (vec![key.clone()], Instant::now() + TAKEOVER_INTERVAL);
        loop {
            sleep(POLL_INTERVAL).await;
            let is_answered =
                store.get(&key, Priority::Commit).await?.is_none() && Instant::now() < deadline;
            self.catch_up(2, Priority::Commit).await?;
            // The seal of a replicated epoch holds whatever its owner did not ship.
            let is_shipped = is_answered || self.get_position().epoch > epoch;
            if is_shipped || Instant::now() >= deadline {
                store.delete(&keys, Priority::Commit).await?;
                return Ok(is_shipped);
            }
            // Without its owner and standby, an idle tenant has no server that would take over.
            if Instant::now() >= takeover_at {
                self.request_takeover(&mut keys).await?;
                takeover_at += TAKEOVER_INTERVAL;
            }
        }
    }
}
