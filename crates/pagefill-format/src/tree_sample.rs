//! Finds the leaves of a database's B-trees from its interior pages, without reading the leaves.

use roaring::RoaringBitmap;

use crate::{
    PageNumber, PageSource, btree::DatabaseHeader, layout::TreeReader, schema::list_schema_entries,
};

/// Some or all of the leaves of a tree.
pub struct TreeSample {
    /// The number of interior levels.
    pub height: usize,
    pub leaves: RoaringBitmap,
    /// How many leaves of the tree each of `leaves` represents.
    pub scale: f64,
}

pub struct TreeSampler<'a>(TreeReader<'a>);

impl<'a> TreeSampler<'a> {
    /// Returns `None` if `source` lacks the database header.
    pub fn new(source: &'a dyn PageSource) -> Option<Self> {
        let header = DatabaseHeader::parse(&source.read_page(1).ok()?).ok()?;
        Some(Self(TreeReader {
            source,
            usable_size: header.usable_size,
        }))
    }

    /// Returns the root page of each table and index.
    pub fn list_roots(&self) -> Vec<PageNumber> {
        let entries = list_schema_entries(&self.0, &self.0.list_tree(1));
        entries.iter().map(|entry| entry.root).collect()
    }

    /// Reads up to `max_width` evenly spaced pages of each interior level, and skips absent ones.
    pub fn sample_tree(&self, root: PageNumber, max_width: usize) -> TreeSample {
        let height = self.0.measure_height(root);
        let (mut level, mut scale) = (RoaringBitmap::from([root]), 1.0);
        for _ in 0..height {
            let width = level.len() as usize;
            let parents = level.iter().step_by(width.div_ceil(max_width).max(1));
            let mut parent_count = 0;
            level = (parents.map(|parent| self.0.list_children(parent)))
                .inspect(|children| parent_count += usize::from(!children.is_empty()))
                .flatten()
                .collect();
            scale *= width as f64 / parent_count.max(1) as f64;
        }
        TreeSample {
            height,
            leaves: level,
            scale,
        }
    }
}
