//! What a request may do, and until when.

use pagefill_sql::{Access, ClientProfile};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::transport::tls::KeyId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub access: Access,
    /// The token's Unix issue time, or 0 if it states none. `None` if no token is required.
    pub issued_at_ms: Option<u64>,
    /// The key that signed the token. It is sent as a field of the envelope.
    #[serde(skip)]
    pub key_id: Option<KeyId>,
    /// Set by the endpoint. It reaches other servers inside the encoded requests.
    #[serde(skip)]
    pub profile: ClientProfile,
    /// When the client stops waiting, if it has said so. It is sent as a field of the envelope.
    #[serde(skip)]
    pub deadline: Option<Instant>,
}

impl From<Access> for Grant {
    fn from(access: Access) -> Self {
        Self {
            access,
            issued_at_ms: None,
            key_id: None,
            deadline: None,
            profile: ClientProfile::default(),
        }
    }
}
