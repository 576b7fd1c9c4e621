//! Measures the age of a lease, including any time for which the host was suspended.

use std::time::{Duration, SystemTime};

use tokio::time::Instant;

fn read_boot_clock() -> Duration {
    let mut time = libc::timespec {
        tv_sec: 0,
        tv_nsec: 0,
    };
    // SAFETY: `time` is a valid `timespec` that outlives the call.
    unsafe { libc::clock_gettime(libc::CLOCK_BOOTTIME, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// The monotonic clock stops while a host is suspended or a virtual machine is paused. The boot
/// clock and the wall clock do not. Values are ordered by the monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LeaseStart {
    /// Equal to `monotonic`, except in tests that control tokio's clock.
    instant: Instant,
    monotonic: std::time::Instant,
    boot: Duration,
    wall: SystemTime,
}

impl LeaseStart {
    pub fn now() -> Self {
        Self {
            instant: Instant::now(),
            monotonic: std::time::Instant::now(),
            boot: read_boot_clock(),
            wall: SystemTime::now(),
        }
    }

    /// Returns how much the other clocks have gained on the monotonic one since the start.
    pub fn get_suspended_time(&self) -> Duration {
        let wall_elapsed = self.wall.elapsed().unwrap_or_default();
        let elapsed = wall_elapsed.max(read_boot_clock().saturating_sub(self.boot));
        // It is read last here and first above, so a pause of this thread only adds to it.
        elapsed.saturating_sub(self.monotonic.elapsed())
    }

    pub fn get_age(&self) -> Duration {
        self.get_suspended_time() + self.instant.elapsed()
    }
}
