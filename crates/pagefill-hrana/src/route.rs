//! The headers by which a client learns which servers to call for a tenant.

use std::fmt;

/// In a request, the [`RouteTag`] of the client's copy or [`NO_ROUTE`]. In a response, a [`Route`]
/// that differs from that copy.
pub const ROUTE_HEADER: &str = "x-pagefill-route";
pub const NO_ROUTE: &str = "none";
/// In the response to `GET /ping`, the server's [`RouteTag::cluster_id`] in hexadecimal.
pub const CLUSTER_HEADER: &str = "x-pagefill-cluster";
/// In the response to `GET /ping?peer=ID`, `true` if that member has answered the server's own ping.
pub const PEER_ALIVE_HEADER: &str = "x-pagefill-peer-alive";
/// In a pipeline request, the hexadecimal [`RouteMember::id`] of a member that has left the client's ping unanswered.
pub const SUSPECT_HEADER: &str = "x-pagefill-suspect";
/// Beside [`SUSPECT_HEADER`], says that the suspect has a copy of the request.
pub const HEDGE_HEADER: &str = "x-pagefill-hedge";
/// The code of status 409, with which a server refuses such a hedge if the suspect answers its own ping.
pub const SUSPECT_ALIVE_CODE: &str = "SUSPECT_ALIVE";

/// Identifies a route. Its text is the three fields in hexadecimal, separated by periods.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RouteTag {
    pub cluster_id: u64,
    pub epoch: u64,
    /// A successor serves a tenant before the epoch changes.
    pub group_hash: u64,
}

impl RouteTag {
    pub fn parse(text: &str) -> Option<Self> {
        let mut fields = text.split('.');
        let mut parse_field = || u64::from_str_radix(fields.next()?, 16).ok();
        Some(Self {
            cluster_id: parse_field()?,
            epoch: parse_field()?,
            group_hash: parse_field()?,
        })
    }
}

impl fmt::Display for RouteTag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (cluster_id, epoch, group_hash) = (self.cluster_id, self.epoch, self.group_hash);
        write!(formatter, "{cluster_id:x}.{epoch:x}.{group_hash:x}")
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RouteMember {
    /// Identifies the server's process.
    pub id: u64,
    /// The tenant's base URL on that server.
    pub url: String,
}

/// Its text is the tag, and then ` ID=URL` for each member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    pub tag: RouteTag,
    /// The owner, the standby and the witness, without those that advertise no URL.
    pub members: Vec<RouteMember>,
}

impl Route {
    /// Skips words that are not members, which a later release may add.
    pub fn parse(text: &str) -> Option<Self> {
        let mut words = text.split(' ');
        let parse_member = |word: &str| {
            let (id, url) = word.split_once('=')?;
            let (id, url) = (u64::from_str_radix(id, 16).ok()?, url.to_owned());
            Some(RouteMember { id, url })
        };
        Some(Self {
            tag: RouteTag::parse(words.next()?)?,
            members: words.filter_map(parse_member).collect(),
        })
    }
}

impl fmt::Display for Route {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.tag.fmt(formatter)?;
        (self.members.iter())
            .try_for_each(|member| write!(formatter, " {:x}={}", member.id, member.url))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn route_round_trips_and_ignores_unknown_words() {
        let text = "ab.3.ffffffffffffffff 1f=http://a:1/t/acme/ 2=https://[::1]:2/t/acme/";
        let route = Route::parse(&format!("{text} later-flag")).unwrap();
        assert_eq!((route.tag.epoch, route.members[0].id), (3, 31));
        assert_eq!(route.to_string(), text);
        assert_eq!(Route::parse(NO_ROUTE), None);
    }
}
