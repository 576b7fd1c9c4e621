//! `pagefill copy`.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Args;
use pagefill_storage::{BucketCopy, CopyReport, RestoreTarget, StorageError};
use pagefill_store::{Credentials, Store, StoreOptions, Tuning};
use serde_json::json;

use crate::output::{format_bytes, print_result};
use crate::process::StopSignals;

#[derive(Args)]
pub struct CopyArgs {
    #[command(flatten)]
    store: StoreOptions,

    /// Bucket and optional key prefix of the copy; it must be empty at first
    #[arg(long, env = "PAGEFILL_TO", value_name = "s3://BUCKET[/PREFIX]")]
    to: String,

    /// URL of the copy's S3-compatible service [default: that of --store]
    #[arg(long, env = "PAGEFILL_TO_ENDPOINT", value_name = "URL")]
    to_endpoint: Option<String>,

    /// Region of the copy [default: that of --store]
    #[arg(long, env = "PAGEFILL_TO_REGION", value_name = "NAME")]
    to_region: Option<String>,

    /// Access key for the copy [default: that of --store]
    #[arg(
        long,
        env = "PAGEFILL_TO_ACCESS_KEY_ID",
        value_name = "ID",
        requires = "to_secret_access_key"
    )]
    to_access_key_id: Option<String>,

    /// Its secret; the variable keeps it out of the process list
    #[arg(
        long,
        env = "PAGEFILL_TO_SECRET_ACCESS_KEY",
        value_name = "SECRET",
        requires = "to_access_key_id"
    )]
    to_secret_access_key: Option<String>,

    /// Keep running, and start a round this often [default: one round]
    #[arg(long, env = "PAGEFILL_COPY_INTERVAL", value_name = "DURATION", value_parser = crate::settings::parse_duration)]
    interval: Option<humantime::Duration>,

    /// Copy what the bucket has of a replicated tenant, without asking its owner for later commits
    #[arg(long, env = "PAGEFILL_COPY_SHIPPED", value_parser = clap::builder::BoolishValueParser::new())]
    shipped: bool,

    /// Print JSON, one line for each round
    #[arg(long)]
    json: bool,
}

impl CopyArgs {
    fn connect_destination(&self) -> Result<Store> {
        let key = (self.to_access_key_id.clone()).zip(self.to_secret_access_key.clone());
        let options = StoreOptions {
            store: self.to.clone(),
            store_endpoint: (self.to_endpoint.clone()).or(self.store.store_endpoint.clone()),
            region: self.to_region.clone(),
            credentials: key.map(|(access_key_id, secret_access_key)| Credentials {
                access_key_id,
                secret_access_key,
            }),
            ..self.store.clone()
        };
        Store::connect(&options, Tuning::default()).context("cannot use --to")
    }

    /// Runs a round and prints its report. Fails if any tenant did.
    async fn run_round(&self, copy: &BucketCopy) -> Result<()> {
        let start_time = Instant::now();
        let CopyReport {
            tenant_count,
            changed_count,
            copied_bytes,
            failures,
        } = copy.run_round().await?;
        let seconds = start_time.elapsed().as_secs_f64();
        for (tenant, error) in &failures {
            tracing::error!(%tenant, %error, "cannot update a tenant's copy");
        }
        let failed_tenants: Vec<_> = failures.iter().map(|(tenant, _)| tenant).collect();
        let json = json!({
            "tenant_count": tenant_count, "changed_count": changed_count, "copied_bytes": copied_bytes,
            "failed_tenants": failed_tenants, "seconds": seconds,
        });
        let size = format_bytes(copied_bytes);
        let text = format!(
            "Updated {changed_count} of {tenant_count} tenants in {seconds:.1} s, and copied {size}."
        );
        print_result(self.json, json, text)?;
        ensure!(
            failures.is_empty(),
            "{} of {tenant_count} tenants failed",
            failures.len()
        );
        Ok(())
    }

    async fn run_rounds(&self, copy: &BucketCopy) -> Result<()> {
        let Some(interval) = self.interval else {
            return self.run_round(copy).await;
        };
        loop {
            let next_round = tokio::time::sleep(*interval);
            if let Err(error) = self.run_round(copy).await {
                // The destination is no longer this process's to write.
                if let Some(StorageError::Copy(_)) = error.downcast_ref() {
                    return Err(error);
                }
                tracing::error!(%error, "the round failed");
            }
            next_round.await;
        }
    }

    pub async fn run(self) -> Result<()> {
        let source = Store::connect(&self.store, Tuning::default())?;
        let source_name = self.store.store.trim().trim_end_matches('/');
        let target = match self.shipped {
            true => RestoreTarget::Shipped,
            false => RestoreTarget::Latest,
        };
        let copy =
            BucketCopy::claim(source, source_name, self.connect_destination()?, target).await?;
        let mut signals = StopSignals::register()?;
        let result = tokio::select! {
            result = self.run_rounds(&copy) => result,
            // Writes may be in flight, so the claim stays and the next writer waits for them.
            () = signals.receive() => {
                ensure!(self.interval.is_some(), "interrupted; the copy is consistent, and not up to date");
                return Ok(());
            }
        };
        result.and(copy.release().await.map_err(Into::into))
    }
}
