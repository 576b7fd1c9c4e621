//! `pagefill keygen`, `key`, `token` and `revoke`.

use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use jiff::Timestamp;
use pagefill_cluster::KeyStatus;
use pagefill_format::TenantName;
use pagefill_server::{Claims, KeyFile, Permission, TimeArgument};
use reqwest::Method;
use serde_json::json;

use crate::admin_client::AdminOptions;
use crate::output::{create_table, print_line, print_result};

#[derive(Args)]
pub struct KeygenArgs {
    /// Key file to create; it must not exist
    file: PathBuf,
}

impl KeygenArgs {
    pub fn run(self) -> Result<()> {
        KeyFile::new(&self.file).create()?;
        print_line(format!(
            "Wrote {}. Pass it to every server as --key-file.",
            self.file.display()
        ))
    }
}

#[derive(Subcommand)]
pub enum KeyCommand {
    /// Add a key to a key file; it signs new tokens, and the others stay valid
    Add {
        /// Key file to change
        file: PathBuf,
    },
    /// Remove all keys but the newest from a key file
    Retire {
        /// Key file to change
        file: PathBuf,
    },
    /// Make every server read its key file again
    Reload(AdminOptions),
    /// Show the keys that each server has loaded
    List(AdminOptions),
}

impl KeyCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Add { file } => change_key_file(&file, KeyFile::add_key),
            Self::Retire { file } => change_key_file(&file, KeyFile::retire_old_keys),
            Self::Reload(admin) => print_keys(&admin, Method::POST, &["keys", "reload"]).await,
            Self::List(admin) => print_keys(&admin, Method::GET, &["keys"]).await,
        }
    }
}

fn change_key_file(path: &Path, change: impl FnOnce(&KeyFile) -> Result<()>) -> Result<()> {
    let file = KeyFile::new(path);
    change(&file)?;
    let keys = file.read_keys()?.into_iter();
    let ids: Vec<_> = keys
        .map(|key| key.derive_cluster_key().id.to_string())
        .collect();
    print_line(format!(
        "Keys in {}: {}. Copy it to every server, then run `pagefill key reload`.",
        path.display(),
        ids.join(", ")
    ))
}

async fn print_keys(admin: &AdminOptions, method: Method, segments: &[&str]) -> Result<()> {
    let statuses: Vec<KeyStatus> = admin.send_request(method, segments).await?.json().await?;
    let mut table = create_table(["SERVER", "KEYS"]);
    for status in &statuses {
        let keys = (status.error.clone()).unwrap_or_else(|| status.key_ids.join(", "));
        table.add_row([&status.node_id, &keys]);
    }
    print_result(admin.json, json!(statuses), table.trim_fmt())?;
    let failure_count = statuses
        .iter()
        .filter(|status| status.error.is_some())
        .count();
    ensure!(
        failure_count == 0,
        "{failure_count} of {} servers failed",
        statuses.len()
    );
    Ok(())
}

#[derive(Args)]
pub struct RevokeArgs {
    /// Tenant whose tokens are revoked
    tenant: TenantName,

    /// Keep the tokens issued since this time, such as 2027-01-07T13:05:00Z or "10m ago" [default: now]
    #[arg(long, value_name = "TIME")]
    issued_before: Option<TimeArgument>,

    #[command(flatten)]
    admin: AdminOptions,
}

impl RevokeArgs {
    pub async fn run(self) -> Result<()> {
        let Self {
            tenant,
            issued_before,
            admin,
        } = self;
        // Tokens are dated by the clock of the machine that issues them, which is likely this one.
        let now_ms = Timestamp::now().as_millisecond() as u64;
        let time = issued_before.map(|time| Timestamp::try_from(time.resolve(now_ms)));
        let body = json!({"issued_before_ms": time.transpose()?.map(Timestamp::as_millisecond)});
        let segments = ["tenants", tenant.as_str(), "revoke"];
        let result: serde_json::Value = admin.send_json(Method::POST, &segments, body).await?;
        let time = Timestamp::from_millisecond(result["issued_before_ms"].as_i64().unwrap_or(0))?;
        let message = format!("Revoked the tokens of {tenant} that were issued before {time}.");
        print_result(admin.json, result, message)
    }
}

#[derive(Args)]
#[command(mut_arg("key_file", |arg| arg.required_unless_present("url")
    .help("Cluster key from `pagefill keygen`; without it, the server at --url issues the token")),
    mut_arg("url", |arg| arg.hide_default_value(true)))]
pub struct TokenArgs {
    /// Tenant on which the token may run SQL
    #[arg(required_unless_present = "admin")]
    tenant: Option<TenantName>,

    /// Make a token for the admin API, metrics and the status page
    #[arg(long, conflicts_with = "tenant")]
    admin: bool,

    /// Permit no changes
    #[arg(long)]
    read_only: bool,

    /// Lifetime, such as `90d` or `1h 30m` [default: no expiry]
    #[arg(long, value_name = "DURATION", value_parser = crate::settings::parse_duration)]
    expires_in: Option<humantime::Duration>,

    #[command(flatten)]
    options: AdminOptions,
}

impl TokenArgs {
    pub async fn run(self) -> Result<()> {
        let issued = match (&self.options.key_file, &self.tenant) {
            (Some(key_path), _) => self.sign_token(key_path)?,
            (None, Some(tenant)) => {
                let expires_in = self.expires_in.map(|lifetime| lifetime.to_string());
                let body = json!({"read_only": self.read_only, "expires_in": expires_in});
                let segments = ["tenants", tenant.as_str(), "tokens"];
                (self.options.send_json(Method::POST, &segments, body)).await?
            }
            (None, None) => bail!("--admin needs --key-file"),
        };
        let token = issued["token"]
            .as_str()
            .context("the response has no token")?;
        print_result(self.options.json, issued.clone(), token)
    }

    fn sign_token(&self, key_path: &Path) -> Result<serde_json::Value> {
        let permission = if self.read_only {
            Permission::ReadOnly
        } else {
            Permission::ReadWrite
        };
        let claims = Claims {
            tenant: self.tenant.as_ref().map(|tenant| tenant.to_string()),
            tenant_permission: (!self.admin).then_some(permission),
            admin_permission: self.admin.then_some(permission),
            expiry_unix_seconds: self.expires_in.map(|lifetime| compute_expiry(*lifetime)),
            issued_at_unix_seconds: Some(UNIX_EPOCH.elapsed()?.as_millis() as f64 / 1000.0),
        };
        let token = KeyFile::new(key_path).read_keys()?[0].sign_token(&claims)?;
        Ok(json!({"token": token, "claims": claims}))
    }
}

/// Returns the Unix time in seconds at which `lifetime` from now ends.
pub fn compute_expiry(lifetime: Duration) -> u64 {
    UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .saturating_add(lifetime)
        .as_secs()
}
