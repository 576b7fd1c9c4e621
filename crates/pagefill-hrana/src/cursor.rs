//! Holds a cursor's entries, in bounded memory, until they are read in chunks.

use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, Write};

use bytesize::ByteSize;
use tempfile::SpooledTempFile;

use crate::statement::RowSink;
use crate::temporary_file::TemporarySpace;
use crate::{Col, CursorChunk, CursorEntry, Error, Value};

/// A chunk ends with the line that contains this offset. A result that fits uses no file.
const CHUNK_BYTES: usize = 1 << 20;

pub(crate) struct SpoolWriter {
    file: BufWriter<SpooledTempFile>,
    line: Vec<u8>,
    written_bytes: u64,
    space: TemporarySpace,
    max_size: ByteSize,
    /// Index of the batch step whose rows are being written.
    pub step: usize,
}

impl SpoolWriter {
    pub fn new(max_size: ByteSize) -> Self {
        let file = BufWriter::new(SpooledTempFile::new(CHUNK_BYTES));
        Self {
            file,
            line: Vec::new(),
            written_bytes: 0,
            space: TemporarySpace::default(),
            max_size,
            step: 0,
        }
    }

    pub fn write_entry(&mut self, entry: &CursorEntry) -> Result<(), Error> {
        self.line.clear();
        serde_json::to_writer(&mut self.line, entry)
            .map_err(|error| convert_error(error.into()))?;
        self.line.push(b'\n');
        self.written_bytes += self.line.len() as u64;
        self.file.write_all(&self.line).map_err(convert_error)
    }

    pub fn into_reader(self) -> Result<SpoolReader, Error> {
        let mut file = self
            .file
            .into_inner()
            .map_err(|error| convert_error(error.into_error()))?;
        file.rewind().map_err(convert_error)?;
        Ok(SpoolReader {
            file: BufReader::new(file),
            unread_bytes: self.written_bytes,
            _space: self.space,
        })
    }
}

impl RowSink for SpoolWriter {
    fn set_columns(&mut self, cols: Vec<Col>) -> Result<(), Error> {
        self.write_entry(&CursorEntry::StepBegin {
            step: self.step,
            cols,
        })
    }

    fn add_row(&mut self, row: Vec<Value>) -> Result<(), Error> {
        if self.written_bytes > self.max_size.as_u64() {
            let message = format!(
                "the cursor's result exceeds max-cursor-size {}",
                self.max_size
            );
            return Err(Error::new("RESPONSE_TOO_LARGE", message));
        }
        if self.file.get_ref().is_rolled() {
            let result = self.space.extend_to(self.written_bytes);
            result.map_err(|error| Error::new("SQLITE_FULL", error.to_string()))?;
        }
        self.write_entry(&CursorEntry::Row { row })
    }
}

pub(crate) struct SpoolReader {
    file: BufReader<SpooledTempFile>,
    unread_bytes: u64,
    _space: TemporarySpace,
}

impl SpoolReader {
    pub fn read_chunk(&mut self) -> Result<CursorChunk, Error> {
        let mut bytes = Vec::new();
        (&mut self.file)
            .take(CHUNK_BYTES as u64)
            .read_to_end(&mut bytes)
            .map_err(convert_error)?;
        self.file
            .read_until(b'\n', &mut bytes)
            .map_err(convert_error)?;
        self.unread_bytes -= bytes.len() as u64;
        let lines =
            String::from_utf8(bytes).map_err(|error| convert_error(io::Error::other(error)))?;
        Ok(CursorChunk {
            lines,
            is_last: self.unread_bytes == 0,
        })
    }
}

fn convert_error(error: io::Error) -> Error {
    Error::new(
        "SQLITE_IOERR",
        format!("cannot use the cursor's temporary file: {error}"),
    )
}
