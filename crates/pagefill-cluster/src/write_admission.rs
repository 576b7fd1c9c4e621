//! The checks that every write transaction passes, however its SQL reached the connection.

use std::sync::{Arc, OnceLock};

use pagefill_sqlite::{FileError, WriteAdmission, WriteStage};

use crate::{Grant, RequestError, owner::Owner, replica::Replica};

/// Admits the write transactions of one run of a pipeline. It is called with the write lock held,
/// and so never waits.
pub(crate) struct WriteChecks {
    replica: Arc<Replica>,
    owner: Arc<Owner>,
    grant: Grant,
    refusal: OnceLock<RequestError>,
}

impl WriteChecks {
    pub fn new(replica: Arc<Replica>, owner: Arc<Owner>, grant: Grant) -> Self {
        Self {
            replica,
            owner,
            grant,
            refusal: OnceLock::new(),
        }
    }

    /// Returns why a write was refused. Every later write of the request was refused too.
    pub fn get_refusal(&self) -> Option<RequestError> {
        self.refusal.get().cloned()
    }

    fn check_write(&self, stage: WriteStage) -> Result<(), RequestError> {
        self.grant.check_revocation(&self.replica)?;
        match stage {
            WriteStage::Begin => self.owner.check_write_backlog(&self.replica),
            WriteStage::Commit => Ok(()),
        }
    }
}

impl WriteAdmission for WriteChecks {
    fn admit_write(&self, stage: WriteStage) -> Result<(), FileError> {
        let result = (self.get_refusal()).map_or_else(|| self.check_write(stage), Err);
        result.map_err(|error| FileError::Refused(self.refusal.get_or_init(|| error).to_string()))
    }

    fn get_size_quota(&self) -> Option<u64> {
        self.replica.log.lock_head().manifest.size_quota_bytes
    }
}
