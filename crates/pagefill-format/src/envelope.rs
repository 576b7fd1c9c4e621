//! The versioned, checksummed container of every metadata structure.

use std::io::{self, Write};

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use postcard::ser_flavors::Size;
use serde::{Serialize, de::DeserializeOwned};

use crate::{FormatError, compute_checksum};

const MAGIC_BYTES: usize = 4;
/// The length of the checksum that ends an envelope.
pub const CHECKSUM_BYTES: usize = 4;

/// Serializes `value` into a buffer that has room for `spare_byte_count` more bytes.
///
/// The size is computed first, since a growing buffer would copy the pages of a commit several times.
pub fn serialize_value(value: &impl Serialize, spare_byte_count: usize) -> Vec<u8> {
    let serialize = || {
        let byte_count: usize = postcard::serialize_with_flavor(value, Size::default())?;
        postcard::to_io(value, Vec::with_capacity(byte_count + spare_byte_count))
    };
    serialize().expect("serializing to memory cannot fail")
}

pub(crate) fn append_checksum(mut bytes: Vec<u8>) -> Bytes {
    bytes.extend(compute_checksum(&[&bytes]).to_le_bytes());
    bytes.into()
}

/// Passes bytes on, and keeps their checksum and the last error, which postcard would discard.
struct ChecksumWriter<W> {
    writer: W,
    digest: Digest,
    result: io::Result<()>,
}

impl<W: Write> Write for ChecksumWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.digest.update(bytes);
        self.result = self.writer.write_all(bytes);
        match &self.result {
            Ok(()) => Ok(bytes.len()),
            Err(error) => Err(error.kind().into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A structure stored as magic, version, postcard body and checksum.
pub trait Envelope: Serialize + DeserializeOwned {
    const NAME: &'static str;
    const MAGIC: [u8; MAGIC_BYTES];
    const VERSION: u8;

    /// Checks the rules that the types do not express. `decode` calls it.
    fn validate(&self) -> Result<(), FormatError> {
        Ok(())
    }

    /// Converts a body of an earlier `version` into one of `VERSION`.
    fn upgrade_body(_version: u8, _body: &[u8]) -> Option<Vec<u8>> {
        None
    }

    /// Returns the version of an encoded envelope, without verifying it.
    fn peek_version(bytes: &[u8]) -> Option<u8> {
        bytes.get(MAGIC_BYTES).copied()
    }

    fn encode(&self) -> Bytes {
        append_checksum(serialize_value(
            &(Self::MAGIC, Self::VERSION, self),
            CHECKSUM_BYTES,
        ))
    }

    /// Returns the length of the result of `encode`.
    fn count_encoded_bytes(&self) -> usize {
        let content = (Self::MAGIC, Self::VERSION, self);
        let byte_count: usize = postcard::serialize_with_flavor(&content, Size::default())
            .expect("counting bytes cannot fail");
        byte_count + CHECKSUM_BYTES
    }

    /// Writes the result of `encode` without holding it in memory. It does not flush `writer`.
    fn write_encoding(&self, writer: impl Write) -> io::Result<()> {
        let mut output = ChecksumWriter {
            writer,
            digest: Digest::new(CrcAlgorithm::Crc32Iscsi),
            result: Ok(()),
        };
        let result = postcard::to_io(&(Self::MAGIC, Self::VERSION, self), &mut output).map(drop);
        output.result.and(result.map_err(io::Error::other))?;
        (output.writer).write_all(&(output.digest.finalize() as u32).to_le_bytes())
    }

    fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        FormatError::split_checked(Self::NAME, bytes, MAGIC_BYTES + 1 + CHECKSUM_BYTES)?;
        let (content, checksum) = bytes
            .split_last_chunk::<CHECKSUM_BYTES>()
            .expect("length was checked");
        FormatError::check_checksum(
            Self::NAME,
            u32::from_le_bytes(*checksum),
            compute_checksum(&[content]),
        )?;
        let (magic, version, body) = (
            &content[..MAGIC_BYTES],
            content[MAGIC_BYTES],
            &content[MAGIC_BYTES + 1..],
        );
        if magic != Self::MAGIC {
            return Err(FormatError::malformed(
                Self::NAME,
                format!("unexpected magic {magic:02x?}"),
            ));
        }
        let upgraded_body;
        let body = if version == Self::VERSION {
            body
        } else {
            upgraded_body =
                Self::upgrade_body(version, body).ok_or(FormatError::UnsupportedVersion {
                    structure: Self::NAME,
                    supported: Self::VERSION,
                    actual: version,
                })?;
            &upgraded_body
        };
        let value: Self = postcard::from_bytes(body)
            .map_err(|error| FormatError::malformed(Self::NAME, error))?;
        value.validate().map(|()| value)
    }
}
