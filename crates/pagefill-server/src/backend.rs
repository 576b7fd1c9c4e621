//! The interface between the HTTP layer and the cluster.

use async_trait::async_trait;
use bytes::Bytes;
use pagefill_cluster::{Grant, Node, RequestError};
use pagefill_format::TenantName;
use pagefill_hrana::PipelineRequest;

/// Executes SQL for any tenant, whichever server owns it.
#[async_trait]
pub trait Backend: Send + Sync {
    /// Executes `request` and returns the JSON encoding of its `PipelineResponse`.
    async fn execute(
        &self,
        tenant: &TenantName,
        request: PipelineRequest,
        grant: Grant,
    ) -> Result<Bytes, RequestError>;
}

#[async_trait]
impl Backend for Node {
    async fn execute(
        &self,
        tenant: &TenantName,
        request: PipelineRequest,
        grant: Grant,
    ) -> Result<Bytes, RequestError> {
        Node::execute(self, tenant, request, grant).await
    }
}
