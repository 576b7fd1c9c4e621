//! Decides the order of pages in a layer by walking the database's B-trees.
//!
//! Layout is a hint. The walk tolerates absent, stale and malformed pages, and the encoder stores
//! whatever the walk did not reach in page-number order.

use std::collections::{HashMap, HashSet};

use roaring::RoaringBitmap;

use crate::{
    PageNumber, PointerMaps,
    btree::{BtreePage, Cell, DatabaseHeader, MAX_TREE_HEIGHT, read_u32},
    schema::{SchemaEntry, list_schema_entries},
};

const LEVEL_SAMPLE_PAGE_COUNT: usize = 256;
const MAX_BOOT_BYTES: usize = 8 << 20;
/// An upper level of a tree holds boot pages if it is no larger than this, and than
/// `BOOT_LEVEL_BYTES_PER_CHILD` times its fan-out. Wide keys cost far less as outlines.
const MAX_BOOT_LEVEL_BYTES: usize = 512 << 10;
const BOOT_LEVEL_BYTES_PER_CHILD: usize = 4 << 10;
/// A search that compares with a key of an interior page reads the key's overflow pages too.
const MAX_BOOT_OVERFLOW_BYTES_PER_TREE: usize = 128 << 10;
/// Statistics tables are read whole when a connection loads the schema.
const MAX_STATISTICS_PAGE_COUNT: usize = 256;
/// The shadow tables by which an FTS5 index is recognized.
const FULL_TEXT_SUFFIXES: [&[u8]; 3] = [b"_data", b"_idx", b"_config"];
/// The segment directory of a full-text index is in the boot pages up to this size.
const MAX_DIRECTORY_BYTES: usize = 512 << 10;
/// SQLite balances this many siblings together.
const EDGE_LEAF_COUNT: usize = 3;
const MIN_SMALL_TREE_FAN_OUT: usize = 16;

pub trait PageSource: Send + Sync {
    /// Returns the contents of a page, or why they are unavailable.
    fn read_page(&self, page_number: PageNumber) -> Result<Vec<u8>, String>;
}

/// A page source viewed as B-trees.
pub(crate) struct TreeReader<'a> {
    pub source: &'a dyn PageSource,
    pub usable_size: usize,
}

impl TreeReader<'_> {
    pub fn with_page<T>(
        &self,
        page_number: PageNumber,
        read: impl FnOnce(BtreePage) -> T,
    ) -> Option<T> {
        let page = self.source.read_page(page_number).ok()?;
        BtreePage::parse(page_number, &page, self.usable_size).map(read)
    }

    /// Returns the payload of `cell`, as far as about `max_overflow_bytes` of its chain are readable.
    pub fn read_payload(&self, cell: Cell, max_overflow_bytes: u64) -> Vec<u8> {
        let (mut payload, mut next_page) = (cell.local_payload.to_vec(), cell.first_overflow_page);
        let length = payload.len() + cell.overflow_length.min(max_overflow_bytes) as usize;
        while payload.len() < length
            && let Some(Ok(page)) = next_page.map(|page| self.source.read_page(page))
            && let Some(bytes) = page.get(4..self.usable_size)
        {
            next_page = read_u32(&page, 0);
            payload.extend(bytes);
        }
        payload
    }

    pub fn list_children(&self, page_number: PageNumber) -> Vec<PageNumber> {
        self.with_page(page_number, |page| page.list_children())
            .unwrap_or_default()
    }

    /// Returns the children of `parents` that are not in `visited`, and adds them to it.
    fn descend(&self, parents: &[PageNumber], visited: &mut RoaringBitmap) -> Vec<PageNumber> {
        let children = parents
            .iter()
            .flat_map(|parent| self.list_children(*parent));
        children.filter(|child| visited.insert(*child)).collect()
    }

    /// Returns the number of interior levels. An absent page may be a leaf or not, so a sample of
    /// each level is read until one page of it is readable.
    pub fn measure_height(&self, root: PageNumber) -> usize {
        let levels = std::iter::successors(Some(vec![root]), |level| {
            let children = (level.iter())
                .filter_map(|page| self.with_page(*page, |page| page.list_children()))
                .take_while(|children| !children.is_empty());
            let sample: Vec<_> = children.flatten().take(LEVEL_SAMPLE_PAGE_COUNT).collect();
            (!sample.is_empty()).then_some(sample)
        });
        levels.take(MAX_TREE_HEIGHT).count() - 1
    }

    /// Returns every page of a small tree, overflow pages last.
    pub fn list_tree(&self, root: PageNumber) -> Vec<PageNumber> {
        let mut visited = RoaringBitmap::from([root]);
        let (mut pages, mut level) = (Vec::new(), vec![root]);
        while !level.is_empty() {
            pages.extend(&level);
            level = self.descend(&level, &mut visited);
        }
        pages.extend(list_overflow_pages(
            self.source,
            self.usable_size,
            &pages,
            |page| visited.insert(page),
        ));
        pages
    }

    /// Returns the pages below `root`, or none if they are more than `max_page_count`.
    fn list_small_tree(&self, root: PageNumber, max_page_count: usize) -> Vec<PageNumber> {
        let mut visited = RoaringBitmap::from([root]);
        let (mut pages, mut level) = (Vec::new(), vec![root]);
        for _ in 0..self.measure_height(root) {
            level = self.descend(&level, &mut visited);
            pages.extend(&level);
            if pages.len() > max_page_count {
                return Vec::new();
            }
        }
        pages
    }

    /// Returns the leaves at both ends of a tree, which appends and their balancing touch.
    fn list_edge_leaves(&self, root: PageNumber, height: usize) -> Vec<PageNumber> {
        let list_edge = |is_right: bool| {
            (0..height).try_fold(vec![root], |level, _| {
                let mut children = self.list_children(*level.first()?);
                if is_right {
                    children.reverse();
                }
                children.truncate(EDGE_LEAF_COUNT);
                Some(children)
            })
        };
        [false, true]
            .map(list_edge)
            .into_iter()
            .flatten()
            .flatten()
            .collect()
    }
}

