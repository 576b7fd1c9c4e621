//! Batons for clients that keep theirs after a ROLLBACK that no server has received.

use std::hash::{BuildHasher, RandomState};

use xxhash_rust::xxh3::xxh3_64;

use crate::execution::streams::may_have_transaction;

/// Ends in the digit for zero, as Base64 requires of unused trailing bits.
const TAG_MARKER: &str = "-issuerA";
const HASH_LENGTH: usize = 16;

/// Identifies this server and its process in the batons of open transactions.
///
/// The tag is a hash of each, and `TAG_MARKER`. It consists of whole Base64 groups, so every
/// release decodes it as trailing bytes, which it ignores.
#[derive(Clone, Copy)]
pub struct BatonIssuer {
    node_hash: u64,
    process_hash: u64,
}

impl BatonIssuer {
    pub fn new(node_id: &str) -> Self {
        Self {
            node_hash: xxh3_64(node_id.as_bytes()),
            process_hash: RandomState::new().hash_one(node_id),
        }
    }

    /// Returns `baton` with this issuer's tag, or `None` if it has no transaction.
    pub fn tag_baton(&self, baton: &str) -> Option<String> {
        let (node_hash, process_hash) = (self.node_hash, self.process_hash);
        may_have_transaction(baton).then(|| {
            format!("{baton}{node_hash:0HASH_LENGTH$x}{process_hash:0HASH_LENGTH$x}{TAG_MARKER}")
        })
    }

    /// Removes any tag from `baton`. Returns whether an earlier process of this server added it.
    pub fn remove_tag(&self, baton: &mut String) -> bool {
        let Some((untagged_length, issuer)) = parse_tag(baton) else {
            return false;
        };
        baton.truncate(untagged_length);
        issuer.node_hash == self.node_hash && issuer.process_hash != self.process_hash
    }
}

/// Returns the length of `baton` without its tag, and the tag's issuer.
fn parse_tag(baton: &str) -> Option<(usize, BatonIssuer)> {
    let text = baton.strip_suffix(TAG_MARKER)?;
    let untagged_length = text.len().checked_sub(2 * HASH_LENGTH)?;
    let (node_hash, process_hash) = text.get(untagged_length..)?.split_at_checked(HASH_LENGTH)?;
    let issuer = BatonIssuer {
        node_hash: u64::from_str_radix(node_hash, 16).ok()?,
        process_hash: u64::from_str_radix(process_hash, 16).ok()?,
    };
    Some((untagged_length, issuer))
}

#[cfg(test)]
mod tests {
    use pagefill_format::{Epoch, RequestId};

    use super::*;
    use crate::execution::streams::Baton;

    #[test]
    fn tagged_baton_decodes_and_only_a_restart_expires_it() {
        let issuer = BatonIssuer::new("first");
        // The encodings of these epochs end at each offset of a Base64 group.
        for epoch in [1, 1 << 7, 1 << 14] {
            let stream = Some((Epoch::new(epoch), RequestId::generate()));
            let baton = Baton {
                stream,
                ..Baton::default()
            };
            assert_eq!(issuer.tag_baton(&baton.encode(true)), None);
            let tagged_baton = issuer.tag_baton(&baton.encode(false)).unwrap();
            assert_eq!(Baton::decode(&tagged_baton).unwrap().stream, stream);
            for (receiver, expected) in [
                (issuer, false),
                (BatonIssuer::new("second"), false),
                (BatonIssuer::new("first"), true),
            ] {
                let mut text = tagged_baton.clone();
                assert_eq!(receiver.remove_tag(&mut text), expected);
                assert_eq!(text, baton.encode(false));
            }
        }
    }
}
