//! The interface between the HTTP layer and the cluster.

use async_trait::async_trait;
use bytes::Bytes;
use pagefill_format::TenantName;
use pagefill_hrana::{Access, PipelineRequest};

/// Executes SQL for any tenant, whichever server owns it.
#[async_trait]
pub trait Backend: Send + Sync {
    /// Executes `request` and returns the JSON encoding of its `PipelineResponse`.
    async fn execute(
        &self,
        tenant: &TenantName,
        request: PipelineRequest,
        access: Access,
    ) -> Result<Bytes, RequestError>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    InvalidRequest,
    TenantNotFound,
    TenantExists,
    StreamExpired,
    Overloaded,
    Unavailable,
    OutcomeUnknown,
    Internal,
}

/// The failure of a whole request, as opposed to that of one statement in it.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct RequestError {
    pub kind: ErrorKind,
    pub message: String,
}
