//! The interface between the HTTP layer and the cluster.

use async_trait::async_trait;
use bytes::Bytes;
use pagefill_cluster::{Grant, Node, ParsedPipeline, RequestError};
use pagefill_format::TenantName;

/// Executes SQL for any tenant, whichever server owns it.
#[async_trait]
pub trait Backend: Send + Sync {
    /// Executes `pipeline` and returns the JSON encoding of its `PipelineResponse`.
    async fn execute(
        &self,
        tenant: &TenantName,
        pipeline: &ParsedPipeline,
        grant: Grant,
    ) -> Result<Bytes, RequestError>;
}

#[async_trait]
impl Backend for Node {
    async fn execute(
        &self,
        tenant: &TenantName,
        pipeline: &ParsedPipeline,
        grant: Grant,
    ) -> Result<Bytes, RequestError> {
        self.execute_parsed(tenant, pipeline, grant).await
    }
}
