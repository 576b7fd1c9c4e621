//! The key of a deployment whose servers require tokens.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Result, ensure};
use tokio::process::Command;

use crate::{deployment::Deployment, endpoints::Endpoints};

pub struct ClusterKey {
    binary: PathBuf,
    path: PathBuf,
}

impl ClusterKey {
    /// Writes a key file, and makes the servers of `deployment` require its tokens from their next start.
    pub async fn create(deployment: &mut Deployment) -> Result<Self> {
        let key = Self {
            binary: deployment.location.binary.clone(),
            path: deployment.build_path("cluster.key"),
        };
        let mut keygen = Command::new(&key.binary);
        read_output(keygen.arg("keygen").arg(&key.path)).await?;
        let admin_token = key.run_command(&["token", "--admin"]).await?;
        for server in &mut deployment.servers {
            server.admin_token = Some(admin_token.clone());
            server
                .arguments
                .push(format!("--key-file={}", key.path.display()));
        }
        Ok(key)
    }

    /// Runs `pagefill ARGUMENTS --key-file FILE` and returns its standard output.
    pub async fn run_command(&self, arguments: &[&str]) -> Result<String> {
        let mut command = Command::new(&self.binary);
        read_output(command.args(arguments).arg("--key-file").arg(&self.path)).await
    }

    /// Issues a token for `tenant`, which the clients of `endpoints` then send.
    pub async fn add_tenant_token(&self, endpoints: &mut Endpoints, tenant: &str) -> Result<()> {
        let token = self.run_command(&["token", tenant]).await?;
        Arc::make_mut(&mut endpoints.tenant_tokens).insert(tenant.to_owned(), token);
        Ok(())
    }
}

async fn read_output(command: &mut Command) -> Result<String> {
    let output = command.kill_on_drop(true).output().await?;
    let error = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{:?} failed: {error}",
        command.as_std()
    );
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}
