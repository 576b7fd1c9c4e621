//! Loads running servers and checks the histories. Faults are the caller's job.

use std::{collections::HashMap, path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use futures::future::join_all;
use tokio::{process::Command, task::JoinSet};
use tokio_util::sync::CancellationToken;

use crate::{
    audit,
    endpoints::Endpoints,
    maintenance::{Durability, spawn_maintenance},
    report::{Report, SharedReport},
    schema,
    workload::{RECOVERY_TIMEOUT, Recorder},
};

pub struct RecordOptions {
    pub urls: Vec<String>,
    /// Prints a token when `--admin` or a tenant's name is appended. Empty if none is required.
    pub token_command: Vec<String>,
    /// The tenants to create, each with its level.
    pub tenants: Vec<(String, Durability)>,
    pub row_count: i64,
    pub seed: u64,
    /// Receives the history of each tenant that has a violation.
    pub output_directory: PathBuf,
}

/// Creates the tenants, and loads them from the first poll of `load_period` until it ends. Every
/// server must be back within [`RECOVERY_TIMEOUT`] after that.
pub async fn record_histories(
    options: &RecordOptions,
    load_period: impl Future<Output = ()>,
) -> Result<Report> {
    let endpoints = create_tenants(options).await?;
    let (mut rng, stop) = (Rng::with_seed(options.seed), CancellationToken::new());
    let (mut tasks, mut recorders, report) =
        (JoinSet::new(), Vec::new(), Arc::<SharedReport>::default());
    for (tenant, durability) in &options.tenants {
        let recorder = Recorder::new(tenant, options.row_count, &endpoints);
        durability.set_initial_level(&recorder).await?;
        recorder.spawn_clients(&mut tasks, &mut rng, 0, &stop);
        spawn_maintenance(
            &mut tasks,
            &recorder,
            *durability,
            rng.fork(),
            &report,
            &stop,
        )?;
        recorders.push(recorder);
    }
    load_period.await;
    stop.cancel();
    tasks.join_all().await;
    let check_tenant = async |recorder: &Arc<Recorder>| {
        recorder.wait_until_available(&[]).await?;
        let (tenant, history) = (&recorder.tenant, recorder.collect_history(0).await?);
        report.lock().count_operations(&history);
        report
            .lock()
            .judge_history(tenant, &history, &options.output_directory)?;
        let client = &endpoints.build_sql_clients(RECOVERY_TIMEOUT)[0];
        let rows = client.execute(tenant, "PRAGMA integrity_check").await?.rows;
        audit::compare_rows(&rows, &[vec!["ok".into()]])
            .with_context(|| format!("integrity_check of {tenant} failed"))
    };
    for result in join_all(recorders.iter().map(check_tenant)).await {
        report.lock().record_result("final-state", result);
    }
    Ok(std::mem::take(&mut *report.lock()))
}

async fn create_tenants(options: &RecordOptions) -> Result<Endpoints> {
    ensure!(!options.urls.is_empty(), "no server URL was given");
    let mut endpoints = Endpoints::from_urls(options.urls.clone());
    endpoints.admin_token = create_token(&options.token_command, "--admin").await?;
    let (admin, mut tokens) = (
        &endpoints.build_admin_clients(RECOVERY_TIMEOUT)?[0],
        HashMap::new(),
    );
    for (tenant, _) in &options.tenants {
        admin.create_tenant(tenant).await?;
        let token = create_token(&options.token_command, tenant).await?;
        tokens.extend(token.map(|token| (tenant.clone(), token)));
    }
    endpoints.tenant_tokens = Arc::new(tokens);
    let statements = schema::build_setup_statements(options.row_count);
    let statements: Vec<_> = statements.iter().map(|sql| sql.as_str().into()).collect();
    let client = &endpoints.build_sql_clients(RECOVERY_TIMEOUT)[0];
    for (tenant, _) in &options.tenants {
        client.execute_transaction(tenant, &statements).await?;
    }
    Ok(endpoints)
}

async fn create_token(command: &[String], subject: &str) -> Result<Option<String>> {
    let Some((program, arguments)) = command.split_first() else {
        return Ok(None);
    };
    let output = Command::new(program)
        .args(arguments)
        .arg(subject)
        .output()
        .await;
    let output = output.with_context(|| format!("cannot start {program}"))?;
    ensure!(
        output.status.success(),
        "{command:?} {subject} failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(Some(String::from_utf8(output.stdout)?.trim().to_owned()))
}
