//! Reads version 3 of the LTX format: a header, page frames, a page index and a trailer.

use std::io::{self, Read};

use crc_fast::{CrcAlgorithm, Digest};
use pagefill_format::{FormatError, PageNumber, PageSize};
use serde::{Deserialize, Serialize};

pub const HEADER_BYTES: usize = 100;
const MAGIC: [u8; 4] = *b"LTX1";
/// The file has no checksums of the whole database. Litestream always sets it.
const NO_DATABASE_CHECKSUM_FLAG: u32 = 1 << 1;
/// The page is a length and an LZ4 block. Without the flag it is an LZ4 frame.
const PAGE_BLOCK_FLAG: u16 = 1;
const CHECKSUM_PRESENT_BIT: u64 = 1 << 63;
const LZ4_FRAME_MAGIC: u32 = 0x184d_2204;
const LZ4_CONTENT_CHECKSUM_FLAG: u8 = 1 << 2;
/// The flags for block checksums, a content size and a dictionary, which LTX does not use.
const LZ4_UNSUPPORTED_FLAGS: u8 = 0b1_1001;
const LZ4_UNCOMPRESSED_BIT: u32 = 1 << 31;
const LOCK_BYTE_OFFSET: u32 = 1 << 30;

#[derive(Debug, thiserror::Error)]
pub enum LtxError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error("unsupported magic {magic:02x?} or flags {flags:#x}; the file may be encrypted")]
    UnsupportedHeader { magic: [u8; 4], flags: u32 },
    #[error("page {page_number} after page {previous} is out of order or beyond {page_count}")]
    InvalidPageNumber {
        page_number: PageNumber,
        previous: PageNumber,
        page_count: u32,
    },
    #[error("page {0} is not valid LZ4 data of the page size")]
    InvalidPage(PageNumber),
    #[error("the snapshot has {actual} pages, expected {expected}")]
    IncompleteSnapshot { expected: u32, actual: u32 },
    #[error("checksum mismatch: expected {expected:#018x}, actual {actual:#018x}")]
    ChecksumMismatch { expected: u64, actual: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub page_size: PageSize,
    /// The size of the database after `max_txid`.
    pub page_count: u32,
    pub min_txid: u64,
    pub max_txid: u64,
    /// When the file was written. A compacted file has the time of its last input.
    pub timestamp_ms: u64,
    /// The salts of the source's WAL, and the offset in it that the file reaches. 0 if compacted.
    pub wal_salts: u64,
    pub wal_end_offset: u64,
}

impl Header {
    pub fn parse(bytes: &[u8; HEADER_BYTES]) -> Result<Self, LtxError> {
        let read_u32 = |offset| u32::from_be_bytes(std::array::from_fn(|i| bytes[offset + i]));
        let read_u64 = |offset| u64::from_be_bytes(std::array::from_fn(|i| bytes[offset + i]));
        let (magic, flags) = (read_u32(0).to_be_bytes(), read_u32(4));
        if magic != MAGIC || flags & !NO_DATABASE_CHECKSUM_FLAG != 0 {
            return Err(LtxError::UnsupportedHeader { magic, flags });
        }
        Ok(Self {
            page_size: read_u32(8).try_into()?,
            page_count: read_u32(12),
            min_txid: read_u64(16),
            max_txid: read_u64(24),
            timestamp_ms: read_u64(32),
            wal_end_offset: read_u64(48).wrapping_add(read_u64(56)),
            wal_salts: read_u64(64),
        })
    }

    pub fn is_snapshot(&self) -> bool {
        self.min_txid == 1
    }
}

pub struct Decoder<R> {
    pub header: Header,
    reader: R,
    /// Covers the file up to its checksum, with each page in its uncompressed form.
    digest: Digest,
    block: Vec<u8>,
    last_page_number: PageNumber,
    decoded_page_count: u32,
}

fn read_array<const N: usize>(reader: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    reader.read_exact(&mut bytes).map(|()| bytes)
}

