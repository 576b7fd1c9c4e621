//! `pagefill keygen` and `pagefill token`.

use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use clap::Args;
use pagefill_format::TenantName;
use pagefill_server::{Claims, Permission, RootKey};

use crate::output::print_line;

#[derive(Args)]
pub struct KeygenArgs {
    /// Key file to create; it must not exist
    file: PathBuf,
}

impl KeygenArgs {
    pub fn run(self) -> Result<()> {
        RootKey::generate_file(&self.file)?;
        print_line(format!(
            "Wrote {}. Pass it to every server as --key-file.",
            self.file.display()
        ))
    }
}

#[derive(Args)]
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
    #[arg(long, value_name = "DURATION")]
    expires_in: Option<humantime::Duration>,

    /// Cluster key from `pagefill keygen`
    #[arg(long, env = "PAGEFILL_KEY_FILE", value_name = "FILE")]
    key_file: PathBuf,

    /// Print JSON with the token and its claims
    #[arg(long)]
    json: bool,
}

impl TokenArgs {
    pub fn run(self) -> Result<()> {
        let permission = if self.read_only {
            Permission::ReadOnly
        } else {
            Permission::ReadWrite
        };
        let claims = Claims {
            tenant: self.tenant.map(|tenant| tenant.to_string()),
            tenant_permission: (!self.admin).then_some(permission),
            admin_permission: self.admin.then_some(permission),
            expiry_unix_seconds: self.expires_in.map(|lifetime| compute_expiry(*lifetime)),
            issued_at_unix_seconds: Some(UNIX_EPOCH.elapsed()?.as_millis() as f64 / 1000.0),
        };
        let token = RootKey::read_file(&self.key_file)?.sign_token(&claims)?;
        if self.json {
            return print_line(serde_json::json!({"token": token, "claims": claims}));
        }
        print_line(token)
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
