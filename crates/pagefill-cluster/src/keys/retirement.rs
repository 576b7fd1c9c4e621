//! The bucket's record of retired keys, which keeps a server with an old key file from using them.
//!
//! A key is retired once a server has a newer key without it, and no server that answers has it.
//! Only a key file with both keys shows which is newer, so a wrong key file retires nothing.

use std::{collections::BTreeSet, time::Duration};

use pagefill_store::Priority;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep_until, timeout};

use crate::{
    error::StartError,
    keys::{
        KeyRotation,
        ring::{KeyRing, Successions, add_succession},
    },
    message::wire::Message,
    transport::tls::KeyId,
};

const RECORD_KEY: &str = "cluster/keys";
const CHECK_INTERVAL: Duration = Duration::from_secs(30);
/// This many members are asked for their keys before all are.
const SAMPLE_PEER_COUNT: usize = 8;
/// A member that is alive and has not listed its keys after this long may have any.
const LISTING_TIMEOUT: Duration = Duration::from_secs(10);

/// The object at `RECORD_KEY`, in JSON. Key ids are written as `pagefill key list` shows them.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct KeyRecord {
    /// Increases with every change, so that no contents recur.
    revision: u64,
    /// Only those whose older key is not retired.
    successions: Successions,
    retired: BTreeSet<String>,
}

impl KeyRotation {
    /// Applies `change` and the ring's unrecorded successions by compare-and-swap, and drops the keys that the result shows as retired.
    async fn update_key_record(
        &self,
        ring: &KeyRing,
        change: impl Fn(&mut KeyRecord),
    ) -> Result<KeyRecord, StartError> {
        let successions = ring.unrecorded_successions.lock().clone();
        let record = loop {
            let object = self.process.store.get(RECORD_KEY, Priority::Commit).await?;
            let current = (object.as_ref())
                .map(|object| serde_json::from_slice::<KeyRecord>(&object.bytes))
                .transpose()
                .map_err(|cause| StartError::MalformedObject {
                    key: RECORD_KEY,
                    cause,
                })?
                .unwrap_or_default();
            let mut record = current.clone();
            for (newer, older) in successions.iter().cloned() {
                if !record.retired.contains(&newer) {
                    add_succession(&mut record.successions, newer, older);
                }
            }
            change(&mut record);
            (record.successions).retain(|(_, older)| !record.retired.contains(older));
            if record == current {
                break record;
            }
            record.revision += 1;
            let bytes = serde_json::to_vec(&record).expect("the record has only text and numbers");
            let version = object.as_ref().map(|object| &object.version);
            let write =
                (self.process.store).replace(RECORD_KEY, bytes.into(), version, Priority::Commit);
            if write.await?.is_some() {
                break record;
            }
        };
        (ring.unrecorded_successions.lock()).retain(|pair| !successions.contains(pair));
        let result = ring.drop_retired_keys(&record.retired).await;
        result.map(|()| record).map_err(StartError::Keys)
    }

    /// Records the order of this server's keys. Fails if all of them are retired.
    pub(crate) async fn record_key_order(&self) -> Result<(), StartError> {
        let Some(ring) = self.ring.as_ref() else {
            return Ok(());
        };
        self.update_key_record(ring, |_| {}).await?;
        Ok(())
    }

    /// Retires the predecessors of this server's keys that no server has. Fails if its own are all retired.
    pub(super) async fn retire_unused_keys(&self) -> Result<(), StartError> {
        let Some(ring) = self.ring.as_ref() else {
            return Ok(());
        };
        let record = self.update_key_record(ring, |_| {}).await?;
        let ids = Vec::from_iter(ring.list_ids().iter().map(KeyId::to_string));
        let mut unused_ids: BTreeSet<_> = (record.successions.into_iter())
            .filter(|(newer, older)| ids.contains(newer) && !ids.contains(older))
            .map(|(_, older)| older)
            .collect();
        for is_sample in [true, false] {
            let members = match is_sample {
                _ if unused_ids.is_empty() => return Ok(()),
                true => self.registry.sample_peers(SAMPLE_PEER_COUNT).into(),
                false => self.registry.read_members().await?,
            };
            let listing = self.collect_key_ids(&members, Message::ListKeys);
            let Ok(answers) = timeout(LISTING_TIMEOUT, listing).await else {
                return Ok(());
            };
            for id in answers.iter().flat_map(|(_, ids)| ids).flatten() {
                unused_ids.remove(&id.to_string());
            }
        }
        let retire = |record: &mut KeyRecord| record.retired.extend(unused_ids.iter().cloned());
        self.update_key_record(ring, retire).await?;
        Ok(())
    }

    /// Follows the record, and returns once all keys of this server are retired.
    pub(crate) async fn wait_for_retirement(&self) -> StartError {
        while self.ring.as_ref().is_some() {
            match self.retire_unused_keys().await {
                Ok(()) => {}
                Err(error @ StartError::Keys(_)) => return error,
                Err(error) => tracing::warn!(%error, "cannot check for retired keys"),
            }
            sleep_until(self.process.get_next_tick(CHECK_INTERVAL)).await;
        }
        std::future::pending().await
    }
}
