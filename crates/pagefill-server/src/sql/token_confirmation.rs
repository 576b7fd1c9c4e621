//! Keeps a client whose token the tenant would refuse from using the tenant's buffers.
//!
//! A proxy verifies no token, and only the tenant's own servers know that one is revoked. They are
//! asked before a client may hold much memory.

use std::time::Duration;

use axum::http::StatusCode;
use pagefill_client::relay::Sender;
use pagefill_cluster::Grant;
use pagefill_format::TenantName;
use pagefill_hrana::{PipelineRequest, StreamRequest};
use tokio::time::{Instant, timeout};

use super::{BufferedBackend, Upstream};
use crate::buffer_budget::{MAX_UNCOUNTED_BYTES, Reservation};
use crate::{ApiError, ErrorKind};

/// Exceeds the time for which a server routes a request, so that a probe outlasts any failover.
pub(super) const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(20);
/// For a client that continues without a verdict.
const RECONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);

impl BufferedBackend {
    /// Returns whether the tenant's servers may refuse a token to which this process has given `grant`.
    pub fn may_refuse_grant(&self, grant: Grant) -> bool {
        grant.issued_at_ms.is_some() || self.get_local().is_none()
    }

    /// Sends a request without an effect. A proxy passes on the token of its sender.
    pub async fn send_token_probe(
        &self,
        tenant: &TenantName,
        grant: Grant,
    ) -> Result<(), ApiError> {
        let request = PipelineRequest {
            baton: None,
            requests: vec![StreamRequest::Close],
        };
        self.execute(tenant, request, grant, None, None)
            .await
            .map(drop)
    }

    /// Fails if the tenant refuses `token`, whose grant in this process is `grant`. Without a verdict
    /// it fails with `OVERLOADED` or `UNAVAILABLE`, unless `has_accepted_request` says that the tenant
    /// has served this connection, whose transaction may continue in an overload.
    pub async fn confirm_token(
        &self,
        tenant: &TenantName,
        token: Option<&str>,
        grant: Grant,
        has_accepted_request: bool,
    ) -> Result<(), ApiError> {
        if !self.may_refuse_grant(grant) {
            return Ok(());
        }
        let mut backend = self.clone();
        if let Upstream::Proxy(_, sender) = &mut backend.upstream {
            let token = token.map(str::to_owned);
            *sender = parking_lot::Mutex::new(Sender {
                token,
                ..Sender::default()
            })
            .into();
        }
        let refusals = [
            StatusCode::UNAUTHORIZED,
            StatusCode::FORBIDDEN,
            StatusCode::NOT_FOUND,
        ];
        let duration = match has_accepted_request {
            true => RECONFIRMATION_TIMEOUT,
            false => CONFIRMATION_TIMEOUT,
        };
        // A driver tries another server only after `UNAVAILABLE`.
        let (kind, cause) = match timeout(duration, backend.send_token_probe(tenant, grant)).await {
            Ok(Ok(())) => return Ok(()),
            Ok(Err(error)) if refusals.contains(&error.status) => return Err(error),
            _ if has_accepted_request => return Ok(()),
            Ok(Err(error)) if error.status == StatusCode::TOO_MANY_REQUESTS => {
                (ErrorKind::Overloaded, error.to_string())
            }
            Ok(Err(error)) => (ErrorKind::Unavailable, error.to_string()),
            Err(_) => (ErrorKind::Unavailable, format!("no answer in {duration:?}")),
        };
        let message = format!(
            "a large request is refused until tenant {tenant} has confirmed its token: {cause}"
        );
        Err(kind.with_message(message).into())
    }
}

/// Reserves the memory of a request body as it arrives.
pub(crate) struct BodyBudget<'a> {
    backend: &'a BufferedBackend,
    tenant: &'a TenantName,
    token: Option<&'a str>,
    grant: Grant,
    is_confirmed: bool,
    reserved_bytes: usize,
    pub reservations: Vec<Reservation>,
}

impl<'a> BodyBudget<'a> {
    pub fn new(
        backend: &'a BufferedBackend,
        tenant: &'a TenantName,
        token: Option<&'a str>,
        grant: Grant,
        deadline: &Result<Option<Instant>, ApiError>,
    ) -> Self {
        // An invalid deadline is reported after the body.
        let deadline = *deadline.as_ref().unwrap_or(&None);
        Self {
            backend,
            tenant,
            token,
            grant: Grant { deadline, ..grant },
            is_confirmed: !backend.may_refuse_grant(grant),
            reserved_bytes: 0,
            reservations: Vec::new(),
        }
    }

    /// Covers a body of `length` bytes. The token is confirmed, in one round trip, only if the
    /// budget of unconfirmed tokens is exhausted.
    pub async fn extend_to(&mut self, length: usize) -> Result<(), ApiError> {
        let (buffers, byte_count) = (&self.backend.buffers, length - self.reserved_bytes);
        if byte_count <= MAX_UNCOUNTED_BYTES {
            return Ok(());
        }
        let reserve_unconfirmed = || buffers.reserve_unconfirmed(self.tenant, byte_count);
        let reservation = match (!self.is_confirmed).then(reserve_unconfirmed) {
            Some(Some(reservation)) => reservation,
            Some(None) => {
                let backend = self.backend;
                Box::pin(backend.confirm_token(self.tenant, self.token, self.grant, false)).await?;
                self.is_confirmed = true;
                buffers.reserve(self.tenant, byte_count)?
            }
            None => buffers.reserve(self.tenant, byte_count)?,
        };
        self.reservations.push(reservation);
        self.reserved_bytes = length;
        Ok(())
    }
}