/// Returns the overflow chains of `btree_pages`, each up to the first page that `claim` rejects.
pub(crate) fn list_overflow_pages(
    source: &dyn PageSource,
    usable_size: usize,
    btree_pages: &[PageNumber],
    mut claim: impl FnMut(PageNumber) -> bool,
) -> Vec<PageNumber> {
    let reader = TreeReader {
        source,
        usable_size,
    };
    let list_chains = |page: BtreePage| {
        page.iter_cells()
            .filter_map(|cell| cell.first_overflow_page)
            .collect::<Vec<_>>()
    };
    let mut overflow_pages = Vec::new();
    for mut page_number in btree_pages
        .iter()
        .filter_map(|page| reader.with_page(*page, list_chains))
        .flatten()
    {
        while page_number != 0 && claim(page_number) {
            overflow_pages.push(page_number);
            page_number = source
                .read_page(page_number)
                .ok()
                .and_then(|page| read_u32(&page, 0))
                .unwrap_or(0);
        }
    }
    overflow_pages
}

/// Returns, in key order, the reachable pages that lie `depth` levels below `root`.
pub fn list_tree_level(
    source: &dyn PageSource,
    usable_size: usize,
    root: PageNumber,
    depth: usize,
) -> Vec<PageNumber> {
    let reader = TreeReader {
        source,
        usable_size,
    };
    let mut visited = RoaringBitmap::from([root]);
    (0..depth).fold(vec![root], |level, _| reader.descend(&level, &mut visited))
}

#[derive(Debug, Default)]
pub(crate) struct Layout {
    pub(crate) usable_size: usize,
    /// Header, schema, statistics, full-text directories, roots and the small upper interior levels.
    pub(crate) boot_pages: Vec<PageNumber>,
    /// The lowest interior pages of every tree, in key order.
    pub(crate) subtree_roots: Vec<PageNumber>,
    /// The root of the tree of each of `subtree_roots`.
    pub(crate) subtree_trees: Vec<PageNumber>,
    /// The other interior pages, from the top down, by the first subtree root below them.
    pub(crate) ancestors: HashMap<PageNumber, Vec<PageNumber>>,
    /// The root of each tree, and its number of interior levels.
    pub(crate) trees: Vec<(PageNumber, usize)>,
    pub(crate) edge_leaves: Vec<PageNumber>,
    /// The roots of trees that are one page.
    pub(crate) leaf_roots: RoaringBitmap,
    pub(crate) pointer_maps: Option<PointerMaps>,
    pub(crate) schema_entries: Vec<SchemaEntry>,
}

impl Layout {
    /// Reads the schema and the upper levels of every tree: about 0.003% of a database with short keys.
    pub fn plan(source: &dyn PageSource) -> Self {
        let Some(header) = source
            .read_page(1)
            .ok()
            .and_then(|page| DatabaseHeader::parse(&page).ok())
        else {
            return Self::default();
        };
        let reader = TreeReader {
            source,
            usable_size: header.usable_size,
        };
        let page_size = header.page_size.get();
        let mut layout = Self {
            usable_size: header.usable_size,
            boot_pages: reader.list_tree(1),
            pointer_maps: PointerMaps::new(&header),
            ..Self::default()
        };
        let mut visited: RoaringBitmap = layout.boot_pages.iter().collect();
        let entries = list_schema_entries(&reader, &layout.boot_pages);
        let names: HashSet<_> = entries.iter().map(|entry| &entry.name).collect();
        for entry in &entries {
            let root = entry.root;
            if !visited.insert(root) {
                continue;
            }
            let is_full_text_table = |suffix: &[u8]| {
                let name = entry.name.strip_suffix(suffix);
                name.is_some_and(|name| {
                    FULL_TEXT_SUFFIXES
                        .iter()
                        .all(|suffix| names.contains(&[name, suffix].concat()))
                })
            };
            // Every full-text lookup reads the list of segments, and then their directory.
            if is_full_text_table(b"_data") {
                let leaves = reader.list_edge_leaves(root, reader.measure_height(root));
                layout
                    .boot_pages
                    .extend(leaves.first().filter(|leaf| **leaf != root));
            } else if is_full_text_table(b"_idx") {
                layout
                    .boot_pages
                    .extend(reader.list_small_tree(root, MAX_DIRECTORY_BYTES / page_size));
            } else if entry.name.starts_with(b"sqlite_stat") {
                let pages = reader.list_tree(root).into_iter();
                (layout.boot_pages).extend(pages.take(MAX_STATISTICS_PAGE_COUNT));
            }
            layout.add_tree(&reader, root, page_size, &mut visited);
        }
        layout.schema_entries = entries;
        layout.boot_pages.truncate(MAX_BOOT_BYTES / page_size);
        layout
    }

