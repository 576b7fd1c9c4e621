//! What a request's token permits, and its check against the tenant's revocation time.
//!
//! The server that receives a request verifies the token's signature. The one that executes it
//! checks the issue time, because only that server knows which tenant of the name it is serving.

use std::time::{Duration, UNIX_EPOCH};

use pagefill_format::TenantName;
use pagefill_sql::{Access, ClientProfile};
use pagefill_storage::TenantBucket;
use serde::{Deserialize, Serialize};

use crate::{ErrorKind, KeyId, Node, RequestError, replication::replica::Replica};

/// A token from further in the future is refused, since a revocation would not cover it.
const MAX_ISSUER_CLOCK_SKEW: Duration = Duration::from_secs(2);
/// The end of the year 9999, after which RFC 3339 has no form.
const MAX_FORMATTED_MS: u64 = 253_402_300_799_999;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub access: Access,
    /// The token's Unix issue time, or 0 if it states none. `None` if no token is required.
    pub issued_at_ms: Option<u64>,
    /// The key that signed the token. Protocol version 2 lacks it, so it is sent after the message.
    #[serde(skip)]
    pub key_id: Option<KeyId>,
    /// Set by the endpoint. It reaches other servers inside the encoded requests.
    #[serde(skip)]
    pub profile: ClientProfile,
}

impl From<Access> for Grant {
    fn from(access: Access) -> Self {
        Self {
            access,
            issued_at_ms: None,
            key_id: None,
            profile: ClientProfile::default(),
        }
    }
}

impl Grant {
    /// A request checks this again whenever it has waited or run, since that can take minutes.
    pub(crate) fn check_revocation(self, replica: &Replica) -> Result<(), RequestError> {
        let (Some(issued_at_ms), tenant) = (self.issued_at_ms, &replica.tenant) else {
            return Ok(());
        };
        if let (Some(key_id), Some(key_ring)) = (self.key_id, &replica.key_ring)
            && key_ring.is_retired(key_id)
        {
            return Err(ErrorKind::TokenRejected.with_message(format!(
                "the token for tenant {tenant} was signed with key {key_id}, which is retired"
            )));
        }
        let valid_from_ms = replica.log.lock_head().manifest.tokens_valid_from_ms;
        if issued_at_ms < valid_from_ms {
            let time = UNIX_EPOCH + Duration::from_millis(valid_from_ms.min(MAX_FORMATTED_MS));
            return Err(ErrorKind::TokenRejected.with_message(format!(
                "tokens for tenant {tenant} that were issued before {} are revoked, or belong to a deleted tenant of that name",
                humantime::format_rfc3339_millis(time)
            )));
        }
        Ok(())
    }
}

impl Node {
    pub(crate) fn check_grant(&self, replica: &Replica, grant: Grant) -> Result<(), RequestError> {
        let Some(issued_at_ms) = grant.issued_at_ms else {
            return Ok(());
        };
        let tenant = &replica.tenant;
        let lead =
            Duration::from_millis(issued_at_ms.saturating_sub(self.store.get_unix_time_ms()));
        if lead > MAX_ISSUER_CLOCK_SKEW {
            return Err(ErrorKind::TokenRejected.with_message(format!(
                "the token for tenant {tenant} is dated {lead:.0?} in the future; correct the clock \
                 of the machine that issued it"
            )));
        }
        grant.check_revocation(replica)
    }

    /// Revokes the tenant's tokens that were issued before `issued_before_ms`, by default now.
    /// Returns that time once the tenant's group enforces it.
    pub async fn revoke_tokens(
        &self,
        tenant: &TenantName,
        issued_before_ms: Option<u64>,
    ) -> Result<u64, RequestError> {
        let now_ms = self.store.get_unix_time_ms();
        let issued_before_ms = issued_before_ms.unwrap_or(now_ms);
        if Duration::from_millis(issued_before_ms.saturating_sub(now_ms)) > MAX_ISSUER_CLOCK_SKEW {
            return Err(ErrorKind::InvalidRequest.with_message(format!(
                "the revocation time {issued_before_ms} ms is in the future, and would refuse new tokens too; it is now {now_ms} ms"
            )));
        }
        (TenantBucket::new(&self.store, tenant).revoke_tokens(issued_before_ms)).await?;
        self.announce_manifest(tenant, "the revocation", true)
            .await?;
        Ok(issued_before_ms)
    }
}
