//! Encodes and merges the small layers of commits.

use std::ops::Bound::{Excluded, Unbounded};

use rayon::prelude::*;

use crate::{
    FormatError, LayerDescriptor, LayerId, LayerImage, LayerSummary, PageNumber, PageSize, Txid,
    btree::is_interior_page,
    envelope::Envelope,
    frame::{Frame, encode_frame, get_pages_per_frame},
};

/// Commits wait for the encoding, so it is spread over threads as soon as that repays their wakeups.
const MIN_BYTES_PER_THREAD: usize = 64 << 10;
const MERGEABLE_FRAME_BYTES: usize = 4 << 10;

/// Encodes a layer whose trailer is the whole layer, to travel inside a log record.
pub fn encode_resident_layer<'a>(
    id: LayerId,
    first_txid: Txid,
    database_page_count: u32,
    page_size: PageSize,
    pages: impl IntoIterator<Item = (PageNumber, &'a [u8])>,
) -> LayerImage {
    let (frames, summary) = encode_frames(id, page_size, get_pages_per_frame(page_size), pages);
    finish_layer(id, first_txid, database_page_count, frames, summary)
}

/// Like `encode_resident_layer`, in frames so small that `merge_resident_layers` rarely divides one.
pub fn encode_mergeable_layer<'a>(
    id: LayerId,
    first_txid: Txid,
    database_page_count: u32,
    page_size: PageSize,
    pages: impl IntoIterator<Item = (PageNumber, &'a [u8])>,
) -> LayerImage {
    let pages_per_frame = MERGEABLE_FRAME_BYTES.div_ceil(page_size.get());
    let (frames, summary) = encode_frames(id, page_size, pages_per_frame, pages);
    finish_layer(id, first_txid, database_page_count, frames, summary)
}

/// Returns the resident layer with the effect of `layers`, which are resident, consecutive and not
/// empty. A frame is compressed again only if later layers replace a part of it.
pub fn merge_resident_layers(
    id: LayerId,
    page_size: PageSize,
    layers: &[&LayerImage],
) -> Result<LayerImage, FormatError> {
    let byte_count = layers.iter().map(|layer| layer.trailer.len()).sum();
    let (mut frames, mut summary) = (Vec::with_capacity(byte_count), LayerSummary::default());
    let mut max_page_number = PageNumber::MAX;
    for LayerImage {
        descriptor,
        trailer,
    } in layers.iter().rev()
    {
        let (frame_bytes, summary_bytes) = FormatError::split_checked(
            "resident layer",
            trailer,
            descriptor.summary_offset as usize,
        )?;
        max_page_number = max_page_number.min(descriptor.database_page_count);
        let layer_summary = LayerSummary::decode(summary_bytes)?;
        let mut live_pages = layer_summary.pages - &summary.pages;
        live_pages.remove_range((Excluded(max_page_number), Unbounded));
        for frame in Frame::parse_all(descriptor.id, frame_bytes)? {
            let is_live = |page_number| live_pages.contains(page_number);
            if frame.iter_page_numbers().all(is_live) {
                frame.append_to_layer(id, &mut frames);
            } else if frame.iter_page_numbers().any(is_live) {
                let page_data = frame.decompress(page_size)?;
                let pages = frame
                    .iter_page_numbers()
                    .zip(page_data.chunks(page_size.get()));
                let (page_numbers, contents): (Vec<_>, Vec<_>) =
                    pages.filter(|(number, _)| is_live(*number)).unzip();
                frames.extend(encode_frame(id, &page_numbers, &contents.concat()));
            }
        }
        summary.skeleton_pages |= layer_summary.skeleton_pages & &live_pages;
        summary.pages |= live_pages;
    }
    let [first, last] = [0, layers.len() - 1].map(|index| &layers[index].descriptor);
    Ok(finish_layer(
        id,
        first.first_txid,
        last.database_page_count,
        frames,
        summary,
    ))
}

