use std::{
    fmt,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use pagefill_format::Txid;
use serde::{Deserialize, Serialize};

use crate::{StorageError, task::to_unix_time_ms};

/// The last second of the year 9999.
const MAX_RFC3339_TIME: Duration = Duration::from_secs(253_402_300_799);

/// Selects one state of a tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreTarget {
    /// The last acknowledged transaction. It is refused if that may not be in the bucket.
    Latest,
    /// The last transaction in the bucket, also if servers hold later ones.
    Shipped,
    Txid(Txid),
    /// The last transaction committed at or before this time of the store's clock.
    Timestamp(SystemTime),
}

impl RestoreTarget {
    pub fn from_unix_time_ms(timestamp_ms: u64) -> Self {
        Self::Timestamp(UNIX_EPOCH + Duration::from_millis(timestamp_ms))
    }

    pub(crate) fn includes(self, txid: Txid, timestamp_ms: u64) -> bool {
        match self {
            Self::Latest | Self::Shipped => true,
            Self::Txid(target) => txid <= target,
            Self::Timestamp(target) => timestamp_ms <= to_unix_time_ms(target),
        }
    }

    pub(crate) fn refuse(self, nearest: String) -> StorageError {
        StorageError::NoRestorePoint {
            target: self.to_string(),
            nearest,
        }
    }
}

impl fmt::Display for RestoreTarget {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Latest => formatter.write_str("the latest txid"),
            Self::Shipped => formatter.write_str("the last txid in the bucket"),
            Self::Txid(txid) => write!(formatter, "txid {txid}"),
            Self::Timestamp(time) => {
                let time = (*time).clamp(UNIX_EPOCH, UNIX_EPOCH + MAX_RFC3339_TIME);
                humantime::format_rfc3339_millis(time).fmt(formatter)
            }
        }
    }
}

pub(crate) fn describe_point(txid: Txid, timestamp_ms: u64) -> String {
    let time = RestoreTarget::from_unix_time_ms(timestamp_ms);
    format!("txid {txid} at {time}")
}
