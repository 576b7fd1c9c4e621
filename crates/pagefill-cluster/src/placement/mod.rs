//! Placement decisions, as functions without I/O.
//!
//! No server plans for the fleet. Each picks the groups of its own tenants among its partners, and
//! asks for tenants when it has spare disk space or less than its share.

pub mod domains;
pub mod slowness;

use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

use pagefill_format::{NodeIdentity, Ownership, TenantName};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128};

use crate::placement::domains::{
    GroupSpread, SharedDomain, count_zones, find_shared_domain, is_same_rack, parse_location,
};

/// How many members hold each tenant's route.
pub const CHOICE_COUNT: usize = 3;
/// A cell has from this many to twice this many servers, on average.
const MIN_CELL_SIZE: usize = 8;
/// A server stalls if the mean delay of its timers exceeds twice the partners' median by this.
const STALL_DELAY_MARGIN: Duration = Duration::from_millis(2);
/// A server above the mean cost by this factor gives tenants to any server below the mean.
const OVERLOAD_RATIO: f64 = 1.2;
/// A server below the mean cost by this factor takes tenants from any server above the mean.
const UNDERLOAD_RATIO: f64 = 0.8;
/// What a tenant costs regardless of its size, and what one request a second costs, in bytes.
const TENANT_COST: u64 = 256 << 20;
const REQUEST_RATE_COST: u64 = 32 << 20;

/// What a server, or one tenant, carries. A planned move counts as finished.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    pub is_draining: bool,
    pub has_store_access: bool,
    /// It has lacked the store for seconds, while other servers had it.
    pub is_store_unreachable: bool,
    pub owned_count: u64,
    pub owned_bytes: u64,
    pub requests_per_second: u64,
    pub standby_count: u64,
    /// The full size of the tenants for which the server is the standby.
    pub standby_bytes: u64,
    /// What the fills of the owned tenants have yet to write, unless they are paused.
    pub missing_bytes: u64,
    /// The disk space that fills may use, including that of files which are about to be trimmed.
    pub available_bytes: u64,
    /// A tagged field of a ping reply. Without one, the server counts as never stalling.
    #[serde(skip)]
    pub stalls: StallReport,
    /// A tagged field of a ping reply: how many tenants the server would inherit from the rack of the
    /// ping's sender.
    #[serde(skip)]
    pub rack_standby_count: Option<u32>,
    /// A tagged field of a ping reply: the result of `Replication::get_backlog_limit`.
    #[serde(skip)]
    pub backlog_limit: Option<u64>,
}

/// How late a server's timers were in the last minute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StallReport {
    /// The longest delay that was reached in two different periods of about 5 s.
    pub recurring_stall: Duration,
    pub mean_delay: Duration,
}

impl Load {
    pub fn get_owned_cost(&self) -> u64 {
        (self.owned_bytes)
            .saturating_add(self.owned_count.saturating_mul(TENANT_COST))
            .saturating_add(self.requests_per_second.saturating_mul(REQUEST_RATE_COST))
    }

    /// Returns the disk space that is left once the fills are complete.
    pub fn get_spare_bytes(&self) -> u64 {
        self.available_bytes.saturating_sub(self.missing_bytes)
    }

    pub fn lacks_disk_space(&self) -> bool {
        self.missing_bytes > self.available_bytes
    }

    pub fn accepts_tenants(&self) -> bool {
        self.has_store_access && !self.is_draining
    }

    pub fn add_tenant(&mut self, tenant: Load) {
        self.owned_count += tenant.owned_count;
        self.owned_bytes += tenant.owned_bytes;
        self.requests_per_second += tenant.requests_per_second;
        self.missing_bytes += tenant.missing_bytes;
    }
}

/// Orders `members` for `tenant` by rendezvous hashing, with the second in another zone than the
/// first, or else in another rack.
/// The first owns a tenant that has no owner, and the first `CHOICE_COUNT` know its route.
pub fn rank_members<'a>(members: &'a [NodeIdentity], tenant: &TenantName) -> Vec<&'a NodeIdentity> {
    let mut ranked: Vec<_> = members.iter().collect();
    ranked.sort_by_cached_key(|member| compute_rank(member, tenant));
    let second =
        (1..ranked.len()).min_by_key(|index| find_shared_domain(ranked[0], ranked[*index]));
    if let Some(index) = second {
        ranked[1..=index].rotate_right(1);
    }
    ranked
}

