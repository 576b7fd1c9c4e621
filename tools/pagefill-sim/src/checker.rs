//! Finds the states of a tenant that explain each read. `pagefill_checker` judges the order of the
//! transactions.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use pagefill_checker::{Read, StateSet, Transaction};

/// Positive, and unique in a schedule.
pub type WriteId = i64;
/// The last writer of each row.
pub type Rows = BTreeMap<i64, WriteId>;

/// What a database holds.
#[derive(Clone, Debug, Default)]
pub struct Contents {
    /// The applied writes, oldest first.
    pub write_ids: Vec<WriteId>,
    pub rows: Rows,
}

#[derive(Clone, Debug)]
pub struct Write {
    pub id: WriteId,
    pub keys: RangeInclusive<i64>,
    pub is_deletion: bool,
    /// The state that a restore in place brings back.
    pub restored: Option<Arc<Contents>>,
}

/// What a transaction read. A write reads before it changes anything.
#[derive(Clone, Debug)]
pub struct Observation {
    pub keys: RangeInclusive<i64>,
    pub rows: Rows,
    /// The latest write or zero, if the transaction read the table of writes.
    pub latest_write_id: Option<WriteId>,
}

#[derive(Clone, Debug)]
pub enum Outcome {
    Succeeded(Observation),
    /// A restore or a fork has read this from the backup.
    Restored(Observation),
    /// The service said that nothing was applied.
    Failed,
    /// A read that begins after `settled_from` settles it.
    Unknown {
        settled_from: Option<u64>,
    },
}

#[derive(Clone, Debug)]
pub struct Operation {
    /// `start` and `end` are values of one counter.
    pub start: u64,
    pub end: u64,
    pub write: Option<Write>,
    pub outcome: Outcome,
}

impl Outcome {
    /// That of a request that may still take effect at any time.
    pub const PENDING: Self = Self::Unknown { settled_from: None };
}

impl Contents {
    fn observe(&self, keys: &RangeInclusive<i64>) -> Observation {
        Observation {
            keys: keys.clone(),
            rows: (self.rows.range(keys.clone()))
                .map(|(key, id)| (*key, *id))
                .collect(),
            latest_write_id: Some(self.write_ids.last().copied().unwrap_or(0)),
        }
    }
}

impl Observation {
    /// Changes this to what the same transaction would read after `write`.
    fn apply_write(&mut self, write: &Write) {
        if let Some(contents) = &write.restored {
            return *self = contents.observe(&self.keys);
        }
        self.latest_write_id = Some(write.id);
        for key in write.keys.clone().filter(|key| self.keys.contains(key)) {
            match write.is_deletion {
                true => self.rows.remove(&key),
                false => self.rows.insert(key, write.id),
            };
        }
    }

    /// Returns the numbers of `writes` after which a transaction reads this.
    fn find_states(&self, initial: &Contents, writes: &[&Write]) -> StateSet {
        let mut expected = initial.observe(&self.keys);
        let is_match = |&state: &usize| {
            if let Some(index) = state.checked_sub(1) {
                expected.apply_write(writes[index]);
            }
            (self.latest_write_id).is_none_or(|id| Some(id) == expected.latest_write_id)
                && self.rows == expected.rows
        };
        (0..=writes.len()).filter(is_match).collect()
    }
}

fn convert_operation<'a>(
    operation: &'a Operation,
    initial: &Contents,
    writes: &[&Write],
) -> Transaction<'a, WriteId> {
    let (completed_at, mut reads) = (operation.end, Vec::new());
    let outcome = match &operation.outcome {
        Outcome::Succeeded(observation) | Outcome::Restored(observation) => {
            // A restore in place reads nothing.
            if (operation.write.as_ref()).is_none_or(|write| write.restored.is_none()) {
                let states = observation.find_states(initial, writes);
                reads.push(Read {
                    completed_at,
                    states,
                });
            }
            pagefill_checker::Outcome::Acknowledged {
                completed_at,
                sequences: None,
            }
        }
        Outcome::Failed => pagefill_checker::Outcome::Refused,
        &Outcome::Unknown { settled_from } => pagefill_checker::Outcome::Unknown { settled_from },
    };
    Transaction {
        description: operation,
        invoked_at: operation.start,
        is_backup_read: matches!(operation.outcome, Outcome::Restored(_)),
        reads,
        writes: Vec::from_iter(operation.write.iter().map(|write| write.id)),
        outcome,
    }
}

