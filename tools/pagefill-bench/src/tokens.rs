//! Bearer tokens for servers that require authentication.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use tokio::process::Command;

use crate::environment::Options;
use crate::operations::run_with_limit;
use crate::tenant::Tenant;

const PROCESS_CONCURRENCY: usize = 32;

#[derive(Default)]
pub struct Tokens {
    pub admin: Option<String>,
    pub tenants: Arc<HashMap<String, String>>,
}

impl Tokens {
    pub async fn create(
        options: &Options,
        key_path: &Path,
        tenants: &[Arc<Tenant>],
    ) -> Result<Self> {
        let binary = options.find_binary()?;
        let create_token = async |subject: &str| {
            let mut command = Command::new(&binary);
            command.args(["token", subject, "--key-file"]).arg(key_path);
            let output = command.output().await?;
            let message = String::from_utf8_lossy(&output.stderr);
            ensure!(
                output.status.success(),
                "pagefill token {subject}: {message}"
            );
            Ok(String::from_utf8(output.stdout)?.trim().to_owned())
        };
        let entries = run_with_limit(PROCESS_CONCURRENCY, tenants, async |tenant| {
            Ok((tenant.name.clone(), create_token(&tenant.name).await?))
        });
        Ok(Self {
            tenants: Arc::new(entries.await?.into_iter().collect()),
            admin: Some(create_token("--admin").await?),
        })
    }
}
