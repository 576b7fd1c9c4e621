//! Passes each peer request to its subsystem.

use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use pagefill_format::TenantName;
use pagefill_runtime::panic_scope::catch_future_panic;
use pagefill_storage::run_blocking;
use pagefill_volume::Volume;
use tokio::{task::JoinHandle, time::Instant};

use crate::{
    error::{RequestError, report_panic},
    execution::metering::is_spool_read,
    message::{
        Attempt, Pipeline, Reply, Request, TenantRequest,
        idempotency::IdempotencyKey,
        wire::{Message, Response},
    },
    node::Node,
    peers::{
        inbound::{Dispatcher, RequestContext},
        request_lease::{LeaseGrantor, RequestLease},
    },
    placement::Load,
    transport::MessageHandler,
};

impl Node {
    async fn handle_request(
        self: &Arc<Self>,
        request: Request,
        context: RequestContext,
    ) -> Result<Reply, RequestError> {
        if request.needs_lease() && !context.lease.wait_until_valid().await {
            return Ok(Reply::Refused);
        }
        match request {
            Request::Drain => {
                self.drain.release_tenants().await?;
                self.successor_requests.release_write_ahead_log().await?
            }
            Request::ReplacePeer(peer) => self.group_changes.replace_peer(&peer).await,
            Request::Relay(peer, tenant, request) => {
                let grantor = LeaseGrantor::for_relay(&self.peers, context.lease);
                return Ok(grantor.relay(&peer, request.address(&tenant)).await);
            }
            Request::DescribeNode => {
                let (failover_count, recent_failovers) = self.takeovers.list_failovers();
                return Ok(Reply::Node {
                    load: self.balancer.measure_load(),
                    failover_count,
                    recent_failovers,
                });
            }
            Request::ProbeRead => return Ok(self.store_access.answer_read_probe().await),
            Request::ListRoutes => return Ok(Reply::Routes(self.replicas.list_owned_routes())),
            Request::ListOwnedTenants => {
                return Ok(Reply::Tenants(self.status.list_owned_tenants(..).await));
            }
            Request::ListOwnedRange(range) => {
                return Ok(Reply::Tenants(self.status.list_owned_tenants(range).await));
            }
            Request::Unused => return Ok(Reply::Refused),
            Request::Tenant(tenant, request) => {
                let handler = match *request {
                    TenantRequest::Read {
                        pipeline,
                        known_route,
                    } => {
                        let read = self.answer_read(&tenant, pipeline, known_route).boxed();
                        return tokio::select! {
                            biased;
                            result = read => result,
                            () = context.lease.wait_for_abandonment() => Ok(Reply::Refused),
                        };
                    }
                    request => self
                        .handle_tenant_request(&tenant, request, &context)
                        .boxed(),
                };
                return handler.await;
            }
        }
        Ok(Reply::Done)
    }

    async fn answer_attempt(
        &self,
        tenant: &TenantName,
        pipeline: Pipeline,
        attempt: Attempt,
        key: Option<IdempotencyKey>,
        lease: &Arc<RequestLease>,
    ) -> Result<Reply, RequestError> {
        let (arrived_at, is_spool_read) = (Instant::now(), is_spool_read(&pipeline));
        let result = (self
            .executor
            .handle_execute(tenant, pipeline, attempt, key, lease))
        .await;
        (self.meter).record_request(tenant, arrived_at, is_spool_read, result)
    }

