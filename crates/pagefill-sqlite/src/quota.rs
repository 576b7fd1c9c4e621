//! How far a transaction may grow a database that has a size quota.

/// Returns the size that a database of `size_bytes` may have after the transaction.
///
/// A DELETE can need new pages: an index page may split, and full-text indexes record deletions by
/// appending. So that a full tenant can delete, a transaction of only deletes may grow the file up to
/// the next of the sizes `quota_bytes * 1.5^k`, for k from 1. That limit is the same for every size up
/// to it, so no sequence of transactions passes it. A DELETE whose triggers store data is not one of them.
pub(crate) fn compute_size_limit(quota_bytes: u64, size_bytes: u64, has_only_deletes: bool) -> u64 {
    if !has_only_deletes {
        return quota_bytes.max(size_bytes);
    }
    let mut limit_bytes = quota_bytes;
    loop {
        limit_bytes = limit_bytes.saturating_add((limit_bytes / 2).max(1));
        if limit_bytes >= size_bytes {
            return limit_bytes;
        }
    }
}

#[test]
fn reaching_the_limit_does_not_raise_it() {
    assert_eq!(compute_size_limit(1000, 10, true), 1500);
    assert_eq!(compute_size_limit(1000, 1501, true), 2250);
    for quota_bytes in [1, 4096, 1_000_000, u64::MAX] {
        for size_bytes in [0, 4096, 999_999, 1 << 40] {
            for has_only_deletes in [false, true] {
                let limit_bytes = compute_size_limit(quota_bytes, size_bytes, has_only_deletes);
                assert!(limit_bytes >= size_bytes.max(quota_bytes));
                let next_limit_bytes =
                    compute_size_limit(quota_bytes, limit_bytes, has_only_deletes);
                assert_eq!(next_limit_bytes, limit_bytes);
            }
        }
    }
}
