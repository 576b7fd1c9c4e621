//! Decides whether a server is so much slower than the others that it must hand its tenants over.
//! It performs no I/O and reads no clock.

use std::{collections::VecDeque, time::Duration};

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A server is slow once this many samples in a row are.
const SLOW_SAMPLE_COUNT: usize = 6;
/// It has recovered once this many have followed the last such run.
const RECOVERY_SAMPLE_COUNT: usize = 120;
const MAX_WAKEUP_DELAY: Duration = Duration::from_millis(25);
const MAX_READ_DURATION: Duration = Duration::from_millis(100);
const MAX_WRITE_DURATION: Duration = Duration::from_millis(200);
/// A process that has written more during the retained samples, as for a fill, delays its own syncs.
const MAX_STARVED_WRITTEN_BYTES: u64 = 600 << 20;
/// A process that uses more of its cores than this causes its own delays, and its tenants would
/// cause them elsewhere too.
const MAX_STARVED_CPU_SHARE: f32 = 0.25;
/// A server that uses more of its cores than this has no room for a slow server's tenants.
const MAX_HEALTHY_CPU_SHARE: f32 = 0.8;
/// The delays of a healthy server are at least this many times below the limits.
const HEALTHY_MARGIN: u32 = 5;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SpeedSample {
    /// How late a sleeping thread woke up.
    pub wakeup_delay: Duration,
    /// Of one block of the data directory's disk.
    pub read_duration: Duration,
    /// Of the last write and sync of one block there.
    pub write_duration: Duration,
    /// What the process has written to disks since the previous sample.
    pub written_bytes: u64,
    /// The fraction of its cores that the process used.
    pub cpu_share: f32,
}

/// What a slow server needs of the servers that take its tenants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Slowness {
    CpuOrReads,
    /// Syncs vary far more than reads, so other servers' count only for this.
    Writes,
    /// Its write-ahead log fails or stalls, so any server with a working one is better.
    FailedLog,
}

impl SpeedSample {
    pub fn has_slow_write(&self) -> bool {
        self.write_duration > MAX_WRITE_DURATION
    }

    pub fn has_slow_read(&self) -> bool {
        self.read_duration > MAX_READ_DURATION
    }

    fn has_fast_write(&self) -> bool {
        self.write_duration * HEALTHY_MARGIN < MAX_WRITE_DURATION
    }

    fn lacks_cpu(&self) -> bool {
        self.wakeup_delay > MAX_WAKEUP_DELAY && self.cpu_share < MAX_STARVED_CPU_SHARE
    }

    fn is_slow(&self) -> bool {
        self.has_slow_read() || self.lacks_cpu()
    }

    fn is_healthy(&self) -> bool {
        self.read_duration * HEALTHY_MARGIN < MAX_READ_DURATION
            && self.wakeup_delay * HEALTHY_MARGIN < MAX_WAKEUP_DELAY
            && self.cpu_share < MAX_HEALTHY_CPU_SHARE
    }
}

/// A server's samples, and the state of its write-ahead log.
#[derive(Default)]
pub struct SpeedHistory {
    /// The newest first.
    samples: VecDeque<SpeedSample>,
    /// That of the log's oldest write since the last successful one.
    log_deadline: Option<Instant>,
    /// The log counts as failed for this many more calls of `check_log`.
    log_recovery_check_count: usize,
}

impl SpeedHistory {
    pub fn begin_log_write(&mut self, deadline: Instant) {
        self.log_deadline.get_or_insert(deadline);
    }

    /// Records that a write to the log has succeeded.
    pub fn end_log_write(&mut self) {
        self.log_deadline = None;
    }

    /// Call it as often as `record_sample`.
    pub fn check_log(&mut self, now: Instant) {
        self.log_recovery_check_count = match self.log_deadline {
            Some(deadline) if deadline < now => RECOVERY_SAMPLE_COUNT,
            _ => self.log_recovery_check_count.saturating_sub(1),
        };
    }

    fn has_failed_log(&self) -> bool {
        self.log_recovery_check_count > 0
    }

    pub fn record_sample(&mut self, sample: SpeedSample) {
        self.samples.push_front(sample);
        self.samples
            .truncate(RECOVERY_SAMPLE_COUNT + SLOW_SAMPLE_COUNT - 1);
    }

    pub fn get_last_sample(&self) -> Option<SpeedSample> {
        self.samples.front().copied()
    }

    fn count_recent_samples(&self, test: fn(&SpeedSample) -> bool) -> usize {
        let samples = self.samples.iter().take(SLOW_SAMPLE_COUNT);
        samples.filter(|sample| test(sample)).count()
    }

    /// Returns whether the server gets so little CPU that its handovers would take seconds.
    pub fn lacks_cpu(&self) -> bool {
        2 * self.count_recent_samples(SpeedSample::lacks_cpu) > SLOW_SAMPLE_COUNT
    }

    /// Returns whether the server could serve a slow server's tenants much better.
    pub fn is_healthy(&self, slowness: Slowness) -> bool {
        if slowness == Slowness::FailedLog {
            return !self.has_failed_log();
        }
        let is_usual = |test| 2 * self.count_recent_samples(test) > SLOW_SAMPLE_COUNT;
        is_usual(SpeedSample::is_healthy)
            && (slowness != Slowness::Writes || is_usual(SpeedSample::has_fast_write))
    }

