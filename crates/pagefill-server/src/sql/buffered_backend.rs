//! A backend whose large responses count toward the server's buffer budget.

use std::sync::Arc;

use bytes::Bytes;
use pagefill_cluster::{Grant, IdempotencyKey, ParsedPipeline};
use pagefill_format::TenantName;
use pagefill_hrana::{PipelineRequest, StreamRequest};
use pagefill_sql::Access;
use serde::Deserialize;

use crate::buffer_budget::Reservation;
use crate::{ApiError, Backend, BufferBudget, ErrorKind};

#[derive(Clone)]
pub(crate) struct BufferedBackend {
    pub backend: Arc<dyn Backend>,
    pub buffers: BufferBudget,
}

impl BufferedBackend {
    /// Returns the JSON response, with the reservation to hold until the client has received it.
    /// A response that exceeds the budget is dropped, and its stream is closed.
    pub async fn execute(
        &self,
        tenant: &TenantName,
        request: PipelineRequest,
        grant: Grant,
        key: Option<IdempotencyKey>,
    ) -> Result<(Bytes, Option<Reservation>), ApiError> {
        let mut pipeline = ParsedPipeline::new(request, grant.profile).await?;
        pipeline.key = key;
        let json = self.backend.execute(tenant, &pipeline, grant).await?;
        let refusal = match self.buffers.reserve_if_large(tenant, json.len()) {
            Ok(reservation) => return Ok((json, reservation)),
            Err(refusal) => refusal,
        };
        if let Some(baton) = find_baton(&json) {
            let (baton, requests) = (Some(baton.to_owned()), vec![StreamRequest::Close]);
            drop(json);
            if let Ok(close) =
                ParsedPipeline::new(PipelineRequest { baton, requests }, grant.profile).await
            {
                _ = self.backend.execute(tenant, &close, grant).await;
            }
        }
        if grant.access == Access::ReadOnly || !pipeline.may_commit().await {
            return Err(refusal);
        }
        Err(ApiError::from(ErrorKind::OutcomeUnknown.with_message(
            format!("the request has run, but its response was dropped: {refusal}"),
        )))
    }
}

/// Returns the baton of an encoded `PipelineResponse`, without parsing its results.
pub(super) fn find_baton(json: &[u8]) -> Option<&str> {
    let value = json.strip_prefix(br#"{"baton":"#)?;
    Option::deserialize(&mut serde_json::Deserializer::from_slice(value)).ok()?
}
