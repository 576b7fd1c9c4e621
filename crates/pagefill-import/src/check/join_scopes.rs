//! Finds the names that SQLite resolves against a join. It errs toward finding one.

use pagefill_hrana::lexer::{
    Token, is_any_keyword, list_tokens, starts_with_keywords, unquote_name,
};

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
    for (index, window) in scope.windows(3).enumerate() {
        let [previous, token, next] = window else {
            unreachable!("a window has three tokens")
        };
        if token.depth != scope[0].depth {
            continue;
        }
        // `IS DISTINCT FROM` is an operator.
        let is_from =
            is_any_keyword(token.text, &["FROM"]) && !is_any_keyword(previous.text, &["DISTINCT"]);
        is_in_from = is_from || is_in_from && !is_any_keyword(token.text, &CLAUSE_KEYWORDS);
        let is_separator = is_any_keyword(token.text, &["JOIN"]) || is_in_from && token.text == ",";
        if (is_from || is_separator)
            && next.text == "("
            && !(scope.get(index + 3))
                .is_some_and(|first| is_any_keyword(first.text, &["SELECT", "WITH", "VALUES"]))
        {
            return Some(Join::Parenthesized);
        }
        if is_separator || is_from && is_any_keyword(scope[0].text, &["UPDATE"]) {
            join = Some(Join::Plain);
        }
    }
    join
}

/// Returns the tokens from `index` to the end of its parentheses or its statement.
fn get_scope<'a, 'b>(tokens: &'a [Token<'b>], index: usize) -> &'a [Token<'b>] {
    let is_in_scope = |token: &&Token| token.depth >= tokens[index].depth && token.text != ";";
    &tokens[index..][..tokens[index..].iter().take_while(is_in_scope).count()]
}

/// Returns whether `sql` uses `name` within a query that has a join, or within a subquery of one.
pub fn has_name_in_join(sql: &str, name: &str) -> bool {
    let tokens = list_tokens(sql);
    let has_name = |index: usize| {
        let scope = get_scope(&tokens, index);
        let Some(join) = find_join(scope) else {
            return false;
        };
        // A name in a common table without `FROM` can resolve in this query, from anywhere in the statement.
        let is_in_statement = |token: &&Token| token.text != ";";
        let start = index
            - tokens[..index]
                .iter()
                .rev()
                .take_while(is_in_statement)
                .count();
        let end = index + tokens[index..].iter().take_while(is_in_statement).count();
        let has_keyword = |index: &usize, keyword| is_any_keyword(tokens[*index].text, &[keyword]);
        let outer_pairs = (start..end)
            .skip_while(|index| !has_keyword(index, "WITH"))
            .filter(|index| has_keyword(index, "SELECT"))
            .map(|index| get_scope(&tokens, index))
            .filter(|scope| {
                let mut own_tokens = scope.iter().filter(|token| token.depth == scope[0].depth);
                !own_tokens.any(|token| is_any_keyword(token.text, &["FROM"]))
            })
            // A subquery has a scope of its own.
            .flat_map(|scope| {
                (scope.windows(2)).take_while(|pair| !is_any_keyword(pair[1].text, &["SELECT"]))
            });
        scope.windows(2).chain(outer_pairs).any(|pair| {
            let (previous, token) = (pair[0].text, pair[1].text);
            let is_qualified = previous == ".";
            unquote_name(token).eq_ignore_ascii_case(name)
                && (is_qualified || !token.starts_with('\''))
                && !is_any_keyword(previous, &["AS"])
                && (!is_qualified || join == Join::Parenthesized)
        })
    };
    // The `UPDATE` before a trigger's first `ON` is its event, and starts no statement.
    let header_length = (tokens.iter())
        .position(|token| is_any_keyword(token.text, &["ON"]))
        .filter(|_| starts_with_keywords(sql, &["CREATE", "TRIGGER"]));
    (header_length.unwrap_or(0)..tokens.len())
        .filter(|index| is_any_keyword(tokens[*index].text, &["SELECT", "UPDATE"]))
        .any(has_name)
}

/// Returns whether the token at `index` directly follows `FROM` or `JOIN`, outside any parenthesized join.
fn is_plain_source(tokens: &[Token], index: usize) -> bool {
    let (earlier, depth) = (&tokens[..index], tokens[index].depth);
    let scope_start = earlier.iter().rposition(|token| token.depth < depth);
    matches!(earlier, [.., previous, keyword]
        if is_any_keyword(keyword.text, &["FROM", "JOIN"]) && !is_any_keyword(previous.text, &["DISTINCT"]))
        && scope_start.is_none_or(|start| is_any_keyword(tokens[start + 1].text, &["SELECT"]))
}

/// Returns whether each of `names` in `sql` is qualified by one of the lowercase `tables` or its alias,
/// which nothing else in `sql` can mean. Every version of SQLite resolves such a name alike.
pub fn has_only_table_qualifiers(sql: &str, names: &[&str], tables: &[String]) -> bool {
    let tokens = list_tokens(sql);
    let get_name = |index: usize| unquote_name(tokens[index].text).to_ascii_lowercase();
    // A common table expression can hide a table.
    let has_common_table = tokens
        .iter()
        .any(|token| is_any_keyword(token.text, &["WITH"]));
    let is_table = |index| is_plain_source(&tokens, index) && tables.contains(&get_name(index));
    let is_table_qualifier = |qualifier: String| {
        let is_definition = |index: &usize| {
            get_name(*index) == qualifier
                && tokens.get(index + 1).is_none_or(|next| next.text != ".")
        };
        match Vec::from_iter((2..tokens.len()).filter(is_definition))[..] {
            _ if is_any_keyword(&qualifier, &["NEW", "OLD"]) => false,
            [index] if is_any_keyword(tokens[index - 1].text, &["AS"]) => is_table(index - 2),
            [index] => is_table(index) || is_table(index - 1),
            _ => false,
        }
    };
    !has_common_table
        && (2..tokens.len())
            .filter(|index| names.contains(&get_name(*index).as_str()))
            .all(|index| tokens[index - 1].text == "." && is_table_qualifier(get_name(index - 2)))
}
