//! The text encoding of a database. It determines the order of texts, and their bytes in a cast.

use std::borrow::Cow;

use pagefill_hrana::Error;
use rusqlite::Connection;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TextEncoding {
    Utf8,
    Utf16Le,
    Utf16Be,
}

impl TextEncoding {
    pub(super) const ALL: [Self; 3] = [Self::Utf8, Self::Utf16Le, Self::Utf16Be];

    pub(super) fn read(connection: &Connection) -> Result<Self, Error> {
        let name: String = connection.pragma_query_value(None, "encoding", |row| row.get(0))?;
        let encoding = (Self::ALL.into_iter()).find(|encoding| encoding.get_name() == name);
        encoding.ok_or_else(|| Error::new("SQLITE_ERROR", format!("unknown text encoding {name}")))
    }

    pub(super) fn get_name(self) -> &'static str {
        match self {
            Self::Utf8 => "UTF-8",
            Self::Utf16Le => "UTF-16le",
            Self::Utf16Be => "UTF-16be",
        }
    }

    pub(super) fn format_pragma(self) -> String {
        format!("PRAGMA encoding='{}'", self.get_name())
    }

    /// Returns the stored bytes of `text`, which SQLite has converted to UTF-8.
    pub(super) fn encode_text(self, text: &[u8]) -> Cow<'_, [u8]> {
        let encode_unit = match self {
            Self::Utf8 => return text.into(),
            Self::Utf16Le => u16::to_le_bytes,
            Self::Utf16Be => u16::to_be_bytes,
        };
        // The conversion keeps an unpaired surrogate only at the end of a text, as three bytes.
        let (text, surrogate) = match text {
            [rest @ .., 0xed, high @ 0xa0..=0xbf, low] => {
                let unit = 0xd000 | u16::from(high & 0x3f) << 6 | u16::from(low & 0x3f);
                (rest, Some(unit))
            }
            _ => (text, None),
        };
        let text = String::from_utf8_lossy(text);
        let units = text.encode_utf16().chain(surrogate);
        units.flat_map(encode_unit).collect()
    }
}
