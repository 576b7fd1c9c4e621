//! Chooses the byte ranges to download from the offsets of a request's misses, without I/O.
//!
//! A region is chosen once its download takes about as long as the misses have taken. See
//! `journal/scan-detection.md`.

use std::{collections::BTreeMap, ops::Range};

use pagefill_storage::coalesce_ranges;

use crate::fetch::sum_lengths;

/// What a download is expected to copy in one round trip.
pub const BYTES_PER_ROUND_TRIP: u64 = 32 << 20;
/// Later round trips count less, as a long download is limited by decoding and the disk.
const FULL_RATE_ROUND_TRIP_COUNT: u64 = 32;
pub const SUSTAINED_BYTES_PER_ROUND_TRIP: u64 = BYTES_PER_ROUND_TRIP / 4;
/// So many scattered pages, fetched together, cost as much as a round trip.
const PAGES_PER_ROUND_TRIP: u64 = 384;
/// No list or join waits this often, or needs this many pages.
const MIN_ROUND_TRIP_COUNT: u64 = 16;
const MIN_PAGE_COUNT: u64 = 1000;
const MIN_OFFSET_COUNT: usize = 4;
/// A region extends this many median gaps from each miss, which covers 99% of uniform misses.
const RADIUS_GAP_COUNT: u64 = 4;
const MIN_RADIUS_BYTES: u64 = 4 << 20;

/// What a request's misses have cost.
#[derive(Clone, Copy, Default)]
pub struct MissCost {
    pub round_trip_count: u64,
    /// The pages that were fetched together with the missed ones.
    pub page_count: u64,
}

impl MissCost {
    /// Returns how many bytes the request may download in all.
    pub fn compute_allowed_bytes(self) -> u64 {
        if self.round_trip_count < MIN_ROUND_TRIP_COUNT && self.page_count < MIN_PAGE_COUNT {
            return 0;
        }
        let count = self.round_trip_count + self.page_count / PAGES_PER_ROUND_TRIP;
        let full_rate_count = count.min(FULL_RATE_ROUND_TRIP_COUNT);
        full_rate_count * BYTES_PER_ROUND_TRIP
            + (count - full_rate_count) * SUSTAINED_BYTES_PER_ROUND_TRIP
    }
}

pub fn measure_distance(range: &Range<u64>, offset: u64) -> u64 {
    (range.start.saturating_sub(offset)).max(offset.saturating_sub(range.end))
}

/// Returns the distance from `offsets` within which the next miss probably lies, if there are enough of them.
fn estimate_radius(offsets: &[u64]) -> Option<u64> {
    let mut offsets = offsets.to_vec();
    offsets.sort_unstable();
    let mut gaps = Vec::from_iter(offsets.windows(2).map(|pair| pair[1] - pair[0]));
    gaps.sort_unstable();
    (offsets.len() >= MIN_OFFSET_COUNT)
        .then(|| (RADIUS_GAP_COUNT * gaps[gaps.len() / 2]).max(MIN_RADIUS_BYTES))
}

/// The chosen ranges of each layer.
pub struct Regions<Key>(BTreeMap<Key, Vec<Range<u64>>>);

impl<Key: Ord> Regions<Key> {
    pub fn new() -> Self {
        Self(BTreeMap::new())
    }

    fn get_ranges(&self, layer: &Key) -> &[Range<u64>] {
        self.0.get(layer).map_or(&[], Vec::as_slice)
    }

    fn count_bytes(&self) -> u64 {
        sum_lengths(self.0.values().flatten())
    }

    pub fn retain_layers(&mut self, is_retained: impl Fn(&Key) -> bool) {
        self.0.retain(|layer, _| is_retained(layer));
    }

    pub fn contains(&self, layer: &Key, offset: u64) -> bool {
        (self.get_ranges(layer).iter()).any(|range| range.contains(&offset))
    }

