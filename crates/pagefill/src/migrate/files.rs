//! Reads a directory of numbered SQL files.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use pagefill_hrana::lexer::{ParsedStatement, StatementKind, parse_statements};
use pagefill_hrana::pragma::PragmaKind;

use super::undo_section::find_undo_section;
use crate::line_ends::{HIDDEN_LINES_MESSAGE, has_hidden_lines};

pub struct Migration {
    pub version: i64,
    pub file_name: String,
    pub checksum: String,
    /// These have no effect inside a transaction, so they precede it.
    pub leading_statements: Vec<Statement>,
    pub statements: Vec<Statement>,
    /// The line number of the heading of an undo section.
    undo_line_number: Option<usize>,
    has_hidden_lines: bool,
}

impl Migration {
    /// Call this only if a tenant lacks the file, because an applied file cannot be edited.
    pub fn check_contents(&self) -> Result<()> {
        let file_name = &self.file_name;
        ensure!(
            !self.has_hidden_lines,
            "{file_name}: {HIDDEN_LINES_MESSAGE}"
        );
        if let Some(line_number) = self.undo_line_number {
            bail!(
                "{file_name}: line {line_number} starts a section that undoes the migration, which would \
                 run too; remove it, or pass --no-undo-check {file_name} if the whole file should run"
            );
        }
        Ok(())
    }
}

pub struct Statement {
    pub sql: String,
    pub line_number: usize,
}

/// Returns the migrations in the order of their numbers. The files `unchecked_names` are not searched
/// for an undo section.
pub fn read_migrations(directory: &Path, unchecked_names: &[String]) -> Result<Vec<Migration>> {
    let describe_failure = || format!("cannot read {}", directory.display());
    let mut migrations = Vec::new();
    for entry in directory.read_dir().with_context(describe_failure)? {
        let entry = entry.with_context(describe_failure)?;
        let file_name = entry.file_name().to_string_lossy().into_owned();
        let name = file_name.to_ascii_lowercase();
        if name.ends_with(".sql") && !name.ends_with(".down.sql") && !name.starts_with('.') {
            let checks_comments = !unchecked_names.contains(&file_name);
            let read_migration =
                || parse_migration(file_name, std::fs::read(entry.path())?, checks_comments);
            migrations.push(read_migration().with_context(|| entry.path().display().to_string())?);
        }
    }
    ensure!(
        !migrations.is_empty(),
        "{} has no file such as 001_create_users.sql",
        directory.display()
    );
    migrations.sort_by(|a, b| (a.version, &a.file_name).cmp(&(b.version, &b.file_name)));
    for [first, second] in migrations.array_windows() {
        ensure!(
            first.version != second.version,
            "{} and {} have the same number",
            first.file_name,
            second.file_name
        );
    }
    Ok(migrations)
}

fn parse_migration(
    file_name: String,
    contents: Vec<u8>,
    checks_comments: bool,
) -> Result<Migration> {
    let name = file_name.trim_start_matches(['V', 'v']);
    let mut digits = name.split(|character: char| !character.is_ascii_digit());
    let version = (digits.next().and_then(|digits| digits.parse().ok()))
        .context("expected a name that starts with a number, such as 001_create_users.sql")?;
    let text = (String::from_utf8(contents).ok())
        .filter(|text| !text.contains('\0'))
        .context("the file is not UTF-8 text")?;
    let text = text.trim_start_matches('\u{feff}');

    let get_offset = |part: &str| part.as_ptr().addr() - text.as_ptr().addr();
    let (mut offset, mut end, mut line_number, mut gaps) = (0, 0, 1, Vec::new());
    let statements = Vec::from_iter(parse_statements(text).map(|statement| {
        let start = get_offset(statement.sql);
        line_number += text[offset..start].matches('\n').count();
        gaps.push(end..start);
        (offset, end) = (start, start + statement.sql.len());
        (statement, line_number)
    }));
    // Comments that only the file's COMMIT follows start nothing.
    let last_index = (statements.iter()).rposition(|located| {
        !located.0.kind.is_transaction_control() && !sets_foreign_keys(located)
    });
    gaps.truncate(last_index.map_or(0, |index| index + 1));
    let undo_line_number = (find_undo_section(text, &gaps).filter(|_| checks_comments))
        .map(|offset| 1 + text[..offset].matches('\n').count());
    let (leading_statements, statements) = split_at_transaction(&statements)?;
    Ok(Migration {
        version,
        file_name,
        checksum: format!(
            "{:016x}",
            xxhash_rust::xxh3::xxh3_64(text.replace("\r\n", "\n").trim().as_bytes())
        ),
        leading_statements: copy_statements(&leading_statements),
        statements: copy_statements(&statements),
        undo_line_number,
        has_hidden_lines: has_hidden_lines(text),
    })
}

