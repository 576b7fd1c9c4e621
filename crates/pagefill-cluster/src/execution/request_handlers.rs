//! Handles the reads that a router sends.

use std::sync::Arc;

use futures::future::BoxFuture;
use pagefill_format::{RequestId, TenantName};
use pagefill_storage::StorageError;
use pagefill_store::Priority;
use tokio::time::Instant;

use crate::{
    error::{ErrorKind, RequestError},
    execution::Executor,
    message::{Pipeline, Reply, route::Route},
    replication::replica::Replica,
};

/// A read is run again when the volume or its owner changes under it.
const MAX_READ_ATTEMPT_COUNT: usize = 4;

impl Executor {
    /// Returns the refusal of the tenant's next request, if this server owns it and has no CPU for it.
    pub fn refuse_early(&self, tenant: &TenantName) -> Option<BoxFuture<'static, RequestError>> {
        let (replica, _) = (self
            .admission
            .is_congested()
            .then(|| self.replicas.find_owner(tenant)))??;
        let refusal = self.admission.check_load(&replica).err()?;
        let (meter, arrived_at) = (self.meter.clone(), Instant::now());
        Some(Box::pin(async move {
            let error = refusal.report().await;
            _ = meter.record_request(&replica.tenant, arrived_at, false, Err(error.clone()));
            error
        }))
    }

    async fn open_for_read(&self, tenant: &TenantName) -> Result<Arc<Replica>, RequestError> {
        let (replicas, name) = (self.replicas.clone(), tenant.clone());
        let is_open = move || replicas.find_replica(&name).is_some();
        let admission = self
            .process
            .repair_budget
            .admit_open(tenant, is_open)
            .await?;
        // An open that has begun outlives the read, or clients with short deadlines would never finish one.
        let (replication, tenant) = (self.replication.clone(), tenant.clone());
        let open = tokio::spawn(async move {
            (
                replication.open_replica(&tenant, Priority::Urgent).await,
                admission,
            )
                .0
        });
        open.await.unwrap_or_else(|_| {
            Err(ErrorKind::Unavailable.with_message("the server failed while it opened the tenant"))
        })
    }

    pub async fn handle_read(
        self: &Arc<Self>,
        tenant: &TenantName,
        pipeline: Pipeline,
        known_route: Option<Route>,
    ) -> Result<Reply, RequestError> {
        let arrived_at = Instant::now();
        for _ in 0..MAX_READ_ATTEMPT_COUNT {
            if let Some(reply) = self.replication.find_redirect(tenant, known_route.as_ref()) {
                return Ok(reply);
            }
            let replica = match self.replicas.find_replica(tenant) {
                Some(replica) if !replica.is_deleted() => replica,
                _ => Box::pin(self.open_for_read(tenant)).await?,
            };
            let _activity = replica.keep_active();
            let _permits = self
                .admission
                .admit_pipeline(&replica, pipeline.requests.get_byte_count())
                .await?;
            let reply = match replica.get_owner() {
                Some(owner) => {
                    self.execute_as_owner(
                        &replica,
                        &owner,
                        &pipeline,
                        &RequestId::generate().into(),
                        None,
                        arrived_at,
                    )
                    .await?
                }
                None => Box::pin(self.execute_as_follower(&replica, &pipeline, arrived_at)).await?,
            };
            if let Some(reply) = reply {
                return Ok(reply);
            }
        }
        match self
            .replicas
            .find_replica(tenant)
            .is_some_and(|replica| replica.is_deleted())
        {
            true => Err(StorageError::TenantNotFound(tenant.clone()).into()),
            false => Ok(Reply::Refused),
        }
    }
}
