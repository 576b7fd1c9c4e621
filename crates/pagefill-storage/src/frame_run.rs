use bytes::Bytes;
use pagefill_format::{FormatError, LayerId, PageNumber, PageSize, frame::Frame};

/// Reads are sized in stored bytes, and 1 MiB of empty pages decodes to hundreds.
const MAX_PART_BYTES: usize = 4 << 20;

/// Whole frames of one layer, with verified checksums.
pub struct FrameRun {
    pub(crate) layer_id: LayerId,
    pub(crate) page_size: PageSize,
    pub(crate) bytes: Bytes,
}

impl FrameRun {
    /// Divides the run into parts that decode to `MAX_PART_BYTES` at most.
    pub fn split(&self) -> Result<Vec<Self>, FormatError> {
        self.split_by_size(MAX_PART_BYTES)
    }

    /// Divides the run into parts that decode to `max_bytes` at most, or are one frame.
    pub fn split_by_size(&self, max_bytes: usize) -> Result<Vec<Self>, FormatError> {
        let (mut lengths, mut page_bytes) = (Vec::new(), 0);
        for frame in Frame::parse_all(self.layer_id, &self.bytes)? {
            let frame_bytes = frame.iter_page_numbers().count() * self.page_size.get();
            page_bytes += frame_bytes;
            match lengths.last_mut().filter(|_| page_bytes <= max_bytes) {
                Some(length) => *length += frame.get_stored_length(),
                None => {
                    lengths.push(frame.get_stored_length());
                    page_bytes = frame_bytes;
                }
            }
        }
        let mut remainder = self.bytes.clone();
        let take_part = |length| Self {
            bytes: remainder.split_to(length),
            ..*self
        };
        Ok(lengths.into_iter().map(take_part).collect())
    }

    /// Decompresses the pages that `is_needed` selects, and returns them by page number.
    pub fn decode(
        &self,
        is_needed: impl Fn(PageNumber) -> bool,
    ) -> Result<Vec<(PageNumber, Bytes)>, FormatError> {
        let mut pages = Vec::new();
        for frame in Frame::parse_all(self.layer_id, &self.bytes)? {
            if frame.iter_page_numbers().any(&is_needed) {
                let mut page_data = Bytes::from(frame.decompress(self.page_size)?);
                let frame_pages = frame
                    .iter_page_numbers()
                    .map(|number| (number, page_data.split_to(self.page_size.get())));
                pages.extend(frame_pages.filter(|(page_number, _)| is_needed(*page_number)));
            }
        }
        pages.sort_unstable_by_key(|(page_number, _)| *page_number);
        pages.dedup_by_key(|(page_number, _)| *page_number);
        Ok(pages)
    }
}
