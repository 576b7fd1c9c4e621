//! Invertible pseudo-random mappings between rows.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

const ROUND_COUNT: u64 = 4;
/// Of each 8 parents, the first has 1/56 of their children and the last 20/56.
const CUMULATIVE_WEIGHTS: [u64; 9] = [0, 1, 3, 6, 10, 16, 24, 36, 56];
const GROUP_LENGTH: u64 = 8;
const GROUP_WEIGHT: u64 = 56;

/// A permutation of `0..length`: a Feistel network, repeated until its result is in range.
#[derive(Clone, Copy)]
pub struct Permutation {
    pub length: u64,
    pub seed: u64,
}

impl Permutation {
    pub fn map_index(self, index: u64) -> u64 {
        self.run_rounds(index, 0..ROUND_COUNT)
    }

    pub fn invert_index(self, index: u64) -> u64 {
        self.run_rounds(index, (0..ROUND_COUNT).rev())
    }

    fn run_rounds(self, mut index: u64, rounds: impl Iterator<Item = u64> + Clone) -> u64 {
        let half_bits = self.length.next_power_of_two().ilog2().div_ceil(2);
        let mask = (1 << half_bits) - 1;
        loop {
            let (mut left, mut right) = (index >> half_bits, index & mask);
            for round in rounds.clone() {
                let hash = xxh3_64_with_seed(&(right << 2 | round).to_le_bytes(), self.seed);
                (left, right) = (right, left ^ hash & mask);
            }
            index = right << half_bits | left;
            if index < self.length {
                return index;
            }
        }
    }
}

/// A one-to-many relation with an uneven number of children for each parent.
#[derive(Clone, Copy)]
pub struct Relation {
    pub parent_count: u64,
    pub child_count: u64,
    /// Children are shuffled within blocks of this length.
    pub block_length: u64,
    pub seed: u64,
}

fn sum_weights_before(parent: u64) -> u64 {
    parent / GROUP_LENGTH * GROUP_WEIGHT + CUMULATIVE_WEIGHTS[(parent % GROUP_LENGTH) as usize]
}

impl Relation {
    fn permute_in_block(&self, index: u64, map: fn(Permutation, u64) -> u64) -> u64 {
        let start = index - index % self.block_length;
        let permutation = Permutation {
            length: self.block_length.min(self.child_count - start),
            seed: self.seed ^ start,
        };
        start + map(permutation, index - start)
    }

    fn get_slots(&self, parent: u64) -> Range<u64> {
        let total_weight = sum_weights_before(self.parent_count);
        let get_start =
            |parent| (sum_weights_before(parent) * self.child_count).div_ceil(total_weight);
        get_start(parent)..get_start(parent + 1)
    }

    pub fn get_parent(&self, child: u64) -> u64 {
        let slot = self.permute_in_block(child, Permutation::map_index);
        let weight = slot * sum_weights_before(self.parent_count) / self.child_count;
        let offset = CUMULATIVE_WEIGHTS.partition_point(|&sum| sum <= weight % GROUP_WEIGHT) - 1;
        weight / GROUP_WEIGHT * GROUP_LENGTH + offset as u64
    }

    pub fn list_children(&self, parent: u64) -> impl Iterator<Item = u64> + use<> {
        let relation = *self;
        (self.get_slots(parent))
            .map(move |slot| relation.permute_in_block(slot, Permutation::invert_index))
    }
}
