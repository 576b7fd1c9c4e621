//! The immutable bytes of an object or part, which copies share.

use std::{fmt, io, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

use super::packs::{MAX_SMALL_LENGTH, Packs, Slice};
use crate::reply::{CHUNK_SIZE, Chunk, Payload};

const WRITE_SIZE: usize = 1 << 20;

/// XXH3-128 of the bytes. As in S3, uploading equal bytes again gives an equal ETag.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ETag([u8; 16]);

impl ETag {
    /// Returns whether `condition`, the value of an `If-Match` or `If-None-Match` header, names this ETag.
    pub fn matches_condition(self, condition: &str) -> bool {
        condition
            .split(',')
            .map(|tag| tag.trim().trim_matches('"'))
            .any(|tag| {
                tag == "*"
                    || u128::from_str_radix(tag, 16).is_ok_and(|hash| hash.to_be_bytes() == self.0)
            })
    }
}

impl fmt::Display for ETag {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "\"{:032x}\"", u128::from_be_bytes(self.0))
    }
}

pub struct Content {
    pub etag: ETag,
    pub length: u64,
    pub slices: Vec<Slice>,
}

impl Content {
    /// Writes `body`, which must have exactly `length` bytes, to a new extent.
    pub(super) async fn write_stream(
        packs: &Arc<Packs>,
        length: u64,
        mut body: impl Stream<Item = io::Result<Bytes>> + Unpin,
    ) -> io::Result<Self> {
        let large_extent = (length > MAX_SMALL_LENGTH).then(|| packs.allocate_extent(length));
        let mut hasher = Xxh3Default::new();
        let mut buffer = Vec::new();
        let mut received_length = 0;
        while let Some(bytes) = body.try_next().await? {
            received_length += bytes.len() as u64;
            if received_length > length {
                break;
            }
            hasher.update(&bytes);
            buffer.extend_from_slice(&bytes);
            if let Some(extent) = large_extent.clone()
                && (buffer.len() >= WRITE_SIZE || received_length == length)
            {
                let offset = received_length - buffer.len() as u64;
                buffer = tokio::task::spawn_blocking(move || {
                    extent.write_bytes(offset, &buffer).map(|()| buffer)
                })
                .await??;
                buffer.clear();
            }
        }
        if received_length != length {
            let message =
                format!("body has {received_length} bytes, but its declared length is {length}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let extent = large_extent.unwrap_or_else(|| packs.create_buffered_extent(buffer.into()));
        let slice = (length > 0).then_some(Slice {
            extent,
            offset: 0,
            length,
        });
        Ok(Self {
            etag: ETag(hasher.digest128().to_be_bytes()),
            length,
            slices: slice.into_iter().collect(),
        })
    }

    pub fn concatenate_parts(parts: &[Arc<Self>]) -> Self {
        let part_etags: Vec<u8> = parts.iter().flat_map(|part| part.etag.0).collect();
        Self {
            etag: ETag(xxh3_128(&part_etags).to_be_bytes()),
            length: parts.iter().map(|part| part.length).sum(),
            slices: parts.iter().flat_map(|part| part.slices.clone()).collect(),
        }
    }

    pub fn select_range(&self, range: Range<u64>) -> Self {
        let identity = [
            &self.etag.0[..],
            &range.start.to_be_bytes(),
            &range.end.to_be_bytes(),
        ]
        .concat();
        let mut slice_end = 0;
        let slices = self.slices.iter().filter_map(|slice| {
            let slice_start = slice_end;
            slice_end += slice.length;
            let (start, end) = (range.start.max(slice_start), range.end.min(slice_end));
            (start < end).then(|| slice.select_range(start - slice_start..end - slice_start))
        });
        Self {
            etag: ETag(xxh3_128(&identity).to_be_bytes()),
            length: range.end - range.start,
            slices: slices.collect(),
        }
    }

    pub fn to_payload(&self) -> Payload {
        let chunks = stream::iter(self.slices.clone()).flat_map(|slice| {
            let offsets = (0..slice.length).step_by(CHUNK_SIZE as usize);
            stream::iter(offsets.map(move |offset| {
                Ok(Chunk::Disk(slice.select_range(
                    offset..slice.length.min(offset + CHUNK_SIZE),
                )))
            }))
        });
        Payload {
            length: self.length,
            chunks: chunks.boxed(),
        }
    }
}
