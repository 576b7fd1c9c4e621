//! What each fault may do to which requests, from its start until the cluster has recovered.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

pub use pagefill_checker::MAX_RECOVERY_TIME;

use crate::{
    attribution::{FailedRequest, Route},
    fault::{Fault, FaultClass},
    report::SharedReport,
};

const STALL_PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// A shorter stall moves a tenant, but outlasts no timeout of a request.
const MIN_LONG_STALL: Duration = Duration::from_millis(250);

/// A consequence of a fault for which the manual allows errors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// A server refuses, closes or does not answer the connections of its own clients.
    Disconnection,
    /// The tenant changes its owner, or the server that forwards a stream loses that owner.
    Takeover,
    /// Requests wait for an owner, a quorum or the store.
    Outage,
    StoreError,
    DiskError,
    CpuShortage,
}

#[derive(Clone, Debug)]
enum Scope {
    All,
    Tenant(String),
    /// The requests that clients send directly to this server.
    Server(usize),
    FailoverClients,
}

#[derive(Clone, Debug)]
struct Impact {
    effects: Vec<Effect>,
    scope: Scope,
    started_at: Instant,
    /// `None` while the fault lasts, or its recovery has no limit yet.
    ended_at: Option<Instant>,
}

impl Impact {
    fn covers_request(&self, request: &FailedRequest) -> bool {
        let is_in_scope = match &self.scope {
            Scope::All => true,
            Scope::Tenant(tenant) => request.tenant.as_ref().is_none_or(|name| name == tenant),
            Scope::Server(index) => {
                [Route::Server(*index), Route::Command].contains(&request.route)
            }
            Scope::FailoverClients => request.route == Route::FailoverClient,
        };
        is_in_scope
            && self.started_at <= request.period.end
            && self.ended_at.is_none_or(|end| request.period.start <= end)
    }
}

/// The server indexes of a tenant's owner, standby and witness.
pub type Group = [usize; 3];

#[derive(Debug, Default)]
pub struct FaultTimeline {
    is_machine_busy: bool,
    /// Each tenant's group at the last recovery, or `None` once a fault has touched that tenant.
    groups: BTreeMap<String, Option<Group>>,
    /// The impacts that end at the next recovery.
    active_impacts: Vec<Impact>,
    ended_impacts: Vec<Impact>,
}

impl FaultTimeline {
    /// Until the first recovery, tenants may be unavailable. On a busy machine, a server can
    /// lack CPU or stall for long enough to lose a tenant at any time.
    pub fn new(started_at: Instant, is_machine_busy: bool) -> Self {
        let build_impact = |effects| Impact {
            effects,
            scope: Scope::All,
            started_at,
            ended_at: None,
        };
        let short_stalls = build_impact(vec![Effect::Takeover, Effect::CpuShortage]);
        Self {
            is_machine_busy,
            groups: BTreeMap::new(),
            active_impacts: vec![build_impact(vec![Effect::Takeover, Effect::Outage])],
            ended_impacts: Vec::from_iter(is_machine_busy.then_some(short_stalls)),
        }
    }

    /// Records `fault` of the servers `server_indexes`, which are none for a fault of the store.
    pub fn record_fault(&mut self, fault: Fault, server_indexes: &[usize], started_at: Instant) {
        use {Effect::*, FaultClass::*};
        let mut add_impact = |scope, effects: &[Effect]| {
            self.active_impacts.push(Impact {
                effects: effects.into(),
                scope,
                started_at,
                ended_at: None,
            })
        };
        for &class in fault.list_classes() {
            let (server_effects, error_effect): (&[Effect], _) = match class {
                Clock => continue,
                Stop => (&[Disconnection, Takeover, Outage], None),
                GracefulStop => (&[Disconnection, Takeover], None),
                Disk => (&[Takeover, DiskError], Some(DiskError)),
                Partition => (&[Takeover, Outage], None),
                Store => (&[Takeover, Outage], Some(StoreError)),
            };
            for &index in server_indexes {
                add_impact(Scope::Server(index), server_effects);
                add_impact(Scope::FailoverClients, &[Takeover]);
            }
            for (tenant, group) in &mut self.groups {
                let is_hit = group.map(|group| group.map(|index| server_indexes.contains(&index)));
                let mut effects = match (class, is_hit) {
                    // A server that reaches the store but not the owner takes the tenant over.
                    (Partition, _) => vec![Takeover, Outage],
                    (Store, _) if server_indexes.is_empty() => vec![Takeover, Outage],
                    (_, Some([false, false, false])) => continue,
                    (Store | Disk, _) => vec![Takeover, Outage],
                    // A stall may have changed the roles, or hit a second member.
                    _ if self.is_machine_busy => vec![Takeover, Outage],
                    // An owner replaces a lost peer without affecting transactions.
                    (_, Some([false, true, false] | [false, false, true])) => vec![],
                    (_, Some([true, false, false])) => vec![Takeover],
                    _ => vec![Takeover, Outage],
                };
                effects.extend(error_effect);
                add_impact(Scope::Tenant(tenant.clone()), &effects);
                *group = None;
            }
        }
    }

    /// Limits the recovery from the recorded faults to the manual's time, unless the machine is busy.
    pub fn record_end_of_faults(&mut self, ended_at: Instant) {
        for impact in self.active_impacts.iter_mut() {
            if !self.is_machine_busy {
                impact.ended_at.get_or_insert(ended_at + MAX_RECOVERY_TIME);
            }
        }
    }

    /// Records that every server has answered every tenant, whose whole groups are `groups`.
    pub fn record_recovery(
        &mut self,
        groups: BTreeMap<String, Option<Group>>,
        recovered_at: Instant,
    ) {
        self.groups = groups;
        for mut impact in self.active_impacts.drain(..) {
            impact.ended_at = Some(recovered_at.min(impact.ended_at.unwrap_or(recovered_at)));
            self.ended_impacts.push(impact);
        }
    }

    /// Records that links between failover clients and servers were held or reset.
    pub fn record_link_fault(&mut self, started_at: Instant, ended_at: Instant) {
        self.ended_impacts.push(Impact {
            effects: vec![Effect::Takeover],
            scope: Scope::FailoverClients,
            started_at,
            ended_at: Some(ended_at),
        });
    }

    fn record_long_stall(&mut self, started_at: Instant, ended_at: Instant) {
        self.ended_impacts.push(Impact {
            effects: vec![Effect::Takeover, Effect::Outage],
            scope: Scope::All,
            started_at,
            ended_at: Some(ended_at + MAX_RECOVERY_TIME),
        });
    }

    /// Returns whether one of `effects` applied to `request` while it ran.
    pub fn has_effect(&self, effects: &[Effect], request: &FailedRequest) -> bool {
        (self.active_impacts.iter().chain(&self.ended_impacts)).any(|impact| {
            impact.covers_request(request)
                && (impact.effects.iter()).any(|effect| effects.contains(effect))
        })
    }
}

/// Records each long stall of the machine as a fault, until `report` is dropped.
pub fn spawn_stall_probe(report: &Arc<SharedReport>) {
    let report = Arc::downgrade(report);
    std::thread::spawn(move || {
        let mut started_at = Instant::now();
        while let Some(report) = report.upgrade() {
            std::thread::sleep(STALL_PROBE_INTERVAL);
            let ended_at = Instant::now();
            if ended_at - started_at >= MIN_LONG_STALL {
                let mut report = report.lock();
                report.timeline.record_long_stall(started_at, ended_at);
                report.add_count("fault/machine-stall", 1);
            }
            started_at = ended_at;
        }
    });
}
