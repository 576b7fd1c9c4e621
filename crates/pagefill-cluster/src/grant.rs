//! What a request's token permits, and its check against the tenant's revocation time.
//!
//! The server that receives a request verifies the token's signature. The one that executes it
//! checks the issue time, because only that server knows which tenant of the name it is serving.

use std::time::Duration;

use pagefill_hrana::Access;
use serde::{Deserialize, Serialize};

use crate::{ErrorKind, Node, RequestError, replica::Replica};

/// A token from further in the future is refused, since a revocation would not cover it.
const MAX_ISSUER_CLOCK_SKEW: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub access: Access,
    /// The token's Unix issue time, or 0 if it states none. `None` if no token is required.
    pub issued_at_ms: Option<u64>,
}

impl From<Access> for Grant {
    fn from(access: Access) -> Self {
        Self {
            access,
            issued_at_ms: None,
        }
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
        Ok(())
    }
}
