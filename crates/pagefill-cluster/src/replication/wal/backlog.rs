//! Bounds the memory of the entries that the bucket lacks, on each member of a group.
//!
//! A peer cannot decline an entry, since that commit would stop its tenant's reads too. So its ping
//! replies carry its limit, and the owners refuse writes.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use pagefill_format::TenantName;

use super::{State, WriteAheadLog, count_entry_bytes};
use crate::{peers::failure_detector::FAILURE_TIMEOUT, replication::Replication};

/// A peer can exceed its budget by what it receives in this time.
const MAX_LIMIT_AGE: Duration = Duration::from_millis(20);

impl WriteAheadLog {
    pub(super) fn publish_size(&self, state: &State) {
        let mean_bytes = state.byte_count.checked_div(state.runs.len() as u64);
        self.total_bytes.store(state.byte_count, Relaxed);
        self.mean_bytes.store(mean_bytes.unwrap_or(0), Relaxed);
    }
}

impl Replication {
    /// While the entries of this server's groups exceed `--page-memory`, returns half of their mean size
    /// for a tenant. A tenant that holds as much must add none.
    pub fn get_backlog_limit(&self) -> Option<u64> {
        (self.wal.total_bytes.load(Relaxed) > self.process.options.page_memory.as_u64())
            .then(|| self.wal.mean_bytes.load(Relaxed) / 2)
    }

    /// Returns the lowest limit among the live peers of `tenant`, and has it refreshed.
    fn find_peer_backlog_limit(&self, tenant: &TenantName) -> Option<u64> {
        let group = self.find_known_group(tenant)?;
        let limits = group.iter_members().skip(1).filter_map(|peer| {
            self.peers.start_ping(peer, MAX_LIMIT_AGE);
            let is_live = self.peers.get_unresponsive_duration(peer) < FAILURE_TIMEOUT;
            self.peers.get_load(peer).filter(|_| is_live)?.backlog_limit
        });
        limits.min()
    }

    /// Returns whether `tenant`, which this server owns, has reached the limit of a member. While the
    /// store works, shipping bounds each tenant's entries, so the peers are not asked.
    pub(in crate::replication) fn is_backlog_over_budget(
        &self,
        tenant: &TenantName,
        is_store_down: bool,
    ) -> bool {
        let peer_limit = (is_store_down && self.wal.find_epoch(tenant).is_some())
            .then(|| self.find_peer_backlog_limit(tenant))
            .flatten();
        let limit = self.get_backlog_limit().into_iter().chain(peer_limit).min();
        limit.is_some_and(|limit| {
            let state = self.wal.state.lock();
            (state.runs.get(tenant)).is_some_and(|run| count_entry_bytes(&run.entries) >= limit)
        })
    }
}