fn compute_rank(member: &NodeIdentity, tenant: &TenantName) -> u64 {
    xxh3_64_with_seed(member.id.as_bytes(), xxh3_64(tenant.as_str().as_bytes()))
}

/// Returns whether two servers share a cell. Groups are chosen within cells.
///
/// The fleet is divided into cells eight times, each by 16 bits of the hash of the node id. So a
/// server has about 60 to 110 partners in a fleet of any size, and a change of membership leaves
/// the other servers' partners as they are, unless the fleet's size crosses a power of two.
pub fn are_partners(left: &NodeIdentity, right: &NodeIdentity, member_count: usize) -> bool {
    have_common_cell(compute_cells(left), compute_cells(right), member_count)
}

fn compute_cells(member: &NodeIdentity) -> u128 {
    xxh3_128(member.id.as_bytes())
}

fn have_common_cell(left: u128, right: u128, member_count: usize) -> bool {
    let cell_bit_count = (member_count / MIN_CELL_SIZE).max(1).ilog2().min(16);
    (0..8).any(|division| ((left ^ right) >> (16 * division)).trailing_zeros() >= cell_bit_count)
}

/// Like `compute_rank`, but `member` comes first with a probability that is inverse to `divisor`.
fn compute_weighted_rank(member: &NodeIdentity, tenant: &TenantName, divisor: usize) -> u64 {
    let fraction = compute_rank(member, tenant) as f64 / u64::MAX as f64;
    // The bits of a positive number have its order.
    (-(-fraction).ln_1p() * divisor as f64).to_bits()
}

/// A member, and what its last ping showed.
#[derive(Clone, Copy, Debug)]
pub struct Candidate<'a> {
    pub identity: &'a NodeIdentity,
    pub liveness: Liveness,
    /// `None` until it has answered a ping.
    pub load: Option<Load>,
}

/// The members of a tenant's group other than its owner.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupPeers {
    pub standby: Option<NodeIdentity>,
    pub witness: Option<NodeIdentity>,
}

impl GroupPeers {
    pub fn iter(&self) -> impl Iterator<Item = &NodeIdentity> {
        self.standby.iter().chain(&self.witness)
    }

    pub fn measure_spread(&self, owner: &NodeIdentity) -> GroupSpread {
        GroupSpread::measure(&Vec::from_iter(self.iter().chain([owner])))
    }
}

/// Returns the value that `percent` of `values` do not exceed, or the default if there are none.
fn find_percentile<T: Ord + Copy + Default>(mut values: Vec<T>, percent: usize) -> T {
    match (values.len() * percent).div_ceil(100).checked_sub(1) {
        Some(index) => *values.select_nth_unstable(index).1,
        None => T::default(),
    }
}

/// What an owner's partners show to be usual. The limits are relative, so most servers are within them.
struct PartnerLimits {
    max_mean_delay: Duration,
    /// Servers up to this count are equally good standbys. If the lowest count won, all owners would
    /// choose the same few on their stale loads, such as those that have just returned.
    max_rack_standby_count: u32,
}

impl PartnerLimits {
    fn compute(owner: &NodeIdentity, candidates: &[Candidate]) -> Self {
        let partners = Vec::from_iter(candidates.iter().filter_map(|candidate| {
            let load = candidate.load?;
            (candidate.liveness != Liveness::Dead
                && are_partners(candidate.identity, owner, candidates.len()))
            .then(|| (find_shared_domain(candidate.identity, owner), load))
        }));
        let delays = partners.iter().map(|(_, load)| load.stalls.mean_delay);
        // Partners in the owner's zone are the standby of none of its rack's tenants.
        let best_domain = partners.iter().map(|(domain, _)| *domain).min();
        let counts = (partners.iter())
            .filter(|(domain, _)| Some(*domain) == best_domain)
            .filter_map(|(_, load)| load.rack_standby_count);
        let median_delay = find_percentile(delays.collect(), 50);
        Self {
            max_mean_delay: median_delay
                .saturating_mul(2)
                .saturating_add(STALL_DELAY_MARGIN),
            max_rack_standby_count: find_percentile(counts.collect(), 66),
        }
    }
}

