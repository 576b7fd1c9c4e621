//! Runs the lines of a shell: SQL, and commands that start with a period.

use std::ffi::CString;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::ValueEnum;
use pagefill_client::Connection;
use pagefill_hrana::lexer::{split_statements, split_tokens, unquote_name};

use super::format::{Mode, format_result};
use crate::output::print_line;

const HELP: &str = "\
.dump                 Print the tenant's committed state as SQL
.mode table|csv|json  Set the format of results
.quit                 Exit; so does Ctrl-D
.read FILE            Run the lines of a file
.schema [PATTERN]     Print the definitions of the tables whose names are LIKE the pattern
.tables [PATTERN]     List the tables and views
.timer on|off         Print the duration of each statement";
const MAX_READ_DEPTH: usize = 16;

pub struct Session {
    pub connection: Connection,
    pub mode: Mode,
    /// The lines of a statement that has not ended yet.
    pub pending_sql: String,
    pub has_quit: bool,
    has_timer: bool,
    read_depth: usize,
}

fn is_complete(sql: &str) -> Result<bool> {
    let sql = CString::new(sql).context("the SQL contains a NUL character")?;
    // SAFETY: `sql` is a C string.
    Ok(unsafe { rusqlite::ffi::sqlite3_complete(sql.as_ptr()) } != 0)
}

impl Session {
    pub fn new(connection: Connection, mode: Mode) -> Self {
        Self {
            connection,
            mode,
            pending_sql: String::new(),
            has_quit: false,
            has_timer: false,
            read_depth: 0,
        }
    }

    pub async fn run_line(&mut self, line: &str) -> Result<()> {
        if line.trim_start().starts_with('.') && split_tokens(&self.pending_sql).next().is_none() {
            self.pending_sql.clear();
            return self.run_command(line.trim()).await;
        }
        self.pending_sql.extend([line, "\n"]);
        if line.contains(';') && is_complete(&self.pending_sql)? {
            self.run_pending_sql().await?;
        }
        Ok(())
    }

    /// Stops at the first failure, so that no statement runs without an earlier one.
    pub async fn run_lines(&mut self, reader: impl BufRead) -> Result<()> {
        let mut line_number = 0;
        for line in reader.lines() {
            line_number += 1;
            let describe_line = || format!("line {line_number}");
            let line = line.with_context(describe_line)?;
            let line = line
                .strip_prefix('\u{feff}')
                .filter(|_| line_number == 1)
                .unwrap_or(&line);
            self.run_line(line).await.with_context(describe_line)?;
            if self.has_quit {
                return Ok(());
            }
        }
        (self.run_pending_sql().await).with_context(|| format!("line {line_number}"))
    }

    async fn run_pending_sql(&mut self) -> Result<()> {
        for sql in split_statements(&std::mem::take(&mut self.pending_sql)) {
            let started_at = Instant::now();
            let result = self.connection.execute(sql.trim_end(), ()).await?;
            let duration = started_at.elapsed();
            if !result.columns.is_empty() {
                print_line(format_result(&result, self.mode)?)?;
            }
            if self.has_timer {
                eprintln!("{duration:.1?}");
            }
        }
        Ok(())
    }

    async fn run_command(&mut self, line: &str) -> Result<()> {
        let line = line.trim_end_matches(';');
        let (command, argument) = line.split_once(char::is_whitespace).unwrap_or((line, ""));
        match (command, &*unquote_name(argument.trim())) {
            (".dump", "") => print_line(self.connection.fetch_dump().await?.trim_end())?,
            (".help", "") => print_line(HELP)?,
            (".mode", mode) => {
                self.mode = Mode::from_str(mode, true)
                    .map_err(|_| anyhow!("expected .mode table, csv or json"))?
            }
            (".quit" | ".exit", "") => self.has_quit = true,
            (".read", path) if !path.is_empty() => {
                (self.read_file(path).await).with_context(|| path.to_owned())?
            }
            (".schema", pattern) => {
                self.print_schema("sql || ';'", "1", "rowid", pattern)
                    .await?
            }
            (".tables", pattern) => {
                let condition = "type IN ('table', 'view')";
                self.print_schema("name", condition, "name", pattern)
                    .await?
            }
            (".timer", state @ ("on" | "off")) => self.has_timer = state == "on",
            _ => bail!("invalid command {line:?}; .help lists the commands"),
        }
        Ok(())
    }

    async fn read_file(&mut self, path: &str) -> Result<()> {
        ensure!(
            self.read_depth < MAX_READ_DEPTH,
            ".read is nested over {MAX_READ_DEPTH} deep"
        );
        let reader = BufReader::new(File::open(path)?);
        self.read_depth += 1;
        let result = Box::pin(self.run_lines(reader)).await;
        self.read_depth -= 1;
        result
    }

    async fn print_schema(
        &mut self,
        expression: &str,
        condition: &str,
        order: &str,
        pattern: &str,
    ) -> Result<()> {
        let sql = format!(
            "SELECT {expression} FROM sqlite_schema WHERE {condition} AND name NOT GLOB 'sqlite_*' \
             AND (?1 = '' OR tbl_name LIKE ?1 OR name LIKE ?1) ORDER BY {order}"
        );
        let result = self.connection.execute(&sql, [pattern]).await?;
        (result.rows.iter()).try_for_each(|row| print_line(row.get::<String>(0)?))
    }
}
