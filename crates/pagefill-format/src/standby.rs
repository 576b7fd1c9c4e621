//! How much of a database its standby may keep. The encoder sizes its hints by this too.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::PageSize;

const MIN_BUDGET_BYTES: u64 = 8 << 20;
/// The page index and the checksum of each page, present or not.
const OVERHEAD_BYTES_PER_PAGE: u64 = 16;

/// The share of a tenant's size that its standby may keep, from 0 to 100.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u8")]
pub struct StandbyCachePercent(u8);

#[derive(Debug, thiserror::Error)]
#[error("invalid standby cache percent {0}: expected a whole number from 0 to 100")]
pub struct StandbyCachePercentError(String);

impl StandbyCachePercent {
    pub const DEFAULT: Self = Self(5);
    pub const NOTHING: Self = Self(0);
    pub const EVERYTHING: Self = Self(100);

    /// Returns the bytes that a standby has for pages and sketches.
    pub fn get_budget(self, page_size: PageSize, page_count: u32) -> u64 {
        let share_bytes = page_size.to_byte_count(page_count) * u64::from(self.0) / 100;
        let overhead_bytes = u64::from(page_count) * OVERHEAD_BYTES_PER_PAGE;
        match self {
            Self::NOTHING => 0,
            _ => (share_bytes.max(MIN_BUDGET_BYTES)).saturating_sub(overhead_bytes),
        }
    }
}

impl Default for StandbyCachePercent {
    fn default() -> Self {
        Self::DEFAULT
    }
}

impl TryFrom<u8> for StandbyCachePercent {
    type Error = StandbyCachePercentError;

    fn try_from(percent: u8) -> Result<Self, Self::Error> {
        (percent <= Self::EVERYTHING.0)
            .then_some(Self(percent))
            .ok_or_else(|| StandbyCachePercentError(percent.to_string()))
    }
}

/// Accepts `25` and `25%`.
impl FromStr for StandbyCachePercent {
    type Err = StandbyCachePercentError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim();
        let percent = text.strip_suffix('%').unwrap_or(text).trim_end().parse();
        let percent: u8 = percent.map_err(|_| StandbyCachePercentError(format!("{text:?}")))?;
        percent.try_into()
    }
}

impl fmt::Display for StandbyCachePercent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}%", self.0)
    }
}
