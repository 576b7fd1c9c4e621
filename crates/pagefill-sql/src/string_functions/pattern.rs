//! LIKE and GLOB, under the statement timeout.

use std::ffi::{CStr, c_int, c_void};

use rusqlite::ffi;

use super::{
    Call, Definition, Outcome, WorkMeter, decode_character, take_character, truncate_at_nul,
};

/// `SQLITE_FUNC_LIKE` and `SQLITE_FUNC_CASE` of `sqliteInt.h`.
const PLANNER_FLAG: u32 = 0x4;
const CASE_SENSITIVE_FLAG: u32 = 0x8;
/// `memchr` searches at least this many bytes in the time of one comparison.
const SEARCHED_BYTES_PER_COMPARISON: usize = 32;
/// Calls each function once, which sets its flags.
pub(super) const ACTIVATION_SQL: &str = "SELECT like('', ''), like('', '', 'x'), glob('', '')";

const _: () = assert!(
    ffi::SQLITE_VERSION_NUMBER == 3_055_000,
    "compare ContextPrefix, FunctionPrefix, Syntax and the flags with the new version's source"
);

/// The first fields of SQLite's `sqlite3_context`.
#[repr(C)]
struct ContextPrefix {
    result: *mut c_void,
    function: *mut FunctionPrefix,
}

/// The first fields of SQLite's `FuncDef`.
#[repr(C)]
struct FunctionPrefix {
    argument_count: i16,
    flags: u32,
}

/// SQLite's `compareInfo`. The query planner reads the wildcards from the start of a function's user data.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub(super) struct Syntax {
    any_text: u8,
    any_character: u8,
    /// Zero if patterns have no sets.
    set_start: u8,
    ignores_case: bool,
}

pub(super) fn list_definitions(is_like_case_sensitive: bool) -> [Definition; 3] {
    let define = |name: &'static CStr, argument_count, wildcards: &[u8; 3], ignores_case| {
        let [any_text, any_character, set_start] = *wildcards;
        Definition {
            syntax: Syntax {
                any_text,
                any_character,
                set_start,
                ignores_case,
            },
            ..Definition::new(name, argument_count, match_pattern)
        }
    };
    [
        define(c"glob", 2, b"*?[", false),
        define(c"like", 2, b"%_\0", !is_like_case_sensitive),
        define(c"like", 3, b"%_\0", !is_like_case_sensitive),
    ]
}

/// Lets the query planner use an index for a pattern's prefix, as it does for the built-in functions.
/// SQLite's interface cannot set these flags, and only a call reveals a function's definition.
fn set_planner_flags(call: &Call<'_>) {
    let case_flag = if call.syntax.ignores_case {
        0
    } else {
        CASE_SENSITIVE_FLAG
    };
    // SAFETY: the structures are those of the bundled SQLite, whose version is asserted above. The
    // definition is on the heap and belongs to this connection, which only this thread is using.
    unsafe { (*(*call.context.cast::<ContextPrefix>()).function).flags |= PLANNER_FLAG | case_flag }
}

fn match_pattern(call: &Call<'_>) -> Outcome {
    set_planner_flags(call);
    let pattern = call.get_text(0)?;
    let max_length = call.get_limit(ffi::SQLITE_LIMIT_LIKE_PATTERN_LENGTH);
    if pattern.is_some_and(|pattern| pattern.len() > max_length) {
        return call.return_error("LIKE or GLOB pattern too complex");
    }
    let mut escape = None;
    if call.arguments.len() == 3 {
        let Some(mut text) = call.get_text(2)?.map(truncate_at_nul) else {
            return Ok(());
        };
        escape = take_code(&mut text);
        if escape.is_none() || !text.is_empty() {
            return call.return_error("ESCAPE expression must be a single character");
        }
    }
    let (Some(pattern), Some(text)) = (pattern, call.get_text(1)?) else {
        return Ok(());
    };
    let mut matcher = Matcher {
        syntax: call.syntax,
        escape,
        meter: WorkMeter::new(call.sandbox),
    };
    matcher
        .meter
        .add_work(text.len() / SEARCHED_BYTES_PER_COMPARISON)?;
    let is_match = matcher.match_text(truncate_at_nul(pattern), truncate_at_nul(text))?;
    call.return_integer(is_match.into())
}

#[inline]
fn take_code(text: &mut &[u8]) -> Option<u32> {
    match *text {
        &[byte @ ..0xc0, ref rest @ ..] => {
            *text = rest;
            Some(byte.into())
        }
        _ => take_character(text).map(decode_character),
    }
}

