//! Checks a request's token against the tenant's revocation time.
//!
//! The server that receives a request verifies the token's signature. The one that executes it
//! checks the issue time, because only that server knows which tenant of the name it is serving.

use std::time::{Duration, UNIX_EPOCH};

use pagefill_storage::MAX_ISSUER_CLOCK_SKEW;

use crate::{
    error::{ErrorKind, RequestError},
    execution::Executor,
    message::grant::Grant,
    replication::replica::Replica,
};

/// The end of the year 9999, after which RFC 3339 has no form.
const MAX_FORMATTED_MS: u64 = 253_402_300_799_999;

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

impl Executor {
    pub(super) fn check_grant(&self, replica: &Replica, grant: Grant) -> Result<(), RequestError> {
        let Some(issued_at_ms) = grant.issued_at_ms else {
            return Ok(());
        };
        let tenant = &replica.tenant;
        let lead = Duration::from_millis(
            issued_at_ms.saturating_sub(self.process.store.get_unix_time_ms()),
        );
        if lead > MAX_ISSUER_CLOCK_SKEW {
            return Err(ErrorKind::TokenRejected.with_message(format!(
                "the token for tenant {tenant} is dated {lead:.0?} in the future; correct the clock \
                 of the machine that issued it"
            )));
        }
        grant.check_revocation(replica)
    }
}
