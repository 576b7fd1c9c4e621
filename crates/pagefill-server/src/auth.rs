//! Token claims and their verification.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Context;
use axum::http::{HeaderMap, StatusCode, header};
use jsonwebtoken::{Algorithm, DecodingKey, Validation};
use pagefill_cluster::{ClusterKey, Grant, KeyId};
use pagefill_format::TenantName;
use pagefill_sql::Access;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use utoipa::ToSchema;

use crate::{ApiError, ErrorKind, RootKey};

/// The cache of verified tokens is cleared when it reaches this size.
const MAX_CACHED_TOKEN_COUNT: usize = 65_536;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub enum Permission {
    #[serde(rename = "ro")]
    ReadOnly,
    #[serde(rename = "rw")]
    ReadWrite,
}

/// The claims of a token. `id`, `a` and `exp` have the meaning that libsql-server gives them.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Claims {
    /// The tenant whose SQL endpoints accept the token.
    #[serde(rename = "id", skip_serializing_if = "Option::is_none")]
    pub tenant: Option<String>,
    /// The permission on `tenant`; read-write if absent.
    #[serde(rename = "a", skip_serializing_if = "Option::is_none")]
    pub tenant_permission: Option<Permission>,
    /// The permission on the admin API; none if absent.
    #[serde(rename = "admin", skip_serializing_if = "Option::is_none")]
    pub admin_permission: Option<Permission>,
    #[serde(rename = "exp", skip_serializing_if = "Option::is_none")]
    pub expiry_unix_seconds: Option<u64>,
    /// Compared with the time at which the tenant's tokens were revoked; 0 if absent.
    #[serde(rename = "iat", skip_serializing_if = "Option::is_none")]
    pub issued_at_unix_seconds: Option<f64>,
}

/// Decides what a request's token permits.
#[derive(Clone)]
pub struct Authenticator(Option<Arc<Keys>>);

struct Keys {
    verifier: RwLock<Arc<Verifier>>,
    /// Every key that the server has read, by its id.
    signing_keys: RwLock<HashMap<u32, RootKey>>,
    /// Notified after each replacement of `verifier`.
    replacement: Notify,
}

impl Keys {
    fn has_key(&self, key_id: KeyId) -> bool {
        (self.verifier.read().keys.iter()).any(|(id, _)| *id == key_id)
    }

    async fn wait_for_removal(&self, key_id: KeyId) {
        while let replacement = self.replacement.notified()
            && self.has_key(key_id)
        {
            replacement.await;
        }
    }
}

impl Authenticator {
    pub fn new(key: &RootKey) -> Self {
        let cluster_key = key.derive_cluster_key();
        Self(Some(Arc::new(Keys {
            signing_keys: HashMap::from([(cluster_key.id.0, key.clone())]).into(),
            verifier: Arc::new(Verifier::new(&[cluster_key])).into(),
            replacement: Notify::new(),
        })))
    }

    /// Lets `key` sign tokens.
    pub(crate) fn add_signing_key(&self, key: &RootKey) {
        if let Some(keys) = &self.0 {
            (keys.signing_keys.write()).insert(key.derive_cluster_key().id.0, key.clone());
        }
    }

    /// From now on accepts only tokens that one of `cluster_keys` signed, unless it is disabled.
    pub(crate) fn replace_keys(&self, cluster_keys: &[ClusterKey]) {
        if let Some(keys) = &self.0 {
            *keys.verifier.write() = Arc::new(Verifier::new(cluster_keys));
            keys.replacement.notify_waiters();
        }
    }

    /// Signs with the key `key_id`, by default the newest. A disabled authenticator uses a well-known one, which no other accepts.
    pub(crate) fn sign_token(
        &self,
        claims: &Claims,
        key_id: Option<KeyId>,
    ) -> anyhow::Result<String> {
        let Some(keys) = &self.0 else {
            return RootKey::from_secret(b"").sign_token(claims);
        };
        let key_id = key_id.or_else(|| keys.verifier.read().keys.first().map(|(id, _)| *id));
        let key = key_id.and_then(|id| keys.signing_keys.read().get(&id.0).cloned());
        key.context("this server has no key")?.sign_token(claims)
    }

    fn get_verifier(&self) -> Option<Arc<Verifier>> {
        self.0.as_ref().map(|keys| keys.verifier.read().clone())
    }

    /// Returns an authenticator that permits every request.
    pub fn disabled() -> Self {
        Self(None)
    }

    pub fn is_disabled(&self) -> bool {
        self.0.is_none()
    }

    /// Returns the access that `token` grants to `tenant` now.
    ///
    /// Signatures are verified once and cached, so a WebSocket can call this for each request.
    pub fn authorize_tenant(
        &self,
        token: Option<&str>,
        tenant: &TenantName,
    ) -> Result<Grant, ApiError> {
        self.authorize_tenant_at(token, tenant, jsonwebtoken::get_current_timestamp())
    }

