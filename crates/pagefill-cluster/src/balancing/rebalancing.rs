//! Moves of tenants to a server with spare disk space, or with less than its share.
//!
//! The target asks for each tenant, so it never gets more than fits. Its fill has the priority of
//! any other, so moves use only spare bandwidth.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pagefill_format::{NodeIdentity, TenantName};
use tokio::time::{Instant, sleep_until};

use crate::{
    balancing::Balancer,
    message::wire::{Message, Response},
    placement::{
        Liveness, Load, choose_move, compute_mean_cost,
        domains::{find_shared_domain, is_same_rack},
        is_move_due,
    },
    replication::{replica::Replica, standby_feed::PlannedMove},
};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_INCOMING_COUNT: usize = 8;
/// A server whose requests wait for the CPU asks for no tenant for this long.
const BUSY_PAUSE: Duration = Duration::from_secs(5);
/// It still asks for one at this interval, for the sake of servers that lack disk space.
const BUSY_MOVE_INTERVAL: Duration = Duration::from_secs(60);
/// How many servers may decline in one round.
const MAX_REFUSAL_COUNT: usize = 3;
/// A move is abandoned if the tenant's owner has not confirmed it for this long.
const MOVE_TIMEOUT: Duration = Duration::from_secs(15);

/// The tenants that are moving to this server, and when each move was last seen to be under way.
pub(crate) type IncomingTenants = BTreeMap<TenantName, (Load, Instant)>;

impl Balancer {
    /// Plans the move of a tenant to `target`, if one is due. Returns the tenant and its load.
    pub fn offer_tenant(
        &self,
        target: NodeIdentity,
        target_load: Load,
        mean_cost: Option<u64>,
    ) -> Option<(TenantName, Load)> {
        // The group's check would drop the plan at once, and the target would ask again.
        if self.peers.get_liveness(&target) == Liveness::Dead {
            self.peers.start_ping(&target, CHECK_INTERVAL);
            return None;
        }
        let mut owned = self.replicas.list_owners();
        owned.retain(|(_, owner)| {
            !owner.standby_feed.is_move_planned()
                && !owner.get_sessions().schema_changes.is_running()
        });
        let tenant_loads: Vec<_> = (owned.iter())
            .map(|(replica, _)| replica.measure_owned_load())
            .collect();
        let load = self.update_load();
        let index = choose_move(load, &tenant_loads, target_load, mean_cost)?;
        let ((replica, owner), tenant_load) = (&owned[index], tenant_loads[index]);
        let lacks_disk_space = load.lacks_disk_space();
        tracing::info!(tenant = %replica.tenant, target = target.id, lacks_disk_space, "moving a tenant");
        // A tenant that cannot fill moves at once. Any other waits until it is as complete as here.
        let max_missing_page_count = match lacks_disk_space && tenant_load.missing_bytes > 0 {
            true => u64::MAX,
            false => replica.volume.count_missing_pages(),
        };
        owner.standby_feed.plan_move(target, max_missing_page_count);
        self.update_load();
        metrics::counter!("pagefill_planned_moves_total").increment(1);
        Some((replica.tenant.clone(), tenant_load))
    }

    /// Returns whether a tenant that this server asked `source` for keeps that server as its standby.
    /// It has the pages, where any other would have to load them behind the fills of other moves.
    pub fn should_keep_as_standby(&self, replica: &Replica, source: &NodeIdentity) -> bool {
        let identity = &self.process.identity;
        let has_space = |load: Load| load.get_spare_bytes() >= replica.get_size();
        self.incoming_tenants.lock().contains_key(&replica.tenant)
            && (self.registry.get_members().iter()).all(|member| {
                find_shared_domain(source, identity) <= find_shared_domain(member, identity)
            })
            && !is_same_rack(source, identity)
            && self.peers.get_liveness(source) == Liveness::Alive
            && self.peers.get_load(source).is_some_and(has_space)
    }

    /// Cancels the moves whose target has run out of disk space, since they would never finish.
    fn cancel_blocked_moves(&self) {
        for (replica, owner) in self.replicas.list_owners() {
            let is_blocked = |planned: &mut PlannedMove| {
                let load = self.peers.get_load(&planned.target);
                load.is_some_and(|load| load.lacks_disk_space())
            };
            if let Some(planned) = owner.standby_feed.planned_move.lock().take_if(is_blocked) {
                let (tenant, target) = (&replica.tenant, planned.target.id);
                tracing::warn!(%tenant, target, "cancelling a move, as its target lacks disk space");
            }
        }
    }

