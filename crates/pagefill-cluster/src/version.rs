//! The range of versions that a release supports. A version covers peer messages and stored formats.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The versions that a build can read, write and exchange. The default is that of this build.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionRange {
    pub min: u32,
    pub max: u32,
}

impl Default for VersionRange {
    fn default() -> Self {
        Self { min: 4, max: 4 }
    }
}

impl VersionRange {
    /// The release that had no negotiation.
    pub(crate) const UNNEGOTIATED: Self = Self { min: 1, max: 1 };

    pub fn contains(self, version: u32) -> bool {
        (self.min..=self.max).contains(&version)
    }

    /// Returns the highest version in both ranges.
    pub(crate) fn negotiate(self, other: Self) -> Option<u32> {
        Some(self.max.min(other.max)).filter(|version| *version >= self.min.max(other.min))
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} to {}", self.min, self.max)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum VersionError {
    #[error(
        "this release is too old for the cluster: the write version is {write_version}, and it supports versions {supported}; upgrade this server"
    )]
    TooOld {
        write_version: u32,
        supported: VersionRange,
    },
    #[error(
        "this release is too new for the cluster: the write version is {write_version}, and it supports versions {supported}; stop all servers of the earlier release, or first upgrade each to one that supports both {write_version} and {}; release 0fdca77 upgrades through 0059abb1",
        supported.min
    )]
    TooNew {
        write_version: u32,
        supported: VersionRange,
    },
}
