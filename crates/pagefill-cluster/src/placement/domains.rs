//! Failure domains: racks, and the zones that contain them.
//!
//! `NodeIdentity::rack` is `ZONE/RACK` for a server with a zone. Neither name can contain a slash.

use std::collections::BTreeSet;

use pagefill_format::NodeIdentity;

/// The smallest failure domain that two servers may share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SharedDomain {
    None,
    /// Also if the zone of either is unknown.
    Zone,
    Rack,
}

/// Returns the value of `NodeIdentity::rack`.
pub fn format_location(zone: Option<&str>, rack: &str) -> String {
    zone.map_or_else(|| rack.to_owned(), |zone| format!("{zone}/{rack}"))
}

/// Returns the zone and the rack of `server`.
pub fn parse_location(server: &NodeIdentity) -> (Option<&str>, &str) {
    match server.rack.split_once('/') {
        Some((zone, rack)) => (Some(zone), rack),
        None => (None, &server.rack),
    }
}

/// A server without a zone may be in any, as while an operator adds `--zone` to one server after another.
pub fn find_shared_domain(left: &NodeIdentity, right: &NodeIdentity) -> SharedDomain {
    match (parse_location(left), parse_location(right)) {
        ((Some(left_zone), _), (Some(right_zone), _)) if left_zone != right_zone => {
            SharedDomain::None
        }
        ((_, left_rack), (_, right_rack)) if left_rack == right_rack => SharedDomain::Rack,
        _ => SharedDomain::Zone,
    }
}

pub fn is_same_rack(left: &NodeIdentity, right: &NodeIdentity) -> bool {
    find_shared_domain(left, right) == SharedDomain::Rack
}

pub fn count_zones<'a>(servers: impl IntoIterator<Item = &'a NodeIdentity>) -> usize {
    let zones = servers
        .into_iter()
        .filter_map(|server| parse_location(server).0);
    zones.collect::<BTreeSet<_>>().len()
}

/// How widely a group is spread. A greater value is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct GroupSpread {
    pub rack_count: usize,
    pub server_count: usize,
    /// Servers without a zone do not count.
    pub zone_count: usize,
}

impl GroupSpread {
    pub fn measure(members: &[&NodeIdentity]) -> Self {
        // A member counts if it shares a rack with no earlier one.
        let is_in_new_rack = |index: &usize| {
            !(members[..*index].iter()).any(|other| is_same_rack(other, members[*index]))
        };
        Self {
            rack_count: (0..members.len()).filter(is_in_new_rack).count(),
            server_count: members.len(),
            zone_count: count_zones(members.iter().copied()),
        }
    }

    pub fn has_three_racks(self) -> bool {
        self.rack_count == 3
    }

    /// Returns whether no group of `cluster_members` can be spread more widely.
    pub fn is_complete(self, cluster_members: &[NodeIdentity]) -> bool {
        self.has_three_racks()
            && (self.zone_count == 3 || self.zone_count >= count_zones(cluster_members))
    }
}
