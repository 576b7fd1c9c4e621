//! Reads a directory of numbered SQL files.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use pagefill_hrana::lexer::{ParsedStatement, StatementKind, parse_statements};

pub struct Migration {
    pub version: i64,
    pub file_name: String,
    pub checksum: String,
    /// These have no effect inside a transaction, so they precede it.
    pub leading_statements: Vec<Statement>,
    pub statements: Vec<Statement>,
}

pub struct Statement {
    pub sql: String,
    pub line_number: usize,
}

/// Returns the migrations in the order of their numbers.
pub fn read_migrations(directory: &Path) -> Result<Vec<Migration>> {
    let describe_failure = || format!("cannot read {}", directory.display());
    let mut migrations = Vec::new();
    for entry in directory.read_dir().with_context(describe_failure)? {
        let entry = entry.with_context(describe_failure)?;
        let file_name = entry.file_name().to_string_lossy().into_owned();
        let name = file_name.to_ascii_lowercase();
        if name.ends_with(".sql") && !name.ends_with(".down.sql") && !name.starts_with('.') {
            let read_migration = || parse_migration(file_name, std::fs::read(entry.path())?);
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

fn parse_migration(file_name: String, contents: Vec<u8>) -> Result<Migration> {
    let name = file_name.trim_start_matches(['V', 'v']);
    let mut digits = name.split(|character: char| !character.is_ascii_digit());
    let version = (digits.next().and_then(|digits| digits.parse().ok()))
        .context("expected a name that starts with a number, such as 001_create_users.sql")?;
    let text = (String::from_utf8(contents).ok())
        .filter(|text| !text.contains('\0'))
        .context("the file is not UTF-8 text")?;
    let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n");
    for (line_number, line) in (1..).zip(text.lines()) {
        ensure!(
            !starts_undo_section(line),
            "line {line_number} starts a section that undoes the migration, which would run too; remove it"
        );
    }

    let (mut offset, mut line_number) = (0, 1);
    let statements = Vec::from_iter(parse_statements(&text).map(|statement| {
        let start = statement.sql.as_ptr().addr() - text.as_ptr().addr();
        line_number += text[offset..start].matches('\n').count();
        offset = start;
        (statement, line_number)
    }));
    let (leading_statements, statements) = split_at_transaction(&statements)?;
    let copy_statements = |statements: &[Located]| {
        Vec::from_iter(statements.iter().map(|(statement, line_number)| Statement {
            sql: statement.sql.to_owned(),
            line_number: *line_number,
        }))
    };
    Ok(Migration {
        version,
        file_name,
        checksum: format!(
            "{:016x}",
            xxhash_rust::xxh3::xxh3_64(text.trim().as_bytes())
        ),
        leading_statements: copy_statements(leading_statements),
        statements: copy_statements(statements),
    })
}

/// Other tools keep the statements that undo a migration in its file, after such a comment.
fn starts_undo_section(line: &str) -> bool {
    let line = line.trim().to_ascii_lowercase();
    let words = line.split(|character: char| !character.is_ascii_alphabetic());
    line.starts_with(['-', '/'])
        && matches!(
            Vec::from_iter(words.filter(|word| !word.is_empty()))[..],
            ["down" | "downs" | "undo" | "rollback" | "revert"]
                | ["down", "migration"]
                | ["migrate" | "migration" | "goose", "down", ..]
                | ["create", "above", "drop", "below"]
        )
}

/// A statement and its line number.
type Located<'a> = (ParsedStatement<'a>, usize);

fn sets_foreign_keys((statement, _): &Located) -> bool {
    use pagefill_hrana::pragma::PragmaKind::Setting;
    let (name, kind) = ("foreign_keys", Setting);
    statement.kind == StatementKind::Pragma { name, kind }
}

/// Returns the statements before the transaction and those in it, without the file's own BEGIN and COMMIT.
fn split_at_transaction<'a>(
    statements: &'a [Located<'a>],
) -> Result<(&'a [Located<'a>], &'a [Located<'a>])> {
    // A repeat of VACUUM changes nothing, so it needs no transaction.
    if let [(statement, _)] = statements
        && statement.kind == StatementKind::Vacuum
    {
        return Ok((statements, &[]));
    }
    let leading_count = statements.iter().take_while(|s| sets_foreign_keys(s));
    let (leading, mut body) = statements.split_at(leading_count.count());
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
    Ok((leading, body))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_text(text: &str) -> Result<Migration> {
        parse_migration("V012__name.sql".to_owned(), text.into())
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
            [("SELECT\n1", 4), ("SELECT 2", 6)]
        );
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
            ("---- create above / drop below ----", "line 1 starts"),
            ("S\0E\0", "not UTF-8"),
        ] {
            let message = parse_text(text).err().unwrap().to_string();
            assert!(message.contains(expected_message), "{text:?}: {message}");
        }
    }
}
