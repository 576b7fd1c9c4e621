//! The object in the bucket that shows how far a server's write-ahead log has come.

use pagefill_format::envelope::Envelope;
use serde::{Deserialize, Serialize};

/// Each start on an empty disk adds one, and the oldest is dropped.
const MAX_MISSING_LOG_COUNT: usize = 64;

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
    /// may be on a disk that was not mounted then.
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
        missing_logs.split_off(missing_logs.len().saturating_sub(MAX_MISSING_LOG_COUNT))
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
}
