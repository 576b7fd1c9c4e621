//! `pagefill migrate`.

mod files;
mod tenant;
mod undo_section;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use futures::{StreamExt, future, stream};
use glob::Pattern;
use indicatif::ProgressBar;
use pagefill_format::TenantName;
use serde::Serialize;
use serde_json::json;

use self::files::{Migration, read_migrations};
use crate::admin_client::AdminOptions;
use crate::output::{create_count_bar, print_result};
use crate::sql_client::SqlClient;

const LIST_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Args)]
pub struct MigrateArgs {
    /// Directory of files such as 001_create_users.sql
    directory: PathBuf,

    /// Tenants to migrate, as names or patterns such as 'eu-*' [default: all]
    #[arg(long, value_delimiter = ',', value_name = "PATTERN")]
    tenant: Vec<Pattern>,

    /// Tenants that must succeed before any other starts [default: the first that lacks a file]
    #[arg(long, value_delimiter = ',', value_name = "PATTERN")]
    canary: Vec<Pattern>,

    /// Tenants to migrate at once
    #[arg(long, default_value = "32", value_name = "COUNT")]
    jobs: NonZeroUsize,

    /// Start no further tenant once the files have failed on this many
    #[arg(long, default_value = "10", value_name = "COUNT")]
    max_failures: NonZeroUsize,

    /// Files to run whole, although a comment in them looks like the start of an undo section
    #[arg(long, value_delimiter = ',', value_name = "FILE_NAME")]
    no_undo_check: Vec<String>,

    /// Only list the files that each tenant lacks
    #[arg(long)]
    dry_run: bool,

    #[command(flatten)]
    admin: AdminOptions,
}

#[derive(Default, Serialize)]
struct Report<'a> {
    /// Tenants that had every file already.
    current_count: usize,
    migrated: BTreeSet<TenantName>,
    /// The error of each tenant.
    failed: BTreeMap<TenantName, String>,
    /// The files that each tenant lacks which was not started.
    pending: BTreeMap<TenantName, Vec<&'a str>>,
}

type Task<'a> = (TenantName, Vec<&'a Migration>);

fn matches_any(patterns: &[Pattern], tenant: &TenantName) -> bool {
    (patterns.iter()).any(|pattern| pattern.matches(tenant.as_str()))
}

fn check_patterns(flag: &str, patterns: &[Pattern], tenants: &BTreeSet<TenantName>) -> Result<()> {
    for pattern in patterns {
        let has_match = tenants.iter().any(|name| pattern.matches(name.as_str()));
        ensure!(has_match, "{flag} {pattern} matches no selected tenant");
    }
    Ok(())
}

impl MigrateArgs {
    pub async fn run(self) -> Result<()> {
        let migrations = read_migrations(&self.directory, &self.no_undo_check)?;
        let client = SqlClient::new(&self.admin)?;
        let tenants = self.select_tenants(&client).await?;
        check_patterns("--canary", &self.canary, &tenants)?;
        let (mut report, tasks) = self.plan_tasks(&client, tenants, &migrations).await;
        (tasks.iter().flat_map(|(_, pending)| pending))
            .try_for_each(|migration| migration.check_contents())?;

        let (mut canaries, mut others): (Vec<_>, Vec<_>) =
            (tasks.into_iter()).partition(|(name, _)| matches_any(&self.canary, name));
        if self.canary.is_empty() && !others.is_empty() {
            canaries.push(others.remove(0));
        }
        let has_failed_canary = (report.failed.keys()).any(|name| matches_any(&self.canary, name));
        if !self.dry_run && !has_failed_canary {
            let bar = create_count_bar("Migrating", canaries.len() + others.len());
            if (self.run_tasks(&client, &migrations, canaries, 1, &mut report, &bar)).await {
                let max_count = self.max_failures.get();
                (self.run_tasks(&client, &migrations, others, max_count, &mut report, &bar)).await;
            }
        }
        print_result(self.admin.json, json!(report), self.format_report(&report))?;
        ensure!(
            report.failed.is_empty(),
            "{} tenants failed; the same command continues where this one stopped",
            report.failed.len()
        );
        Ok(())
    }