    /// A server that `was_slow` stays so for long, so that its tenants do not move back and forth.
    pub fn find_slowness(&self, was_slow: bool) -> Option<Slowness> {
        // A healthy server has single slow samples too, so those do not delay a recovery.
        let is_lasting = |test: fn(&SpeedSample) -> bool| {
            let period = if was_slow {
                usize::MAX
            } else {
                SLOW_SAMPLE_COUNT
            };
            let mut run_length = 0;
            self.samples.iter().take(period).any(|sample| {
                run_length = if test(sample) { run_length + 1 } else { 0 };
                run_length == SLOW_SAMPLE_COUNT
            })
        };
        if is_lasting(SpeedSample::is_slow) {
            return Some(Slowness::CpuOrReads);
        }
        let written_bytes: u64 = self.samples.iter().map(|sample| sample.written_bytes).sum();
        (is_lasting(SpeedSample::has_slow_write) && written_bytes < MAX_STARVED_WRITTEN_BYTES)
            .then_some(Slowness::Writes)
            .or(self.has_failed_log().then_some(Slowness::FailedLog))
    }
}

/// Returns whether a slow server may hand its tenants over, given how many of `peer_count` sampled
/// servers are healthy and accept tenants. So no more than about a quarter of a cluster does that.
pub fn may_shed_tenants(healthy_count: usize, peer_count: usize, is_shedding: bool) -> bool {
    let min_quarter_count = if is_shedding { 2 } else { 3 };
    healthy_count > 0 && 4 * healthy_count >= min_quarter_count * peer_count
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_samples(
        history: &mut SpeedHistory,
        count: usize,
        delays_ms: [u64; 2],
        cpu_share: f32,
    ) {
        let [wakeup_delay, read_duration] = delays_ms.map(Duration::from_millis);
        let sample = SpeedSample {
            wakeup_delay,
            read_duration,
            cpu_share,
            ..SpeedSample::default()
        };
        (0..count).for_each(|_| history.record_sample(sample));
    }

    #[test]
    fn only_a_lasting_delay_from_outside_is_slow() {
        for (count, delays_ms, cpu_share, expected) in [
            (6, [0, 300], 0.9, true),
            (6, [60, 0], 0.05, true),
            (6, [60, 0], 0.9, false),
            (5, [5000, 5000], 0.0, false),
        ] {
            let mut history = SpeedHistory::default();
            record_samples(&mut history, 10, [0, 0], 0.1);
            record_samples(&mut history, count, delays_ms, cpu_share);
            assert_eq!(
                history.find_slowness(false).is_some(),
                expected,
                "{delays_ms:?}"
            );
            assert!(!history.is_healthy(Slowness::CpuOrReads));
        }
    }

    #[test]
    fn slow_writes_count_unless_the_process_has_written_much() {
        for (written_bytes, expected) in [(1 << 20, Some(Slowness::Writes)), (1 << 30, None)] {
            let mut history = SpeedHistory::default();
            history.record_sample(SpeedSample {
                written_bytes,
                ..SpeedSample::default()
            });
            let sample = SpeedSample {
                write_duration: Duration::from_millis(300),
                ..SpeedSample::default()
            };
            (0..SLOW_SAMPLE_COUNT).for_each(|_| history.record_sample(sample));
            assert_eq!(history.find_slowness(false), expected);
            assert!(history.is_healthy(Slowness::CpuOrReads));
            assert!(!history.is_healthy(Slowness::Writes));
        }
    }

    #[test]
    fn single_slow_samples_do_not_delay_a_recovery() {
        let mut history = SpeedHistory::default();
        for index in 0..SLOW_SAMPLE_COUNT + RECOVERY_SAMPLE_COUNT {
            let is_slow = index < SLOW_SAMPLE_COUNT || index % 20 == 0;
            history.record_sample(SpeedSample {
                write_duration: Duration::from_millis(if is_slow { 300 } else { 1 }),
                wakeup_delay: Duration::from_millis(if index % 20 == 10 { 60 } else { 0 }),
                ..SpeedSample::default()
            });
            if (SLOW_SAMPLE_COUNT..RECOVERY_SAMPLE_COUNT).contains(&index) {
                assert_eq!(history.find_slowness(true), Some(Slowness::Writes));
            }
        }
        assert_eq!(history.find_slowness(true), None);
    }

    #[test]
    fn recovery_takes_longer_than_detection() {
        let mut history = SpeedHistory::default();
        record_samples(&mut history, 6, [0, 300], 0.1);
        record_samples(&mut history, 119, [0, 0], 0.1);
        assert!(history.find_slowness(true).is_some());
        record_samples(&mut history, 1, [0, 0], 0.1);
        assert!(history.find_slowness(true).is_none() && history.is_healthy(Slowness::Writes));
    }

    #[test]
    fn busy_or_slow_cluster_moves_nothing() {
        let mut history = SpeedHistory::default();
        record_samples(&mut history, 6, [0, 0], 0.9);
        assert!(!history.is_healthy(Slowness::CpuOrReads));
        assert!(may_shed_tenants(2, 2, false) && may_shed_tenants(9, 12, false));
        assert!(!may_shed_tenants(1, 2, false) && !may_shed_tenants(8, 12, false));
        assert!(may_shed_tenants(1, 2, true) && !may_shed_tenants(0, 0, true));
    }
}
