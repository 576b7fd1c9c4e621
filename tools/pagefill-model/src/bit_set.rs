//! A copyable set of small integers, which keeps model states cheap to clone and hash.

use std::fmt;

/// A set of integers below [`BitSet::CAPACITY`].
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct BitSet(u16);

impl BitSet {
    pub const CAPACITY: u8 = u16::BITS as u8;

    pub fn contains(self, index: u8) -> bool {
        self.0 & (1 << index) != 0
    }

    pub fn insert(&mut self, index: u8) {
        self.0 |= 1 << index;
    }

    pub fn remove(&mut self, index: u8) {
        self.0 &= !(1 << index);
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn is_subset(self, other: Self) -> bool {
        self.0 & !other.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = u8> {
        (0..Self::CAPACITY).filter(move |&index| self.contains(index))
    }

    /// Returns the members that are less than `end`.
    pub fn take_below(self, end: u8) -> Self {
        Self(self.0 & ((1u32 << end) - 1) as u16)
    }
}

impl Extend<u8> for BitSet {
    fn extend<I: IntoIterator<Item = u8>>(&mut self, indexes: I) {
        indexes.into_iter().for_each(|index| self.insert(index));
    }
}

impl fmt::Debug for BitSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}
