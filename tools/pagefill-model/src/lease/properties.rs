//! Safety and reachability properties of the lease model.

use stateright::Property;

use super::{LeaseModel, Mutation, Node, Ownership, State};

/// No owner can answer a read from its lease while the log holds a commit of a later epoch.
pub const NO_STALE_READ: &str = "no stale read";

impl LeaseModel {
    fn has_lease(&self, node: &Node, ownership: &Ownership) -> bool {
        let has_long_lease = node
            .listing
            .is_some_and(|listing| !listing.revoked_epochs.contains(ownership.epoch));
        let has_short_lease = !ownership.is_standby_suspended
            && ownership
                .standby
                .is_none_or(|standby| ownership.grantors.contains(standby.node));
        match self.mutation {
            Some(Mutation::ReadWithoutLease) => true,
            Some(Mutation::SkipLongLease) => has_short_lease,
            Some(Mutation::SkipShortLease) => has_long_lease,
            _ => has_long_lease && has_short_lease,
        }
    }

    fn iter_lease_holders<'a>(&self, state: &'a State) -> impl Iterator<Item = &'a Ownership> {
        let owners = state.iter_owners();
        owners.filter_map(|(node, ownership)| self.has_lease(node, ownership).then_some(ownership))
    }
}

impl State {
    fn has_commit_after(&self, epoch: u8) -> bool {
        self.epochs[usize::from(epoch) + 1..]
            .iter()
            .any(|record| record.has_commit)
    }
}

pub(super) fn list_properties() -> Vec<Property<LeaseModel>> {
    vec![
        Property::always(NO_STALE_READ, |model: &LeaseModel, state: &State| {
            let mut holders = model.iter_lease_holders(state);
            holders.all(|holder| !state.has_commit_after(holder.epoch))
        }),
        Property::sometimes(
            "two owners hold leases",
            |model: &LeaseModel, state: &State| model.iter_lease_holders(state).count() > 1,
        ),
        Property::sometimes(
            "an owner is unaware of a later commit",
            |_, state: &State| {
                state
                    .iter_owners()
                    .any(|(_, owner)| state.has_commit_after(owner.epoch))
            },
        ),
        Property::sometimes(
            "a standby commits within the long lease",
            |_, state: &State| {
                state.iter_owners().any(|(node, owner)| {
                    node.listing
                        .is_some_and(|listing| listing.revoked_epochs.is_empty())
                        && state.has_commit_after(owner.epoch)
                })
            },
        ),
        Property::sometimes(
            "an owner commits after settling two epochs",
            |_, state: &State| {
                state
                    .epochs
                    .iter()
                    .any(|record| record.has_commit && record.unsettled.iter().count() > 1)
            },
        ),
        Property::sometimes(
            "a lease uses a changed standby",
            |model: &LeaseModel, state: &State| {
                model.iter_lease_holders(state).any(|holder| {
                    holder.epoch == 0 && holder.standby.is_some_and(|standby| standby.node != 1)
                })
            },
        ),
        Property::sometimes("a restarted node commits", |_, state: &State| {
            state.epochs.iter().any(|record| {
                record.has_commit && record.owner.is_some_and(|owner| owner.generation > 0)
            })
        }),
    ]
}
