//! Lets an open transaction's response leave before the commits whose pages it has read are durable.
//!
//! A verifier repeats the transaction on a durable state. If every result is the same, the response
//! reveals no later commit. The request that ends the transaction still depends on all of its pages.

use pagefill_format::Txid;
use pagefill_hrana::StreamRequest;
use pagefill_runtime::inline;
use pagefill_sql::Verifier;

use crate::{
    Connection, Database, WriteAdmission, heap::has_room_for_caches, live_file::LockState,
};

const MAX_IDLE_VERIFIER_COUNT: usize = 4;

pub(crate) struct VerifierConnection {
    connection: Connection,
    verifier: Verifier,
}

impl Database {
    fn acquire_verifier(&self, durable_txid: Txid) -> Option<Box<VerifierConnection>> {
        let generation = self.volume.get_generation();
        let idle_verifier = std::iter::from_fn(|| self.idle_verifiers.lock().pop())
            .find(|verifier| verifier.connection.file.lock().generation == generation);
        let verifier = idle_verifier.or_else(|| {
            // Opening it reads the schema. Its changes must fit in SQLite's cache.
            let mut connection = (!inline::deny_blocking())
                .then(|| self.create_connection(0))?
                .ok()?;
            Some(VerifierConnection {
                verifier: Verifier::install(&mut connection.session).ok()?,
                connection,
            })
        })?;
        let snapshot = self.volume.begin_durable_snapshot(durable_txid);
        verifier.connection.file.lock().fixed_snapshot = Some(snapshot.into());
        Some(verifier.into())
    }

    pub(crate) fn release_verifier(&self, verifier: Option<Box<VerifierConnection>>) {
        let Some(mut verifier) = verifier else {
            return;
        };
        let connection = &mut verifier.connection;
        let mut is_reusable = connection.session.reset() && has_room_for_caches();
        {
            let mut file = connection.file.lock();
            (file.fixed_snapshot, file.lock_state) = (None, LockState::Kept);
            is_reusable &= !file.is_expired;
        }
        let mut idle_verifiers = self.idle_verifiers.lock();
        if is_reusable && idle_verifiers.len() < MAX_IDLE_VERIFIER_COUNT {
            idle_verifiers.push(*verifier);
        }
    }

    /// Returns the `Execution::dependency_txid` of `requests`, which `connection` has just executed.
    pub(crate) fn find_dependency(
        &self,
        connection: &mut Connection,
        requests: &[StreamRequest],
        admission: Option<&dyn WriteAdmission>,
    ) -> Txid {
        let depends_on_allocation = connection.session.depends_on_allocation();
        let mut file = connection.file.lock();
        let txid = file.dependency.finish_request(depends_on_allocation);
        let is_valid = !file.is_expired && file.lock_state != LockState::Aborted;
        drop(file);
        let is_verified = is_valid
            && connection.session.is_verifiable(requests)
            && (admission.and_then(WriteAdmission::get_durable_txid)).is_some_and(|durable_txid| {
                txid > durable_txid && self.verify_transaction(connection, durable_txid)
            });
        if !connection.session.has_verified_statements() {
            self.release_verifier(connection.verifier.take());
        }
        if is_verified { Txid::ZERO } else { txid }
    }

    /// Returns whether the open transaction of `connection` has the same results on a durable state.
    /// `durable_txid` was read after that transaction began. A missing page counts as a difference.
    fn verify_transaction(&self, connection: &mut Connection, durable_txid: Txid) -> bool {
        let verifier = connection.verifier.take();
        let Some(mut verifier) = verifier.or_else(|| self.acquire_verifier(durable_txid)) else {
            return false;
        };
        verifier.connection.allow_abort();
        verifier.connection.file.lock().start_request();
        let is_same = (verifier.verifier)
            .repeat_transaction(&mut verifier.connection.session, &mut connection.session);
        let result = if is_same { "same" } else { "different" };
        metrics::counter!("pagefill_transaction_verifications_total", "result" => result)
            .increment(1);
        match is_same && connection.holds_write_lock() {
            true => connection.verifier = Some(verifier),
            false => self.release_verifier(Some(verifier)),
        }
        is_same
    }
}