/// Fills the roles that are empty in `kept`, or whose server is dead, draining or no member.
/// A role stays empty only if no other server is eligible. The kept witness may become the standby.
///
/// The preferences, strongest first: not suspected, nor its zone; in a rack of its own; in a zone of its own;
/// for the standby, with disk space to inherit the tenant; a partner of the owner; not stalling; a partner of the
/// other member; for the standby, inheriting no more from the owner's rack than is usual.
pub fn choose_group(
    owner: &NodeIdentity,
    tenant: &TenantName,
    tenant_bytes: u64,
    kept: &GroupPeers,
    candidates: &[Candidate],
) -> GroupPeers {
    let iter_usable = || {
        candidates.iter().filter(|candidate| {
            candidate.identity.id != owner.id
                && candidate.liveness != Liveness::Dead
                && candidate.load.is_none_or(|load| !load.is_draining)
        })
    };
    let keep = |member: &Option<NodeIdentity>| {
        let mut usable = iter_usable().map(|candidate| candidate.identity);
        usable.find(|identity| Some(*identity) == member.as_ref())
    };
    let identities = candidates.iter().map(|candidate| candidate.identity);
    let domain_count = match count_zones(identities.clone()) {
        0 | 1 => BTreeSet::from_iter(identities.map(|identity| &identity.rack)).len(),
        zone_count => zone_count,
    };
    // One domain's loss passes a server this fraction of the tenants for which it is the standby.
    let other_domain_count = domain_count.saturating_sub(1).max(1) as u64;
    let grade_disk_space = |load: Load| match load.get_spare_bytes().checked_sub(tenant_bytes) {
        Some(spare_bytes) if spare_bytes >= load.standby_bytes / other_domain_count => 0,
        Some(_) => 1,
        None => 3,
    };
    // A server pings only its partners, so they stand for the rest of their zone.
    let (mut live_zones, mut partner_zones) = (BTreeSet::new(), BTreeSet::new());
    for candidate in candidates {
        if let (Some(zone), _) = parse_location(candidate.identity)
            && are_partners(candidate.identity, owner, candidates.len())
        {
            partner_zones.insert(zone);
            live_zones.extend((candidate.liveness == Liveness::Alive).then_some(zone));
        }
    }
    let is_zone_lost = |zone: &str| partner_zones.contains(zone) && !live_zones.contains(zone);
    // A standby with many partners in the owner's rack takes less from each, or it would inherit the most.
    let rack_members = candidates
        .iter()
        .filter(|candidate| is_same_rack(candidate.identity, owner));
    let rack_cells = Vec::from_iter(rack_members.map(|member| compute_cells(member.identity)));
    let count_rack_partners = |member: &NodeIdentity| {
        let cells = compute_cells(member);
        let is_partner = |other: &&u128| have_common_cell(cells, **other, candidates.len());
        rack_cells.iter().filter(is_partner).count().max(1)
    };
    let limits = PartnerLimits::compute(owner, candidates);
    let grade_candidate =
        |candidate: &Candidate, other: Option<&NodeIdentity>, is_standby: bool| {
            let identity = candidate.identity;
            let shared_domains =
                [Some(owner), other].map(|member| Some(find_shared_domain(identity, member?)));
            (
                parse_location(identity).0.is_some_and(is_zone_lost),
                candidate.liveness,
                shared_domains.map(|domain| domain == Some(SharedDomain::Rack)),
                shared_domains,
                is_standby.then(|| candidate.load.map_or(2, grade_disk_space)),
                !are_partners(identity, owner, candidates.len()),
                (candidate.load).is_some_and(|load| load.stalls.mean_delay > limits.max_mean_delay),
                other.is_some_and(|other| !are_partners(identity, other, candidates.len())),
            )
        };
    let iter_eligible = || {
        iter_usable().filter(|candidate| candidate.load.is_none_or(|load| load.has_store_access))
    };
    let list_best = |other: Option<&NodeIdentity>, is_standby: bool| {
        let mut graded: Vec<_> = iter_eligible()
            .filter(|candidate| other.is_none_or(|other| other.id != candidate.identity.id))
            .map(|candidate| (grade_candidate(candidate, other, is_standby), candidate))
            .collect();
        let best_grade = graded.iter().map(|(grade, _)| *grade).min();
        graded.retain(|(grade, _)| Some(*grade) == best_grade);
        graded.sort_by_cached_key(|(_, candidate)| {
            let divisor = if is_standby {
                count_rack_partners(candidate.identity)
            } else {
                1
            };
            compute_weighted_rank(candidate.identity, tenant, divisor)
        });
        graded.into_iter().map(|(_, candidate)| candidate)
    };
    let kept_witness = keep(&kept.witness).filter(|_| kept.witness != kept.standby);
    let standby = keep(&kept.standby).or_else(|| {
        // Any other choice is in the zone of the failed member, which would load all new standbys.
        let witness = iter_eligible().find(|candidate| {
            Some(candidate.identity) == kept_witness && limits.max_rack_standby_count > 0
        });
        let grade_standby = |choice: &&Candidate| {
            let count = choice.load.and_then(|load| load.rack_standby_count);
            let count = count.unwrap_or(0).max(limits.max_rack_standby_count);
            (grade_candidate(choice, None, true), count)
        };
        let choices = witness.into_iter().chain(list_best(kept_witness, true));
        choices
            .min_by_key(grade_standby)
            .map(|choice| choice.identity)
    });
    let witness = (kept_witness.filter(|_| kept_witness != standby))
        .or_else(|| Some(list_best(standby, false).next()?.identity));
    // A group of two has a standby, since a witness cannot answer reads.
    GroupPeers {
        standby: standby.or(witness).cloned(),
        witness: standby.and(witness).cloned(),
    }
}