/// In the result, an unknown double-quoted name is an error.
fn copy_statements(statements: &[Located]) -> Vec<Statement> {
    Vec::from_iter(statements.iter().flat_map(|&(statement, line_number)| {
        let texts = (statement.create_name_check().into_iter())
            .chain([statement.requote_names().into_owned()]);
        texts.map(move |sql| Statement { sql, line_number })
    }))
}

/// A statement and its line number.
type Located<'a> = (ParsedStatement<'a>, usize);

fn sets_foreign_keys((statement, _): &Located) -> bool {
    let (name, kind) = ("foreign_keys", PragmaKind::Setting);
    statement.kind == StatementKind::Pragma { name, kind }
}

fn sets_auto_vacuum((statement, _): &Located) -> bool {
    let (name, kind) = ("auto_vacuum", PragmaKind::Write);
    statement.kind == StatementKind::Pragma { name, kind }
}

fn has_pragma_kind((statement, _): &Located, kinds: &[PragmaKind]) -> bool {
    matches!(statement.kind, StatementKind::Pragma { kind, .. } if kinds.contains(&kind))
}

/// Returns the statements before the transaction and those in it, without the file's own BEGIN and COMMIT.
fn split_at_transaction<'a>(
    statements: &[Located<'a>],
) -> Result<(Vec<Located<'a>>, Vec<Located<'a>>)> {
    let is_leading = |located: &&Located| {
        sets_foreign_keys(located)
            || sets_auto_vacuum(located)
            || has_pragma_kind(located, &[PragmaKind::Ignored])
    };
    let (leading, mut body) = statements.split_at(statements.iter().take_while(is_leading).count());
    // A repeat of VACUUM changes nothing, so it needs no transaction.
    if let [(statement, _)] = body
        && statement.kind == StatementKind::Vacuum
    {
        return Ok((statements.to_vec(), Vec::new()));
    }
    // The connection ends with the file.
    while let [rest @ .., last] = body
        && sets_foreign_keys(last)
    {
        body = rest;
    }
    if let [(first, _), rest @ .., (last, _)] = body
        && first.kind.is_begin()
        && last.kind == StatementKind::End
        && !last.is_full_rollback()
    {
        body = rest;
    }
    for located @ (statement, line_number) in body {
        let problem = match statement.kind {
            kind if kind.is_transaction_control() => {
                "each file is one transaction, so split it here"
            }
            StatementKind::Vacuum => "VACUUM needs a file of its own",
            _ if sets_foreign_keys(located) => {
                "PRAGMA foreign_keys has no effect inside a transaction; put it first or last"
            }
            _ => continue,
        };
        bail!("line {line_number}: {problem}");
    }
    // On a file, PRAGMA auto_vacuum applies until the first write, which here is the bookkeeping.
    let precedes_writes = |located: &&Located| {
        use PragmaKind::{Ignored, Read, Setting};
        sets_auto_vacuum(located) || has_pragma_kind(located, &[Ignored, Read, Setting])
    };
    let (pragmas, rest) = body.split_at(body.iter().take_while(precedes_writes).count());
    let (auto_vacuum_pragmas, pragmas): (Vec<_>, Vec<_>) =
        pragmas.iter().copied().partition(sets_auto_vacuum);
    Ok((
        [leading, &auto_vacuum_pragmas].concat(),
        [&pragmas, rest].concat(),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_text(text: &str) -> Result<Migration> {
        let migration = parse_migration("V012__name.sql".to_owned(), text.into(), true)?;
        migration.check_contents().map(|()| migration)
    }

    #[test]
    fn wrapper_is_removed_and_line_ends_do_not_matter() {
        let text = "PRAGMA foreign_keys=OFF;\nBEGIN;\n-- a\nSELECT\n1;\nSELECT 2;\nCOMMIT;\nPRAGMA foreign_keys=ON;\n";
        let migration = parse_text(&format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
        assert_eq!(migration.version, 12);
        assert_eq!(migration.checksum, parse_text(text).unwrap().checksum);
        assert_eq!(migration.leading_statements.len(), 1);
        let statements = migration.statements.iter();
        assert_eq!(
            Vec::from_iter(statements.map(|item| (item.sql.as_str(), item.line_number))),
            [("SELECT\r\n1", 4), ("SELECT 2", 6)]
        );
    }

    #[test]
    fn comment_in_a_file_with_only_carriage_returns_is_refused() {
        for text in ["-- a\rSELECT 1;\r", "SELECT 1; -- a\rSELECT 2"] {
            let error = parse_text(text).err().expect(text);
            assert!(error.to_string().contains("CR alone"), "{error}");
        }
        for text in ["SELECT 1;\rSELECT 2; -- a\r", "SELECT '--\r1';\nSELECT 2"] {
            assert_eq!(parse_text(text).unwrap().statements.len(), 2, "{text}");
        }
    }

    #[test]
    fn undo_section_is_found_by_any_heading_before_a_statement() {
        for comment in [
            "-- +micrate Down",
            "-- DOWN (rollback)",
            "-- Down: drop the archive and its indexes",
            "/*\n * ==== Roll back ====\n */",
            "-- //@UNDO",
            "-- migrate_down",
            "-- Run the following statements to revert it",
            "-- To undo this change, run:",
            "-- To revert the change, drop the table",
            "/* If you ever need to roll back: */",
            "-- In case of a rollback, execute this",
        ] {
            let text = format!("SELECT 1;\n{comment}\nDROP TABLE t");
            assert!(parse_text(&text).is_err(), "{comment}");
            let migration = parse_migration("1.sql".to_owned(), text.into(), false).unwrap();
            migration.check_contents().unwrap();
        }
        for text in [
            "INSERT INTO menu VALUES ('Edit\n-- Undo\n'); SELECT 1",
            "BEGIN; SELECT 1;\n-- Rollback:\n-- DROP TABLE t;\nCOMMIT",
            "-- Revert the new prices\nSELECT 1",
            "-- To undo this change, run:\n-- DROP TABLE t;\nCREATE TABLE t (a)",
            "SELECT 1;\n-- Create undo_log\n-- Round each price down to cents\nSELECT 2",
        ] {
            assert!(parse_text(text).is_ok(), "{text}");
        }
    }

    #[test]
    fn auto_vacuum_leaves_the_transaction_unless_a_write_precedes_it() {
        for (text, expected_counts) in [
            (
                "PRAGMA journal_mode = WAL; PRAGMA auto_vacuum = 2; VACUUM",
                (3, 0),
            ),
            (
                "BEGIN; PRAGMA recursive_triggers = 1; PRAGMA auto_vacuum = 2; COMMIT",
                (1, 1),
            ),
            ("CREATE TABLE t (a); PRAGMA auto_vacuum = 2", (0, 2)),
        ] {
            let migration = parse_text(text).unwrap();
            let counts = (
                migration.leading_statements.len(),
                migration.statements.len(),
            );
            assert_eq!(counts, expected_counts, "{text}");
        }
    }

    #[test]
    fn file_that_would_not_do_what_it_says_is_refused() {
        for (text, expected_message) in [
            ("SELECT 1;\nCOMMIT;\nSELECT 2", "line 2: each file"),
            ("BEGIN; DELETE FROM t; ROLLBACK", "line 1: each file"),
            ("SELECT 1; PRAGMA foreign_keys = 0; SELECT 2", "no effect"),
            ("SELECT 1; VACUUM", "file of its own"),
            ("SELECT 1;\n-- migrate:down\nDROP TABLE t", "line 2 starts"),
            ("-- download\n--- !Downs\nDROP TABLE t", "line 2 starts"),
            (
                "---- create above / drop below ----\nDROP TABLE t",
                "line 1 starts",
            ),
            (
                "-- +goose Up\n-- +goose Down all\nDROP TABLE t",
                "line 2 starts",
            ),
            ("S\0E\0", "not UTF-8"),
        ] {
            let message = parse_text(text).err().unwrap().to_string();
            assert!(message.contains(expected_message), "{text:?}: {message}");
        }
    }
}