impl<R: Read> Decoder<R> {
    pub fn new(mut reader: R) -> Result<Self, LtxError> {
        let bytes = read_array(&mut reader)?;
        let mut digest = Digest::new(CrcAlgorithm::Crc64GoIso);
        digest.update(&bytes);
        Ok(Self {
            header: Header::parse(&bytes)?,
            reader,
            digest,
            block: Vec::new(),
            last_page_number: 0,
            decoded_page_count: 0,
        })
    }

    fn read_checksummed<const N: usize>(&mut self) -> io::Result<[u8; N]> {
        read_array(&mut self.reader).inspect(|bytes| self.digest.update(bytes))
    }

    /// Returns whether the next `length` bytes are an LZ4 block that fills `page` exactly.
    fn read_lz4_block(&mut self, length: u32, page: &mut [u8]) -> io::Result<bool> {
        if length as usize > 2 * page.len() {
            return Ok(false);
        }
        self.block.resize(length as usize, 0);
        self.reader.read_exact(&mut self.block)?;
        let result = lz4_flex::block::decompress_into(&self.block, page);
        Ok(result.is_ok_and(|byte_count| byte_count == page.len()))
    }

    /// Like `read_lz4_block`, for a frame. No page exceeds the smallest block size, so it has one block.
    fn read_lz4_frame(&mut self, page: &mut [u8]) -> io::Result<bool> {
        let magic = u32::from_le_bytes(read_array(&mut self.reader)?);
        let [flags, _block_size, _descriptor_checksum] = read_array(&mut self.reader)?;
        if magic != LZ4_FRAME_MAGIC || flags & LZ4_UNSUPPORTED_FLAGS != 0 {
            return Ok(false);
        }
        let length = u32::from_le_bytes(read_array(&mut self.reader)?);
        if length == LZ4_UNCOMPRESSED_BIT | page.len() as u32 {
            self.reader.read_exact(page)?;
        } else if !self.read_lz4_block(length, page)? {
            return Ok(false);
        }
        let end_mark = read_array(&mut self.reader)?;
        if flags & LZ4_CONTENT_CHECKSUM_FLAG != 0 {
            read_array::<4>(&mut self.reader)?;
        }
        Ok(end_mark == [0; 4])
    }

    /// Decodes the next page into `page`. Pages are unverified until this returns `None`.
    pub fn read_page(&mut self, page: &mut [u8]) -> Result<Option<PageNumber>, LtxError> {
        let page_number = u32::from_be_bytes(self.read_checksummed()?);
        let flags = u16::from_be_bytes(self.read_checksummed()?);
        if (page_number, flags) == (0, 0) {
            return self.verify_trailer().map(|()| None);
        }
        if page_number <= self.last_page_number || page_number > self.header.page_count {
            return Err(LtxError::InvalidPageNumber {
                page_number,
                previous: self.last_page_number,
                page_count: self.header.page_count,
            });
        }
        let is_valid = match flags {
            0 => self.read_lz4_frame(page)?,
            PAGE_BLOCK_FLAG => {
                let length = u32::from_be_bytes(self.read_checksummed()?);
                self.read_lz4_block(length, page)?
            }
            _ => false,
        };
        if !is_valid {
            return Err(LtxError::InvalidPage(page_number));
        }
        self.digest.update(page);
        self.last_page_number = page_number;
        self.decoded_page_count += 1;
        Ok(Some(page_number))
    }

    fn verify_trailer(&mut self) -> Result<(), LtxError> {
        let mut remainder = Vec::new();
        self.reader.read_to_end(&mut remainder)?;
        let (covered, checksum) =
            (remainder.split_last_chunk()).ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))?;
        self.digest.update(covered);
        let expected = u64::from_be_bytes(*checksum);
        let actual = self.digest.finalize() | CHECKSUM_PRESENT_BIT;
        if expected != actual {
            return Err(LtxError::ChecksumMismatch { expected, actual });
        }
        // No file holds the page with SQLite's lock bytes.
        let has_lock_page =
            self.header.page_count > LOCK_BYTE_OFFSET / u32::from(self.header.page_size);
        let expected = self.header.page_count - u32::from(has_lock_page);
        let actual = self.decoded_page_count;
        if self.header.is_snapshot() && actual != expected {
            return Err(LtxError::IncompleteSnapshot { expected, actual });
        }
        Ok(())
    }
}
