//! The keys that this server has loaded.

use std::{collections::BTreeSet, sync::Arc};

use parking_lot::Mutex;

use crate::transport::tls::{ClusterKey, KeyId, KeyProvider, PeerKey};

/// Supplies a server's keys, newest first.
pub trait KeySource: Send + Sync {
    fn read_keys(&self) -> Result<Vec<ClusterKey>, String>;
    /// Called when `keys` take effect.
    fn adopt_keys(&self, keys: &[ClusterKey]);
}

/// A fixed key.
impl KeySource for ClusterKey {
    fn read_keys(&self) -> Result<Vec<ClusterKey>, String> {
        Ok(vec![self.clone()])
    }

    fn adopt_keys(&self, _: &[ClusterKey]) {}
}

pub(crate) struct KeyRing {
    pub(super) source: Arc<dyn KeySource>,
    keys: Mutex<Vec<PeerKey>>,
    /// What `keys` were derived from.
    cluster_keys: Mutex<Vec<ClusterKey>>,
    /// The ids of the keys that the bucket is known to record as retired.
    retired_ids: Mutex<BTreeSet<String>>,
    /// The keys that this process had loaded, and has since removed.
    removed_ids: Mutex<Vec<KeyId>>,
    /// The order of the keys that were loaded together, until the bucket records it.
    pub(super) unrecorded_successions: Mutex<Successions>,
    pub(super) reload_lock: tokio::sync::Mutex<()>,
}

impl KeyRing {
    pub fn load(source: Arc<dyn KeySource>) -> Result<Self, String> {
        let ring = Self {
            source,
            keys: Mutex::default(),
            cluster_keys: Mutex::default(),
            retired_ids: Mutex::default(),
            removed_ids: Mutex::default(),
            unrecorded_successions: Mutex::default(),
            reload_lock: Default::default(),
        };
        ring.replace_keys(&ring.source.read_keys()?)?;
        Ok(ring)
    }

    pub(super) fn list_ids(&self) -> Vec<KeyId> {
        self.keys.lock().iter().map(|key| key.id).collect()
    }

    /// A key that this server has yet to load is not retired: a peer may have loaded it first.
    pub fn is_retired(&self, id: KeyId) -> bool {
        if self.keys.lock().iter().any(|key| key.id == id) {
            return false;
        }
        let is_removed = self.removed_ids.lock().contains(&id);
        is_removed || self.retired_ids.lock().contains(&id.to_string())
    }

    pub(super) fn replace_keys(&self, cluster_keys: &[ClusterKey]) -> Result<(), String> {
        let mut keys = self.keys.lock();
        let reuse_or_derive = |cluster_key: &ClusterKey| {
            let current = keys.iter().find(|key| key.id == cluster_key.id).cloned();
            current.map_or_else(|| PeerKey::new(cluster_key), Ok)
        };
        let replacements: Result<Vec<_>, _> = cluster_keys.iter().map(reuse_or_derive).collect();
        let replacements = replacements.map_err(|error| error.to_string())?;
        if replacements.is_empty() {
            return Err("there is no cluster key".to_owned());
        }
        for previous in std::mem::replace(&mut *keys, replacements) {
            if keys.iter().all(|key| key.id != previous.id) {
                previous.retired.cancel();
                self.removed_ids.lock().push(previous.id);
            }
        }
        let mut successions = self.unrecorded_successions.lock();
        for (index, newer) in keys.iter().enumerate() {
            for older in &keys[index + 1..] {
                add_succession(&mut successions, newer.id.to_string(), older.id.to_string());
            }
        }
        *self.cluster_keys.lock() = cluster_keys.to_vec();
        self.source.adopt_keys(cluster_keys);
        Ok(())
    }

    pub(super) fn check_not_retired(&self, keys: &[ClusterKey]) -> Result<(), String> {
        let retired_ids = self.retired_ids.lock();
        match (keys.iter()).find(|key| retired_ids.contains(&key.id.to_string())) {
            Some(key) => Err(format!(
                "--key-file has key {}, which the cluster has retired; copy the current key file to this server",
                key.id
            )),
            None => Ok(()),
        }
    }

    /// Stops using the keys of `retired_ids`. If no other is left, it fails and accepts no token.
    pub(super) async fn drop_retired_keys(
        &self,
        retired_ids: &BTreeSet<String>,
    ) -> Result<(), String> {
        let _reloading = self.reload_lock.lock().await;
        self.retired_ids.lock().clone_from(retired_ids);
        let mut keys = self.cluster_keys.lock().clone();
        let Err(message) = self.check_not_retired(&keys) else {
            return Ok(());
        };
        keys.retain(|key| !retired_ids.contains(&key.id.to_string()));
        if keys.is_empty() {
            self.source.adopt_keys(&[]);
            return Err(message);
        }
        tracing::warn!(cause = message, "ignoring retired keys");
        self.replace_keys(&keys)
    }
}

/// Pairs of the ids of a newer key and an older one.
pub(super) type Successions = BTreeSet<(String, String)>;

pub(super) fn add_succession(successions: &mut Successions, newer: String, older: String) {
    successions.remove(&(older.clone(), newer.clone()));
    successions.insert((newer, older));
}

impl KeyProvider for KeyRing {
    fn list_keys(&self) -> Vec<PeerKey> {
        self.keys.lock().clone()
    }
}
