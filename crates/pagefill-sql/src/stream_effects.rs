//! Predicts from a request's text how it affects the later requests of its stream.

use pagefill_hrana::StreamRequest;

use crate::expected_transaction::list_boundaries;
use crate::lexer::{ParsedStatement, StatementKind, creates_temporary_object};
use crate::pragma::PragmaKind;
use crate::{Boundary, StoredSql};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StreamEffects {
    pub statement_count: usize,
    /// The first statement is a BEGIN.
    pub starts_with_begin: bool,
    pub boundaries: Vec<Boundary>,
    /// A statement changes a pragma or a temporary object, which a new connection would not have.
    pub may_modify_connection: bool,
}

impl StreamEffects {
    /// Ignores SQL that `request` refers to by `sql_id`.
    pub fn predict(request: &StreamRequest) -> Self {
        let mut effects = Self {
            boundaries: list_boundaries(request, &StoredSql::default()),
            ..Self::default()
        };
        StoredSql::default().visit_statements(std::slice::from_ref(request), |sql, _| {
            sql.iter_statements()
                .for_each(|statement| effects.add_statement(statement))
        });
        effects
    }

    pub fn may_open_transaction(&self) -> bool {
        (self.boundaries.iter()).any(|boundary| boundary.may_open_transaction())
    }

    fn add_statement(&mut self, statement: ParsedStatement<'_>) {
        self.starts_with_begin |= self.statement_count == 0 && statement.kind.is_begin();
        self.statement_count += 1;
        self.may_modify_connection |= match statement.kind {
            // SQLite resets this pragma at the end of each transaction.
            StatementKind::Pragma {
                name,
                kind: PragmaKind::Setting,
            } => name != "defer_foreign_keys",
            StatementKind::SchemaWrite => creates_temporary_object(statement.sql),
            _ => false,
        };
    }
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
