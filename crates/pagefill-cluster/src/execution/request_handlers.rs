//! Handles the reads that a router sends.

use std::sync::Arc;

use pagefill_format::{RequestId, TenantName};
use pagefill_storage::StorageError;
use pagefill_store::Priority;
use tokio::time::Instant;

use crate::{
    error::RequestError,
    execution::Executor,
    message::{Pipeline, Reply, route::Route},
};

/// A read is run again when the volume or its owner changes under it.
const MAX_READ_ATTEMPT_COUNT: usize = 4;

impl Executor {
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
            let replica = self
                .replication
                .open_replica(tenant, Priority::Urgent)
                .await?;
            let _permits = self
                .admission
                .admit_request(&replica, pipeline.requests.get_byte_count())?;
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
