//! Planning of ranged reads.

use std::ops::Range;

/// Sorts `ranges` and joins those at most `max_gap` apart into ranges of at most `max_length`.
/// Every bound of the result is a bound of the input, so whole frames stay whole.
pub fn coalesce_ranges(
    mut ranges: Vec<Range<u64>>,
    max_gap: u64,
    max_length: u64,
) -> Vec<Range<u64>> {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, last| {
        let is_joined = next.end <= last.end
            || (next.start <= last.end + max_gap && next.end - last.start <= max_length);
        if is_joined {
            last.end = last.end.max(next.end);
        }
        is_joined
    });
    ranges
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn coalesce_ranges_respects_gap_and_length() {
        let ranges = vec![50..60, 0..10, 12..20, 12..20, 22..31, 100..200, 120..130];
        assert_eq!(
            coalesce_ranges(ranges, 2, 30),
            [0..20, 22..31, 50..60, 100..200]
        );
    }
}
