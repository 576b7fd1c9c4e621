//! A backend whose large responses count toward the server's buffer budget.

use std::sync::Arc;

use bytes::Bytes;
use pagefill_cluster::Grant;
use pagefill_format::TenantName;
use pagefill_hrana::{PipelineRequest, StreamRequest};
use pagefill_sql::Access;
use pagefill_storage::run_blocking;
use serde::Deserialize;

use crate::buffer_budget::Reservation;
use crate::{ApiError, Backend, BufferBudget, ErrorKind, RequestError};

#[derive(Clone)]
pub(crate) struct BufferedBackend {
    pub backend: Arc<dyn Backend>,
    pub buffers: BufferBudget,
}

#[derive(Deserialize)]
struct ResponseBaton {
    baton: Option<String>,
}

impl BufferedBackend {
    /// Returns the JSON response, with the reservation to hold until the client has received it.
    /// A response that exceeds the budget is dropped, and its stream is closed.
    pub async fn execute(
        &self,
        tenant: &TenantName,
        request: PipelineRequest,
        grant: Grant,
    ) -> Result<(Bytes, Option<Reservation>), ApiError> {
        let json = self.backend.execute(tenant, request.clone(), grant).await?;
        let refusal = match self.buffers.reserve_if_large(tenant, json.len()) {
            Ok(reservation) => return Ok((json, reservation)),
            Err(refusal) => refusal,
        };
        let (baton, may_have_committed) = run_blocking(move || {
            let response = serde_json::from_slice::<ResponseBaton>(&json).ok();
            let may_have_committed =
                grant.access == Access::ReadWrite && pagefill_sql::may_commit(&request);
            (
                response.and_then(|response| response.baton),
                may_have_committed,
            )
        })
        .await;
        if baton.is_some() {
            let requests = vec![StreamRequest::Close];
            _ = (self
                .backend
                .execute(tenant, PipelineRequest { baton, requests }, grant))
            .await;
        }
        if !may_have_committed {
            return Err(refusal);
        }
        Err(ApiError::from(RequestError {
            kind: ErrorKind::OutcomeUnknown,
            message: format!("the request has run, but its response was dropped: {refusal}"),
        }))
    }
}
