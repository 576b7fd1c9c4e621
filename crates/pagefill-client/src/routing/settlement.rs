//! Decides keyed requests whose outcome is in doubt.
//!
//! Before its deadline no read settles a keyed request, so a late copy could commit after the
//! application has looked for its effect. Only two things exclude that: a definite answer of the
//! tenant's owner, and the end of the deadline. If the caller has stopped waiting for the request,
//! every later request of the client with that tenant and token waits for one of them, or for the
//! token's refusal.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::Router;
use super::delivery::Delivery;
use super::key::Key;
use crate::codec::{Failure, Reply};
use crate::request::Request;
use crate::{Config, Error, ErrorKind};

const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(10);

/// A request of which a copy may have run, or may still be on its way.
#[derive(Clone)]
pub(super) struct RequestInDoubt {
    pub request: Request,
    pub body: Bytes,
    pub key: Key,
    pub may_commit: bool,
    /// From then on, the deadline of every copy has passed on every server.
    pub expires_at: Instant,
    pub _settlement_guard: Option<Arc<OwnedMutexGuard<()>>>,
}

pub(super) struct UnsettledRequest {
    /// Has the token of the original request.
    config: Config,
    request: RequestInDoubt,
    /// Locked during an attempt. If each waiting request made its own, timeouts would multiply the load.
    is_settled: Mutex<bool>,
}

impl Router {
    /// Returns the owner's definite answer or a failure that `is_conclusive` accepts, or `None` once
    /// `deadline` has passed without either.
    pub(super) async fn settle_key(
        &self,
        request: &RequestInDoubt,
        deadline: Instant,
        is_conclusive: fn(&Failure) -> bool,
    ) -> Option<Result<Reply, Failure>> {
        let mut settlement = Delivery::create_settlement(self, request, deadline);
        match settlement.send_until_deadline().await {
            Err(failure) if !is_conclusive(&failure) => {
                sleep_until(deadline).await;
                None
            }
            result => Some(result),
        }
    }

    /// Settles the request in the background, which also releases its stream's write lock.
    pub(super) fn abandon_request(&self, runtime: &Handle, mut request: RequestInDoubt) {
        let (router, deadline) = (self.clone(), Instant::now() + BACKGROUND_TIMEOUT);
        request.may_commit &= Instant::now() < request.expires_at;
        if !request.may_commit {
            runtime.spawn(async move {
                let mut settlement = Delivery::create_settlement(&router, &request, deadline);
                settlement.send_until_deadline().await.is_ok()
            });
            return;
        }
        let unsettled = Arc::new(UnsettledRequest {
            config: self.config.clone(),
            request,
            is_settled: Mutex::default(),
        });
        (self.tenant.lock_state().unsettled_requests).push(unsettled.clone());
        runtime.spawn(async move {
            let deadline = unsettled.request.expires_at;
            router.settle_request(&unsettled, deadline).await
        });
    }

    pub(super) async fn settle_abandoned_requests(&self, deadline: Instant) -> Result<(), Failure> {
        let mut requests = self.tenant.lock_state().unsettled_requests.clone();
        // Otherwise anybody could make a proxy's clients wait, by abandoning a write that servers refuse.
        requests.retain(|unsettled| unsettled.config.authorization == self.config.authorization);
        for unsettled in requests {
            if !Box::pin(self.settle_request(&unsettled, deadline)).await {
                let message = format!(
                    "the outcome of an earlier write to the tenant is still unknown: the timeout is {:?}",
                    self.config.timeout
                );
                return Err(Failure::not_run(Error::new("TIMEOUT", message)));
            }
        }
        Ok(())
    }

    /// Returns whether `unsettled` can no longer commit, or its token is refused. It takes until `deadline` at most.
    async fn settle_request(&self, unsettled: &Arc<UnsettledRequest>, deadline: Instant) -> bool {
        let expires_at = unsettled.request.expires_at;
        let deadline = deadline.min(expires_at);
        let router = Self {
            config: unsettled.config.clone(),
            ..self.clone()
        };
        let settle = async {
            let mut is_settled = unsettled.is_settled.lock().await;
            if !*is_settled && Instant::now() < deadline {
                // The waiting requests have this token too, and should get its refusal at once.
                let is_conclusive = |failure: &Failure| {
                    failure.excludes_later_commit()
                        || failure.error.kind() == ErrorKind::Unauthorized
                };
                let result = router.settle_key(&unsettled.request, deadline, is_conclusive);
                *is_settled = result.await.is_some();
            }
            *is_settled
        };
        let is_settled = timeout_at(deadline, settle).await == Ok(true) || deadline == expires_at;
        if is_settled {
            let mut state = self.tenant.lock_state();
            (state.unsettled_requests).retain(|other| !Arc::ptr_eq(other, unsettled));
        }
        is_settled
    }
}
