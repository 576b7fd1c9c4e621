//! The promises, as conditions on what any server may reveal.
//!
//! A write counts as revealed from the first moment at which some client could learn of it: when it
//! enters the bucket's log, or when a machine reports it durable. Executions are then linearizable
//! if revealed states form one chain, and a confirmed read sees all that was revealed at its start.

use pagefill_protocol::MemberId;

use crate::{World, bucket::WriteId, disk::RecoveredLog};

#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Violation {
    #[error("stale read: {member:?} confirmed {volume:?} after {revealed:?} was revealed")]
    StaleRead {
        member: MemberId,
        volume: Vec<WriteId>,
        revealed: Vec<WriteId>,
    },
    #[error("lost write: {database:?} is revealed after {revealed:?}")]
    Divergence {
        database: Vec<WriteId>,
        revealed: Vec<WriteId>,
    },
    #[error("lost write: {write_id} is revealed, and is neither in the bucket nor on three disks")]
    NotDurable { write_id: WriteId },
    #[error("repeated write: the log has entry {write_id} twice")]
    RepeatedEntry { write_id: WriteId },
    #[error("broken chain: write {write_id} was not executed on {database:?}")]
    BrokenChain {
        database: Vec<WriteId>,
        write_id: WriteId,
    },
    #[error("broken chain: {member:?} moves volume {volume:?} to log {log:?} with no discard")]
    VolumeMismatch {
        member: MemberId,
        volume: Vec<WriteId>,
        log: Vec<WriteId>,
    },
    #[error("broken contract: {0}")]
    Contract(String),
    #[error("no progress: {0}")]
    NoProgress(String),
}

/// Extends `revealed` to `database`, which must be a later or earlier state of the same chain.
pub fn reveal_state(revealed: &mut Vec<WriteId>, database: &[WriteId]) -> Result<(), Violation> {
    if database.starts_with(revealed) {
        revealed.extend_from_slice(&database[revealed.len()..]);
    }
    match revealed.starts_with(database) {
        true => Ok(()),
        false => Err(Violation::Divergence {
            database: database.to_vec(),
            revealed: revealed.clone(),
        }),
    }
}

impl World {
    /// Returns whether `member` has synced `write_id`, or had before its disk was wiped or replaced.
    /// The disk of a drained server does not count.
    fn has_synced(&self, member: MemberId, write_id: WriteId) -> bool {
        match (self.find_server(member), self.recovered_logs.get(&member)) {
            (Some(server), _) => !server.is_drained && server.log.has_synced(write_id),
            (None, Some(RecoveredLog::Intact(log))) => log.has_synced(write_id),
            (None, _) => true,
        }
    }

    /// Checks that every revealed write is durable at the level of the log's current epoch.
    pub(crate) fn check_durability(&mut self) -> Result<(), Violation> {
        let log = self.bucket.get_log();
        (self.revealed_pageless_ids).retain(|write_id| !log.pageless_ids.contains(write_id));
        if let Some(epoch) = self.forfeited_epoch
            && log.head.position.epoch > epoch
        {
            self.forfeited_epoch = None;
            if !log.database.starts_with(&self.revealed) || !self.revealed_pageless_ids.is_empty() {
                self.has_forfeited_writes = true;
                return Ok(());
            }
        }
        reveal_state(&mut self.revealed, &log.database)?;
        let group = log.head.group.filter(|group| group.is_replicated);
        let is_durable = |write_id: &&WriteId| {
            group.is_some_and(|group| {
                (group.iter_members()).all(|member| self.has_synced(member, **write_id))
            })
        };
        let mut unstored =
            (self.revealed[log.database.len()..].iter()).chain(&self.revealed_pageless_ids);
        match unstored.find(|write_id| !is_durable(write_id)) {
            Some(&write_id) => Err(Violation::NotDurable { write_id }),
            None => Ok(()),
        }
    }
}
