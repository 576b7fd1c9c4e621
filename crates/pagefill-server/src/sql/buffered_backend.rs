//! A backend whose large responses count toward the server's buffer budget.

use std::sync::Arc;

use bytes::Bytes;
use pagefill_client::relay::Sender;
use pagefill_cluster::{Grant, IdempotencyKey, ParsedPipeline, Suspicion};
use pagefill_format::TenantName;
use pagefill_hrana::{PipelineRequest, StreamRequest};
use pagefill_sql::Access;
use parking_lot::Mutex;
use serde::Deserialize;

use crate::buffer_budget::Reservation;
use crate::client_routes::report_live_suspect;
use crate::{ApiError, Backend, BufferBudget, ErrorKind, Proxy};

#[derive(Clone)]
pub(crate) struct BufferedBackend {
    pub upstream: Upstream,
    pub buffers: BufferBudget,
}

#[derive(Clone)]
pub(crate) enum Upstream {
    Local(Arc<dyn Backend>),
    /// The sender is one HTTP request or one WebSocket.
    Proxy(Arc<Proxy>, Arc<Mutex<Sender>>),
}

impl BufferedBackend {
    /// Returns `None` in a proxy.
    pub fn get_local(&self) -> Option<&dyn Backend> {
        match &self.upstream {
            Upstream::Local(backend) => Some(&**backend),
            Upstream::Proxy(..) => None,
        }
    }

    /// In a proxy, sets the token that later requests of the same WebSocket pass on.
    pub fn set_token(&self, token: &Option<String>) {
        if let Upstream::Proxy(_, sender) = &self.upstream {
            sender.lock().token.clone_from(token);
        }
    }

    /// Returns the JSON response, with the reservation to hold until the client has received it.
    /// A response that exceeds the budget is dropped, and its stream is closed.
    pub async fn execute(
        &self,
        tenant: &TenantName,
        request: PipelineRequest,
        grant: Grant,
        key: Option<IdempotencyKey>,
        suspicion: Option<Suspicion>,
    ) -> Result<(Bytes, Option<Reservation>), ApiError> {
        let backend = match &self.upstream {
            Upstream::Local(backend) => backend,
            Upstream::Proxy(proxy, sender) => {
                let sender = Sender {
                    deadline: grant.deadline,
                    ..sender.lock().clone()
                };
                return Ok((
                    Box::pin(proxy.send_pipeline(tenant, request, &sender)).await?,
                    None,
                ));
            }
        };
        let mut pipeline = ParsedPipeline::new(request, grant.profile).await?;
        pipeline.key = key;
        let json = match suspicion {
            Some(suspicion) => (backend.execute_on_suspicion(tenant, &pipeline, grant, suspicion))
                .await?
                .ok_or_else(report_live_suspect)?,
            None => backend.execute(tenant, &pipeline, grant).await?,
        };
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
                _ = backend.execute(tenant, &close, grant).await;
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
