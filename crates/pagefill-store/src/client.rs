//! The state that all clones of a `Store` share.

use std::sync::atomic::AtomicBool;

use object_store::path::Path;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    StoreError, Tuning, backend::Backends, hedging::HedgePolicy, scheduler::Scheduler,
    token_bucket::TokenBucket,
};

/// During an outage, retries are limited to this burst and this rate a second.
const OUTAGE_RETRY_BUDGET: (f64, f64) = (64.0, 50.0);

/// A period in which requests have failed and none has succeeded.
#[derive(Clone)]
pub(crate) struct Outage {
    pub started_at: Instant,
    pub latest_cause: String,
}

pub(crate) struct Client {
    pub backends: Backends,
    /// Empty, or ends with a slash.
    pub key_prefix: String,
    pub scheduler: Scheduler,
    pub hedging: Mutex<HedgePolicy>,
    pub outage: Mutex<Option<Outage>>,
    outage_retries: Mutex<TokenBucket>,
    pub tuning: Tuning,
    pub is_warm: AtomicBool,
    pub has_bulk_delete: AtomicBool,
}

impl Client {
    pub fn new(backends: Backends, key_prefix: String, tuning: Tuning) -> Self {
        Self {
            scheduler: Scheduler::new(tuning.clone(), backends.clock.clone()),
            backends,
            key_prefix,
            hedging: Mutex::new(HedgePolicy::new()),
            outage: Mutex::new(None),
            outage_retries: Mutex::new(TokenBucket::new(
                OUTAGE_RETRY_BUDGET.0,
                OUTAGE_RETRY_BUDGET.1,
            )),
            tuning,
            is_warm: false.into(),
            has_bulk_delete: true.into(),
        }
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

    /// Reports a request that has failed or is late.
    pub fn record_failure(&self, cause: String) {
        let mut outage = self.outage.lock();
        *outage = Some(Outage {
            started_at: outage
                .take()
                .map_or_else(Instant::now, |outage| outage.started_at),
            latest_cause: cause,
        });
    }
}