    /// Records that the move of `tenant` to this server, if it asked for one, is under way.
    pub fn confirm_move(&self, tenant: &TenantName) {
        if let Some((_, confirmed_at)) = self.incoming_tenants.lock().get_mut(tenant) {
            *confirmed_at = Instant::now();
        }
    }

    fn forget_ended_moves(&self) {
        let mut incoming = self.incoming_tenants.lock().clone();
        incoming.retain(|tenant, (_, confirmed_at)| {
            if self.replicas.find_replica(tenant).is_some_and(|replica| {
                replica.is_current_standby(&self.process.identity)
                    && replica.follower.lock().is_move_planned()
            }) {
                *confirmed_at = Instant::now();
            }
            self.replicas.find_owner(tenant).is_none() && confirmed_at.elapsed() < MOVE_TIMEOUT
        });
        *self.incoming_tenants.lock() = incoming;
    }

    /// Asks for tenants until none is due or `max_count` are on their way.
    async fn request_tenants(&self, is_balancing: bool, max_count: usize) {
        let members = self.registry.get_members();
        let mut peers: Vec<_> = (self.peers.list_candidates(&members).into_iter())
            .filter(|candidate| candidate.liveness == Liveness::Alive)
            .filter_map(|candidate| Some((candidate.identity, candidate.load?)))
            .collect();
        let mut own = *self.load.lock();
        let loads = peers.iter().map(|(_, load)| *load).chain([own]);
        let mean_cost = is_balancing.then(|| compute_mean_cost(loads));
        let mut refusal_count = 0;
        while refusal_count < MAX_REFUSAL_COUNT && self.incoming_tenants.lock().len() < max_count {
            peers.retain(|(_, load)| is_move_due(*load, own, mean_cost));
            // At random, since all targets see the same sources.
            fastrand::shuffle(&mut peers);
            let get_urgency = |index: &usize| peers[*index].1.lacks_disk_space();
            let Some(index) = (0..peers.len()).max_by_key(get_urgency) else {
                return;
            };
            let (source, _) = peers[index];
            let message = Message::RequestTenant {
                target: self.process.identity.clone(),
                load: self.update_load(),
                mean_cost,
            };
            let is_refused = match self.peers.send_live(source, message).await {
                Ok(Response::MovePlanned(tenant, load)) => {
                    let previous =
                        (self.incoming_tenants.lock()).insert(tenant, (load, Instant::now()));
                    own = self.update_load();
                    // The source has dropped its earlier plan for this tenant, and may drop every one.
                    previous.is_some()
                }
                _ => true,
            };
            if is_refused {
                peers.swap_remove(index);
                refusal_count += 1;
            }
            self.peers.start_ping(source, Duration::ZERO);
        }
    }

    pub async fn run_rebalancing(self: Arc<Self>) {
        let interval = self.process.options.rebalance_interval;
        let compute_deadline = || Instant::now() + interval.mul_f64(1.0 + fastrand::f64() / 2.0);
        let mut balancing_due_at = compute_deadline();
        let (mut paused_until, mut requested_at) = (Instant::now(), Instant::now());
        loop {
            sleep_until(self.process.get_next_tick(CHECK_INTERVAL)).await;
            let was_moving = !self.incoming_tenants.lock().is_empty();
            self.cancel_blocked_moves();
            self.forget_ended_moves();
            if self.process.store.get_cpu_pressure().is_high() {
                paused_until = Instant::now() + BUSY_PAUSE;
            }
            let max_count = match Instant::now() < paused_until {
                true if requested_at.elapsed() < BUSY_MOVE_INTERVAL => continue,
                true => 1,
                false => MAX_INCOMING_COUNT,
            };
            requested_at = Instant::now();
            // A server that is recovering tenants of its own has no bandwidth to spare.
            let is_filling = || {
                let owned = self.replicas.list_owners();
                (owned.iter()).any(|(replica, _)| replica.volume.count_missing_pages() > 0)
            };
            let is_balancing =
                !interval.is_zero() && Instant::now() >= balancing_due_at && !is_filling();
            self.request_tenants(is_balancing, max_count).await;
            if is_balancing && !was_moving && self.incoming_tenants.lock().is_empty() {
                balancing_due_at = compute_deadline();
            }
        }
    }
}
