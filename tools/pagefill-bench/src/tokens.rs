//! Bearer tokens for servers that require authentication.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::process::Command;

use crate::environment::Options;
use crate::operations::run_with_limit;
use crate::tenant::Tenant;

const PROCESS_CONCURRENCY: usize = 32;

#[derive(Default, Deserialize, Serialize)]
pub struct Tokens {
    pub admin: Option<String>,
    pub tenants: Arc<HashMap<String, String>>,
}

impl Tokens {
    /// Each token takes a process, so the set is cached in the work directory.
    pub async fn load_or_create(
        options: &Options,
        key_path: &Path,
        tenants: &[Arc<Tenant>],
    ) -> Result<Self> {
        let mut inputs = std::fs::read(key_path)
            .with_context(|| format!("cannot read {}", key_path.display()))?;
        inputs.extend(tenants.iter().flat_map(|tenant| tenant.name.bytes()));
        let file_name = format!("tokens-{:016x}.json", xxhash_rust::xxh3::xxh3_64(&inputs));
        let cache_path = options.work_directory.join(file_name);
        if let Ok(bytes) = std::fs::read(&cache_path) {
            return Ok(serde_json::from_slice(&bytes)?);
        }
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
        let tokens = Self {
            tenants: Arc::new(entries.await?.into_iter().collect()),
            admin: Some(create_token("--admin").await?),
        };
        // A temporary file is readable by its owner only.
        let file = tempfile::NamedTempFile::new_in(&options.work_directory)?;
        std::fs::write(&file, serde_json::to_vec(&tokens)?)?;
        file.persist(cache_path)?;
        Ok(tokens)
    }
}