    fn add_tree(
        &mut self,
        reader: &TreeReader,
        root: PageNumber,
        page_size: usize,
        visited: &mut RoaringBitmap,
    ) {
        let height = reader.measure_height(root);
        let (mut level, mut boot_pages, mut is_boot_level) = (vec![root], vec![root], true);
        for depth in 1..height {
            let children: Vec<_> = (level.iter())
                .map(|page| reader.descend(&[*page], visited))
                .collect();
            let next_level = children.concat();
            let fan_out = next_level.len() / level.len().max(1);
            let max_bytes = (fan_out * BOOT_LEVEL_BYTES_PER_CHILD).min(MAX_BOOT_LEVEL_BYTES);
            is_boot_level &= depth == 1 || level.len() * page_size <= max_bytes;
            if !is_boot_level {
                for (page, children) in level.iter().zip(&children) {
                    let mut ancestors = self.ancestors.remove(page).unwrap_or_default();
                    ancestors.push(*page);
                    (self.ancestors).extend(children.first().map(|child| (*child, ancestors)));
                }
            } else if depth > 1 {
                boot_pages.extend(&level);
            }
            level = next_level;
        }
        if height > 0 {
            self.trees.push((root, height));
            self.edge_leaves
                .extend(reader.list_edge_leaves(root, height));
            self.subtree_roots.extend(level);
            self.subtree_trees.resize(self.subtree_roots.len(), root);
            let mut page_counts = 0..MAX_BOOT_OVERFLOW_BYTES_PER_TREE / page_size;
            let claim = |page| page_counts.next().is_some() && visited.insert(page);
            let chains = list_overflow_pages(reader.source, self.usable_size, &boot_pages, claim);
            boot_pages.extend(chains);
        } else {
            self.leaf_roots.insert(root);
        }
        self.boot_pages.extend(boot_pages);
    }

    /// Returns the leaves of the smallest trees, as far as they fit in `max_page_count`. Such a tree
    /// is often a directory or a lookup table, and so a step on the way of many queries.
    pub(crate) fn list_small_tree_leaves(
        &self,
        source: &dyn PageSource,
        max_page_count: usize,
    ) -> RoaringBitmap {
        let list_leaves = |(root, height): &(PageNumber, usize)| {
            let list_level = |depth| list_tree_level(source, self.usable_size, *root, depth);
            // Each interior page has several children, so a wide level rules the tree out unread.
            (1..*height)
                .all(|depth| list_level(depth).len() * MIN_SMALL_TREE_FAN_OUT <= max_page_count)
                .then(|| list_level(*height))
        };
        let mut trees: Vec<_> = self.trees.iter().filter_map(list_leaves).collect();
        trees.sort_by_key(Vec::len);
        let mut page_count = 0;
        let fits = |leaves: &Vec<_>| {
            page_count += leaves.len();
            page_count <= max_page_count
        };
        trees.into_iter().take_while(fits).flatten().collect()
    }

    pub(crate) fn list_leaves(
        &self,
        source: &dyn PageSource,
        subtree_root: PageNumber,
    ) -> Vec<PageNumber> {
        TreeReader {
            source,
            usable_size: self.usable_size,
        }
        .list_children(subtree_root)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Holds interior table pages with two children each: page `n` has `2n` and `2n + 1`.
    struct InteriorPages(&'static [PageNumber]);

    impl PageSource for InteriorPages {
        fn read_page(&self, page_number: PageNumber) -> Result<Vec<u8>, String> {
            let mut page = vec![0; 512];
            page[..7].copy_from_slice(&[5, 0, 0, 0, 1, 1, 0]);
            page[8..12].copy_from_slice(&(2 * page_number + 1).to_be_bytes());
            page[12] = 1;
            page[256..260].copy_from_slice(&(2 * page_number).to_be_bytes());
            (self.0.contains(&page_number).then_some(page)).ok_or("absent".into())
        }
    }

    #[test]
    fn height_does_not_depend_on_the_first_path() {
        for (pages, expected) in [
            (&[][..], 0),
            (&[2], 1),
            (&[2, 4, 8], 3),
            (&[2, 4, 5, 11], 3),
        ] {
            let reader = TreeReader {
                source: &InteriorPages(pages),
                usable_size: 512,
            };
            assert_eq!(reader.measure_height(2), expected, "{pages:?}");
        }
    }
}
