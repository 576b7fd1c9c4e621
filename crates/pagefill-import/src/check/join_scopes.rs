//! Finds the names that SQLite resolves against a join. It errs toward finding one.

use pagefill_hrana::lexer::{Token, is_any_keyword, list_tokens, unquote_name};

/// The keywords that end a `FROM` clause.
const CLAUSE_KEYWORDS: [&str; 7] = [
    "WHERE", "GROUP", "HAVING", "ORDER", "LIMIT", "SELECT", "VALUES",
];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Join {
    Plain,
    /// Versions also differ in what a qualified name means in it.
    Parenthesized,
}

/// `scope` starts with `SELECT` or `UPDATE`.
fn find_join(scope: &[Token]) -> Option<Join> {
    let (mut join, mut is_in_from) = (None, false);
    for window in scope.windows(3) {
        let [token, next, after_next] = window else {
            unreachable!("a window has three tokens")
        };
        if token.depth != scope[0].depth {
            continue;
        }
        let is_from = is_any_keyword(token.text, &["FROM"]);
        is_in_from = is_from || is_in_from && !is_any_keyword(token.text, &CLAUSE_KEYWORDS);
        let is_separator = is_any_keyword(token.text, &["JOIN"]) || is_in_from && token.text == ",";
        if (is_from || is_separator)
            && next.text == "("
            && !is_any_keyword(after_next.text, &["SELECT", "WITH", "VALUES"])
        {
            return Some(Join::Parenthesized);
        }
        if is_separator || is_from && is_any_keyword(scope[0].text, &["UPDATE"]) {
            join = Some(Join::Plain);
        }
    }
    join
}

/// Returns whether `sql` uses `name` within a query that has a join, or within a subquery of one.
pub fn has_name_in_join(sql: &str, name: &str) -> bool {
    let tokens = list_tokens(sql);
    let has_name = |index: usize| {
        let depth = tokens[index].depth;
        let is_in_scope = |token: &&Token| token.depth >= depth && token.text != ";";
        let scope = &tokens[index..][..tokens[index..].iter().take_while(is_in_scope).count()];
        let Some(join) = find_join(scope) else {
            return false;
        };
        scope.windows(2).any(|pair| {
            let (previous, token) = (pair[0].text, pair[1].text);
            let is_qualified = previous == ".";
            unquote_name(token).eq_ignore_ascii_case(name)
                && (is_qualified || !token.starts_with('\''))
                && !is_any_keyword(previous, &["AS"])
                && (!is_qualified || join == Join::Parenthesized)
        })
    };
    (0..tokens.len())
        .filter(|index| is_any_keyword(tokens[*index].text, &["SELECT", "UPDATE"]))
        .any(has_name)
}
