//! Decides whether this server serves a request that any server may get.

use std::{sync::Arc, time::Duration};

use pagefill_format::{Epoch, TenantName};

use crate::{
    error::RequestError,
    message::{Reply, route::Route},
    replication::{Replication, owner::Owner, replica::Replica},
};

const STORE_LOSS_TIMEOUT: Duration = Duration::from_millis(100);
const ROUTE_CHECK_INTERVAL: Duration = Duration::from_millis(100);

impl Replication {
    /// Returns a redirect or a refusal if this server is not the owner and should not open the tenant.
    pub fn find_redirect(&self, tenant: &TenantName, known_route: Option<&Route>) -> Option<Reply> {
        if self.replicas.find_owner(tenant).is_some() {
            return None;
        }
        self.routes
            .get_last_owned_route(tenant)
            .filter(|route| route.supersedes(known_route))
            .filter(|route| {
                route
                    .get_owner()
                    .is_some_and(|owner| *owner != self.process.identity)
            })
            .map(Reply::Route)
            .or_else(|| {
                let is_yielding = self
                    .replicas
                    .find_replica(tenant)
                    .is_some_and(|replica| replica.driver.is_yielding());
                (is_yielding || !self.process.is_ready()).then_some(Reply::Refused)
            })
    }

    /// Returns a redirect once this server has heard of another server's epoch that is after both
    /// `known_route` and its own replica. It may be unable to read that far in the log.
    pub async fn wait_for_redirect(
        &self,
        tenant: &TenantName,
        known_route: Option<&Route>,
    ) -> Reply {
        loop {
            tokio::time::sleep(ROUTE_CHECK_INTERVAL).await;
            if let Some(Reply::Route(route)) = self.find_redirect(tenant, known_route)
                && let Some(replica) = self.replicas.find_replica(tenant)
                && replica.log.get_position().epoch < route.position.epoch
            {
                return Reply::Route(route);
            }
        }
    }

    /// Runs a request that any server may answer, and refuses it if this one stops or is cut off from the store.
    pub async fn run_with_store(
        &self,
        request: impl Future<Output = Result<Reply, RequestError>>,
    ) -> Result<Reply, RequestError> {
        tokio::select! {
            biased;
            result = request => result,
            () = self.wait_for_store_loss() => Ok(Reply::Refused),
            // A replica that opens from now on runs none of its tasks.
            () = self.process.stopping.cancelled() => Ok(Reply::Refused),
        }
    }

    /// Returns once this server is cut off from the store, and a request that needs no store has had time to end.
    pub async fn wait_for_store_loss(&self) {
        let mut is_store_unreachable = self.process.bucket_lease.is_store_unreachable.subscribe();
        _ = is_store_unreachable
            .wait_for(|is_store_unreachable| *is_store_unreachable)
            .await;
        // An owner's group can still confirm a read of local pages.
        tokio::time::sleep(STORE_LOSS_TIMEOUT).await;
    }

    /// Fails with the reply for a request that only the owner of `epoch` may execute.
    pub fn find_owner_of_epoch(
        &self,
        tenant: &TenantName,
        epoch: Epoch,
    ) -> Result<(Arc<Replica>, Arc<Owner>), Box<Reply>> {
        let found =
            (self.replicas.find_owner(tenant)).filter(|(_, owner)| owner.get_epoch() == epoch);
        found.ok_or_else(|| self.routes.redirect_attempt(tenant, epoch).into())
    }
}