pub fn check_history(history: &[Operation], initial: &Contents, last: &Contents) -> Result<()> {
    let applied_ids = (last.write_ids.strip_prefix(&initial.write_ids[..]))
        .context("LostWrite: it preceded the fork")?;
    let sent_writes = history.iter().flat_map(|operation| &operation.write);
    let sent_writes = BTreeMap::from_iter(sent_writes.map(|write| (write.id, write)));
    let find_write = |id| {
        let write = sent_writes.get(id).copied();
        write.with_context(|| format!("UnsentWriteApplied: id {id}"))
    };
    let writes: Vec<_> = applied_ids.iter().map(find_write).collect::<Result<_>>()?;
    let convert = |operation| convert_operation(operation, initial, &writes);
    let transactions = Vec::from_iter(history.iter().map(convert));
    for transaction in &transactions {
        let is_explained = transaction.reads.iter().all(|read| !read.states.is_empty());
        ensure!(
            is_explained,
            "WrongRows: the tenant never had that state: {:?}",
            transaction.description
        );
    }
    if let Some(violation) = pagefill_checker::check_history(&transactions, applied_ids).first() {
        bail!("{:?}: {}", violation.kind, violation.evidence);
    }
    let mut expected = initial.observe(&(i64::MIN..=i64::MAX));
    writes.iter().for_each(|write| expected.apply_write(write));
    ensure!(
        expected.rows == last.rows,
        "WrongRows: the final rows are not the result of the applied writes"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Creates an operation on row 1 that saw `seen_id` there.
    fn create_operation(span: [u64; 2], write_id: Option<WriteId>, seen_id: WriteId) -> Operation {
        let observation = Observation {
            keys: 1..=1,
            rows: [(1, seen_id)].into(),
            latest_write_id: None,
        };
        Operation {
            start: span[0],
            end: span[1],
            write: write_id.map(|id| Write {
                id,
                keys: 1..=1,
                is_deletion: false,
                restored: None,
            }),
            outcome: Outcome::Succeeded(observation),
        }
    }

    fn describe_result(history: &[Operation], applied_ids: &[WriteId]) -> String {
        let initial = Contents {
            write_ids: Vec::new(),
            rows: [(1, 0)].into(),
        };
        let last = Contents {
            write_ids: applied_ids.to_vec(),
            rows: [(1, applied_ids.last().copied().unwrap_or(0))].into(),
        };
        match check_history(history, &initial, &last) {
            Ok(()) => "valid".to_owned(),
            Err(error) => error.to_string().split(':').next().unwrap().to_owned(),
        }
    }

    #[test]
    fn each_anomaly_is_reported_and_concurrency_is_not() {
        let write = || create_operation([1, 10], Some(7), 0);
        let read = |span, seen_id| create_operation(span, None, seen_id);
        let with_outcome = |outcome| Operation { outcome, ..write() };
        let unknown = Outcome::Unknown {
            settled_from: Some(10),
        };
        let cases: [(&[Operation], &[WriteId], &str); 14] = [
            (&[write(), read([2, 5], 7), read([3, 6], 0)], &[7], "valid"),
            (
                &[with_outcome(Outcome::PENDING), read([11, 12], 0)],
                &[7],
                "valid",
            ),
            (
                &[with_outcome(unknown.clone()), read([11, 12], 0)],
                &[7],
                "UnsettledWrite",
            ),
            (&[with_outcome(unknown), read([11, 12], 0)], &[], "valid"),
            (&[with_outcome(Outcome::PENDING)], &[], "valid"),
            (&[write(), read([11, 12], 0)], &[7], "RealTimeOrder"),
            (
                &[write(), read([2, 3], 7), read([4, 5], 0)],
                &[7],
                "RealTimeOrder",
            ),
            (
                &[with_outcome(Outcome::PENDING), read([2, 3], 7)],
                &[],
                "WrongRows",
            ),
            (&[write()], &[], "LostWrite"),
            (&[write()], &[7, 7], "DuplicateWrite"),
            (
                &[with_outcome(Outcome::Failed)],
                &[7],
                "RefusedWriteApplied",
            ),
            (
                &[read([1, 2], 8), create_operation([3, 4], Some(8), 0)],
                &[8],
                "RealTimeOrder",
            ),
            (
                &[write(), create_operation([2, 9], Some(8), 0)],
                &[7, 8],
                "BrokenIsolation",
            ),
            (
                &[write(), create_operation([2, 9], Some(8), 7)],
                &[7, 8],
                "valid",
            ),
        ];
        for (history, applied_ids, expected) in cases {
            assert_eq!(
                describe_result(history, applied_ids),
                expected,
                "{history:?}"
            );
        }
    }
}
