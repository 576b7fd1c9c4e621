//! `pagefill shell`.

mod dump_detector;
mod format;
mod input;
mod session;

use std::io::{self, IsTerminal};

use anyhow::{Result, anyhow, ensure};
use clap::Args;
use pagefill_format::TenantName;
use rustyline::DefaultEditor;
use rustyline::error::ReadlineError;

use self::format::Mode;
use self::session::Session;
use crate::admin_client::AdminOptions;
use crate::sql_client::SqlClient;

const HISTORY_FILE_NAME: &str = ".pagefill_history";
const MAX_HISTORY_LENGTH: usize = 2000;

#[derive(Args)]
pub struct ShellArgs {
    tenant: TenantName,

    /// Statements or commands to run instead of standard input
    sql: Vec<String>,

    /// Format of results
    #[arg(long, default_value = "table", conflicts_with = "json")]
    mode: Mode,

    #[command(flatten)]
    admin: AdminOptions,
}

impl ShellArgs {
    pub async fn run(self) -> Result<()> {
        let connection = SqlClient::new(&self.admin)?.connect(&self.tenant).await?;
        let mode = if self.admin.json {
            Mode::Json
        } else {
            self.mode
        };
        let mut session = Session::new(connection, mode);
        let result = self.run_input(&mut session).await;
        let is_in_transaction = session.connection.is_in_transaction();
        session.connection.close().await;
        result?;
        ensure!(
            !is_in_transaction,
            "the input ended inside a transaction, which was rolled back"
        );
        Ok(())
    }

    async fn run_input(&self, session: &mut Session) -> Result<()> {
        for sql in &self.sql {
            if !session.has_quit {
                session.run_lines(sql.as_bytes()).await?;
            }
        }
        match self.sql.is_empty() {
            true if io::stdin().is_terminal() => self.run_terminal(session).await,
            true => session.run_lines(io::stdin().lock()).await,
            false => Ok(()),
        }
    }

    async fn run_terminal(&self, session: &mut Session) -> Result<()> {
        // A wrong URL, token or name fails before the first prompt.
        session.connection.execute("SELECT 1", ()).await?;
        let config = rustyline::Config::builder().max_history_size(MAX_HISTORY_LENGTH)?;
        let mut editor = DefaultEditor::with_config(config.build())?;
        let history_path = std::env::home_dir().map(|home| home.join(HISTORY_FILE_NAME));
        // The shell also works without a history file.
        _ = history_path.as_ref().map(|path| editor.load_history(path));
        eprintln!("End each statement with a semicolon. .help lists the commands.");
        let mut entry = String::new();
        while !session.has_quit {
            let prompt = match session.connection.is_in_transaction() {
                _ if !entry.is_empty() => "...> ".to_owned(),
                true => format!("{}*> ", self.tenant),
                false => format!("{}> ", self.tenant),
            };
            let text = match tokio::task::block_in_place(|| editor.readline(&prompt)) {
                Err(ReadlineError::Eof) => break,
                Err(ReadlineError::Interrupted) => {
                    (entry, session.pending_sql) = Default::default();
                    continue;
                }
                text => text?,
            };
            entry.extend([&text, "\n"]);
            // A paste or an entry of the history has several lines.
            let run_text = async {
                for line in text.lines() {
                    session.run_line(&format!("{line}\n")).await?;
                }
                Ok(())
            };
            let result = tokio::select! {
                result = run_text => result,
                _ = tokio::signal::ctrl_c() => {
                    Err(anyhow!("interrupted; a write outside a transaction may have committed"))
                }
            };
            if let Err(error) = result {
                session.pending_sql.take_text();
                eprintln!("error: {error:#}");
            }
            if session.pending_sql.is_blank() {
                editor.add_history_entry(std::mem::take(&mut entry).trim())?;
                _ = history_path
                    .as_ref()
                    .map(|path| editor.append_history(path));
            }
        }
        Ok(())
    }
}
