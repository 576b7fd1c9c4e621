//! What a router does for requests with idempotency keys, apart from forwarding them.

use pagefill_format::{KeyOrigin, TenantName};
use pagefill_protocol::keys::CopyKind;
use pagefill_sql::Access;

use crate::{
    error::{ErrorKind, RequestError},
    message::{
        Reply, TenantRequest, baton::Baton, grant::Grant, idempotency::IdempotencyKey,
        workload::ParsedPipeline,
    },
    peers::failure_detector::FAILURE_TIMEOUT,
    routing::Router,
};

impl ParsedPipeline {
    /// Returns the key as the owner needs it.
    pub(super) async fn prepare_key(&self, grant: Grant) -> Option<IdempotencyKey> {
        let mut key = self.key?;
        // It decides nothing for a first copy, which is spared the scan of its SQL.
        key.copy.may_commit_anywhere = self.baton.is_none_or(|baton| baton.stream.is_none())
            && grant.access == Access::ReadWrite
            && (key.copy.kind == CopyKind::First || self.may_commit().await);
        Some(key)
    }
}

impl Router {
    pub fn get_key_origin(&self, tenant: &TenantName) -> KeyOrigin {
        KeyOrigin {
            time_ms: self.process.store.get_unix_time_ms(),
            position: (self.routes.get_route(tenant))
                .map(|route| (route.position.epoch, route.txid)),
        }
    }

    pub async fn renew_key(
        &self,
        tenant: &TenantName,
        key: IdempotencyKey,
        deadline_ms: u64,
    ) -> Result<(), RequestError> {
        let name = key.copy.key.id.name;
        let send_renewal = async || {
            let (route, request) = (
                self.routes.get_route(tenant)?,
                TenantRequest::RenewKey { name, deadline_ms },
            );
            let (receiver, request) = self.address_owner(tenant, &route, request)?;
            self.peers.call_live(&receiver, request).await.into()
        };
        if let Some(Ok(Reply::Done)) = send_renewal().await {
            return Ok(());
        }
        self.request_owner(tenant, None, false).await?;
        let message = match send_renewal().await {
            Some(Ok(Reply::Done)) => return Ok(()),
            Some(Err(error)) => {
                format!(
                    "the tenant's owner has failed, or is of release 0059abb1, which renews no deadline: {error}"
                )
            }
            _ => "no copy of the request is running".to_owned(),
        };
        Err(ErrorKind::Unavailable.with_message(message))
    }

    /// A lost heartbeat costs at most the transaction, so it is not retried. It fails only if the owner
    /// has no stream for `baton`, and never will.
    pub async fn send_heartbeat(
        &self,
        tenant: &TenantName,
        baton: Baton,
        is_receiving: bool,
    ) -> Result<(), RequestError> {
        let Some((epoch, stream_id)) = baton.stream else {
            return Ok(());
        };
        let heartbeat = match is_receiving {
            true => TenantRequest::ReceiptHeartbeat(stream_id),
            false => TenantRequest::Heartbeat(stream_id),
        };
        if (self.routes.get_route(tenant)).is_none_or(|route| route.position.epoch < epoch) {
            _ = self.request_owner(tenant, None, false).await;
        }
        if let Some(route) = self.routes.get_route(tenant)
            && let Some((receiver, request)) = self.address_owner(tenant, &route, heartbeat)
            && let Some(Reply::Refused) =
                (self
                    .peers
                    .call_with_timeout(&receiver, request, FAILURE_TIMEOUT))
                .await
            && route.position.epoch >= epoch
        {
            let message = "the stream has expired, or a request has used this baton";
            return Err(ErrorKind::StreamExpired.with_message(message));
        }
        Ok(())
    }
}
