//! SQL text that is parsed at most once, however often it is routed, checked and run.

use std::fmt;
use std::ops::{Deref, Range};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::lexer::{ParsedStatement, StatementFacts, StatementKind, parse_next_statement};

/// A text keeps this many parsed statements, and more only while they take no more memory than it does.
const MIN_KEPT_STATEMENT_COUNT: usize = 64;

/// Clones share the text and its parsed statements.
#[derive(Clone, Default)]
pub struct SqlText(Arc<SharedText>);

#[derive(Default)]
struct SharedText {
    sql: String,
    /// The first statements, and the offset after them.
    statements: OnceLock<(Box<[KeptStatement]>, usize)>,
}

type KeptStatement = (Range<usize>, StatementKind, StatementFacts);

impl SqlText {
    /// Iterates over the non-empty statements.
    pub fn iter_statements(&self) -> impl Iterator<Item = ParsedStatement<'_>> {
        let SharedText { sql, statements } = &*self.0;
        let (statements, end) = statements.get_or_init(|| {
            let (mut statements, mut offset) = (Vec::with_capacity(1), 0);
            let max_count = MIN_KEPT_STATEMENT_COUNT.max(sql.len() / size_of::<KeptStatement>());
            while statements.len() < max_count
                && let Some(statement) = parse_next_statement(sql, &mut offset)
            {
                let start = statement.sql.as_ptr().addr() - sql.as_ptr().addr();
                statements.push((
                    start..start + statement.sql.len(),
                    statement.kind,
                    statement.facts,
                ));
            }
            (statements.into(), offset)
        });
        let mut offset = *end;
        (statements.iter())
            .map(|(range, kind, facts)| ParsedStatement {
                sql: &sql[range.clone()],
                kind: *kind,
                facts: *facts,
            })
            .chain(std::iter::from_fn(move || {
                parse_next_statement(sql, &mut offset)
            }))
    }

    /// Returns the first statement, or an empty one of the kind `Other`.
    pub fn get_first_statement(&self) -> ParsedStatement<'_> {
        (self.iter_statements().next()).unwrap_or_else(|| ParsedStatement::new(""))
    }
}

impl Deref for SqlText {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0.sql
    }
}

impl From<String> for SqlText {
    fn from(sql: String) -> Self {
        Self(Arc::new(SharedText {
            sql,
            statements: OnceLock::new(),
        }))
    }
}

impl From<&str> for SqlText {
    fn from(sql: &str) -> Self {
        sql.to_owned().into()
    }
}

impl PartialEq for SqlText {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl fmt::Debug for SqlText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&**self, formatter)
    }
}

impl Serialize for SqlText {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self)
    }
}

impl<'de> Deserialize<'de> for SqlText {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::lexer::parse_statements;

    #[test]
    fn statements_past_the_memory_limit_are_parsed_on_demand() {
        let text = SqlText::from("END;;ROLLBACK; VALUES(';');".repeat(1000) + "DROP -- ;");
        for _ in 0..2 {
            assert!(text.iter_statements().eq(parse_statements(&text)));
        }
        assert_eq!(text.iter_statements().count(), 3001);
        assert!(size_of_val(&*text.0.statements.get().unwrap().0) <= text.len());
    }
}
