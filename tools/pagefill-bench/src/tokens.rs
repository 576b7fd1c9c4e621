//! Bearer tokens for servers that require authentication.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tokio::process::Command;

use crate::environment::Options;
use crate::operations::run_with_limit;

const PROCESS_CONCURRENCY: usize = 32;

/// Creates a cluster key in `directory`, and returns its path.
pub async fn create_key_file(options: &Options, directory: &Path) -> Result<PathBuf> {
    std::fs::create_dir_all(directory)?;
    let path = directory.join("cluster.key");
    run_command(
        Command::new(options.find_binary()?)
            .arg("keygen")
            .arg(&path),
    )
    .await?;
    Ok(path)
}

/// Returns the standard output of `command`.
pub async fn run_command(command: &mut Command) -> Result<String> {
    let output = command.kill_on_drop(true).output().await;
    let output =
        output.with_context(|| format!("cannot start {:?}", command.as_std().get_program()))?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{:?} ended with {}: {message}",
        command.as_std(),
        output.status
    );
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}

#[derive(Default)]
pub struct Tokens {
    pub admin: Option<String>,
    pub tenants: Arc<HashMap<String, String>>,
}

impl Tokens {
    pub async fn create(
        options: &Options,
        key_path: &Path,
        tenant_names: impl Iterator<Item = String>,
    ) -> Result<Self> {
        let binary = options.find_binary()?;
        let create_token = async |subject: &str| {
            let mut command = Command::new(&binary);
            command.args(["token", subject, "--key-file"]).arg(key_path);
            run_command(&mut command).await
        };
        let entries = run_with_limit(PROCESS_CONCURRENCY, tenant_names, async |name| {
            let token = create_token(&name).await?;
            Ok((name, token))
        });
        Ok(Self {
            tenants: Arc::new(entries.await?.into_iter().collect()),
            admin: Some(create_token("--admin").await?),
        })
    }
}
