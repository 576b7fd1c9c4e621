//! The interface between the HTTP layer and the cluster.

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use pagefill_cluster::{
    Baton, ClientRoutes, ErrorKind, Grant, IdempotencyKey, Node, ParsedPipeline, RequestError,
    Suspicion,
};
use pagefill_format::{KeyOrigin, TenantName};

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

    /// Like `execute`. Returns `None` for a hedge whose suspect is alive.
    async fn execute_on_suspicion(
        &self,
        tenant: &TenantName,
        pipeline: &ParsedPipeline,
        grant: Grant,
        _suspicion: Suspicion,
    ) -> Result<Option<Bytes>, RequestError> {
        self.execute(tenant, pipeline, grant).await.map(Some)
    }

    /// Returns whether the member `member_id` is alive, and meanwhile may fetch the pages of `pipeline`.
    async fn probe_with_prefetch(
        &self,
        _tenant: &TenantName,
        _pipeline: &ParsedPipeline,
        _member_id: u64,
    ) -> bool {
        true
    }

    /// Returns what a client may state as the origin of an idempotency key that it creates now.
    fn get_key_origin(&self, _tenant: &TenantName) -> Option<KeyOrigin> {
        None
    }

    /// Returns the store's time against which a deadline is tested.
    fn get_deadline_time_ms(&self) -> Option<u64> {
        None
    }

    /// Lets the running copy with `key` begin to commit until `deadline_ms`. Fails if none is running.
    async fn renew_key(
        &self,
        _tenant: &TenantName,
        _key: IdempotencyKey,
        _deadline_ms: u64,
    ) -> Result<(), RequestError> {
        Err(ErrorKind::Unavailable.with_message("the backend has no idempotency keys"))
    }

    fn create_client_routes(&self) -> Option<ClientRoutes> {
        None
    }

    /// Notes that the client of the stream of `baton` is alive. Fails if that stream is known to have expired.
    async fn send_heartbeat(
        &self,
        _tenant: &TenantName,
        _baton: Baton,
        _is_receiving: bool,
    ) -> Result<(), RequestError> {
        Ok(())
    }

    /// Returns the refusal that the tenant's next request on a new stream would get for lack of CPU.
    fn refuse_early(&self, _tenant: &TenantName) -> Option<BoxFuture<'static, RequestError>> {
        None
    }
}

#[async_trait]
impl Backend for Node {
    fn refuse_early(&self, tenant: &TenantName) -> Option<BoxFuture<'static, RequestError>> {
        Node::refuse_early(self, tenant)
    }

    async fn execute(
        &self,
        tenant: &TenantName,
        pipeline: &ParsedPipeline,
        grant: Grant,
    ) -> Result<Bytes, RequestError> {
        self.execute_parsed(tenant, pipeline, grant).await
    }

    async fn execute_on_suspicion(
        &self,
        tenant: &TenantName,
        pipeline: &ParsedPipeline,
        grant: Grant,
        suspicion: Suspicion,
    ) -> Result<Option<Bytes>, RequestError> {
        Node::execute_on_suspicion(self, tenant, pipeline, grant, suspicion).await
    }

    async fn probe_with_prefetch(
        &self,
        tenant: &TenantName,
        pipeline: &ParsedPipeline,
        member_id: u64,
    ) -> bool {
        Node::probe_with_prefetch(self, tenant, pipeline, member_id).await
    }

    fn get_key_origin(&self, tenant: &TenantName) -> Option<KeyOrigin> {
        Some(Node::get_key_origin(self, tenant))
    }

    fn get_deadline_time_ms(&self) -> Option<u64> {
        Some(Node::get_deadline_time_ms(self))
    }

    async fn renew_key(
        &self,
        tenant: &TenantName,
        key: IdempotencyKey,
        deadline_ms: u64,
    ) -> Result<(), RequestError> {
        Node::renew_key(self, tenant, key, deadline_ms).await
    }

    fn create_client_routes(&self) -> Option<ClientRoutes> {
        Some(Node::create_client_routes(self))
    }

    async fn send_heartbeat(
        &self,
        tenant: &TenantName,
        baton: Baton,
        is_receiving: bool,
    ) -> Result<(), RequestError> {
        Node::send_heartbeat(self, tenant, baton, is_receiving).await
    }
}
