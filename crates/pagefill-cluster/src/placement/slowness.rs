//! Decides whether a server is so much slower than the others that it must hand its tenants over.
//! It performs no I/O and reads no clock.

use std::{collections::VecDeque, time::Duration};

use serde::{Deserialize, Serialize};

/// A server is slow once this many samples in a row are.
const SLOW_SAMPLE_COUNT: usize = 6;
/// It has recovered once this many have followed the last such run.
const RECOVERY_SAMPLE_COUNT: usize = 120;
/// A server that stalls often is slow too: its stalls total `MAX_STALL_TOTAL` within this many samples.
const STALL_SAMPLE_COUNT: usize = 40;
const MAX_STALL_TOTAL: Duration = Duration::from_millis(600);
/// A sample counts for at most this, so that it takes at least `SLOW_SAMPLE_COUNT` stalls.
const MAX_STALL_DURATION: Duration = Duration::from_millis(100);
/// Most virtual machines stall at times, so a healthy server's total is only this many times lower.
const STALL_MARGIN: u32 = 3;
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

#[derive(Clone, Copy, Debug, Default)]
pub struct SpeedSample {
    /// How late a sleeping thread woke up.
    pub wakeup_delay: Duration,
    /// The sum of the delays of all its wakeups since the previous sample.
    pub stall_duration: Duration,
    /// The fraction of the machine's CPU time that a hypervisor withheld.
    pub stolen_share: f32,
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
    /// Short stalls that recur, as when a hypervisor withholds the CPU. Holds their total.
    Stalls(Duration),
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

    fn get_stall_duration(&self) -> Duration {
        (self.stall_duration.min(MAX_STALL_DURATION)).max(self.get_stolen_duration())
    }

    /// Stolen time delays a sleeping thread little, so it counts by itself: from 15% it reaches `MAX_STALL_TOTAL`.
    fn get_stolen_duration(&self) -> Duration {
        MAX_STALL_DURATION.mul_f32(self.stolen_share)
    }

    /// Like `get_stall_duration`, unless the process may have caused the stall.
    fn get_external_stall_duration(&self) -> Duration {
        match self.cpu_share < MAX_STARVED_CPU_SHARE {
            true => self.get_stall_duration(),
            false => self.get_stolen_duration(),
        }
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

/// A server's samples, the newest first.
#[derive(Default)]
pub struct SpeedHistory(VecDeque<SpeedSample>);

impl SpeedHistory {
    pub fn record_sample(&mut self, sample: SpeedSample) {
        self.0.push_front(sample);
        self.0
            .truncate(RECOVERY_SAMPLE_COUNT + SLOW_SAMPLE_COUNT - 1);
    }

    pub fn get_last_sample(&self) -> Option<SpeedSample> {
        self.0.front().copied()
    }

    fn count_recent_samples(&self, test: fn(&SpeedSample) -> bool) -> usize {
        let samples = self.0.iter().take(SLOW_SAMPLE_COUNT);
        samples.filter(|sample| test(sample)).count()
    }

    /// Returns whether the server gets so little CPU that its handovers would take seconds.
    pub fn lacks_cpu(&self) -> bool {
        2 * self.count_recent_samples(SpeedSample::lacks_cpu) > SLOW_SAMPLE_COUNT
    }

    /// Returns the total of `get_duration` over `STALL_SAMPLE_COUNT` samples, after the newest `skipped_count`.
    fn sum_stalls(
        &self,
        skipped_count: usize,
        get_duration: fn(&SpeedSample) -> Duration,
    ) -> Duration {
        let samples = self.0.iter().skip(skipped_count).take(STALL_SAMPLE_COUNT);
        samples.map(get_duration).sum()
    }

    /// Returns whether the server could serve a slow server's tenants much better.
    pub fn is_healthy(&self, slowness: Slowness) -> bool {
        let is_usual = |test| 2 * self.count_recent_samples(test) > SLOW_SAMPLE_COUNT;
        is_usual(SpeedSample::is_healthy)
            && match slowness {
                Slowness::CpuOrReads => true,
                Slowness::Writes => is_usual(SpeedSample::has_fast_write),
                Slowness::Stalls(total) => {
                    self.sum_stalls(0, SpeedSample::get_stall_duration) * STALL_MARGIN < total
                }
            }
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
            self.0.iter().take(period).any(|sample| {
                run_length = if test(sample) { run_length + 1 } else { 0 };
                run_length == SLOW_SAMPLE_COUNT
            })
        };
        if is_lasting(SpeedSample::is_slow) {
            return Some(Slowness::CpuOrReads);
        }
        let written_bytes: u64 = self.0.iter().map(|sample| sample.written_bytes).sum();
        if is_lasting(SpeedSample::has_slow_write) && written_bytes < MAX_STARVED_WRITTEN_BYTES {
            return Some(Slowness::Writes);
        }
        let sum_stalls = |skipped_count| {
            self.sum_stalls(skipped_count, SpeedSample::get_external_stall_duration)
        };
        let period_count = if was_slow { self.0.len() } else { 1 };
        let total = (0..period_count).map(sum_stalls).max()?;
        (total >= MAX_STALL_TOTAL).then_some(Slowness::Stalls(total))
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
    fn recurring_stalls_from_outside_are_slow_until_they_have_long_ended() {
        let stalls = Slowness::Stalls(Duration::from_millis(700));
        for (period, stall_ms, cpu_share, expected, is_health_expected) in [
            (3, 50, 0.1, Some(stalls), false),
            (3, 50, 0.5, None, false),
            (10, 5000, 0.1, None, false),
            (40, 5000, 0.1, None, true),
        ] {
            let mut history = SpeedHistory::default();
            for index in 0..STALL_SAMPLE_COUNT {
                history.record_sample(SpeedSample {
                    stall_duration: Duration::from_millis(if index % period == 0 {
                        stall_ms
                    } else {
                        0
                    }),
                    cpu_share,
                    ..SpeedSample::default()
                });
            }
            assert_eq!(history.find_slowness(false), expected, "{period}");
            assert_eq!(history.is_healthy(stalls), is_health_expected, "{period}");
            record_samples(&mut history, 2 * STALL_SAMPLE_COUNT, [0, 0], 0.1);
            assert_eq!(history.find_slowness(false), None);
            assert_eq!(history.find_slowness(true), expected);
            record_samples(&mut history, STALL_SAMPLE_COUNT, [0, 0], 0.1);
            assert_eq!(history.find_slowness(true), None);
        }
    }

    #[test]
    fn stolen_time_counts_on_a_busy_server_and_against_that_of_others() {
        let [typical, noisy, slow] = [0.08, 0.2, 0.4].map(|stolen_share| {
            let mut history = SpeedHistory::default();
            let sample = SpeedSample {
                stolen_share,
                cpu_share: 0.5,
                ..SpeedSample::default()
            };
            (0..STALL_SAMPLE_COUNT).for_each(|_| history.record_sample(sample));
            history
        });
        assert_eq!(typical.find_slowness(false), None);
        assert!(!typical.is_healthy(noisy.find_slowness(false).unwrap()));
        assert!(typical.is_healthy(slow.find_slowness(false).unwrap()));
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
