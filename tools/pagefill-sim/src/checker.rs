//! Checks one tenant's history for linearizability and exactly-once writes.
//!
//! Every write appends its id to a table, so the final database gives the order of the writes and
//! with it every state that the tenant has had. The history is linearizable if each operation can
//! be given a state that explains its result and is no earlier than that of any operation that
//! returned before it began. Taking the earliest such state for each is optimal, so no search is needed.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use anyhow::{Context, Result, bail, ensure};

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
    /// The service said that nothing was applied.
    Failed,
    Unknown,
}

#[derive(Clone, Debug)]
pub struct Operation {
    /// `start` and `end` are values of one counter.
    pub start: u64,
    pub end: u64,
    pub write: Option<Write>,
    pub outcome: Outcome,
}

/// Every state of a tenant. State `index` is the one after that many writes.
struct States<'a> {
    initial: &'a Contents,
    writes: Vec<&'a Write>,
}

impl States<'_> {
    fn read_rows(&self, index: usize, keys: RangeInclusive<i64>) -> Rows {
        let select_rows = |contents: &Contents| -> Rows {
            (contents.rows.range(keys.clone()))
                .map(|(key, id)| (*key, *id))
                .collect()
        };
        let mut rows = select_rows(self.initial);
        for write in &self.writes[..index] {
            if let Some(contents) = &write.restored {
                rows = select_rows(contents);
            }
            for key in *write.keys.start().max(keys.start())..=*write.keys.end().min(keys.end()) {
                match write.is_deletion {
                    true => rows.remove(&key),
                    false => rows.insert(key, write.id),
                };
            }
        }
        rows
    }

    fn explains(&self, index: usize, observation: &Observation) -> bool {
        let get_last_id = |contents: &Contents| contents.write_ids.last().copied().unwrap_or(0);
        let latest_write_id = match self.writes[..index].last() {
            Some(write) => write.restored.as_deref().map_or(write.id, get_last_id),
            None => get_last_id(self.initial),
        };
        observation
            .latest_write_id
            .is_none_or(|id| id == latest_write_id)
            && self.read_rows(index, observation.keys.clone()) == observation.rows
    }

    /// Returns the earliest state, from `min_index` on, in which `operation` can have ended.
    fn linearize(&self, operation: &Operation, min_index: usize) -> Result<usize> {
        let write_index = (operation.write.as_ref()).map(|write| {
            self.writes
                .iter()
                .position(|applied| applied.id == write.id)
        });
        match (write_index, &operation.outcome) {
            (None, Outcome::Succeeded(observation)) => {
                let is_explained = |index: &usize| self.explains(*index, observation);
                match (
                    (min_index..=self.writes.len()).find(is_explained),
                    (0..min_index).rfind(is_explained),
                ) {
                    (Some(index), _) => Ok(index),
                    (None, Some(index)) => bail!(
                        "stale read: it saw state {index} after state {min_index} was reported"
                    ),
                    (None, None) => bail!("wrong read: the tenant never had that state"),
                }
            }
            (Some(None), Outcome::Succeeded(_)) => bail!("lost write: it was acknowledged"),
            (Some(Some(_)), Outcome::Failed) => bail!("failed write was applied"),
            (Some(Some(index)), outcome) => {
                ensure!(
                    index >= min_index,
                    "reordered write: it follows state {index}, and began after state {min_index} was reported"
                );
                if let Outcome::Succeeded(observation) = outcome {
                    ensure!(
                        self.explains(index, observation),
                        "wrong read in a write: it did not see state {index}"
                    );
                }
                Ok(index + 1)
            }
            (None | Some(None), _) => Ok(min_index),
        }
    }
}

pub fn check_history(history: &[Operation], initial: &Contents, last: &Contents) -> Result<()> {
    let applied_ids = last
        .write_ids
        .strip_prefix(&initial.write_ids[..])
        .context("lost write: it preceded the fork")?;
    let mut unapplied: BTreeMap<_, _> = history
        .iter()
        .flat_map(|operation| &operation.write)
        .map(|write| (write.id, write))
        .collect();
    let take_write = |id| {
        unapplied
            .remove(id)
            .with_context(|| format!("duplicate write: id {id} was applied more often than sent"))
    };
    let writes = applied_ids.iter().map(take_write).collect::<Result<_>>()?;
    let states = States { initial, writes };

    let mut history: Vec<_> = history.iter().collect();
    history.sort_by_key(|operation| operation.start);
    let mut reported: Vec<(u64, usize)> = Vec::new();
    for operation in history {
        let earlier = reported.iter().filter(|(end, _)| *end < operation.start);
        let min_index = earlier.map(|(_, index)| *index).max().unwrap_or(0);
        match states.linearize(operation, min_index) {
            Ok(index) if matches!(operation.outcome, Outcome::Succeeded(_)) => {
                reported.push((operation.end, index))
            }
            Ok(_) => {}
            Err(error) => bail!("{error}: {operation:?}"),
        }
    }
    let expected_rows = states.read_rows(applied_ids.len(), i64::MIN..=i64::MAX);
    ensure!(
        expected_rows == last.rows,
        "wrong final rows: they are not the result of the applied writes"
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
        let cases: [(&[Operation], &[WriteId], &str); 12] = [
            (&[write(), read([2, 5], 7), read([3, 6], 0)], &[7], "valid"),
            (
                &[with_outcome(Outcome::Unknown), read([11, 12], 0)],
                &[7],
                "valid",
            ),
            (&[with_outcome(Outcome::Unknown)], &[], "valid"),
            (&[write(), read([11, 12], 0)], &[7], "stale read"),
            (
                &[write(), read([2, 3], 7), read([4, 5], 0)],
                &[7],
                "stale read",
            ),
            (
                &[with_outcome(Outcome::Unknown), read([2, 3], 7)],
                &[],
                "wrong read",
            ),
            (&[write()], &[], "lost write"),
            (&[write()], &[7, 7], "duplicate write"),
            (
                &[with_outcome(Outcome::Failed)],
                &[7],
                "failed write was applied",
            ),
            (
                &[read([1, 2], 8), create_operation([3, 4], Some(8), 0)],
                &[8],
                "reordered write",
            ),
            (
                &[write(), create_operation([2, 9], Some(8), 0)],
                &[7, 8],
                "wrong read in a write",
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
