//! Encodes the small layer of a commit.

use rayon::prelude::*;

use crate::{
    LayerDescriptor, LayerId, LayerImage, LayerSummary, PageNumber, PageSize, Txid,
    btree::is_interior_page,
    envelope::Envelope,
    frame::{encode_frame, get_pages_per_frame},
};

/// Commits wait for the encoding, so it is spread over threads as soon as that repays their wakeups.
const MIN_FRAMES_PER_THREAD: usize = 4;

/// Encodes a layer whose trailer is the whole layer, to travel inside a log record.
pub fn encode_resident_layer<'a>(
    id: LayerId,
    first_txid: Txid,
    database_page_count: u32,
    page_size: PageSize,
    pages: impl IntoIterator<Item = (PageNumber, &'a [u8])>,
) -> LayerImage {
    let mut summary = LayerSummary {
        nonce: id.nonce,
        ..LayerSummary::default()
    };
    let (page_numbers, contents): (Vec<_>, Vec<_>) = pages.into_iter().unzip();
    summary.pages.extend(&page_numbers);
    let skeleton = page_numbers
        .iter()
        .zip(&contents)
        .filter(|(number, page)| **number == 1 || is_interior_page(page));
    summary
        .skeleton_pages
        .extend(skeleton.map(|(page_number, _)| page_number));

    let pages_per_frame = get_pages_per_frame(page_size);
    let frames: Vec<_> = page_numbers
        .chunks(pages_per_frame)
        .zip(contents.chunks(pages_per_frame))
        .collect();
    let encode = |(page_numbers, contents): &(&[PageNumber], &[&[u8]])| {
        encode_frame(id, page_numbers, &contents.concat())
    };
    let frames: Vec<_> = match frames.len() < 2 * MIN_FRAMES_PER_THREAD {
        true => frames.iter().map(encode).collect(),
        false => frames
            .par_iter()
            .with_min_len(MIN_FRAMES_PER_THREAD)
            .map(encode)
            .collect(),
    };
    let mut trailer = frames.concat();
    let summary_offset = trailer.len() as u64;
    trailer.extend(summary.encode());
    let length = trailer.len() as u64;
    let descriptor = LayerDescriptor {
        id,
        origin: None,
        first_txid,
        database_page_count,
        trailer_offset: 0,
        summary_offset,
        length,
    };
    LayerImage {
        descriptor,
        trailer: trailer.into(),
    }
}
