//! The options that select an earlier state of a tenant.

use anyhow::{Result, ensure};
use clap::Args;
use pagefill_format::Txid;
use pagefill_server::TimeArgument;
use pagefill_storage::RestoreTarget;
use pagefill_store::Store;
use serde_json::{Value, json};

/// Returns `text` if it is a valid time. The admin API takes the text, and resolves an age by its own clock.
fn validate_time(text: &str) -> Result<String> {
    text.parse::<TimeArgument>().map(|_| text.to_owned())
}

#[derive(Args)]
#[group(multiple = false)]
pub struct TargetOptions {
    /// State after this transaction
    #[arg(long, value_name = "N")]
    pub txid: Option<Txid>,

    /// State at this time, such as `2027-01-07T13:05:00Z`, `1799327100` or `10m ago`
    #[arg(long, value_name = "TIME", value_parser = validate_time)]
    pub timestamp: Option<String>,
}

/// The state that a command reads from the bucket. Without an option it is the latest.
#[derive(Args)]
pub struct BackupTargetOptions {
    #[command(flatten)]
    target: TargetOptions,

    /// Last state in the bucket, also if a replicated tenant's servers hold later commits
    #[arg(long, conflicts_with_all = ["txid", "timestamp"])]
    shipped: bool,
}

impl BackupTargetOptions {
    /// Returns the admin API's parameters for this state.
    pub fn list_parameters(&self) -> Result<Vec<(&'static str, Value)>> {
        ensure!(!self.shipped, "--shipped needs --store");
        let txid = self.target.txid.map(|txid| ("txid", json!(txid)));
        let timestamp = (self.target.timestamp.as_ref()).map(|text| ("timestamp", json!(text)));
        Ok(txid.into_iter().chain(timestamp).collect())
    }

    pub async fn resolve_target(&self, store: &Store) -> Result<RestoreTarget> {
        Ok(match (self.target.txid, &self.target.timestamp) {
            (Some(txid), _) => RestoreTarget::Txid(txid),
            (None, Some(text)) => {
                let time: TimeArgument = text.parse()?;
                store.synchronize_clock().await?;
                RestoreTarget::Timestamp(time.resolve_restore_time(store.get_unix_time_ms()))
            }
            (None, None) if self.shipped => RestoreTarget::Shipped,
            (None, None) => RestoreTarget::Latest,
        })
    }
}
