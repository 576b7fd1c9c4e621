//! The counters of a tenant's log, as distinct types so that one cannot be passed for another.

use std::{
    fmt,
    num::ParseIntError,
    ops::{Add, AddAssign},
    str::FromStr,
};

use serde::{Deserialize, Serialize};

macro_rules! define_counter {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(
            Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        #[serde(transparent)]
        pub struct $name(u64);

        impl $name {
            pub const ZERO: Self = Self(0);
            pub const MAX: Self = Self(u64::MAX);

            pub const fn new(value: u64) -> Self {
                Self(value)
            }

            pub const fn get(self) -> u64 {
                self.0
            }

            /// Returns `self + 1`.
            #[must_use]
            pub fn next(self) -> Self {
                self + 1
            }

            /// Returns `self - count`, or `None` if that is negative.
            pub fn checked_sub(self, count: u64) -> Option<Self> {
                self.0.checked_sub(count).map(Self)
            }

            /// Returns `self - earlier`, or 0 if `earlier` is greater.
            pub const fn distance_from(self, earlier: Self) -> u64 {
                self.0.saturating_sub(earlier.0)
            }
        }

        /// Saturates at `MAX`, so that a corrupt stored value cannot wrap around.
        impl Add<u64> for $name {
            type Output = Self;

            fn add(self, count: u64) -> Self {
                Self(self.0.saturating_add(count))
            }
        }

        impl AddAssign<u64> for $name {
            fn add_assign(&mut self, count: u64) {
                *self = *self + count;
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, ParseIntError> {
                text.parse().map(Self)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(&self.0, formatter)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Debug::fmt(&self.0, formatter)
            }
        }
    };
}

define_counter! {
    /// Counts a tenant's committed transactions. An imported database is transaction 1.
    Txid
}

define_counter! {
    /// Counts a tenant's changes of ownership.
    Epoch
}

define_counter! {
    /// The zero-based index of a log record within its epoch.
    Slot
}

impl Txid {
    /// The transaction that creates or imports the database.
    pub const FIRST: Self = Self(1);
}