    /// Plain names need no list, and so no admin token.
    async fn select_tenants(&self, client: &SqlClient<'_>) -> Result<BTreeSet<TenantName>> {
        let names = self.tenant.iter().map(|pattern| pattern.as_str().parse());
        if let Ok(names) = names.collect::<Result<BTreeSet<_>, _>>()
            && !names.is_empty()
        {
            return Ok(names);
        }
        let entries: Vec<pagefill_cluster::TenantListEntry> = (client
            .call_admin(LIST_TIMEOUT, async |admin| {
                admin.get_json(&["tenants"]).await
            }))
        .await?;
        let mut names = BTreeSet::from_iter(entries.iter().map(|entry| entry.get_name().clone()));
        check_patterns("--tenant", &self.tenant, &names)?;
        names.retain(|name| self.tenant.is_empty() || matches_any(&self.tenant, name));
        Ok(names)
    }

    /// Finds what each tenant lacks, in the order of names.
    async fn plan_tasks<'a>(
        &self,
        client: &SqlClient<'_>,
        tenants: BTreeSet<TenantName>,
        migrations: &'a [Migration],
    ) -> (Report<'a>, Vec<Task<'a>>) {
        let bar = create_count_bar("Checking", tenants.len());
        let list_pending = async |name: &TenantName| {
            tenant::list_pending(client.connect(name).await?, migrations).await
        };
        let mut results = stream::iter(tenants)
            .map(async |name| (list_pending(&name).await, name))
            .buffer_unordered(self.jobs.get());
        let (mut report, mut tasks) = (Report::default(), BTreeMap::new());
        while let Some((result, name)) = results.next().await {
            bar.inc(1);
            match result {
                Ok(pending) if pending.is_empty() => report.current_count += 1,
                Ok(pending) => {
                    let file_names = pending.iter().map(|item| item.file_name.as_str());
                    report.pending.insert(name.clone(), file_names.collect());
                    tasks.insert(name, pending);
                }
                Err(error) => _ = report.failed.insert(name, format!("{error:#}")),
            }
        }
        (report, tasks.into_iter().collect())
    }

    /// Returns whether all of `tasks` have succeeded.
    async fn run_tasks<'a>(
        &self,
        client: &SqlClient<'_>,
        migrations: &'a [Migration],
        tasks: Vec<Task<'a>>,
        max_failure_count: usize,
        report: &mut Report<'_>,
        bar: &ProgressBar,
    ) -> bool {
        let failures = RefCell::new(BTreeMap::new());
        let migrate_tenant = async |name: &TenantName, pending| {
            tenant::apply_migrations(async || client.connect(name).await, migrations, pending).await
        };
        let mut results = stream::iter(tasks)
            .take_while(|_| future::ready(failures.borrow().len() < max_failure_count))
            .map(async |(name, pending)| (migrate_tenant(&name, pending).await, name))
            .buffer_unordered(self.jobs.get())
            .boxed_local();
        while let Some((result, name)) = results.next().await {
            bar.inc(1);
            report.pending.remove(&name);
            match result {
                Ok(()) => _ = report.migrated.insert(name),
                Err(error) => _ = failures.borrow_mut().insert(name, format!("{error:#}")),
            }
        }
        let has_succeeded = failures.borrow().is_empty();
        report.failed.extend(failures.take());
        has_succeeded
    }

    fn format_report(&self, report: &Report) -> String {
        let pending = (report.pending.iter().filter(|_| self.dry_run))
            .map(|(name, file_names)| format!("{name} lacks {}\n", file_names.join(", ")));
        let failed =
            (report.failed.iter()).map(|(name, error)| format!("{name} failed: {error}\n"));
        format!(
            "{}Migrated: {}. Already current: {}. Failed: {}. Not started: {}.",
            String::from_iter(pending.chain(failed)),
            report.migrated.len(),
            report.current_count,
            report.failed.len(),
            report.pending.len()
        )
    }
}
