//! A PostgreSQL primary with synchronous standbys, which takes the same statements as a tenant.

use std::collections::HashMap;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, bail};
use pagefill_testkit::{Process, Statement, StatementResult, Value, allocate_address, wait_until};
use rustix::process::Signal;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, NoTls};

use crate::cores::Cores;
use crate::dataset::Dataset;
use crate::rack_loss::Execute;
use crate::scenario::footprint::read_tree_cpu_seconds;
use crate::tokens::run_command;

/// PostgreSQL refuses to run as root.
const NOBODY_USER_ID: u32 = 65534;
const START_TIMEOUT: Duration = Duration::from_secs(60);
const CREATION_SQL: &str = "
    CREATE TABLE orders (
        id bigint PRIMARY KEY, ordinal bigint NOT NULL, version bigint NOT NULL,
        reference text NOT NULL UNIQUE, customer_id bigint NOT NULL, amount bigint NOT NULL,
        updated_at bigint NOT NULL, body text NOT NULL);
    CREATE INDEX ON orders (customer_id, updated_at);
    CREATE INDEX ON orders (amount);
    CREATE INDEX ON orders (updated_at);";

pub struct Postgres {
    binary_directory: PathBuf,
    /// The primary's.
    port: u16,
    processes: Vec<Process>,
    directory: tempfile::TempDir,
}

impl Postgres {
    pub async fn start_primary(
        binary_directory: &Path,
        work_directory: &Path,
        cores: &Cores,
    ) -> Result<Self> {
        let mut postgres = Self {
            binary_directory: binary_directory.to_owned(),
            port: allocate_address().port(),
            processes: Vec::new(),
            directory: tempfile::tempdir_in(work_directory.canonicalize()?)?,
        };
        if rustix::process::geteuid().is_root() {
            std::os::unix::fs::chown(postgres.directory.path(), Some(NOBODY_USER_ID), None)?;
        }
        postgres
            .run_program(
                "initdb",
                &[
                    "--auth=trust",
                    "--username=postgres",
                    "--no-sync",
                    "--encoding=UTF8",
                    "--locale=C",
                    "s0",
                ],
            )
            .await?;
        postgres.start_server(postgres.port, cores)?;
        wait_until("PostgreSQL answers", START_TIMEOUT, || async {
            postgres.connect().await.map(Some)
        })
        .await?;
        Ok(postgres)
    }

    fn build_command(&self, program: &str) -> Command {
        let mut command = Command::new(self.binary_directory.join(program));
        command.current_dir(self.directory.path()).env_clear();
        if rustix::process::geteuid().is_root() {
            command.uid(NOBODY_USER_ID);
        }
        command
    }

    async fn run_program(&self, program: &str, arguments: &[&str]) -> Result<String> {
        run_command(tokio::process::Command::from(self.build_command(program)).args(arguments))
            .await
    }

    fn start_server(&mut self, port: u16, cores: &Cores) -> Result<()> {
        let name = format!("s{}", self.processes.len());
        let mut command = self.build_command("postgres");
        command
            .args([
                "-D",
                &name,
                "-h",
                "127.0.0.1",
                "-k",
                "",
                "-p",
                &port.to_string(),
            ])
            .args([
                "-c",
                "shared_buffers=256MB",
                "-c",
                &format!("cluster_name={name}"),
            ]);
        let log_path = self.directory.path().join(format!("{name}.log"));
        self.processes
            .push(cores.run_pinned(|| Process::spawn(&mut command, &log_path))?);
        Ok(())
    }

    /// Starts a standby on each set of `cores`. A commit then waits for the disks of all of them.
    pub async fn start_standbys(&mut self, cores: &[Cores]) -> Result<()> {
        let source = self.format_connection_string();
        for cores in cores {
            let name = format!("s{}", self.processes.len());
            self.run_program(
                "pg_basebackup",
                &["-d", &source, "-R", "-N", "-c", "fast", "-D", &name],
            )
            .await?;
            self.start_server(allocate_address().port(), cores)?;
        }
        let client = self.connect().await?.client;
        let setting = format!(
            "ALTER SYSTEM SET synchronous_standby_names = 'FIRST {} (*)'",
            cores.len()
        );
        client.batch_execute(&setting).await?;
        client.batch_execute("SELECT pg_reload_conf()").await?;
        wait_until("the standbys are synchronous", START_TIMEOUT, || async {
            let rows = client
                .query(
                    "SELECT FROM pg_stat_replication WHERE sync_state = 'sync'",
                    &[],
                )
                .await?;
            Ok((rows.len() == cores.len()).then_some(()))
        })
        .await
    }

