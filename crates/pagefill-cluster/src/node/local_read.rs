//! Answers a read of a tenant that this server owns in the caller's task, without the router.

use std::pin::pin;

use bytes::Bytes;
use futures::{FutureExt, future::OptionFuture};
use pagefill_format::TenantName;
use pagefill_runtime::panic_scope::catch_future_panic;
use tokio::time::Instant;

use crate::{
    error::{RequestError, report_panic},
    execution::metering::is_spool_read,
    message::{
        Pipeline, Reply,
        deadline::{report_missed_deadline, run_until_deadline},
        grant::Grant,
        route::Route,
        workload::ParsedPipeline,
    },
    node::Node,
};

impl Node {
    /// Answers a `TenantRequest::Read`. The future may be dropped at any point.
    pub(super) async fn answer_read(
        &self,
        tenant: &TenantName,
        pipeline: Pipeline,
        known_route: Option<Route>,
    ) -> Result<Reply, RequestError> {
        let (arrived_at, is_spool_read) = (Instant::now(), is_spool_read(&pipeline));
        let deadline = pipeline.grant.deadline;
        // A witness alone can confirm no read, so the takeover need not wait for the open and a vote's timeout.
        let members = (self
            .replication
            .find_witnessed_members(known_route.as_ref()))
        .filter(|_| self.replicas.find_owner(tenant).is_none());
        let has_lost_group = OptionFuture::from(members.map(|members| {
            Box::pin(async move { self.replication.have_both_failed(&members).await })
        }));
        // Pinned here, as each future that took it by value would hold a copy.
        let read = pin!(self.executor.handle_read(tenant, pipeline, known_route));
        let read = pin!(async {
            tokio::select! {
                biased;
                result = read => result,
                Some(true) = has_lost_group => Ok(Reply::NeedsOwner),
            }
        });
        let result =
            run_until_deadline(deadline, pin!(self.replication.run_with_store(read))).await;
        let result = result.unwrap_or_else(|| Err(report_missed_deadline()));
        (self.meter).record_request(tenant, arrived_at, is_spool_read, result)
    }

    /// Returns `None` if the request needs the router. A router never hedges a call to its own server,
    /// so it would do the same.
    pub(super) async fn try_local_read(
        &self,
        tenant: &TenantName,
        parsed: &ParsedPipeline,
        grant: Grant,
    ) -> Result<Option<Bytes>, RequestError> {
        if !parsed.is_plain_read() || self.replicas.find_owner(tenant).is_none() {
            return Ok(None);
        }
        match self.read_locally(tenant, parsed, grant, None).await? {
            Reply::Response { body, .. } => Ok(Some(body)),
            _ => Ok(None),
        }
    }

    /// Like `answer_read`, for a client of this server. A panic becomes an error.
    pub(super) async fn read_locally(
        &self,
        tenant: &TenantName,
        parsed: &ParsedPipeline,
        grant: Grant,
        known_route: Option<Route>,
    ) -> Result<Reply, RequestError> {
        let read = (self.answer_read(tenant, parsed.create_message(grant), known_route)).boxed();
        catch_future_panic(read).await.ok_or_else(report_panic)?
    }
}
