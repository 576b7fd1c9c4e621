//! Placement decisions, as functions without I/O.
//!
//! No server plans for the fleet. Each ranks the members for a tenant in the same way, picks
//! standbys by load among the first few, and sheds its own excess.

use pagefill_format::{NodeIdentity, TenantName};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// How many members are compared for a standby, and how many hold each tenant's route.
pub const CHOICE_COUNT: usize = 3;
/// A server sheds tenants while its cost exceeds the mean by this factor.
const OVERLOAD_RATIO: f64 = 1.2;
/// What a tenant costs regardless of its size, and what one request a second costs, in bytes.
const TENANT_COST: u64 = 256 << 20;
const REQUEST_RATE_COST: u64 = 32 << 20;

/// What a server, or one tenant, carries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    pub is_draining: bool,
    pub owned_count: u64,
    pub owned_bytes: u64,
    pub requests_per_second: u64,
    pub standby_count: u64,
    /// The full size of the tenants for which the server is the standby.
    pub standby_bytes: u64,
}

impl Load {
    pub fn get_owned_cost(&self) -> u64 {
        self.owned_bytes
            + self.owned_count * TENANT_COST
            + self.requests_per_second * REQUEST_RATE_COST
    }
}

/// Orders `members` for `tenant` by rendezvous hashing, with the second in another rack than the first.
/// The first owns a tenant that has no owner, and the first `CHOICE_COUNT` know its route.
pub fn rank_members<'a>(members: &'a [NodeIdentity], tenant: &TenantName) -> Vec<&'a NodeIdentity> {
    let seed = xxh3_64(tenant.as_str().as_bytes());
    let mut ranked: Vec<_> = members.iter().collect();
    ranked.sort_by_cached_key(|member| xxh3_64_with_seed(member.id.as_bytes(), seed));
    if let Some(index) = ranked
        .iter()
        .position(|member| member.rack != ranked[0].rack)
    {
        ranked[1..=index].rotate_right(1);
    }
    ranked
}

/// Returns the members that could be the standby of `owner`, those in other racks first.
pub fn list_standby_candidates<'a>(
    members: &'a [NodeIdentity],
    tenant: &TenantName,
    owner: &NodeIdentity,
) -> [Vec<&'a NodeIdentity>; 2] {
    let candidates = rank_members(members, tenant)
        .into_iter()
        .filter(|member| member.id != owner.id);
    let (other_racks, same_rack) = candidates.partition(|member| member.rack != owner.rack);
    [other_racks, same_rack]
}

/// Returns the candidate that would carry least if it inherited all the tenants that it stands by for.
pub fn choose_standby<T>(candidates: impl IntoIterator<Item = (T, Load)>) -> Option<T> {
    let get_cost =
        |load: &Load| load.get_owned_cost() + load.standby_bytes + load.standby_count * TENANT_COST;
    let candidates = candidates.into_iter().filter(|(_, load)| !load.is_draining);
    candidates
        .min_by_key(|(_, load)| get_cost(load))
        .map(|(candidate, _)| candidate)
}

/// Returns the indexes of a tenant and of the sampled peer to move it to, if this server is overloaded.
/// The move always narrows the gap between the two, so tenants do not move back and forth.
pub fn choose_move(own: Load, tenants: &[Load], peers: &[Load]) -> Option<(usize, usize)> {
    let peers = || {
        peers
            .iter()
            .enumerate()
            .filter(|(_, load)| !load.is_draining)
    };
    let mean_cost = (own.get_owned_cost()
        + peers().map(|(_, load)| load.get_owned_cost()).sum::<u64>())
        / (peers().count() as u64 + 1);
    if own.get_owned_cost() as f64 <= mean_cost as f64 * OVERLOAD_RATIO {
        return None;
    }
    let (peer_index, peer) = peers().min_by_key(|(_, load)| load.get_owned_cost())?;
    let max_cost = own.get_owned_cost().saturating_sub(peer.get_owned_cost()) / 2;
    let movable = tenants
        .iter()
        .enumerate()
        .filter(|(_, load)| load.get_owned_cost() <= max_cost);
    movable
        .max_by_key(|(_, load)| load.get_owned_cost())
        .map(|(tenant_index, _)| (tenant_index, peer_index))
}
