//! Who owns a tenant.

use std::sync::Arc;

use pagefill_format::{LogState, NodeIdentity, Ownership, Position, Txid};
use serde::{Deserialize, Serialize};

/// Who owned a tenant at a durable position of its log. It is a hint, and may be out of date.
///
/// A successor that executes writes before its seal has won has the last slot of the epoch that it ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Route {
    pub position: Position,
    /// A durable transaction.
    pub txid: Txid,
    pub ownership: Option<Arc<Ownership>>,
}

impl From<&LogState> for Route {
    fn from(state: &LogState) -> Self {
        Self {
            position: state.position,
            txid: state.txid,
            ownership: state.ownership.clone(),
        }
    }
}

impl Route {
    pub fn get_owner(&self) -> Option<&NodeIdentity> {
        self.ownership.as_ref().map(|ownership| &ownership.owner)
    }

    pub fn get_standby(&self) -> Option<&NodeIdentity> {
        self.ownership.as_ref()?.standby.as_ref()
    }

    /// Returns whether this route is newer than `other` and sends requests elsewhere.
    pub fn supersedes(&self, other: Option<&Self>) -> bool {
        other.is_none_or(|other| {
            self.position > other.position
                && (self.position.epoch > other.position.epoch || self.ownership != other.ownership)
        })
    }
}
