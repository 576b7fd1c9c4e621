//! Lets a read on the owner settle a write whose client has lost it, without waiting for a silent router.
//!
//! A client loses a write when its router dies or its lease ends. A read that begins after that
//! either shows the write or prevents it. The owner may learn of a router's death late, so:
//! - A write commits only if its router was alive after its registration.
//! - A read lets an earlier write go on if its router was alive after the read began.
//! - Otherwise the read *revokes* the write, which then commits only if its router was alive after that.
//! - A pipeline that has begun to commit cannot be revoked, and the read waits for its end.

use std::collections::BTreeMap;

/// Orders the events of one table. A write is identified by the ticket of its registration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Suspicion {
    None,
    /// The write was revoked, and its router has not answered since. Reads do not wait for it.
    Revoked,
    /// The router has answered after a revocation. Reads wait for it until the lease ends, or a slow
    /// router's write could never commit.
    Refuted,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Write {
    /// The write may commit once its router is known to have been alive after this.
    required: Ticket,
    /// The router was alive after this.
    confirmed: Ticket,
    suspicion: Suspicion,
    has_committed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Settlement {
    /// The read need not wait for the write any more.
    Settled,
    /// The same, and the caller must begin to confirm the router, so that a live one's write goes on.
    Revoked,
    Pending,
}

/// An owner's running requests that may commit, or delete or restore the tenant.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct WriteTable {
    last_ticket: Ticket,
    writes: BTreeMap<Ticket, Write>,
}

impl WriteTable {
    /// A caller takes one when a read begins, and before it asks a router for a sign of life.
    pub fn create_ticket(&mut self) -> Ticket {
        self.last_ticket.0 += 1;
        self.last_ticket
    }

    /// The caller has made the owner's peers stop confirming reads.
    pub fn register_write(&mut self, is_forwarded: bool) -> Ticket {
        let id = self.create_ticket();
        let write = Write {
            required: id,
            confirmed: Ticket(if is_forwarded { 0 } else { u64::MAX }),
            suspicion: Suspicion::None,
            has_committed: false,
        };
        self.writes.insert(id, write);
        id
    }

    /// The write commits nothing more, and its commits are submitted.
    pub fn end_write(&mut self, id: Ticket) {
        self.writes.remove(&id);
    }

    /// Notes that the router of the write `id` was alive after `ticket`.
    pub fn confirm_router(&mut self, id: Ticket, ticket: Ticket) {
        if let Some(write) = self.writes.get_mut(&id) {
            write.confirmed = write.confirmed.max(ticket);
            if write.suspicion == Suspicion::Revoked {
                write.suspicion = Suspicion::Refuted;
            }
        }
    }

    /// Returns whether the write may commit now, if its lease is valid.
    pub fn is_confirmed(&self, id: Ticket) -> bool {
        (self.writes.get(&id)).is_some_and(|write| write.confirmed >= write.required)
    }

    /// Returns whether the write may make its first commit. It then runs to its end.
    pub fn begin_commit(&mut self, id: Ticket, is_lease_valid: bool) -> bool {
        let is_allowed = is_lease_valid && self.is_confirmed(id);
        if let Some(write) = self.writes.get_mut(&id) {
            write.has_committed |= is_allowed;
        }
        is_allowed
    }

    /// Returns the writes that a read which began at `ticket` may have to wait for.
    pub fn iter_unsettled_writes(&self, ticket: Ticket) -> impl Iterator<Item = Ticket> {
        let writes = self.writes.range(..ticket);
        (writes.filter(move |(_, write)| write.has_committed || write.confirmed < ticket))
            .map(|(id, _)| *id)
    }

    /// Returns whether `iter_unsettled_writes` still has the write `id`.
    pub fn is_unsettled(&self, id: Ticket, ticket: Ticket) -> bool {
        (self.writes.get(&id)).is_some_and(|write| write.has_committed || write.confirmed < ticket)
    }

    /// Settles the write `id` for a read that began at `ticket`, if that is possible now.
    /// `is_router_silent` affects only who waits.
    pub fn settle_write(
        &mut self,
        id: Ticket,
        ticket: Ticket,
        is_lease_valid: bool,
        is_router_silent: bool,
    ) -> Settlement {
        let Some(write) = self.writes.get_mut(&id) else {
            return Settlement::Settled;
        };
        if write.has_committed {
            return match write.confirmed >= ticket && is_lease_valid {
                true => Settlement::Settled,
                false => Settlement::Pending,
            };
        }
        if write.confirmed.max(write.required) >= ticket {
            return Settlement::Settled;
        }
        let settlement = match write.suspicion {
            Suspicion::Revoked => Settlement::Settled,
            Suspicion::None if is_router_silent => Settlement::Revoked,
            _ if !is_lease_valid => Settlement::Revoked,
            _ => return Settlement::Pending,
        };
        (write.required, write.suspicion) = (ticket, Suspicion::Revoked);
        settlement
    }
}
