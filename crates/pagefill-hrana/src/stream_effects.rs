//! Predicts from a request's text how it affects the later requests of its stream.

use crate::lexer::{
    StatementKind, classify_statement, is_any_keyword, split_statements, split_tokens,
    starts_with_keywords,
};
use crate::pragma::PragmaKind;
use crate::{StoredSql, StreamRequest};

/// The length of `CREATE VIRTUAL TABLE IF NOT EXISTS temp .`
const MAX_PREFIX_TOKEN_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StreamEffects {
    pub statement_count: usize,
    /// The first statement is a BEGIN.
    pub starts_with_begin: bool,
    /// A statement is a BEGIN or a SAVEPOINT.
    pub may_open_transaction: bool,
    /// A statement is a COMMIT, END, ROLLBACK or RELEASE.
    pub may_end_transaction: bool,
    /// A statement changes a pragma or a temporary object, which a new connection would not have.
    pub may_modify_connection: bool,
}

impl StreamEffects {
    /// Ignores SQL that `request` refers to by `sql_id`.
    pub fn predict(request: &StreamRequest) -> Self {
        let mut effects = Self::default();
        StoredSql::default().visit_statements(std::slice::from_ref(request), |sql, _| {
            split_statements(sql).for_each(|statement| effects.add_statement(statement))
        });
        effects
    }

    fn add_statement(&mut self, statement: &str) {
        let starts_with = |keyword| starts_with_keywords(statement, &[keyword]);
        self.starts_with_begin |= self.statement_count == 0 && starts_with("BEGIN");
        self.statement_count += 1;
        self.may_open_transaction |= ["BEGIN", "SAVEPOINT"].into_iter().any(starts_with);
        self.may_end_transaction |= ["COMMIT", "END", "ROLLBACK", "RELEASE"]
            .into_iter()
            .any(starts_with);
        self.may_modify_connection |= match classify_statement(statement) {
            // SQLite resets this pragma at the end of each transaction.
            StatementKind::Pragma {
                name,
                kind: PragmaKind::Setting,
            } => !name.eq_ignore_ascii_case("defer_foreign_keys"),
            StatementKind::SchemaWrite => creates_temporary_object(statement),
            _ => false,
        };
    }
}

/// Matches `CREATE TEMP ...`, and `CREATE ... temp.name`.
fn creates_temporary_object(statement: &str) -> bool {
    let tokens = split_tokens(statement).take(MAX_PREFIX_TOKEN_COUNT);
    (tokens.clone().zip(tokens.skip(1))).any(|(first, second)| {
        let schema = first.trim_matches(['"', '\'', '`', '[', ']']);
        (is_any_keyword(first, &["CREATE"]) && is_any_keyword(second, &["TEMP", "TEMPORARY"]))
            || (is_any_keyword(schema, &["TEMP"]) && second == ".")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_pragma_settings_and_temporary_objects_modify_the_connection() {
        for (sql, expected) in [
            ("SELECT 1; PRAGMA foreign_keys = OFF", true),
            ("create temporary table t (a)", true),
            (
                "CREATE VIRTUAL TABLE IF NOT EXISTS [temp].t USING fts5(a)",
                true,
            ),
            ("PRAGMA foreign_keys", false),
            ("PRAGMA defer_foreign_keys = ON", false),
            ("CREATE TABLE temp (temp)", false),
        ] {
            let effects = StreamEffects::predict(&StreamRequest::Sequence(sql.into()));
            assert_eq!(effects.may_modify_connection, expected, "{sql}");
        }
    }
}