    fn format_connection_string(&self) -> String {
        format!("host=127.0.0.1 port={} user=postgres", self.port)
    }

    pub async fn connect(&self) -> Result<PostgresConnection> {
        let (client, connection) =
            tokio_postgres::connect(&self.format_connection_string(), NoTls).await?;
        tokio::spawn(connection);
        Ok(PostgresConnection {
            client,
            statements: HashMap::new(),
        })
    }

    /// Creates `orders` with the indexes and rows of a tenant of `dataset`, which must have integer keys.
    pub async fn load_orders(&self, dataset: &Dataset) -> Result<()> {
        let mut connection = self.connect().await?;
        connection
            .client
            .batch_execute(&format!("BEGIN; {CREATION_SQL}"))
            .await?;
        for ordinal in dataset.list_live_ordinals() {
            let row = dataset.build_order(ordinal, dataset.get_initial_version(ordinal));
            let sql = "INSERT INTO orders VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8)";
            connection
                .execute_statement(&Statement::new(sql, row))
                .await?;
        }
        Ok(connection.client.batch_execute("COMMIT; ANALYZE").await?)
    }

    pub fn sum_cpu_seconds(&self) -> f64 {
        self.processes
            .iter()
            .flat_map(|process| read_tree_cpu_seconds(process.id()))
            .sum()
    }
}

impl Drop for Postgres {
    /// SIGKILL would leave the backends and the shared memory behind.
    fn drop(&mut self) {
        let deadline = std::time::Instant::now() + START_TIMEOUT;
        for process in &self.processes {
            _ = process.send_signal(Signal::QUIT);
            while process.get_exit_status().is_none() && std::time::Instant::now() < deadline {
                std::thread::sleep(Duration::from_millis(10));
            }
        }
    }
}

/// Prepares each statement once.
pub struct PostgresConnection {
    client: Client,
    statements: HashMap<String, tokio_postgres::Statement>,
}

impl PostgresConnection {
    async fn execute_statement(&mut self, statement: &Statement) -> Result<StatementResult> {
        let (mut types, mut arguments) = (Vec::new(), Vec::<&(dyn ToSql + Sync)>::new());
        for value in &statement.args {
            let (value_type, argument): (_, &(dyn ToSql + Sync)) = match value {
                Value::Integer(value) => (Type::INT8, value),
                Value::Text(value) => (Type::TEXT, value),
                _ => bail!("argument {value:?} is neither an integer nor text"),
            };
            types.push(value_type);
            arguments.push(argument);
        }
        if !self.statements.contains_key(&statement.sql) {
            let placeholder = if arguments.len() == 1 { "$1" } else { "$" };
            let prepared = self
                .client
                .prepare_typed(&statement.sql.replace('?', placeholder), &types)
                .await?;
            self.statements.insert(statement.sql.clone(), prepared);
        }
        let prepared = &self.statements[&statement.sql];
        if prepared.columns().is_empty() {
            let affected_row_count = self.client.execute(prepared, &arguments).await?;
            return Ok(StatementResult {
                rows: Vec::new(),
                affected_row_count,
            });
        }
        let convert_row = |row: &tokio_postgres::Row| {
            let convert_value = |index: usize| match *row.columns()[index].type_() {
                Type::INT8 => row.try_get(index).map(Value::Integer),
                _ => row.try_get(index).map(Value::Text),
            };
            (0..row.len()).map(convert_value).collect()
        };
        let rows = self.client.query(prepared, &arguments).await?;
        Ok(StatementResult {
            rows: rows.iter().map(convert_row).collect::<Result<_, _>>()?,
            affected_row_count: 0,
        })
    }
}

impl Execute for PostgresConnection {
    async fn execute_statements(
        &mut self,
        statements: &[Statement],
    ) -> Result<Vec<StatementResult>> {
        match statements {
            [statement] => Ok(vec![self.execute_statement(statement).await?]),
            _ => bail!(
                "expected one statement for PostgreSQL, found {}",
                statements.len()
            ),
        }
    }
}
