use serde::{Deserialize, Serialize};

use crate::envelope::Envelope;

/// What all servers of a cluster must agree on. It is changed by compare-and-swap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterSettings {
    /// Increases with every change; 0 if the bucket has no settings.
    pub revision: u64,
    /// How long restore points and deleted tenants are kept. Nothing expires while it is `None`.
    pub retention_ms: Option<u64>,
    /// Whether the admin API set `retention_ms`, so that a server's default does not raise it.
    pub is_retention_explicit: bool,
    /// Nothing expires before this Unix time.
    pub expiry_start_ms: u64,
    /// Present while the bucket is a copy of another, until a server starts on it.
    pub copy: Option<CopyState>,
    /// Until this Unix time, a previous writer of the copy may still change a manifest.
    pub copy_fence_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyState {
    /// The `s3://` location of the original.
    pub source: String,
    /// Identifies the one process that may write to the copy. `None` if the last one has finished.
    pub writer_nonce: Option<u64>,
}

impl Envelope for ClusterSettings {
    const NAME: &'static str = "cluster settings";
    const MAGIC: [u8; 4] = *b"PFCS";
    const VERSION: u8 = 1;
}