    async fn handle_tenant_request(
        self: &Arc<Self>,
        tenant: &TenantName,
        request: TenantRequest,
        context: &RequestContext,
    ) -> Result<Reply, RequestError> {
        let lease = &context.lease;
        Ok(match request {
            TenantRequest::Read { .. } => unreachable!("`handle_request` answers a read"),
            TenantRequest::Execute { pipeline, attempt } => {
                (self.answer_attempt(tenant, pipeline, attempt, None, lease)).await?
            }
            TenantRequest::ExecuteWithKey {
                pipeline,
                attempt,
                key,
            } => (self.answer_attempt(tenant, pipeline, attempt, Some(key), lease)).await?,
            TenantRequest::RenewKey { name, deadline_ms } => {
                self.executor.handle_renewal(tenant, name, deadline_ms)
            }
            TenantRequest::Heartbeat(stream_id) => match self.replicas.find_owner(tenant) {
                Some((_, owner)) if !owner.get_sessions().streams.record_heartbeat(stream_id) => {
                    Reply::Refused
                }
                _ => Reply::Done,
            },
            TenantRequest::ReceiptHeartbeat(stream_id) => {
                let options = &self.process.options;
                match self.replicas.find_owner(tenant) {
                    Some((_, owner))
                        if !(owner.get_sessions().streams).record_receipt(stream_id, options) =>
                    {
                        Reply::Refused
                    }
                    _ => Reply::Done,
                }
            }
            TenantRequest::Acquire {
                prefetch,
                known_route,
            } => {
                let lookup =
                    (self.owner_lookups).handle_acquire(tenant, prefetch, known_route.clone());
                tokio::select! {
                    biased;
                    result = self.replication.run_with_store(lookup) => result?,
                    reply = self.replication.wait_for_redirect(tenant, known_route.as_ref()) => reply,
                }
            }
            TenantRequest::TakeOver { epoch } => {
                self.takeovers
                    .answer_succession_request(tenant, epoch)
                    .await?
            }
            TenantRequest::Unused => Reply::Refused,
            TenantRequest::Group(sender, request) => Reply::Group(
                self.replication
                    .get_driver(tenant)
                    .answer_request(sender, request)
                    .await,
            ),
            TenantRequest::ReadRecoveredLog { epoch, member } => self
                .replication
                .answer_recovered_log_request(tenant, epoch, member),
            TenantRequest::ReadLogEnd => Reply::LogEnd(self.replication.log_ends.find_end(tenant)),
            TenantRequest::Follow(update) => self.follower.apply_update(tenant, update).await?,
            TenantRequest::AdoptProfile(contents) => {
                self.follower.accept_profile(tenant, contents).await
            }
            TenantRequest::ReadWorkingSet(read) => {
                self.follower.read_working_set(tenant, read).await
            }
            TenantRequest::LoadWorkingSet { hot_pages } => {
                self.follower.load_working_set(tenant, hot_pages).await?
            }
            TenantRequest::FillFile {
                max_missing_page_count,
            } => (self.follower.fill_file(tenant, max_missing_page_count)).await?,
            TenantRequest::AnnounceRoute(route) => {
                self.replication.record_replicated_role(tenant, &route);
                self.routes.learn_route(tenant, route.clone());
                self.replication.observe_release(tenant, &route);
                Reply::Done
            }
            TenantRequest::CommitNotice(notice) => {
                self.replication
                    .get_driver(tenant)
                    .record_commit_notice(notice);
                Reply::Done
            }
            TenantRequest::ExpiringCommitNotice(mut notice, expires_at_ms) => {
                notice.expires_at_ms = Some(expires_at_ms);
                (self.replication.get_driver(tenant)).record_commit_notice(notice);
                Reply::Done
            }
            TenantRequest::ProbeWrite => self.store_access.answer_write_probe(tenant).await,
            TenantRequest::ProbeLayerWrite => {
                self.store_access.answer_layer_write_probe(tenant).await
            }
            TenantRequest::ProbePrefixReads => {
                self.store_access
                    .answer_prefix_read_probe(tenant, context)
                    .await
            }
            TenantRequest::GetRoute => self
                .routes
                .get_route(tenant)
                .map_or(Reply::Refused, Reply::Route),
            TenantRequest::CountLocalPages => {
                let directory = self.process.get_tenant_directory(tenant);
                Reply::PageCount(match self.replicas.find_replica(tenant) {
                    // A count makes the caller pass the tenant back.
                    _ if self.store_access.has_lasting_fault(tenant).await => 0,
                    Some(replica) => replica.volume.count_present_pages(),
                    None => run_blocking(move || Volume::count_stored_pages(&directory)).await,
                })
            }
            TenantRequest::GetStatus => self.status.answer_status_request(tenant).await,
            TenantRequest::Operate(operation) => {
                self.owner_operations
                    .perform_operation(tenant, operation, lease)
                    .await?
            }
            TenantRequest::Restore(attempt, target) => {
                self.owner_operations
                    .perform_restore(tenant, attempt, target, lease)
                    .await?
            }
            TenantRequest::Delete(attempt) => {
                self.owner_operations
                    .perform_deletion(tenant, attempt, lease)
                    .await?
            }
        })
    }

    async fn handle_command(&self, message: Message) -> Response {
        match message {
            Message::GroupBatch(sender, requests) => {
                self.replication.answer_batch(sender, requests).await
            }
            Message::ListKeys => Response::Keys(self.keys.list_key_ids()),
            Message::ReloadKeys => match self.keys.reload_keys().await {
                Ok(()) => Response::Keys(self.keys.list_key_ids()),
                Err(error) => Response::from_error(error),
            },
            Message::RefreshManifest(tenant) => {
                (self.owner_operations.refresh_manifest(&tenant).await)
                    .map_or_else(Response::from_error, |()| Response::Done)
            }
            Message::WatchManifest(tenant) => {
                self.owner_operations.watch_manifest(tenant);
                Response::Done
            }
            Message::EraseFiles(tenant) => {
                // It continues after the purge's timeout, which drops this call.
                let balancer = self.balancer.clone();
                let erase = async move { balancer.erase_purged_tenant(&tenant).await };
                _ = self.process.spawn(erase).await;
                Response::Done
            }
            Message::RecordLogEnd(tenant, end) => {
                self.replication.adopt_log_end(&tenant, end);
                Response::Done
            }
            Message::ReportUsage(tenant) => (self.usage.report_usage(tenant.as_ref()).await)
                .map_or_else(Response::from_error, Response::TenantSizes),
            Message::ReportStatements(tenant) => self.usage.report_statements(&tenant),
            Message::RequestTenant {
                target,
                load,
                mean_cost,
            } => (self.balancer.offer_tenant(target, load, mean_cost))
                .map_or(Response::Done, |(tenant, load)| {
                    Response::MovePlanned(tenant, load)
                }),
            message => unreachable!("`Peers` answers {message:?}"),
        }
    }
}

impl Dispatcher for Node {
    fn report_load(&self, sender: u64) -> Option<Load> {
        self.balancer.report_load(sender)
    }

    fn spawn_handler(
        self: Arc<Self>,
        request: Request,
        context: RequestContext,
    ) -> JoinHandle<Reply> {
        // A spawn copies its future ten times, so this one is boxed.
        tokio::spawn(Box::pin(async move {
            // A panic is final for the request: a retry in a new epoch would only panic again.
            let result = catch_future_panic(self.handle_request(request, context)).await;
            result
                .unwrap_or_else(|| Err(report_panic()))
                .unwrap_or_else(Reply::Failed)
        }))
    }

    fn answer_command(self: Arc<Self>, message: Message) -> BoxFuture<'static, Response> {
        Box::pin(async move {
            let response = catch_future_panic(self.handle_command(message)).await;
            response.unwrap_or_else(|| Response::from_error(report_panic()))
        })
    }
}

impl MessageHandler for Node {
    fn answer_message(&self, message: Bytes) -> impl Future<Output = Bytes> + Send + use<> {
        self.handle_message(message)
    }
}
