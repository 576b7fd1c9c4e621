//! `pagefill settings`.

use anyhow::Result;
use clap::Args;
use reqwest::Method;
use serde_json::{Value, json};

use crate::admin_client::AdminOptions;
use crate::output::print_result;

pub fn parse_duration(text: &str) -> Result<humantime::Duration, humantime::DurationError> {
    pagefill_format::parse_duration(text).map(Into::into)
}

#[derive(Args)]
pub struct SettingsArgs {
    /// Keep restore points and deleted tenants for this long; older ones are deleted
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    retention: Option<humantime::Duration>,

    #[command(flatten)]
    admin: AdminOptions,
}

impl SettingsArgs {
    pub async fn run(self) -> Result<()> {
        let Self { retention, admin } = self;
        let settings: Value = match retention {
            Some(retention) => {
                let change = json!({"retention": retention.to_string()});
                admin
                    .send_json(Method::PATCH, &["settings"], change)
                    .await?
            }
            None => admin.get_json(&["settings"]).await?,
        };
        let retention = settings["retention"].as_str().unwrap_or("not set");
        let text = format!("Retention: {retention}.");
        print_result(admin.json, settings, text)
    }
}
