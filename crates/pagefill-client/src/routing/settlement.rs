//! Decides keyed requests that their callers have stopped waiting for.
//!
//! Before its deadline no read settles a keyed request, so a late copy could commit after the
//! application has cancelled it and looked for its effect. Every later request of the client to that tenant waits for the settlement.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};

use super::Router;
use super::delivery::Delivery;
use super::key::Key;
use crate::codec::{Failure, Remedy};
use crate::request::Request;
use crate::{Config, Error, ErrorKind};

const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(10);
/// No copy is this long on its way, so a settlement that keeps failing blocks requests no longer.
const MAX_UNSETTLED_DURATION: Duration = Duration::from_secs(600);

pub(super) struct UnsettledRequest {
    /// Has the token of the original request.
    config: Config,
    request: Request,
    body: Bytes,
    key: Key,
    abandoned_at: Instant,
    /// Locked during an attempt. If each waiting request made its own, timeouts would multiply the load.
    is_settled: Mutex<bool>,
}

impl Router {
    /// Settles the request in the background, which also releases its stream's write lock.
    pub(super) fn abandon_request(
        &self,
        runtime: &Handle,
        request: &Request,
        body: Bytes,
        key: Key,
        may_commit: bool,
    ) {
        let unsettled = Arc::new(UnsettledRequest {
            config: self.config.clone(),
            request: request.clone(),
            body,
            key,
            abandoned_at: Instant::now(),
            is_settled: Mutex::default(),
        });
        if may_commit {
            (self.tenant.lock_state().unsettled_requests).push(unsettled.clone());
        }
        let (router, deadline) = (self.clone(), Instant::now() + BACKGROUND_TIMEOUT);
        runtime.spawn(async move { router.settle_request(&unsettled, deadline).await.is_ok() });
    }

    pub(super) async fn settle_abandoned_requests(&self, deadline: Instant) -> Result<(), Failure> {
        let requests = self.tenant.lock_state().unsettled_requests.clone();
        for unsettled in requests {
            Box::pin(self.settle_request(&unsettled, deadline)).await?;
        }
        Ok(())
    }

    async fn settle_request(
        &self,
        unsettled: &Arc<UnsettledRequest>,
        deadline: Instant,
    ) -> Result<(), Failure> {
        let Ok(mut is_settled) = timeout_at(deadline, unsettled.is_settled.lock()).await else {
            let message = format!(
                "the outcome of an earlier write to the tenant is still unknown: the timeout is {:?}",
                self.config.timeout
            );
            return Err(Failure::not_run(Error::new("TIMEOUT", message)));
        };
        if *is_settled {
            return Ok(());
        }
        let router = Self {
            config: unsettled.config.clone(),
            ..self.clone()
        };
        let (body, key) = (unsettled.body.clone(), unsettled.key.clone());
        let delivery =
            Delivery::create_settlement(&router, &unsettled.request, body, key, deadline);
        match delivery.run().await {
            // After any other error, as for an expired token or key, no later attempt can succeed.
            Err(Failure { error, remedy, .. })
                if matches!(error.kind(), ErrorKind::Unavailable | ErrorKind::Timeout)
                    && unsettled.abandoned_at.elapsed() < MAX_UNSETTLED_DURATION
                    && !remedy.is_some_and(|remedy| {
                        remedy == Remedy::OmitKey || remedy.replaces_key()
                    }) =>
            {
                return Err(Failure::not_run(error));
            }
            _ => {}
        }
        *is_settled = true;
        let mut state = self.tenant.lock_state();
        (state.unsettled_requests).retain(|other| !Arc::ptr_eq(other, unsettled));
        Ok(())
    }
}
