//! The pages that a merge can take from its own server instead of the bucket.

use bytes::Bytes;
use pagefill_format::{LayerId, PageNumber, PageSource};

/// An owner's copy of the database. As a `PageSource` it only steers the layout of a merge.
///
/// The store client divides a merge's reads into parts of 8 to 70 kB, which would be most of a
/// tenant's GETs. See `journal/store-bill.md`.
pub trait LocalPages: PageSource {
    /// Returns those of `page_numbers` whose local copy is known to equal the version in layer
    /// `layer_id`, in the same order. It may block on the disk.
    fn read_layer_pages(
        &self,
        _layer_id: LayerId,
        _page_numbers: &[PageNumber],
    ) -> Vec<(PageNumber, Bytes)> {
        Vec::new()
    }
}
