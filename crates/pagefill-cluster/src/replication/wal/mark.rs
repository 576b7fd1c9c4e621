//! The object in the bucket that shows how far a server's write-ahead log has come.

use pagefill_format::envelope::Envelope;
use pagefill_storage::{StorageError, read_object};
use pagefill_store::{Priority, Store, StoreError, Version};
use serde::{Deserialize, Serialize};

/// A batch that the process `incarnation` has synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LogPosition {
    pub incarnation: u64,
    pub sequence: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Mark {
    pub log_id: u64,
    pub position: LogPosition,
    /// The last positions of the logs that a later process did not find, oldest first. Such a log
    /// may be on a disk that was not mounted then. None is dropped, since any may hold the only copy
    /// of a commit.
    pub missing_logs: Vec<LogPosition>,
}

impl Envelope for Mark {
    const NAME: &'static str = "write-ahead log mark";
    const MAGIC: [u8; 4] = *b"PFWM";
    const VERSION: u8 = 1;
}

impl Mark {
    /// Keeps those `incarnations` of a log that ends at `sequence` for which it is complete.
    /// Returns the `missing_logs` of the next mark.
    pub fn check_log(&self, incarnations: &mut Vec<u64>, sequence: u64) -> Vec<LogPosition> {
        let is_reached = |position: &LogPosition, incarnation: &u64| {
            position.incarnation == *incarnation && position.sequence <= sequence
        };
        let mut missing_logs = self.missing_logs.clone();
        if !(incarnations.iter()).any(|incarnation| is_reached(&self.position, incarnation)) {
            // No position shows how far a later process of a returned log had come.
            let last_index = incarnations.iter().rposition(|incarnation| {
                (missing_logs.iter()).any(|position| is_reached(position, incarnation))
            });
            incarnations.truncate(last_index.map_or(0, |index| index + 1));
            missing_logs.push(self.position);
        }
        missing_logs.retain(|position| !incarnations.contains(&position.incarnation));
        missing_logs
    }
}

/// Replaces a server's mark by compare-and-swap, so that no delayed write moves it backwards.
pub(crate) struct MarkWriter {
    store: Store,
    key: String,
    /// The mark that this process read at its start.
    pub(super) old_mark: Option<Mark>,
    version: Option<Version>,
    has_written: bool,
}

impl MarkWriter {
    /// Reads the mark of `node_id`. The caller has not registered yet, so the mark is not that of a
    /// process which has taken this one for dead.
    pub async fn open(store: &Store, node_id: &str) -> Result<Self, StorageError> {
        let key = format!("wal/{node_id}");
        let (old_mark, version) = read_object(store, &key, Priority::Commit).await?.unzip();
        Ok(Self {
            store: store.clone(),
            key,
            old_mark,
            version,
            has_written: false,
        })
    }

    /// Does nothing if a later process of this server has replaced this one's mark. The first write
    /// fails if the mark is of neither this process nor that of `old_mark`.
    pub(super) async fn write_mark(&mut self, mark: &Mark) -> Result<(), StorageError> {
        let (store, key) = (&self.store, &self.key);
        loop {
            let replace =
                store.replace(key, mark.encode(), self.version.as_ref(), Priority::Commit);
            if let Some(version) = replace.await? {
                (self.version, self.has_written) = (Some(version), true);
                return Ok(());
            }
            let current = read_object::<Mark>(store, key, Priority::Commit).await?;
            let foreign_incarnation = (current.as_ref())
                .map(|(other, _)| other.position.incarnation)
                .filter(|incarnation| *incarnation != mark.position.incarnation);
            // An earlier process's delayed write can win only against this one's first.
            if self.has_written && foreign_incarnation.is_some() {
                return Ok(());
            }
            let old_incarnation = (self.old_mark.as_ref()).map(|old| old.position.incarnation);
            if foreign_incarnation.is_some() && foreign_incarnation != old_incarnation {
                let cause =
                    "another process with this --node-id has written it, and this one did not \
                             find that mark at its start; start the server again"
                        .to_owned();
                return Err(StoreError::Rejected {
                    key: key.clone(),
                    cause,
                }
                .into());
            }
            self.version = current.map(|(_, version)| version);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_counts_up_to_the_last_process_whose_position_it_has_reached() {
        let [missing, current] = [(2, 50), (4, 90)].map(|(incarnation, sequence)| LogPosition {
            incarnation,
            sequence,
        });
        let mark = Mark {
            log_id: 7,
            position: current,
            missing_logs: vec![missing],
        };
        let check_log = |incarnations: &[u64], sequence| {
            let mut incarnations = incarnations.to_vec();
            let missing_logs = mark.check_log(&mut incarnations, sequence);
            (incarnations, missing_logs)
        };
        assert_eq!(check_log(&[3, 4, 5], 90), (vec![3, 4, 5], vec![missing]));
        assert_eq!(check_log(&[1, 2], 50), (vec![1, 2], vec![current]));
        assert_eq!(check_log(&[1, 2, 4], 89), (vec![1, 2], vec![current]));
        for (incarnations, sequence) in [(&[][..], 0), (&[3, 4], 89), (&[1, 2], 49), (&[1], 99)] {
            let expected = (Vec::new(), vec![missing, current]);
            assert_eq!(check_log(incarnations, sequence), expected);
        }
    }

    fn create_mark(incarnation: u64, sequence: u64) -> Mark {
        Mark {
            log_id: 7,
            position: LogPosition {
                incarnation,
                sequence,
            },
            missing_logs: Vec::new(),
        }
    }

    #[test]
    fn log_counts_after_many_starts_without_it() {
        let mut mark = create_mark(1, 50);
        for incarnation in 2..300 {
            mark = Mark {
                missing_logs: mark.check_log(&mut Vec::new(), 0),
                ..create_mark(incarnation, 50 + incarnation)
            };
        }
        let mut incarnations = vec![1];
        mark.check_log(&mut incarnations, 50);
        assert_eq!(incarnations, [1]);
    }

    #[tokio::test]
    async fn mark_that_was_absent_at_the_start_is_not_replaced_by_that_of_a_new_log() {
        let store = Store::new_in_memory();
        let mut writer = MarkWriter::open(&store, "a").await.unwrap();
        (store
            .put("wal/a", create_mark(1, 50).encode(), Priority::Commit)
            .await)
            .unwrap();
        let new_mark = Mark {
            log_id: 8,
            ..create_mark(2, 1)
        };
        writer.write_mark(&new_mark).await.unwrap_err();
        let mark = MarkWriter::open(&store, "a").await.unwrap().old_mark;
        assert_eq!(mark.unwrap().log_id, 7);
    }

    #[tokio::test]
    async fn earlier_process_does_not_replace_the_mark_of_a_later_one() {
        let store = Store::new_in_memory();
        let open_mark = async || MarkWriter::open(&store, "a").await.unwrap();
        let mut earlier = open_mark().await;
        earlier.write_mark(&create_mark(1, 1)).await.unwrap();
        let mut later = open_mark().await;
        earlier.write_mark(&create_mark(1, 2)).await.unwrap();
        later.write_mark(&create_mark(2, 3)).await.unwrap();
        earlier.write_mark(&create_mark(1, 4)).await.unwrap();
        assert_eq!(
            open_mark().await.old_mark.unwrap().position,
            create_mark(2, 3).position
        );
    }
}