    /// Adds the surroundings of `offsets`, the misses outside the regions of `layer`, if `cost`
    /// allows it, and then returns all ranges of `layer`. `latest_offset` is that of the latest
    /// miss, if it is among `offsets`.
    pub fn extend(
        &mut self,
        layer: Key,
        layer_bytes: u64,
        offsets: &[u64],
        latest_offset: Option<u64>,
        cost: MissCost,
    ) -> Option<Vec<Range<u64>>> {
        let (total_bytes, old_ranges) = (self.count_bytes(), self.get_ranges(&layer));
        let surround = |offset: u64, radius: u64| {
            offset.saturating_sub(radius).min(layer_bytes)..(offset + radius).min(layer_bytes)
        };
        // A miss beside a region, or in a small layer, makes the download grow geometrically.
        let is_adjacent = |offset: &u64| {
            let is_near = |range| measure_distance(range, *offset) <= sum_lengths([range]) / 4;
            layer_bytes <= total_bytes / 2 || old_ranges.iter().any(is_near)
        };
        let extension = (latest_offset.filter(is_adjacent))
            .map(|offset| vec![surround(offset, total_bytes / 2)]);
        let surroundings = estimate_radius(offsets)
            .map(|radius| Vec::from_iter(offsets.iter().map(|offset| surround(*offset, radius))));
        let available_bytes = cost.compute_allowed_bytes().saturating_sub(total_bytes);
        let ranges = extension
            .into_iter()
            .chain(surroundings)
            .find_map(|ranges| {
                let ranges = coalesce_ranges([&ranges[..], old_ranges].concat(), 0, u64::MAX);
                let added_bytes = sum_lengths(&ranges) - sum_lengths(old_ranges);
                (1..=available_bytes)
                    .contains(&added_bytes)
                    .then_some(ranges)
            })?;
        self.0.insert(layer, ranges.clone());
        Some(ranges)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEGABYTE: u64 = 1 << 20;
    /// A tenant of 30 GB, compressed.
    const LAYER_BYTES: u64 = 15_000 * MEGABYTE;

    /// Reads `offsets` one at a time. Returns how many were outside the regions, and the bytes of these.
    fn simulate_reads(offsets: impl Iterator<Item = u64>) -> (u64, u64) {
        let (mut regions, mut cost, mut misses) = (Regions::new(), MissCost::default(), Vec::new());
        for offset in offsets {
            if !regions.contains(&(), offset) {
                cost.round_trip_count += 1;
                misses.push(offset);
                regions.extend((), LAYER_BYTES, &misses, Some(offset), cost);
                misses.retain(|offset| !regions.contains(&(), *offset));
            }
        }
        (cost.round_trip_count, regions.count_bytes())
    }

    #[test]
    fn few_pages_of_a_large_table_cause_no_download() {
        for seed in 0..20 {
            let mut random = fastrand::Rng::with_seed(seed);
            let offsets = (0..500).map(|_| random.u64(..LAYER_BYTES));
            assert_eq!(simulate_reads(offsets), (500, 0), "seed {seed}");
        }
    }

    #[test]
    fn random_reads_download_their_tables_and_not_the_bytes_between_them() {
        for seed in 0..20 {
            let mut random = fastrand::Rng::with_seed(seed);
            let starts = [1000 * MEGABYTE, 9000 * MEGABYTE];
            let offsets = (0..5000).map(|index| starts[index % 2] + random.u64(..200 * MEGABYTE));
            let (miss_count, byte_count) = simulate_reads(offsets);
            assert!(
                miss_count <= 40 && byte_count <= 1100 * MEGABYTE,
                "seed {seed}: {miss_count} misses, {byte_count} bytes"
            );
        }
    }

    #[test]
    fn sequential_reads_grow_their_region_geometrically() {
        let offsets = (0..5000).map(|index| 7000 * MEGABYTE + index * MEGABYTE / 10);
        for offsets in [Vec::from_iter(offsets.clone()), offsets.rev().collect()] {
            let (miss_count, byte_count) = simulate_reads(offsets.into_iter());
            assert!(
                miss_count <= 32 && byte_count <= 1000 * MEGABYTE,
                "{miss_count} misses, {byte_count} bytes"
            );
        }
    }
}