/// Takes the rest of a set such as `[^a-z]` from `pattern`, and returns whether it contains `code`.
/// Returns `None` if the set has no end.
fn match_set(pattern: &mut &[u8], code: u32) -> Option<bool> {
    let is_inverted = pattern.starts_with(b"^");
    *pattern = &pattern[usize::from(is_inverted)..];
    let has_bracket = pattern.starts_with(b"]");
    *pattern = &pattern[usize::from(has_bracket)..];
    let (mut is_member, mut range_start) = (has_bracket && code == u32::from(b']'), None);
    loop {
        match (take_code(pattern)?, range_start.take()) {
            (member, _) if member == u32::from(b']') => return Some(is_member != is_inverted),
            (member, Some(start)) if member == u32::from(b'-') && !pattern.starts_with(b"]") => {
                is_member |= (start..=take_code(pattern)?).contains(&code)
            }
            (member, _) => (is_member, range_start) = (is_member || member == code, Some(member)),
        }
    }
}

enum Token {
    AnyText,
    AnyCharacter,
    SetStart,
    Literal(u32),
    /// An escape character that ends the pattern, and matches nothing.
    Invalid,
}

struct Matcher<'a> {
    syntax: Syntax,
    escape: Option<u32>,
    meter: WorkMeter<'a>,
}

impl Matcher<'_> {
    #[inline]
    fn take_token(&self, pattern: &mut &[u8]) -> Option<Token> {
        Some(match take_code(pattern)? {
            code if Some(code) == self.escape => {
                take_code(pattern).map_or(Token::Invalid, Token::Literal)
            }
            code if code == u32::from(self.syntax.any_text) => Token::AnyText,
            code if code == u32::from(self.syntax.any_character) => Token::AnyCharacter,
            code if code == u32::from(self.syntax.set_start) => Token::SetStart,
            code => Token::Literal(code),
        })
    }

    #[inline]
    fn fold_case(&self, code: u32) -> u32 {
        match u8::try_from(code) {
            Ok(byte) if self.syntax.ignores_case => byte.to_ascii_lowercase().into(),
            _ => code,
        }
    }

    /// Returns the length of a prefix of `text` in which no match of `pattern` begins.
    fn count_skipped_bytes(&self, mut pattern: &[u8], text: &[u8]) -> usize {
        let Some(Token::Literal(code @ ..0x80)) = self.take_token(&mut pattern) else {
            return 0;
        };
        let byte = code as u8;
        let offset = match self.syntax.ignores_case {
            true => memchr::memchr2(byte.to_ascii_lowercase(), byte.to_ascii_uppercase(), text),
            false => memchr::memchr(byte, text),
        };
        offset.unwrap_or(text.len())
    }

    /// After a mismatch only the last `AnyText` takes another character, so there is no recursion.
    fn match_text(&mut self, mut pattern: &[u8], mut text: &[u8]) -> Result<bool, c_int> {
        let mut restart = None;
        loop {
            let pattern_length = pattern.len();
            let is_match = match self.take_token(&mut pattern) {
                None if text.is_empty() => return Ok(true),
                None => false,
                Some(Token::AnyText) => {
                    // `%_` equals `_%`, so a restart need not repeat the wildcards that follow.
                    let mut rest = pattern;
                    while let Some(token @ (Token::AnyText | Token::AnyCharacter)) =
                        self.take_token(&mut rest)
                    {
                        if matches!(token, Token::AnyCharacter) && take_code(&mut text).is_none() {
                            return Ok(false);
                        }
                        pattern = rest;
                    }
                    if pattern.is_empty() {
                        return Ok(true);
                    }
                    text = &text[self.count_skipped_bytes(pattern, text)..];
                    restart = Some((pattern, text));
                    true
                }
                Some(token) => match (token, take_code(&mut text)) {
                    (Token::Invalid, _) | (_, None) => return Ok(false),
                    (Token::Literal(expected), Some(code)) => {
                        self.fold_case(expected) == self.fold_case(code)
                    }
                    (Token::SetStart, Some(code)) => match_set(&mut pattern, code) == Some(true),
                    _ => true,
                },
            };
            self.meter.add_work(1 + pattern_length - pattern.len())?;
            if !is_match {
                let Some(position) = restart else {
                    return Ok(false);
                };
                (pattern, text) = position;
                if take_code(&mut text).is_none() {
                    return Ok(false);
                }
                text = &text[self.count_skipped_bytes(pattern, text)..];
                restart = Some((pattern, text));
            }
        }
    }
}
