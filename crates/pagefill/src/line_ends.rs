//! Refuses a SQL file whose line ends SQLite does not recognize.

use anyhow::{Result, ensure};

/// Fails if `text` has no LF, and a CR follows a `--`. SQLite would take all the rest for that comment.
pub fn check_line_ends(text: &str) -> Result<()> {
    let hides_lines =
        (text.split_once("--")).is_some_and(|(_, rest)| rest.trim_end().contains('\r'));
    ensure!(
        text.contains('\n') || !hides_lines,
        "the lines end with CR alone, which does not end a `--` comment; convert them to LF or CRLF"
    );
    Ok(())
}
