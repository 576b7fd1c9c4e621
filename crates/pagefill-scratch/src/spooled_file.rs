//! A sequence of bytes that moves from memory to a temporary file as it grows.

use std::io::{self, BufRead, BufReader};

use crate::VerifiedFile;

pub struct SpooledFile {
    file: Option<VerifiedFile>,
    /// The bytes that follow those of `file`.
    buffer: Vec<u8>,
    max_buffer_bytes: usize,
}

impl SpooledFile {
    /// No file is created until the length exceeds `max_buffer_bytes`.
    pub fn new(max_buffer_bytes: usize) -> Self {
        Self {
            file: None,
            buffer: Vec::new(),
            max_buffer_bytes,
        }
    }

    pub fn has_file(&self) -> bool {
        self.file.is_some()
    }

    /// After an error the contents are undefined.
    pub fn append(&mut self, data: &[u8]) -> io::Result<()> {
        if self.buffer.len() + data.len() <= self.max_buffer_bytes {
            self.buffer.extend_from_slice(data);
            return Ok(());
        }
        let file = (self.file.take()).map_or_else(VerifiedFile::create_unlinked, Ok)?;
        let file = self.file.insert(file);
        file.append(&self.buffer)?;
        self.buffer.clear();
        file.append(data)
    }

    /// Discards the bytes from `length` on.
    pub fn truncate(&mut self, length: u64) -> io::Result<()> {
        let file_length = self.file.as_ref().map_or(0, VerifiedFile::get_length);
        (self.buffer).truncate(length.saturating_sub(file_length) as usize);
        match &self.file {
            Some(file) if length < file_length => file.set_length(length),
            _ => Ok(()),
        }
    }

    pub fn into_reader(self) -> io::Result<Box<dyn BufRead + Send>> {
        let Some(file) = self.file else {
            return Ok(Box::new(io::Cursor::new(self.buffer)));
        };
        file.append(&self.buffer)?;
        Ok(Box::new(BufReader::new(file.into_reader())))
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    fn create_spool(parts: &[&str]) -> SpooledFile {
        let mut spool = SpooledFile::new(4);
        for part in parts {
            spool.append(part.as_bytes()).unwrap();
        }
        spool
    }

    #[test]
    fn reader_returns_the_bytes_before_a_truncation() {
        for length in 0..=8 {
            let mut spool = create_spool(&["abc", "def", "gh"]);
            spool.truncate(length as u64).unwrap();
            spool.append(b"!").unwrap();
            let text = io::read_to_string(spool.into_reader().unwrap()).unwrap();
            assert_eq!(text, format!("{}!", &"abcdefgh"[..length]));
        }
        assert!(!create_spool(&["ab", "cd"]).has_file());
    }

    #[test]
    fn reader_fails_on_a_zeroed_byte() {
        let spool = create_spool(&["abc", "def"]);
        let file = spool.file.as_ref().unwrap().get_unverified_file();
        file.write_all_at(&[0], 1).unwrap();
        assert!(spool.into_reader().and_then(io::read_to_string).is_err());
    }
}
