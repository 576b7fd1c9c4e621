//! A file with the last position that this server has seen in each tenant's log.
//!
//! A store that loses the last records of a log leaves a log that looks whole. After a restart, this
//! file is the proof that they existed. An append is not synced, so it survives the crash of a
//! process, and a power loss only once the kernel has written it back.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures::future::{join, join_all};
use pagefill_format::{NodeIdentity, Ownership, TenantName, envelope::Envelope};
use pagefill_storage::{KnownEnd, Log, StorageError, run_blocking};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{
    message::{Reply, TenantRequest, wire::Message},
    replication::{Replication, replica::Replica},
};

const FILE_NAME: &str = "log-ends";
/// The file is rewritten once its appends exceed both this and its initial length.
const MIN_REWRITE_BYTES: usize = 1 << 20;
/// A commit waits only while the file is behind by less than this, so a stalled disk stops none.
const MAX_WRITE_DELAY: Duration = Duration::from_millis(20);
/// A takeover waits this long for the end that a restarted member has recorded.
const PEER_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The file is a sequence of these, each after its length. `None` removes a tenant's end.
#[derive(Default, Serialize, Deserialize)]
struct EndBatch(BTreeMap<TenantName, Option<KnownEnd>>);

impl Envelope for EndBatch {
    const NAME: &'static str = "batch of log ends";
    const MAGIC: [u8; 4] = *b"PFLE";
    const VERSION: u8 = 1;
}

impl EndBatch {
    fn encode_with_length(&self) -> Vec<u8> {
        let bytes = self.encode();
        [&(bytes.len() as u32).to_le_bytes(), &bytes[..]].concat()
    }
}

/// Stops at the first torn or damaged batch.
fn parse_ends(mut contents: &[u8]) -> BTreeMap<TenantName, KnownEnd> {
    let mut ends = BTreeMap::new();
    while let Some((length, rest)) = contents.split_first_chunk()
        && let Some((bytes, rest)) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)
        && let Ok(batch) = EndBatch::decode(bytes)
    {
        ends.extend(batch.0);
        contents = rest;
    }
    (ends.into_iter())
        .filter_map(|(tenant, end)| Some((tenant, end?)))
        .collect()
}

/// The open file, and how many bytes may be appended to it.
type OpenFile = (File, usize);

/// Appends `bytes` to `file`, or without one replaces the file at `path` with them.
fn write_batch(path: &Path, file: Option<OpenFile>, bytes: &[u8]) -> io::Result<OpenFile> {
    if let Some((mut file, remaining_bytes)) = file {
        file.write_all(bytes)?;
        return Ok((file, remaining_bytes.saturating_sub(bytes.len())));
    }
    let temporary_path = path.with_extension("new");
    let mut file = File::create(&temporary_path)?;
    file.write_all(bytes)?;
    file.sync_data()?;
    fs::rename(temporary_path, path)?;
    Ok((file, bytes.len().max(MIN_REWRITE_BYTES)))
}

#[derive(Default)]
struct State {
    ends: BTreeMap<TenantName, KnownEnd>,
    /// The changes that the next batch holds, and when the first of them was made.
    changes: EndBatch,
    changed_at: Option<Instant>,
    /// The same time for the batch that is being written, or that has failed.
    writing_since: Option<Instant>,
    started_batch_count: u64,
}

#[derive(Default)]
pub(crate) struct LogEnds {
    state: Mutex<State>,
    batch_due: Notify,
    written_batch_count: watch::Sender<u64>,
}

impl LogEnds {
    pub fn find_end(&self, tenant: &TenantName) -> Option<KnownEnd> {
        self.state.lock().ends.get(tenant).copied()
    }

