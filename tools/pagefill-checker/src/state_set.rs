//! Sets of states, which are mostly one range.

use std::ops::RangeInclusive;

/// Ascending, disjoint and non-empty ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StateSet(Vec<RangeInclusive<usize>>);

impl StateSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the earliest state that is at least `min_state`.
    pub(crate) fn find_first(&self, min_state: usize) -> Option<usize> {
        let range = self.0.iter().find(|range| *range.end() >= min_state)?;
        Some(min_state.max(*range.start()))
    }

    pub(crate) fn intersect(self, other: Self) -> Self {
        let pairs = (self.0.iter()).flat_map(|left| other.0.iter().map(move |right| (left, right)));
        let ranges = pairs
            .map(|(left, right)| *left.start().max(right.start())..=*left.end().min(right.end()));
        Self(ranges.filter(|range| !range.is_empty()).collect())
    }
}

impl From<RangeInclusive<usize>> for StateSet {
    fn from(range: RangeInclusive<usize>) -> Self {
        Self(Vec::from_iter((!range.is_empty()).then_some(range)))
    }
}

/// The states must be ascending.
impl FromIterator<usize> for StateSet {
    fn from_iter<I: IntoIterator<Item = usize>>(states: I) -> Self {
        let mut ranges: Vec<RangeInclusive<usize>> = Vec::new();
        for state in states {
            match ranges.last_mut() {
                Some(last) if last.end() + 1 == state => *last = *last.start()..=state,
                _ => ranges.push(state..=state),
            }
        }
        Self(ranges)
    }
}
