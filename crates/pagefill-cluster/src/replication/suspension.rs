//! Suspends the majority leases of members that a fence cannot reach.
//!
//! A suspension slows the reads of all groups of its member, so it is only for one that misses its
//! pings. One write serves all tenants of this server.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::future::join_all;
use pagefill_format::NodeIdentity;
use pagefill_protocol::{BUCKET_LEASE, Event, MemberId, TOKEN_DELAY};
use pagefill_store::Priority;
use parking_lot::Mutex;
use tokio::{sync::OnceCell, time::timeout};

use crate::{
    message::{Payload, route::Route},
    process::bucket_lease::format_token_key,
    replication::Replication,
};

/// An earlier server votes under its bucket lease alone.
const FIRST_VERSION_WITH_TOKEN: u32 = 4;

/// One write of a member's token. Times are since this server's start.
struct Suspension {
    sent_at: Duration,
    stored_at: OnceCell<Duration>,
}

/// The recent suspensions, keyed by incarnation.
#[derive(Default)]
pub(super) struct Suspensions(Mutex<HashMap<u64, Arc<Suspension>>>);

impl Suspensions {
    /// Returns the suspension of `member` that a fence can still use, or a new one.
    fn join_suspension(&self, member: u64, now: Duration) -> Arc<Suspension> {
        let mut suspensions = self.0.lock();
        suspensions.retain(|_, suspension| now < suspension.sent_at + TOKEN_DELAY / 2);
        let create_suspension = || {
            Arc::new(Suspension {
                sent_at: now,
                stored_at: OnceCell::new(),
            })
        };
        (suspensions.entry(member).or_insert_with(create_suspension)).clone()
    }
}

impl Replication {
    /// Performs `Action::Suspend`. After `None`, the fence waits for the bucket lease of `member`.
    pub(super) async fn suspend_member(&self, member: &NodeIdentity) -> Option<Event<Payload>> {
        if self.registry.find_versions(member)?.max < FIRST_VERSION_WITH_TOKEN {
            return None;
        }
        let wait = (self.peers).wait_for_failure(member, self.peers.get_takeover_timeout());
        timeout(BUCKET_LEASE, wait).await.ok()?;
        let get_time = || self.process.started_at.elapsed();
        let suspension = (self.suspensions).join_suspension(member.incarnation, get_time());
        let overwrite_token = async || {
            let key = format_token_key(member.incarnation);
            let put = (self.process.store).put(&key, Default::default(), Priority::Commit);
            put.await.map(|()| get_time())
        };
        let stored_at = (suspension.stored_at.get_or_try_init(overwrite_token).await).inspect_err(
            |error| tracing::warn!(member = member.id, %error, "cannot suspend a member's majority lease"),
        );
        Some(Event::Suspended {
            member: MemberId(member.incarnation),
            sent_at: suspension.sent_at,
            stored_at: *stored_at.ok()?,
        })
    }

    /// Returns the owner and the standby of `route`, if this server is its witness.
    pub fn find_witnessed_members(&self, route: Option<&Route>) -> Option<[NodeIdentity; 2]> {
        let group = route?.ownership.as_ref()?;
        let standby = (group.standby.as_ref())
            .filter(|_| group.witness.as_ref() == Some(&self.process.identity))?;
        Some([group.owner.clone(), standby.clone()])
    }

    /// Pings both `members`, and returns whether both have an outage.
    pub async fn have_both_failed(&self, members: &[NodeIdentity; 2]) -> bool {
        let peers = &self.peers;
        let probe = |member| peers.probe_for_outage(member, peers.get_takeover_timeout(), None);
        (join_all(members.iter().map(probe)).await.iter()).all(Option::is_none)
    }

    /// Suspends the other two `members` of a group if neither answers a ping, so that their leases
    /// run out while this server opens the tenant and seals the epoch.
    pub fn prepare_fence(self: &Arc<Self>, members: [NodeIdentity; 2]) {
        let replication = self.clone();
        self.process.spawn(async move {
            if replication.have_both_failed(&members).await {
                join_all((members.iter()).map(|member| replication.suspend_member(member))).await;
            }
        });
    }
}
