//! Lets an open transaction's response leave before the commits whose pages it has read are durable.
//!
//! A verifier repeats the transaction on a durable state, and on each later one before its own, since
//! another server may already have read that from the bucket and revealed it. If every result is the
//! same, the response is neither stale nor reveals a later commit. The request that ends the
//! transaction still depends on all of its pages.

use pagefill_format::Txid;
use pagefill_hrana::StreamRequest;
use pagefill_runtime::inline;
use pagefill_sql::Verifier;

use crate::{Connection, Database, WriteAdmission, live_file::LockState};

const MAX_IDLE_VERIFIER_COUNT: usize = 4;

pub(crate) struct VerifierConnection {
    connection: Connection,
    verifier: Verifier,
}

impl Database {
    fn acquire_verifier(&self, txid: Txid) -> Option<VerifierConnection> {
        let generation = self.volume.get_generation();
        let idle_verifier = std::iter::from_fn(|| self.idle_verifiers.lock().pop())
            .find(|verifier| verifier.connection.file.lock().generation == generation);
        let verifier = idle_verifier.or_else(|| {
            // Opening it reads the schema. Its changes must fit in SQLite's cache.
            let mut connection = (!inline::deny_blocking())
                .then(|| self.create_connection(0, None))?
                .ok()?;
            Some(VerifierConnection {
                verifier: Verifier::install(&mut connection.session).ok()?,
                connection,
            })
        })?;
        let snapshot = self.volume.begin_earlier_snapshot(txid);
        verifier.connection.file.lock().fixed_snapshot = Some(snapshot.into());
        Some(verifier)
    }

    fn release_verifier(&self, mut verifier: VerifierConnection) {
        let is_reusable = verifier.connection.reset();
        let mut idle_verifiers = self.idle_verifiers.lock();
        if is_reusable && idle_verifiers.len() < MAX_IDLE_VERIFIER_COUNT {
            idle_verifiers.push(verifier);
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
        // A verifier must not read a commit that may be withdrawn.
        let is_valid =
            !file.is_expired && file.lock_state != LockState::Aborted && !file.needs_upload();
        drop(file);
        let get_durable_txid = || admission.and_then(WriteAdmission::get_durable_txid);
        let is_verified = is_valid
            && connection.session.is_verifiable(requests)
            && get_durable_txid().is_some_and(|durable_txid| txid > durable_txid)
            && self.verify_transaction(connection, txid, get_durable_txid);
        if is_verified { Txid::ZERO } else { txid }
    }

    /// Returns whether the open transaction of `connection`, whose pages are unchanged since
    /// `same_since_txid`, has the same results on every earlier state back to a durable one.
    fn verify_transaction(
        &self,
        connection: &mut Connection,
        mut same_since_txid: Txid,
        get_durable_txid: impl Fn() -> Option<Txid>,
    ) -> bool {
        // The durable txid advances meanwhile, so this ends no later than a wait would.
        while Some(same_since_txid) > get_durable_txid() {
            let txid = same_since_txid.checked_sub(1);
            match txid.and_then(|txid| self.repeat_transaction(connection, txid)) {
                Some(txid) => same_since_txid = txid,
                None => return false,
            }
        }
        true
    }

    /// Repeats the open transaction of `connection` on the state at `txid`. If the results are the same,
    /// returns the txid since which the pages that it used are unchanged. A missing page is a difference.
    fn repeat_transaction(&self, connection: &mut Connection, txid: Txid) -> Option<Txid> {
        let mut verifier = self.acquire_verifier(txid)?;
        verifier.connection.allow_abort();
        verifier.connection.file.lock().start_request();
        let Connection { session, file, .. } = &mut verifier.connection;
        let is_same = (verifier.verifier).repeat_transaction(session, &mut connection.session);
        let depends_on_allocation = session.depends_on_allocation();
        let dependency_txid = file.lock().dependency.finish_request(depends_on_allocation);
        let result = if is_same { "same" } else { "different" };
        metrics::counter!("pagefill_transaction_verifications_total", "result" => result)
            .increment(1);
        self.release_verifier(verifier);
        is_same.then_some(dependency_txid.min(txid))
    }
}
