//! Holds a cursor's entries, in bounded memory, until they are read in chunks.

use std::collections::VecDeque;
use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;

use bytesize::ByteSize;
use pagefill_hrana::{Col, CommitState, CursorChunk, CursorEntry, Error};
use pagefill_scratch::{BufferedFile, TemporarySpace};

use crate::LostResult;
use crate::executor::{ResultRow, RowSink};

/// A chunk ends with the line that contains this offset.
const CHUNK_BYTES: usize = 1 << 20;

pub(crate) struct SpoolWriter {
    file: BufferedFile,
    line: Vec<u8>,
    written_bytes: u64,
    /// Whole lines that the reader skips, in order.
    discarded_ranges: VecDeque<Range<u64>>,
    space: TemporarySpace,
    max_size: ByteSize,
    /// The first failed write, after which the file is useless.
    failure: Option<Error>,
    /// Index of the batch step whose rows are being written.
    pub step: usize,
}

impl SpoolWriter {
    pub fn new(max_size: ByteSize) -> Self {
        Self {
            file: BufferedFile::default(),
            line: Vec::new(),
            written_bytes: 0,
            discarded_ranges: VecDeque::new(),
            space: TemporarySpace::default(),
            max_size,
            failure: None,
            step: 0,
        }
    }

    pub fn write_entry(&mut self, entry: &CursorEntry) {
        self.line.clear();
        serde_json::to_writer(&mut self.line, entry).expect("an entry is valid JSON");
        self.finish_line();
    }

    pub fn write_line(&mut self, text: &str) {
        self.line.clear();
        self.line.extend(text.as_bytes());
        self.finish_line();
    }

    fn finish_line(&mut self) {
        self.line.push(b'\n');
        self.written_bytes += self.line.len() as u64;
        if self.failure.is_none() {
            self.failure = self.file.append(&self.line).err().map(convert_error);
        }
    }

    /// Fails if the file cannot take `byte_count` more bytes.
    pub fn check_space(&mut self, byte_count: usize) -> Result<(), Error> {
        let length = self.written_bytes + byte_count as u64;
        if length > self.max_size.as_u64() {
            let message = format!("the result exceeds max-cursor-size {}", self.max_size);
            return Err(Error::new("RESPONSE_TOO_LARGE", message));
        }
        if self.file.is_on_disk() {
            let result = self.space.extend_to(length);
            result.map_err(|error| Error::new("SQLITE_FULL", error.to_string()))?;
        }
        Ok(())
    }

    pub fn get_length(&self) -> u64 {
        self.written_bytes
    }

    /// Withdraws the lines that were written since [`Self::get_length`] returned `offset`.
    pub fn discard_from(&mut self, offset: u64) {
        if offset < self.written_bytes {
            self.discarded_ranges.push_back(offset..self.written_bytes);
        }
    }

    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    pub fn into_reader(self, commit_state: CommitState) -> Result<SpoolReader, Error> {
        if let Some(error) = self.failure {
            return Err(LostResult::new(error).into_error(commit_state));
        }
        Ok(SpoolReader {
            file: Box::new(BufReader::new(self.file.into_reader())),
            failure: None,
            offset: 0,
            length: self.written_bytes,
            discarded_ranges: self.discarded_ranges,
            commit_state,
            _space: self.space,
        })
    }
}

impl RowSink for SpoolWriter {
    fn set_columns(&mut self, cols: Vec<Col>) {
        self.write_entry(&CursorEntry::StepBegin {
            step: self.step,
            cols,
        });
    }

    fn add_row(&mut self, row: ResultRow<'_>) -> Result<(), Error> {
        self.check_space(0)?;
        self.line.clear();
        self.line.extend_from_slice(br#"{"type":"row","row":"#);
        row.write_json(&mut self.line)?;
        self.line.push(b'}');
        self.finish_line();
        self.failure.clone().map_or(Ok(()), Err)
    }
}

pub(crate) struct SpoolReader {
    file: Box<dyn BufRead + Send>,
    /// The first failed read, after which no later chunk may be returned.
    failure: Option<Error>,
    offset: u64,
    length: u64,
    discarded_ranges: VecDeque<Range<u64>>,
    commit_state: CommitState,
    _space: TemporarySpace,
}

impl SpoolReader {
    fn read_lines(&mut self) -> io::Result<String> {
        let mut bytes = Vec::new();
        while self.offset < self.length && bytes.len() <= CHUNK_BYTES {
            let offset = self.offset;
            let byte_count =
                match (self.discarded_ranges).pop_front_if(|range| range.start == offset) {
                    Some(range) => io::copy(
                        &mut (&mut self.file).take(range.end - offset),
                        &mut io::sink(),
                    )?,
                    None => self.file.read_until(b'\n', &mut bytes)? as u64,
                };
            if byte_count == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.offset += byte_count;
        }
        String::from_utf8(bytes).map_err(io::Error::other)
    }

    pub fn read_chunk(&mut self) -> Result<CursorChunk, Error> {
        self.failure.clone().map_or(Ok(()), Err)?;
        let lines = (self.read_lines())
            .map_err(|error| LostResult::new(convert_error(error)).into_error(self.commit_state))
            .inspect_err(|error| self.failure = Some(error.clone()))?;
        Ok(CursorChunk {
            lines,
            is_last: self.offset == self.length,
            commit_state: self.commit_state,
        })
    }
}

fn convert_error(error: io::Error) -> Error {
    Error::new(
        "SQLITE_IOERR",
        format!("cannot use the cursor's temporary file: {error}"),
    )
}
