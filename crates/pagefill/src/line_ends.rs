//! Finds SQL files whose line ends SQLite does not recognize.

use pagefill_hrana::lexer::locate_tokens;

pub const HIDDEN_LINES_MESSAGE: &str =
    "the lines end with CR alone, which does not end a `--` comment; convert them to LF or CRLF";

/// Returns whether `text` has no LF before its end, and a `--` comment that goes on after a CR.
pub fn has_hidden_lines(text: &str) -> bool {
    let text = text.trim_end();
    if text.contains('\n') {
        return false;
    }
    let end = locate_tokens(text)
        .last()
        .map_or(0, |token| token.range.end);
    (text[end..].split_once("--")).is_some_and(|(_, comment)| comment.contains('\r'))
}
