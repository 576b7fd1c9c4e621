//! Settles the activations that an import has sent without learning their outcome.
//!
//! A store can apply a request after its sender has ended. If the cutover has been undone by then,
//! source and tenant both accept writes.

use std::collections::HashSet;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use pagefill_format::{Epoch, TenantName};
use pagefill_storage::{
    BackupReport, IncrementalImport, LayerStack, StorageError, TenantBucket, check_not_copy,
    finish_deletion, undo_activation,
};
use pagefill_store::{Store, StoreOptions, Tuning, remove_userinfo};
use serde::{Deserialize, Serialize};

pub const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(10);

/// What another process needs to cancel an activation. It has no credentials.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Activation {
    store: String,
    store_endpoint: Option<String>,
    store_instance_credentials: bool,
    pub tenant: TenantName,
    reservation: (Epoch, u64),
}

impl Activation {
    async fn use_bucket(
        &self,
        operation: impl AsyncFnOnce(&TenantBucket) -> Result<bool, StorageError>,
    ) -> Result<bool> {
        let options = StoreOptions {
            store: self.store.clone(),
            store_endpoint: self.store_endpoint.clone(),
            store_instance_credentials: self.store_instance_credentials,
            ..StoreOptions::default()
        };
        let bucket = TenantBucket::new(&Store::connect(&options, Tuning::default())?, &self.tenant);
        let result = tokio::time::timeout(CANCELLATION_TIMEOUT, operation(&bucket)).await;
        Ok(result.with_context(|| format!("{} has not answered", self.store))??)
    }

    /// Ensures that the store never applies the activation from now on. Returns whether it has
    /// created the present tenant.
    async fn cancel(&self) -> Result<bool> {
        self.use_bucket(async |bucket| {
            IncrementalImport::cancel_activation(bucket, self.reservation).await
        })
        .await
    }

    /// Returns whether it has created the present tenant of `bucket`.
    pub async fn has_created(&self, bucket: &TenantBucket) -> Result<bool> {
        Ok(self.tenant == bucket.tenant
            && IncrementalImport::is_creator(bucket, self.reservation).await?)
    }

    /// Like `cancel`, but returns whether any tenant has the name, in the import's store or in that
    /// of `options`, which differs after a recovery from a copy.
    pub async fn cancel_for_undo(&self, options: &StoreOptions) -> Result<bool> {
        let has_tenant = (self
            .use_bucket(async |bucket| undo_activation(bucket, self.reservation).await))
        .await?;
        let recovered = Self {
            store: options.store.clone(),
            store_endpoint: options.store_endpoint.as_deref().map(remove_userinfo),
            store_instance_credentials: options.store_instance_credentials,
            ..self.clone()
        };
        let is_same_store =
            recovered.store == self.store && recovered.store_endpoint == self.store_endpoint;
        if has_tenant || options.store.is_empty() || is_same_store {
            return Ok(has_tenant);
        }
        let find_tenant = async |bucket: &TenantBucket| {
            check_not_copy(&bucket.store).await?;
            Ok(!finish_deletion(bucket).await?)
        };
        recovered.use_bucket(find_tenant).await
    }
}

pub enum ActivationOutcome {
    Created,
    Cancelled,
    /// The tenant exists, but another import or an undeletion may have created it.
    CreatorUnknown,
    /// The cancellation has failed, so the store may yet apply the activation.
    Unknown(anyhow::Error),
}

/// Sends the activations of one command, and keeps those whose outcome is unknown.
pub struct Activator<'a> {
    options: &'a StoreOptions,
    unsettled: Mutex<HashSet<Activation>>,
}

impl<'a> Activator<'a> {
    pub fn new(options: &'a StoreOptions) -> Self {
        let unsettled = Mutex::default();
        Self { options, unsettled }
    }

    pub(crate) fn describe_activation(&self, import: &IncrementalImport) -> Activation {
        Activation {
            store: self.options.store.clone(),
            store_endpoint: self.options.store_endpoint.as_deref().map(remove_userinfo),
            store_instance_credentials: self.options.store_instance_credentials,
            tenant: import.get_tenant().clone(),
            reservation: import.get_reservation(),
        }
    }

    pub(crate) async fn activate_tenant(
        &self,
        import: &IncrementalImport,
        stack: &LayerStack,
    ) -> Result<BackupReport, StorageError> {
        let activation = self.describe_activation(import);
        self.unsettled.lock().unwrap().insert(activation.clone());
        let result = import.activate(stack).await;
        if !matches!(result, Err(StorageError::CreationUnknown { .. })) {
            self.unsettled.lock().unwrap().remove(&activation);
        }
        result
    }

    /// Cancels the activations whose outcome is unknown, and returns each outcome.
    pub async fn settle_activations(self) -> Vec<(TenantName, ActivationOutcome)> {
        let settle = async |activation: Activation| {
            let outcome = match activation.cancel().await {
                Ok(true) => ActivationOutcome::Created,
                Ok(false) => ActivationOutcome::Cancelled,
                Err(error)
                    if matches!(error.downcast_ref(), Some(StorageError::TenantExists(_))) =>
                {
                    ActivationOutcome::CreatorUnknown
                }
                Err(error) => ActivationOutcome::Unknown(error),
            };
            (activation.tenant, outcome)
        };
        join_all(self.unsettled.into_inner().unwrap().into_iter().map(settle)).await
    }
}