    /// Replaces the tenant's end in the background, unless `is_kept` holds for the present one.
    pub fn replace_end(
        &self,
        tenant: &TenantName,
        end: Option<KnownEnd>,
        is_kept: impl FnOnce(&KnownEnd) -> bool,
    ) {
        let mut state = self.state.lock();
        if (state.ends.get(tenant)).map_or(end.is_none(), is_kept) {
            return;
        }
        match end {
            Some(end) => state.ends.insert(tenant.clone(), end),
            None => state.ends.remove(tenant),
        };
        state.changes.0.insert(tenant.clone(), end);
        state.changed_at.get_or_insert_with(Instant::now);
        self.batch_due.notify_one();
    }

    /// Returns once the file has `end`, or is behind by `MAX_WRITE_DELAY`.
    pub async fn persist_end(&self, tenant: &TenantName, end: KnownEnd) {
        self.replace_end(tenant, Some(end), |_| false);
        let (batch_count, behind_since) = {
            let state = self.state.lock();
            (
                state.started_batch_count + u64::from(state.changed_at.is_some()),
                state.writing_since.or(state.changed_at),
            )
        };
        let deadline = behind_since.map(|time| time + MAX_WRITE_DELAY);
        if let Some(deadline) = deadline.filter(|deadline| *deadline > Instant::now()) {
            let mut written_count = self.written_batch_count.subscribe();
            _ = timeout_at(
                deadline,
                written_count.wait_for(|count| *count >= batch_count),
            )
            .await;
        }
    }

    /// Writes the changes, or every end if `file` is absent or full. Returns `None` after an error.
    async fn write_changes(&self, path: &Path, file: Option<OpenFile>) -> Option<OpenFile> {
        let file = file.filter(|(_, remaining_bytes)| *remaining_bytes > 0);
        let (batch, batch_count) = {
            let state = &mut *self.state.lock();
            let mut batch = std::mem::take(&mut state.changes);
            if file.is_none() {
                let ends = state.ends.iter();
                batch.0 = (ends.map(|(tenant, end)| (tenant.clone(), Some(*end)))).collect();
            }
            state.writing_since = state.writing_since.or(state.changed_at.take());
            state.started_batch_count += 1;
            (batch, state.started_batch_count)
        };
        let file_path = path.to_owned();
        let write = move || write_batch(&file_path, file, &batch.encode_with_length());
        let file = (run_blocking(write).await).inspect_err(|error| {
            tracing::debug!(path = %path.display(), %error, "cannot record the ends of the logs")
        });
        let file = file.ok()?;
        self.state.lock().writing_since = None;
        self.written_batch_count.send_replace(batch_count);
        Some(file)
    }