fn encode_frames<'a>(
    id: LayerId,
    page_size: PageSize,
    pages_per_frame: usize,
    pages: impl IntoIterator<Item = (PageNumber, &'a [u8])>,
) -> (Vec<u8>, LayerSummary) {
    let mut summary = LayerSummary::default();
    let (page_numbers, contents): (Vec<_>, Vec<_>) = pages.into_iter().unzip();
    summary.pages.extend(&page_numbers);
    let skeleton = page_numbers
        .iter()
        .zip(&contents)
        .filter(|(number, page)| **number == 1 || is_interior_page(page));
    summary
        .skeleton_pages
        .extend(skeleton.map(|(page_number, _)| page_number));

    let frames: Vec<_> = page_numbers
        .chunks(pages_per_frame)
        .zip(contents.chunks(pages_per_frame))
        .collect();
    let encode = |(page_numbers, contents): &(&[PageNumber], &[&[u8]])| match contents {
        [page] => encode_frame(id, page_numbers, page),
        _ => encode_frame(id, page_numbers, &contents.concat()),
    };
    let min_frame_count = MIN_BYTES_PER_THREAD.div_ceil(pages_per_frame * page_size.get());
    let frames: Vec<_> = match frames.len() < 2 * min_frame_count {
        true => frames.iter().map(encode).collect(),
        false => frames
            .par_iter()
            .with_min_len(min_frame_count)
            .map(encode)
            .collect(),
    };
    (frames.concat(), summary)
}

fn finish_layer(
    id: LayerId,
    first_txid: Txid,
    database_page_count: u32,
    mut trailer: Vec<u8>,
    mut summary: LayerSummary,
) -> LayerImage {
    summary.nonce = id.nonce;
    let (summary_offset, summary) = (trailer.len() as u64, summary.encode());
    // The layer stays in memory for seconds, so it keeps no spare capacity.
    trailer.reserve_exact(summary.len());
    trailer.extend_from_slice(&summary);
    trailer.shrink_to_fit();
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::{Epoch, LayerKind};

    type Pages = BTreeMap<PageNumber, Vec<u8>>;

    fn decode_layer(layer: &LayerImage, page_size: PageSize) -> (Pages, LayerSummary) {
        let (frames, summary) = (layer.trailer).split_at(layer.descriptor.summary_offset as usize);
        let mut pages = Pages::new();
        for frame in Frame::parse_all(layer.descriptor.id, frames).unwrap() {
            let page_data = frame.decompress(page_size).unwrap();
            for (number, page) in frame
                .iter_page_numbers()
                .zip(page_data.chunks(page_size.get()))
            {
                assert_eq!(
                    pages.insert(number, page.to_vec()),
                    None,
                    "page {number} is repeated"
                );
            }
        }
        (pages, LayerSummary::decode(summary).unwrap())
    }

    #[test]
    fn merge_equals_the_encoding_of_the_newest_pages() {
        for seed in 0..200 {
            let mut random = fastrand::Rng::with_seed(seed);
            let page_size = PageSize::try_from(random.choice([512, 4096, 32768]).unwrap()).unwrap();
            let create_id =
                |txid| LayerId::generate(LayerKind::Commit, Epoch::ZERO, Txid::new(txid));
            let encode = |txids: [u64; 2], page_count, pages: &Pages, is_mergeable| {
                let (id, first_txid) = (create_id(txids[1]), Txid::new(txids[0]));
                let pages = pages.iter().map(|(number, page)| (*number, &page[..]));
                match is_mergeable {
                    true => encode_mergeable_layer(id, first_txid, page_count, page_size, pages),
                    false => encode_resident_layer(id, first_txid, page_count, page_size, pages),
                }
            };
            let (mut layers, mut newest_pages, mut page_count) = (Vec::new(), Pages::new(), 0);
            for txid in 1..=5 {
                page_count = random.u32(10..20);
                // The first byte decides whether a page is an interior one.
                let mut create_page = |_| {
                    (
                        random.u32(1..=page_count),
                        vec![random.u8(..16); page_size.get()],
                    )
                };
                let pages = Pages::from_iter((0..8).map(&mut create_page));
                layers.push(encode([txid; 2], page_count, &pages, random.bool()));
                newest_pages.extend(pages);
                newest_pages.split_off(&(page_count + 1));
            }
            let expected = encode([1, 5], page_count, &newest_pages, false);
            let (id, layers) = (expected.descriptor.id, Vec::from_iter(&layers));
            let actual = merge_resident_layers(id, page_size, &layers).unwrap();
            let [actual, expected] = [actual, expected].map(|layer| {
                let (pages, summary) = decode_layer(&layer, page_size);
                let LayerDescriptor {
                    first_txid,
                    database_page_count,
                    ..
                } = layer.descriptor;
                (
                    pages,
                    summary.pages,
                    summary.skeleton_pages,
                    summary.nonce,
                    first_txid,
                    database_page_count,
                )
            });
            assert!(actual == expected, "seed {seed}");
        }
    }
}
