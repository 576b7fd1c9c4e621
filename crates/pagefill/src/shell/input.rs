//! Collects lines until they end a statement. Each line is tokenized once.

use std::ffi::CString;

use anyhow::{Result, ensure};
use pagefill_hrana::lexer::locate_tokens;

/// The lines of statements that have not ended yet.
#[derive(Default)]
pub struct PendingSql {
    text: String,
    /// The delimiter that began the comment, string or name in which `text` ends, if any.
    open_delimiter: &'static str,
    has_tokens: bool,
    ends_with_semicolon: bool,
    /// Whether the input's last line end outside of delimiters was CRLF.
    has_crlf_line_ends: bool,
}

impl PendingSql {
    /// Returns whether there is only white space and complete comments, so that a command can follow.
    pub fn is_blank(&self) -> bool {
        !self.has_tokens && self.open_delimiter.is_empty()
    }

    /// `line` includes its line end, if it has one. Returns whether the statements are now complete.
    pub fn add_line(&mut self, line: &str) -> Result<bool> {
        ensure!(!line.contains('\0'), "the SQL contains a NUL character");
        self.text += line;
        // The added comma is a token of its own unless a delimiter is open.
        let text = format!("{}{line}\n,", self.open_delimiter);
        self.open_delimiter = "/*";
        for token in locate_tokens(&text) {
            if token.range.end == text.len() {
                let mut delimiters = ["'", "\"", "`", "["].into_iter();
                let delimiter = delimiters.find(|delimiter| token.text.starts_with(delimiter));
                self.open_delimiter = delimiter.unwrap_or_default();
                if token.text == "," {
                    break;
                }
            }
            (self.has_tokens, self.ends_with_semicolon) = (true, token.text == ";");
        }
        if !self.open_delimiter.is_empty() {
            return Ok(false);
        }
        if line.ends_with('\n') {
            self.has_crlf_line_ends = line.ends_with("\r\n");
        }
        // The semicolon may be inside a trigger.
        Ok(self.ends_with_semicolon && {
            let sql = CString::new(&*self.text)?;
            // SAFETY: `sql` is a C string.
            unsafe { rusqlite::ffi::sqlite3_complete(sql.as_ptr()) != 0 }
        })
    }

    /// Input with CRLF line ends gives the same text as with LF. In other input, CRLF is data.
    pub fn take_text(&mut self) -> String {
        let pending = std::mem::take(self);
        self.has_crlf_line_ends = pending.has_crlf_line_ends;
        match pending.has_crlf_line_ends {
            true => pending.text.replace("\r\n", "\n"),
            false => pending.text,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_line_ends_the_statement() {
        for text in [
            "/* a;\n.quit\n/ b; */ SELECT 1; /* c\n;*/\n",
            "SELECT 'a;\n'';\n', \"b;\n\", [c;\n], `d;\n` -- e;\n;\n",
            "SELECT '/*', -- '\n1; -- /*\n",
            "CREATE TRIGGER t DELETE ON t BEGIN\nSELECT 1;\nEND;",
        ] {
            let mut pending = PendingSql::default();
            let mut lines = text.split_inclusive('\n').peekable();
            while let Some(line) = lines.next() {
                assert_eq!(pending.add_line(line).unwrap(), lines.peek().is_none());
                assert!(!pending.is_blank(), "{line:?}");
            }
            assert_eq!(pending.take_text(), text);
            assert!(!pending.add_line("/* a */ -- b\n").unwrap() && pending.is_blank());
        }
    }

    #[test]
    fn crlf_is_data_unless_it_ends_the_statements_line() {
        for (last_line, expected) in [("b';\n", "'a\r\nb';\n"), ("b';\r\n", "'a\nb';\n")] {
            let mut pending = PendingSql::default();
            pending.add_line("'a\r\n").unwrap();
            pending.add_line(last_line).unwrap();
            assert_eq!(pending.take_text(), expected);
        }
    }
}
