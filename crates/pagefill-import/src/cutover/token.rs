//! Identifies the `import --follow` process that a cutover is meant for.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Error};

use crate::check::{CheckPolicy, FullTextPolicy};

const REBUILD_BIT: u64 = 1;
const ACCEPT_BIT: u64 = 2;
const SEMANTICS_BIT: u64 = 4;
const POLICY_BIT_COUNT: u32 = 3;
/// The high bits of a token that its follower has registered in its store. One of `0059abb1` has random ones.
const REGISTERED_PREFIX: u64 = 0xc07e5;
const PREFIX_SHIFT: u32 = 44;

/// A marker with this token was written after the process that printed it had started. So no undo
/// precedes that process, however late the replica is and whatever the clocks say.
///
/// Its low bits are the process's `CheckPolicy`, so that `cutover` can refuse, while the source
/// still accepts writes, what the import would refuse afterwards. Its text ends in a checksum, so that
/// a mistyped token stops no writes. It is not a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CutoverToken(u64);

impl CutoverToken {
    pub fn generate(policy: CheckPolicy) -> Self {
        let policy_bits = u64::from(policy.full_text.rebuilds_stale) * REBUILD_BIT
            + u64::from(policy.full_text.accepts_unverified) * ACCEPT_BIT
            + u64::from(policy.accepts_server_semantics) * SEMANTICS_BIT;
        let random_bits =
            fastrand::u64(..1 << PREFIX_SHIFT) >> POLICY_BIT_COUNT << POLICY_BIT_COUNT;
        Self(REGISTERED_PREFIX << PREFIX_SHIFT | random_bits | policy_bits)
    }

    pub(crate) fn is_record_id(id: u64) -> bool {
        id >> PREFIX_SHIFT == REGISTERED_PREFIX
    }

    /// Returns the id of the cutover record that exists only in the follower's store and its copies.
    pub(crate) fn get_record_id(self) -> Option<u64> {
        Self::is_record_id(self.0).then_some(self.0)
    }

    pub(crate) fn get_policy(self) -> CheckPolicy {
        CheckPolicy {
            full_text: FullTextPolicy {
                rebuilds_stale: self.0 & REBUILD_BIT != 0,
                accepts_unverified: self.0 & ACCEPT_BIT != 0,
            },
            accepts_server_semantics: self.0 & SEMANTICS_BIT != 0 || !Self::is_record_id(self.0),
        }
    }
}

impl fmt::Display for CutoverToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let checksum = crc_fast::crc32_iscsi(&self.0.to_be_bytes()) as u16;
        write!(formatter, "{:016x}{checksum:04x}", self.0)
    }
}

impl FromStr for CutoverToken {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let text = text.trim();
        let value = (text.get(..16)).and_then(|digits| u64::from_str_radix(digits, 16).ok());
        (value.map(Self))
            .filter(|token| token.to_string().eq_ignore_ascii_case(text))
            .context("expected the 20 hex digits that `pagefill import --follow` has printed")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn token_with_any_mistyped_digit_is_refused() {
        let token = CutoverToken(0x0123_4567_89ab_cdef);
        let text = token.to_string();
        let pasted_text = format!(" {}\r\n", text.to_uppercase());
        assert_eq!(pasted_text.parse::<CutoverToken>().unwrap(), token);
        for index in 0..text.len() {
            assert!(text[..index].parse::<CutoverToken>().is_err());
            for digit in "0123456789abcdef".chars() {
                let typed_text = format!("{}{digit}{}", &text[..index], &text[index + 1..]);
                let is_accepted = typed_text.parse::<CutoverToken>().is_ok();
                assert_eq!(is_accepted, typed_text == text, "{typed_text}");
            }
        }
    }
}