    async fn run_writer(self: Arc<Self>, path: PathBuf, mut file: Option<OpenFile>) {
        loop {
            match file {
                Some(_) => self.batch_due.notified().await,
                None => sleep(RETRY_DELAY).await,
            }
            if file.is_none() || self.state.lock().changed_at.is_some() {
                file = self.write_changes(&path, file).await;
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum MemberSelection {
    All,
    /// For a takeover, which learns the other members' ends from their votes.
    Restarted,
}

impl Replication {
    /// Records in `log` the ends that the `selection` of its head's group has seen, and returns whether
    /// one of them is after the head.
    pub async fn record_member_ends(
        &self,
        log: &Log,
        ownership: Option<&Ownership>,
        selection: MemberSelection,
    ) -> bool {
        let (tenant, servers) = (&log.bucket.tenant, self.registry.get_members());
        let is_selected = |server: &&NodeIdentity| {
            (ownership.iter().flat_map(|group| group.iter_members())).any(|member| {
                member.id == server.id && (selection == MemberSelection::All || member != *server)
            })
        };
        let request_end = |server| {
            let request = TenantRequest::ReadLogEnd.address(tenant);
            self.peers.call_with_timeout(server, request, PEER_TIMEOUT)
        };
        let position = log.get_position();
        let mut has_later_end = false;
        for reply in join_all(servers.iter().filter(is_selected).map(request_end)).await {
            if let Some(Reply::LogEnd(Some(end))) = reply
                && end.position > position
            {
                log.record_known_end(end);
                has_later_end = true;
            }
        }
        has_later_end
    }

    /// Reads the log to its end. Fails if this server or a restarted member of the head's group has
    /// seen a record that the log has lost.
    pub async fn probe_to_known_end(&self, replica: &Arc<Replica>) -> Result<(), StorageError> {
        let mut result = replica.probe_log().await;
        if result.is_ok() {
            let ownership = replica.get_route().ownership;
            if (self.record_member_ends(
                &replica.log,
                ownership.as_deref(),
                MemberSelection::Restarted,
            ))
            .await
            {
                result = replica.probe_log().await;
            }
        }
        if let Err(StorageError::LogGap { .. }) = result {
            self.announce_gap(&replica.log).await;
        }
        result
    }

    /// Gives the bucket, this server and the head's group the proof that `log` has lost records, so
    /// that any server refuses a takeover also when it cannot reach the others.
    pub(super) async fn announce_gap(&self, log: &Arc<Log>) {
        let (end, ownership) = {
            let head = log.lock_head();
            (head.get_proven_end(), head.state.ownership.clone())
        };
        let (Some(end), tenant) = (end, &log.bucket.tenant) else {
            return;
        };
        self.adopt_log_end(tenant, end);
        let is_member = |server: &&NodeIdentity| {
            (ownership.iter().flat_map(|group| group.iter_members()))
                .any(|member| member.id == server.id && member.id != self.process.identity.id)
        };
        let send_end =
            |server| (self.peers).send_live(server, Message::RecordLogEnd(tenant.clone(), end));
        let servers = self.registry.get_members();
        let sends = join_all(servers.iter().filter(is_member).map(send_end));
        // A task, so that a slow store gets the proof after the timeout too.
        let log = log.clone();
        let storing = self.process.spawn(async move {
            if let Err(error) = log.store_proof().await {
                tracing::warn!(tenant = %log.bucket.tenant, %error, "cannot store the proof of lost records");
            }
        });
        _ = timeout(PEER_TIMEOUT, join(sends, storing)).await;
    }

    /// Keeps `end`, which a server has seen, as if this one had.
    pub fn adopt_log_end(&self, tenant: &TenantName, end: KnownEnd) {
        (self.log_ends).replace_end(tenant, Some(end), |known| known.position >= end.position);
        if let Some(replica) = self.replicas.find_replica(tenant) {
            replica.log.record_known_end(end);
        }
    }

    /// Reads what earlier processes have recorded, and starts this one's writer.
    pub(super) async fn open_log_ends(&self) {
        let path = self.process.options.data_dir.join(FILE_NAME);
        let file_path = path.clone();
        match run_blocking(move || fs::read(file_path)).await {
            Ok(contents) => self.log_ends.state.lock().ends = parse_ends(&contents),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => {
                tracing::warn!(path = %path.display(), %error, "cannot read the ends of the logs")
            }
        }
        let file = self.log_ends.write_changes(&path, None).await;
        (self.process).spawn(self.log_ends.clone().run_writer(path, file));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Tenants `a` and `b` at slots 5 and 6 of epoch 3, and then the removal of `a`. Never change it.
    const GOLDEN_FILE: &[u8] = include_bytes!("../../tests/fixtures/log-ends-v1");

    #[test]
    fn golden_file_is_read_up_to_a_torn_batch() {
        let list_slots = |contents: &[u8]| {
            let ends = parse_ends(contents).into_iter();
            Vec::from_iter(
                ends.map(|(tenant, end)| format!("{tenant} {}", end.position.slot.get())),
            )
        };
        assert_eq!(list_slots(GOLDEN_FILE), ["b 6"]);
        assert_eq!(
            list_slots(&GOLDEN_FILE[..GOLDEN_FILE.len() - 1]),
            ["a 5", "b 6"]
        );
    }
}