/// Returns the mean cost of the servers of `loads` that accept tenants.
pub fn compute_mean_cost(loads: impl IntoIterator<Item = Load>) -> u64 {
    let loads = loads.into_iter().filter(Load::accepts_tenants);
    let costs: Vec<_> = loads.map(|load| load.get_owned_cost()).collect();
    costs.iter().sum::<u64>() / costs.len().max(1) as u64
}

/// Returns whether `source` should give `target` a tenant. With no `mean_cost`, only lack of disk space counts.
pub fn is_move_due(source: Load, target: Load, mean_cost: Option<u64>) -> bool {
    let is_imbalanced = |mean_cost: u64| {
        let [source_ratio, target_ratio] =
            [source, target].map(|load| load.get_owned_cost() as f64 / mean_cost as f64);
        (source_ratio > OVERLOAD_RATIO && target_ratio < 1.0)
            || (source_ratio > 1.0 && target_ratio < UNDERLOAD_RATIO)
    };
    target.accepts_tenants()
        && target.get_spare_bytes() > 0
        && (source.lacks_disk_space() || mean_cost.is_some_and(is_imbalanced))
}

/// Returns the index among `tenants` of the one that `source` gives to `target`.
///
/// The tenant fits on the target's disk. A move for balance also narrows the gap between the two
/// servers, so tenants do not move back and forth.
pub fn choose_move(
    source: Load,
    tenants: &[Load],
    target: Load,
    mean_cost: Option<u64>,
) -> Option<usize> {
    if !is_move_due(source, target, mean_cost) {
        return None;
    }
    let tenants = tenants.iter().enumerate();
    let fitting = tenants.filter(|(_, tenant)| tenant.owned_bytes <= target.get_spare_bytes());
    let chosen = if source.lacks_disk_space() {
        // A complete tenant moves only to free space for incomplete ones that fit nowhere else.
        fitting.max_by_key(|(_, tenant)| (tenant.missing_bytes, tenant.owned_bytes))
    } else {
        let gap = (source.get_owned_cost()).saturating_sub(target.get_owned_cost());
        // The target keeps a fifth of its space for growth and for tenants that it inherits.
        let leaves_space = |tenant: &Load| {
            target.get_spare_bytes() - tenant.owned_bytes
                >= target.owned_bytes.saturating_add(tenant.owned_bytes) / 4
        };
        // A nearly empty target gets typical tenants, or it would reach its share with a few of the
        // largest. Otherwise the largest closes the gap in the fewest moves.
        let is_underloaded = mean_cost
            .is_some_and(|mean| (target.get_owned_cost() as f64) < UNDERLOAD_RATIO * mean as f64);
        let ideal_cost = match is_underloaded {
            true => source.get_owned_cost() / source.owned_count.max(1),
            false => gap / 2,
        };
        let get_deviation = |tenant: &Load| tenant.get_owned_cost().abs_diff(ideal_cost);
        fitting
            .filter(|(_, tenant)| tenant.get_owned_cost() <= gap / 2 && leaves_space(tenant))
            .max_by_key(|(_, tenant)| (tenant.missing_bytes, Reverse(get_deviation(tenant))))
    };
    chosen.map(|(index, _)| index)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Liveness {
    /// No ping of the peer is overdue.
    Alive,
    Suspect,
    /// The last ping failed, or has been unanswered for 400 ms. A later reply revives the peer.
    Dead,
}

impl From<&Ownership> for GroupPeers {
    fn from(ownership: &Ownership) -> Self {
        Self {
            standby: ownership.standby.clone(),
            witness: ownership.witness.clone(),
        }
    }
}
