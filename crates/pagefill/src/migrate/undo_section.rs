//! Other tools keep the statements that undo a migration in its file, after a comment.
//!
//! There is no standard for that comment, so any that reads like such a heading counts.

use std::ops::Range;

const UNDO_WORDS: [&str; 10] = [
    "backward",
    "backwards",
    "down",
    "downgrade",
    "downs",
    "reverse",
    "revert",
    "rollback",
    "teardown",
    "undo",
];
const FORWARD_WORDS: [&str; 5] = ["forward", "forwards", "up", "upgrade", "ups"];
/// With one of these, a sentence is about the file.
const SECTION_WORDS: [&str; 9] = [
    "above",
    "below",
    "execute",
    "following",
    "goose",
    "migrate",
    "migration",
    "run",
    "section",
];
const MAX_HEADING_WORD_COUNT: usize = 4;

fn list_words(line: &str) -> Vec<String> {
    let line = (line.to_ascii_lowercase())
        .replace("roll back", "rollback")
        .replace("roll-back", "rollback")
        .replace("create above / drop below", "down");
    let split_line = |is_identifier: bool| {
        line.split(|character: char| {
            !(character.is_alphabetic() || is_identifier && character == '_')
        })
        .filter(|word| word.contains(char::is_alphabetic))
        .map(str::to_owned)
        .collect::<Vec<_>>()
    };
    // In a sentence, `undo_log` is an identifier.
    split_line(split_line(true).len() > 1)
}

fn is_heading(line: &str, words: &[String], keywords: &[&str]) -> bool {
    let has_any = |words: &[String], keywords: &[&str]| {
        words.iter().any(|word| keywords.contains(&word.as_str()))
    };
    has_any(words, keywords)
        && (words.len() <= MAX_HEADING_WORD_COUNT
            || has_any(&words[..1], keywords)
            || words[0] == "to" && has_any(&words[1..2], keywords)
            || line
                .trim_end_matches([' ', '\t', '*', '/', '-'])
                .ends_with(':')
            || has_any(words, &SECTION_WORDS))
}

/// Returns the offset of the first line that starts an undo section. `gaps` are the ranges of `text`
/// before each statement.
pub fn find_undo_section(text: &str, gaps: &[Range<usize>]) -> Option<usize> {
    let lines = Vec::from_iter(gaps.iter().enumerate().flat_map(|(index, gap)| {
        (text[gap.clone()].lines()).map(move |line| (index, line, list_words(line)))
    }));
    let has_sections =
        (lines.iter()).any(|(_, line, words)| is_heading(line, words, &FORWARD_WORDS));
    let (_, line, _) = lines.iter().find(|(index, line, words)| {
        // A file without sections can begin with a description such as "Revert the new prices".
        let is_description = *index == 0 && !has_sections && words.len() > 2;
        !is_description && is_heading(line, words, &UNDO_WORDS)
    })?;
    Some(line.as_ptr().addr() - text.as_ptr().addr())
}