    /// Like `authorize_tenant`, for a request that has started at `unix_seconds`.
    pub(crate) fn authorize_tenant_at(
        &self,
        token: Option<&str>,
        tenant: &TenantName,
        unix_seconds: u64,
    ) -> Result<Grant, ApiError> {
        let Some(verifier) = self.get_verifier() else {
            return Ok(Access::ReadWrite.into());
        };
        let (key_id, claims) = verifier.verify_token(token, unix_seconds)?;
        if claims.tenant.as_deref() != Some(tenant.as_str()) {
            return Err(create_forbidden_error(format!(
                "the token is not valid for tenant {tenant}; create one with `pagefill token {tenant}`"
            )));
        }
        let access = match claims.tenant_permission {
            Some(Permission::ReadOnly) => Access::ReadOnly,
            Some(Permission::ReadWrite) | None => Access::ReadWrite,
        };
        let issued_at_ms = (claims.issued_at_unix_seconds.unwrap_or(0.0) * 1000.0).round() as u64;
        Ok(Grant {
            deadline: None,
            access,
            issued_at_ms: Some(issued_at_ms),
            key_id: Some(key_id),
            profile: Default::default(),
        })
    }

    /// Checks that `token` grants at least `required` on the admin API. Returns the key that signed
    /// it, unless no token is required.
    pub fn authorize_admin(
        &self,
        token: Option<&str>,
        required: Permission,
    ) -> Result<Option<KeyId>, ApiError> {
        let Some(verifier) = self.get_verifier() else {
            return Ok(None);
        };
        let (key_id, claims) =
            verifier.verify_token(token, jsonwebtoken::get_current_timestamp())?;
        match claims.admin_permission {
            Some(granted) if granted >= required => Ok(Some(key_id)),
            Some(_) => Err(create_forbidden_error("the admin token is read-only")),
            None => Err(create_forbidden_error(
                "the token is not an admin token; create one with `pagefill token --admin`",
            )),
        }
    }

    /// Runs an admin request's `change`, and drops it once the key `key_id` is retired, as a
    /// disconnection of its client does. That also cancels the lease of a request to an owner.
    pub(crate) async fn run_until_key_retirement<T>(
        &self,
        key_id: Option<KeyId>,
        change: impl Future<Output = T>,
    ) -> Result<T, ApiError> {
        let (Some(keys), Some(key_id)) = (&self.0, key_id) else {
            return Ok(change.await);
        };
        let format_cause = || format!("the token was signed with key {key_id}, which is retired");
        if !keys.has_key(key_id) {
            return Err(ErrorKind::TokenRejected.with_message(format_cause()).into());
        }
        tokio::select! {
            biased;
            () = keys.wait_for_removal(key_id) => {
                let message = format!(
                    "the request was stopped, and may have been applied before that: {}",
                    format_cause()
                );
                Err(ErrorKind::OutcomeUnknown.with_message(message).into())
            }
            output = change => Ok(output),
        }
    }
}

/// Returns the token of an `Authorization: Bearer` header.
pub fn get_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers
        .get(header::AUTHORIZATION)?
        .to_str()
        .ok()?
        .split_once(' ')?;
    scheme
        .eq_ignore_ascii_case("bearer")
        .then_some(token.trim())
}

/// The key that signed a token, and the token's claims.
type VerifiedToken = (KeyId, Arc<Claims>);

struct Verifier {
    keys: Vec<(KeyId, DecodingKey)>,
    validation: Validation,
    cache: RwLock<HashMap<String, VerifiedToken>>,
}

impl Verifier {
    fn new(keys: &[ClusterKey]) -> Self {
        let mut validation = Validation::new(Algorithm::EdDSA);
        validation.required_spec_claims.clear();
        // `verify_token` checks the expiry on every use, cached tokens included.
        validation.validate_exp = false;
        let convert = |key: &ClusterKey| (key.id, DecodingKey::from_ed_der(&key.token_public_key));
        Self {
            keys: keys.iter().map(convert).collect(),
            validation,
            cache: RwLock::default(),
        }
    }

    fn verify_token(
        &self,
        token: Option<&str>,
        unix_seconds: u64,
    ) -> Result<VerifiedToken, ApiError> {
        let create_error = |code, message| ApiError::new(StatusCode::UNAUTHORIZED, code, message);
        let token = token.ok_or_else(|| {
            create_error(
                "AUTH_JWT_REQUIRED",
                "a bearer token is required; see `pagefill token`",
            )
        })?;
        let (key_id, claims) = self.decode_claims(token.trim()).ok_or_else(|| {
            let message = "the token is malformed or was not signed with this cluster's key";
            create_error("AUTH_JWT_INVALID", message)
        })?;
        match claims.expiry_unix_seconds {
            Some(expiry) if expiry <= unix_seconds => {
                Err(create_error("AUTH_JWT_EXPIRED", "the token has expired"))
            }
            _ => Ok((key_id, claims)),
        }
    }

    fn decode_claims(&self, token: &str) -> Option<VerifiedToken> {
        if let Some(verified) = self.cache.read().get(token) {
            return Some(verified.clone());
        }
        let decode = |key| jsonwebtoken::decode::<Claims>(token, key, &self.validation).ok();
        let verified = (self.keys.iter())
            .find_map(|(key_id, key)| Some((*key_id, Arc::new(decode(key)?.claims))))?;
        let mut cache = self.cache.write();
        if cache.len() >= MAX_CACHED_TOKEN_COUNT {
            cache.clear();
        }
        cache.insert(token.to_owned(), verified.clone());
        Some(verified)
    }
}

fn create_forbidden_error(message: impl ToString) -> ApiError {
    ApiError::new(StatusCode::FORBIDDEN, "FORBIDDEN", message)
}
