//! Detects a scan from the live connection's own misses, so that no prediction can hide it.

use std::collections::VecDeque;

use pagefill_format::{PageNumber, PageSource, btree::BtreePage};
use pagefill_volume::{ScanDirection, Volume};

/// A statement may advance through a table and several of its indexes at once.
const MAX_RUN_COUNT: usize = 8;
/// At this miss a run reads some siblings ahead, and at the next it is a scan.
const READ_AHEAD_MISS_COUNT: u32 = 3;
const MIN_READ_AHEAD_BYTES: usize = 128 << 10;
/// The siblings grow to this size in a subtree that is too large for a scan.
const MAX_READ_AHEAD_BYTES: usize = 16 << 20;

/// A page's position among the children of its parent.
struct Position {
    parent: PageNumber,
    children: Vec<PageNumber>,
    child_index: usize,
}

impl Position {
    fn find(volume: &Volume, page_number: PageNumber, parents: &[PageNumber]) -> Option<Self> {
        parents.iter().rev().find_map(|&parent| {
            let page = volume.read_page(parent).ok()?;
            let children = BtreePage::parse(parent, &page, page.len())?.list_children();
            let child_index = children.iter().position(|child| *child == page_number)?;
            Some(Self {
                parent,
                children,
                child_index,
            })
        })
    }

    /// Returns whether `next` may be the first absent page after this one, in key order.
    fn precedes(&self, next: &Self, volume: &Volume) -> bool {
        let are_local = |pages: &[PageNumber]| !pages.iter().any(|page| volume.needs_fetch(*page));
        let start = self.child_index + 1;
        match self.parent == next.parent {
            true => (self.children.get(start..next.child_index)).is_some_and(are_local),
            false => {
                are_local(&self.children[start..]) && are_local(&next.children[..next.child_index])
            }
        }
    }
}

/// Misses on one level of a tree, with no absent page between them.
struct Run {
    last: Position,
    direction: Option<ScanDirection>,
    miss_count: u32,
}

impl Run {
    fn find_direction(&self, next: &Position, volume: &Volume) -> Option<ScanDirection> {
        let continues = |direction: &ScanDirection| {
            self.direction.is_none_or(|known| known == *direction)
                && match direction {
                    ScanDirection::Forward => self.last.precedes(next, volume),
                    ScanDirection::Backward => next.precedes(&self.last, volume),
                }
        };
        let mut directions = [ScanDirection::Forward, ScanDirection::Backward].into_iter();
        directions.find(continues)
    }
}

/// What a run of misses is going to read.
pub(crate) struct RunForecast {
    pub direction: ScanDirection,
    /// The next leaves below the same parent.
    pub siblings: Vec<PageNumber>,
    /// If the run is long enough for a scan, the lowest interior page that it has reached.
    pub subtree_root: Option<PageNumber>,
}

#[derive(Default)]
pub(crate) struct MissRuns {
    /// Most recently extended first.
    runs: VecDeque<Run>,
}

impl MissRuns {
    /// `interior_pages` are those that the connection has read last, oldest first.
    pub fn record_miss(
        &mut self,
        volume: &Volume,
        page_number: PageNumber,
        interior_pages: &[PageNumber],
    ) -> Option<RunForecast> {
        let position = Position::find(volume, page_number, interior_pages)?;
        let continued = (self.runs.iter().enumerate())
            .find_map(|(index, run)| Some((index, run.find_direction(&position, volume)?)));
        let previous = continued.and_then(|(index, _)| self.runs.remove(index));
        self.runs.truncate(MAX_RUN_COUNT - 1);
        self.runs.push_front(Run {
            last: position,
            direction: continued.map(|(_, direction)| direction),
            miss_count: previous.map_or(1, |run| run.miss_count + 1),
        });
        let run = &self.runs[0];
        let excess_count = run.miss_count.checked_sub(READ_AHEAD_MISS_COUNT)?;
        let direction = run.direction?;
        // A missing lowest interior page is read with its leaves, so the run is long already.
        if volume.is_subtree_root(page_number) {
            return Some(RunForecast {
                direction,
                siblings: Vec::new(),
                subtree_root: Some(page_number),
            });
        }
        let byte_count = MIN_READ_AHEAD_BYTES.saturating_mul(4usize.saturating_pow(excess_count));
        let page_count = byte_count.min(MAX_READ_AHEAD_BYTES) / volume.page_size.get();
        let (children, index) = (&run.last.children, run.last.child_index);
        let siblings = match direction {
            ScanDirection::Forward => &children[index..children.len().min(index + page_count)],
            ScanDirection::Backward => &children[index.saturating_sub(page_count)..index],
        };
        Some(RunForecast {
            direction,
            siblings: siblings.to_vec(),
            subtree_root: (excess_count > 0).then_some(run.last.parent),
        })
    }
}
