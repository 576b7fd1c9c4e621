//! Decides the order of pages in a layer by walking the database's B-trees.
//!
//! Layout is a hint. The walk tolerates absent, stale and malformed pages, and the encoder stores
//! whatever the walk did not reach in page-number order.

use roaring::RoaringBitmap;

use crate::{
    PageNumber,
    btree::{BtreePage, DatabaseHeader, iter_columns, read_u32},
};

const MAX_TREE_HEIGHT: usize = 20;
const MAX_BOOT_BYTES: usize = 8 << 20;
/// Statistics tables are read whole when a connection loads the schema.
const MAX_STATISTICS_PAGE_COUNT: usize = 256;

pub trait PageSource: Send + Sync {
    /// Returns the contents of a page, or why they are unavailable.
    fn read_page(&self, page_number: PageNumber) -> Result<Vec<u8>, String>;
}

/// A page source viewed as B-trees.
struct TreeReader<'a> {
    source: &'a dyn PageSource,
    usable_size: usize,
}

impl TreeReader<'_> {
    fn with_page<T>(
        &self,
        page_number: PageNumber,
        read: impl FnOnce(BtreePage) -> T,
    ) -> Option<T> {
        let page = self.source.read_page(page_number).ok()?;
        BtreePage::parse(page_number, &page, self.usable_size).map(read)
    }

    fn list_children(&self, page_number: PageNumber) -> Vec<PageNumber> {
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

    /// Returns the number of interior levels.
    fn measure_height(&self, root: PageNumber) -> usize {
        let path = std::iter::successors(Some(root), |page| {
            self.list_children(*page).first().copied()
        });
        path.take(MAX_TREE_HEIGHT).count() - 1
    }

    /// Returns every page of a small tree, overflow pages last.
    fn list_tree(&self, root: PageNumber) -> Vec<PageNumber> {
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

    /// Returns the root of each tree that the schema names, and whether the tree holds statistics.
    fn list_roots(&self, schema_pages: &[PageNumber]) -> Vec<(PageNumber, bool)> {
        let read_roots = |page: BtreePage| -> Vec<_> {
            let roots = page.iter_cells().filter_map(|cell| {
                let mut payload = cell.local_payload.to_vec();
                if let Some(Ok(overflow)) = cell
                    .first_overflow_page
                    .map(|page| self.source.read_page(page))
                {
                    payload.extend(overflow.get(4..self.usable_size)?);
                }
                let [_, name, _, root] = iter_columns(&payload).take(4).collect::<Vec<_>>()[..]
                else {
                    return None;
                };
                // Dropping zero bytes turns an ASCII name in either UTF-16 encoding into UTF-8.
                let is_statistics = name
                    .bytes
                    .iter()
                    .filter(|byte| **byte != 0)
                    .take(11)
                    .eq(b"sqlite_stat");
                Some((
                    PageNumber::try_from(root.to_integer()?)
                        .ok()
                        .filter(|root| *root > 1)?,
                    is_statistics,
                ))
            });
            roots.collect()
        };
        schema_pages
            .iter()
            .filter_map(|page| self.with_page(*page, read_roots))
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
    /// Header, schema, statistics, roots and all interior levels but the lowest.
    pub(crate) boot_pages: Vec<PageNumber>,
    /// The lowest interior pages of every tree, in key order.
    pub(crate) subtree_roots: Vec<PageNumber>,
}

impl Layout {
    /// Reads the schema and the upper levels of every tree: about 0.003% of a large database.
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
        let mut boot_pages = reader.list_tree(1);
        let mut visited: RoaringBitmap = boot_pages.iter().collect();
        let mut subtree_roots = Vec::new();
        for (root, is_statistics) in reader.list_roots(&boot_pages) {
            if !visited.insert(root) {
                continue;
            }
            boot_pages.push(root);
            if is_statistics {
                boot_pages.extend(
                    reader
                        .list_tree(root)
                        .into_iter()
                        .take(MAX_STATISTICS_PAGE_COUNT),
                );
            }
            let height = reader.measure_height(root);
            let mut level = vec![root];
            for _ in 1..height {
                boot_pages.extend(&level);
                level = reader.descend(&level, &mut visited);
            }
            if height > 0 {
                subtree_roots.extend(level);
            }
        }
        boot_pages.truncate(MAX_BOOT_BYTES / header.page_size.get());
        Self {
            usable_size: header.usable_size,
            boot_pages,
            subtree_roots,
        }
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
