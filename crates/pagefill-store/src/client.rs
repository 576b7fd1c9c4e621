//! The state that all clones of a `Store` share.

use std::{
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use object_store::path::Path;
use pagefill_runtime::CpuPressure;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    StoreError, Tuning, backend::Backends, hedging::HedgePolicy, reachability::Reachability,
    scheduler::Scheduler, token_bucket::TokenBucket,
};

/// During an outage, retries are limited to this burst and this rate a second.
const OUTAGE_RETRY_BUDGET: (f64, f64) = (64.0, 50.0);

/// A period in which requests have failed and none has succeeded.
pub(crate) struct Outage {
    pub started_at: Instant,
    /// `None` while requests have only been late.
    pub latest_cause: Option<String>,
}

/// A large upload that has succeeded.
#[derive(Clone, Copy)]
pub(crate) struct UploadSample {
    /// How much longer it took than a small write may.
    pub transfer_time: Duration,
    pub size: u64,
    /// The most bytes that were in flight on its link, its own included.
    pub uplink_bytes: u64,
}

pub(crate) struct Client {
    pub backends: Backends,
    /// Empty, or ends with a slash.
    pub key_prefix: String,
    pub scheduler: Scheduler,
    pub hedging: Mutex<HedgePolicy>,
    pub outage: Mutex<Option<Outage>>,
    outage_retries: Mutex<TokenBucket>,
    pub last_upload: Mutex<Option<UploadSample>>,
    /// Shared with isolated clients.
    pub reachability: Arc<Mutex<Reachability>>,
    /// Shared with isolated clients.
    pub cpu_pressure: Arc<CpuPressure>,
    /// Whether a call outlasts its timeout while the store is slow.
    pub waits_for_slow_store: AtomicBool,
    pub is_isolated: bool,
    pub tuning: Tuning,
    pub is_warm: AtomicBool,
    pub has_bulk_delete: AtomicBool,
}

impl Client {
    pub fn new(
        backends: Backends,
        key_prefix: String,
        tuning: Tuning,
        cpu_pressure: Arc<CpuPressure>,
    ) -> Self {
        Self {
            scheduler: Scheduler::new(tuning.clone(), backends.clock.clone(), cpu_pressure.clone()),
            backends,
            key_prefix,
            hedging: Mutex::new(HedgePolicy::new()),
            outage: Mutex::new(None),
            outage_retries: Mutex::new(TokenBucket::new(
                OUTAGE_RETRY_BUDGET.0,
                OUTAGE_RETRY_BUDGET.1,
            )),
            last_upload: Mutex::new(None),
            reachability: Arc::new(Mutex::new(Reachability::new())),
            cpu_pressure,
            waits_for_slow_store: false.into(),
            is_isolated: false,
            tuning,
            is_warm: false.into(),
            has_bulk_delete: true.into(),
        }
    }

    /// Returns a client of the same bucket with its own connections, queues and budgets.
    pub fn create_isolated_client(&self) -> Result<Self, StoreError> {
        let mut client = Self::new(
            self.backends.create_isolated_backends()?,
            self.key_prefix.clone(),
            self.tuning.clone(),
            self.cpu_pressure.clone(),
        );
        (client.reachability, client.is_isolated) = (self.reachability.clone(), true);
        Ok(client)
    }

    pub fn parse_path(&self, key: &str) -> Result<Path, StoreError> {
        Path::parse(format!("{}{key}", self.key_prefix)).map_err(|error| StoreError::Rejected {
            key: key.to_owned(),
            cause: error.to_string(),
        })
    }

    /// Returns whether a retry may be sent. The first success after an outage releases all of them.
    pub fn admit_retry(&self) -> bool {
        self.outage.lock().is_none() || self.outage_retries.lock().take_tokens(1.0)
    }

    /// Reports a request that has failed, or without a `cause` one that is late.
    pub fn record_failure(&self, cause: Option<String>) {
        let mut outage = self.outage.lock();
        let outage = outage.get_or_insert_with(|| Outage {
            started_at: Instant::now(),
            latest_cause: None,
        });
        outage.latest_cause = cause.or(outage.latest_cause.take());
    }
}
