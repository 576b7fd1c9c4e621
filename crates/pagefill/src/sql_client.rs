//! Connections to tenants, for the commands that run SQL.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use pagefill_client::{Client, Config, Connection};
use pagefill_format::TenantName;
use pagefill_server::{Claims, KeyFile, Permission};
use reqwest::Method;
use serde_json::json;
use tokio::time::timeout;

use crate::admin_client::{AdminOptions, ServerError, normalize_url};
use crate::token::compute_expiry;

/// Longer than a shell session or a migration.
const TOKEN_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// After this time, the next server is asked for a tenant's token.
const TOKEN_TIMEOUT: Duration = Duration::from_secs(30);

pub fn create_client(ca_path: Option<&Path>) -> Result<Client> {
    let Some(path) = ca_path else {
        return Ok(Client::new());
    };
    let describe = || format!("cannot use --tls-ca {}", path.display());
    let pem = std::fs::read(path).with_context(describe)?;
    Client::with_root_certificates(&pem).with_context(describe)
}

pub fn create_config(urls: &[String], tenant: &str) -> pagefill_client::Result<Config> {
    let urls = Vec::from_iter(urls.iter().map(|url| format!("{url}/t/{tenant}/")));
    Config::new(&urls.join(","))
}

/// An admin token runs no SQL, but can issue a tenant's. The server checks the signature.
fn is_admin_token(token: &str) -> bool {
    let payload =
        (token.trim().split('.').nth(1)).and_then(|text| URL_SAFE_NO_PAD.decode(text).ok());
    let claims = payload.and_then(|payload| serde_json::from_slice::<Claims>(&payload).ok());
    claims.is_some_and(|claims| claims.admin_permission.is_some())
}

pub struct SqlClient<'a> {
    options: &'a AdminOptions,
    urls: Vec<String>,
    /// `options` with each one of `urls`.
    servers: Vec<AdminOptions>,
    /// The index of the server that has last answered an admin request.
    server_index: Cell<usize>,
    client: Client,
    tokens: RefCell<HashMap<TenantName, String>>,
}

impl<'a> SqlClient<'a> {
    pub fn new(options: &'a AdminOptions) -> Result<Self> {
        let urls = options.url.split(',').map(normalize_url);
        let urls: Vec<String> = urls.collect::<Result<_>>()?;
        let select_server = |url: &String| {
            let mut server = AdminOptions::from_url(url);
            server.token.clone_from(&options.token);
            server.key_file.clone_from(&options.key_file);
            server.tls_ca.clone_from(&options.tls_ca);
            server
        };
        Ok(Self {
            options,
            servers: urls.iter().map(select_server).collect(),
            server_index: Cell::new(0),
            urls,
            client: create_client(options.tls_ca.as_deref())?,
            tokens: RefCell::default(),
        })
    }

    pub async fn connect(&self, tenant: &TenantName) -> Result<Connection> {
        let config = create_config(&self.urls, tenant.as_str()).context("invalid --url")?;
        if !self.tokens.borrow().contains_key(tenant) {
            let token = self.obtain_token(tenant).await?;
            self.tokens.borrow_mut().insert(tenant.clone(), token);
        }
        let config = config.with_token(&self.tokens.borrow()[tenant])?;
        Ok(self.client.connect(&config))
    }

    /// Tries each server until one answers within `max_duration`. `send_request` must be safe to repeat.
    pub async fn call_admin<T>(
        &self,
        max_duration: Duration,
        send_request: impl AsyncFn(&AdminOptions) -> Result<T>,
    ) -> Result<T> {
        let is_refusal = |error: &ServerError| error.status.is_client_error();
        let (first_index, server_count) = (self.server_index.get(), self.servers.len());
        let mut result = Err(anyhow!("--url is empty"));
        for index in (first_index..server_count).chain(0..first_index) {
            let request = timeout(max_duration, send_request(&self.servers[index]));
            let describe_timeout = || format!("{} did not answer", self.urls[index]);
            result = request.await.with_context(describe_timeout).flatten();
            if (result.as_ref().err())
                .is_none_or(|error| error.downcast_ref().is_some_and(is_refusal))
            {
                self.server_index.set(index);
                break;
            }
        }
        result
    }

    async fn obtain_token(&self, tenant: &TenantName) -> Result<String> {
        let (None, Some(key_path)) = (&self.options.token, &self.options.key_file) else {
            let token = self.options.token.clone().unwrap_or_default();
            if !is_admin_token(&token) {
                return Ok(token);
            }
            let body =
                json!({"expires_in": humantime::format_duration(TOKEN_LIFETIME).to_string()});
            let path = ["tenants", tenant.as_str(), "tokens"];
            let send_request = async |admin: &AdminOptions| {
                admin.send_json(Method::POST, &path, body.clone()).await
            };
            let reply: serde_json::Value = self.call_admin(TOKEN_TIMEOUT, send_request).await?;
            return Ok(reply["token"].as_str().unwrap_or_default().to_owned());
        };
        KeyFile::new(key_path).read_keys()?[0].sign_token(&Claims {
            tenant: Some(tenant.to_string()),
            tenant_permission: Some(Permission::ReadWrite),
            expiry_unix_seconds: Some(compute_expiry(TOKEN_LIFETIME)),
            issued_at_unix_seconds: Some(UNIX_EPOCH.elapsed()?.as_millis() as f64 / 1000.0),
            ..Claims::default()
        })
    }
}
