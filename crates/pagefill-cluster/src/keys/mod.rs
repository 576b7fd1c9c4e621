//! The cluster's keys and their rotation.

mod retirement;
pub(crate) mod ring;
pub(crate) mod rotation;

use std::sync::Arc;

use derive_new::new;
use parking_lot::Mutex;

use crate::{
    keys::ring::KeyRing, membership::registry::Registry, peers::Peers, process::Process,
    transport::tls::KeyId,
};

/// Reloads and retires keys, without cutting a server off from its peers.
#[derive(new)]
#[new(visibility = "pub(crate)")]
pub struct KeyRotation {
    process: Arc<Process>,
    registry: Arc<Registry>,
    peers: Arc<Peers>,
    /// Absent if the transport needs no keys.
    ring: Option<Arc<KeyRing>>,
    /// A key that every member has reported.
    #[new(default)]
    common_key_id: Mutex<Option<KeyId>>,
}
