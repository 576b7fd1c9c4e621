//! A frame is the unit of compression and verification: a few pages and their page numbers.
//!
//! Frames describe themselves, so any run of whole frames decodes without an index.

use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};

use crate::{FormatError, LayerId, PageNumber, PageSize, compute_checksum};

const NAME: &str = "page frame";
/// Checksum (4), payload length (4) and page count (1).
const HEADER_BYTES: usize = 9;
const MAX_RAW_BYTES: usize = 16 << 10;
const COMPRESSION_LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("the compression level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub fn get_pages_per_frame(page_size: PageSize) -> usize {
    (MAX_RAW_BYTES / page_size.get()).max(1)
}

pub(crate) fn compress_payload(bytes: &[u8]) -> Vec<u8> {
    COMPRESSOR
        .with_borrow_mut(|compressor| compressor.compress(bytes))
        .expect("compressing to memory cannot fail")
}

/// Returns `None` unless `payload` is a Zstandard frame that states a length of at most `max_length`.
pub(crate) fn decompress_payload(payload: &[u8], max_length: usize) -> Option<Vec<u8>> {
    let length = zstd::zstd_safe::get_frame_content_size(payload).ok()??;
    let length = usize::try_from(length)
        .ok()
        .filter(|length| *length <= max_length)?;
    (DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(payload, length))).ok()
}

/// Encodes `page_data`, the concatenated contents of `page_numbers`.
pub fn encode_frame(layer_id: LayerId, page_numbers: &[PageNumber], page_data: &[u8]) -> Vec<u8> {
    let page_numbers = Vec::from_iter(page_numbers.iter().map(|number| number.to_le_bytes()));
    let frame = Frame {
        page_numbers: &page_numbers,
        payload: &compress_payload(page_data),
    };
    let mut bytes = Vec::with_capacity(frame.get_stored_length());
    frame.append_to_layer(layer_id, &mut bytes);
    bytes
}

fn split_frame(bytes: &[u8]) -> Result<(&[u8], &[u8]), FormatError> {
    let (header, _) = FormatError::split_checked(NAME, bytes, HEADER_BYTES)?;
    let payload_length = u32::from_le_bytes(header.as_chunks().0[1]) as usize;
    FormatError::split_checked(
        NAME,
        bytes,
        HEADER_BYTES + 4 * usize::from(header[8]) + payload_length,
    )
}

/// Returns the length of `bytes` without a last frame that is cut short.
pub fn measure_whole_frames(bytes: &[u8]) -> usize {
    let mut remainder = bytes;
    while let Ok((_, rest)) = split_frame(remainder) {
        remainder = rest;
    }
    bytes.len() - remainder.len()
}

/// A frame whose checksum matched its layer.
pub struct Frame<'a> {
    page_numbers: &'a [[u8; 4]],
    payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Verifies and returns every frame of `bytes`, which must hold whole frames only.
    pub fn parse_all(layer_id: LayerId, mut bytes: &'a [u8]) -> Result<Vec<Self>, FormatError> {
        let mut frames = Vec::new();
        while !bytes.is_empty() {
            let (frame, remainder) = split_frame(bytes)?;
            let payload_offset = HEADER_BYTES + 4 * usize::from(frame[8]);
            let actual = compute_checksum(&[&layer_id.nonce.to_le_bytes(), &frame[4..]]);
            FormatError::check_checksum(NAME, u32::from_le_bytes(frame.as_chunks().0[0]), actual)?;
            frames.push(Self {
                page_numbers: frame[HEADER_BYTES..payload_offset].as_chunks().0,
                payload: &frame[payload_offset..],
            });
            bytes = remainder;
        }
        Ok(frames)
    }

    /// Appends this frame to `bytes`, with the checksum that it has in the layer `layer_id`.
    pub(crate) fn append_to_layer(&self, layer_id: LayerId, bytes: &mut Vec<u8>) {
        let start = bytes.len();
        bytes.extend([0; 4]);
        bytes.extend((self.payload.len() as u32).to_le_bytes());
        bytes.push(self.page_numbers.len() as u8);
        bytes.extend_from_slice(self.page_numbers.as_flattened());
        bytes.extend_from_slice(self.payload);
        let (checksum, contents) = bytes[start..].split_at_mut(4);
        let value = compute_checksum(&[&layer_id.nonce.to_le_bytes(), contents]);
        checksum.copy_from_slice(&value.to_le_bytes());
    }

    pub fn get_stored_length(&self) -> usize {
        HEADER_BYTES + 4 * self.page_numbers.len() + self.payload.len()
    }

    pub fn iter_page_numbers(&self) -> impl Iterator<Item = PageNumber> + 'a {
        self.page_numbers
            .iter()
            .map(|bytes| PageNumber::from_le_bytes(*bytes))
    }

    /// Returns the concatenated contents of the frame's pages.
    pub fn decompress(&self, page_size: PageSize) -> Result<Vec<u8>, FormatError> {
        let page_count = self.page_numbers.len();
        if page_count > get_pages_per_frame(page_size) {
            return Err(FormatError::malformed(
                NAME,
                format!("{page_count} pages exceed the frame limit"),
            ));
        }
        let expected = page_count * page_size.get();
        let mut page_data = Vec::with_capacity(expected);
        let actual = DECOMPRESSOR
            .with_borrow_mut(|decompressor| {
                decompressor.decompress_to_buffer(self.payload, &mut page_data)
            })
            .map_err(|error| FormatError::malformed(NAME, error))?;
        if actual != expected {
            return Err(FormatError::Truncated {
                structure: NAME,
                expected,
                actual,
            });
        }
        Ok(page_data)
    }
}
