//! Runs the lines of a shell: SQL, and commands that start with a period.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::ValueEnum;
use pagefill_client::Connection;
use pagefill_hrana::lexer::{parse_statements, unquote_name};

use super::dump_detector::DumpDetector;
use super::format::{Mode, format_result};
use super::input::PendingSql;
use crate::line_ends::{HIDDEN_LINES_MESSAGE, has_hidden_lines};
use crate::output::{print_bytes, print_line};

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
    pub pending_sql: PendingSql,
    pub has_quit: bool,
    has_timer: bool,
    read_depth: usize,
    dump_detector: DumpDetector,
}

impl Session {
    pub fn new(connection: Connection, mode: Mode) -> Self {
        Self {
            connection,
            mode,
            pending_sql: PendingSql::default(),
            has_quit: false,
            has_timer: false,
            read_depth: 0,
            dump_detector: DumpDetector::default(),
        }
    }

    /// `line` includes its line end, if it has one.
    pub async fn run_line(&mut self, line: &str) -> Result<()> {
        if line.trim_start().starts_with('.') && self.pending_sql.is_blank() {
            self.pending_sql.take_text();
            return self.run_command(line.trim()).await;
        }
        if self.pending_sql.add_line(line)? {
            self.run_pending_sql().await?;
        }
        Ok(())
    }

    /// Stops at the first failure, so that no statement runs without an earlier one.
    pub async fn run_lines(&mut self, mut reader: impl BufRead) -> Result<()> {
        let mut line_number = 0;
        loop {
            let mut line = String::new();
            let result = reader.read_line(&mut line);
            if result.with_context(|| format!("line {}", line_number + 1))? == 0 {
                break;
            }
            line_number += 1;
            let describe_line = || format!("line {line_number}");
            let line = line
                .strip_prefix('\u{feff}')
                .filter(|_| line_number == 1)
                .unwrap_or(&line);
            ensure!(
                line_number > 1 || !has_hidden_lines(line),
                HIDDEN_LINES_MESSAGE
            );
            self.run_line(line).await.with_context(describe_line)?;
            if self.has_quit {
                return Ok(());
            }
        }
        (self.run_pending_sql().await).with_context(|| format!("line {line_number}"))
    }

    async fn run_pending_sql(&mut self) -> Result<()> {
        for statement in parse_statements(&self.pending_sql.take_text()) {
            let started_at = Instant::now();
            // Dumps of `sqlite3` and of earlier releases do not mark an index with a double-quoted string.
            let is_dumped_index = self.dump_detector.observe_statement(&statement);
            if !is_dumped_index && let Some(sql) = statement.create_name_check() {
                self.connection.execute(&sql, ()).await?;
            }
            let sql = statement.requote_names();
            let result = self.connection.execute(sql.trim_ascii_end(), ()).await?;
            let duration = started_at.elapsed();
            if !result.columns.is_empty() {
                print_bytes(&format_result(&result, self.mode))?;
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
