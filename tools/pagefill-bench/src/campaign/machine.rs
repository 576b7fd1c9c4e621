//! Readings of a machine's CPU, disk and network counters around a loss.

use std::fs::read_to_string;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use crate::tenant::get_unix_microseconds;

/// `/proc/stat` counts in hundredths of a second on every architecture that pagefill supports.
const MS_PER_TICK: f64 = 10.0;
/// The first reading precedes the fault by this long.
const BASELINE_DURATION: Duration = Duration::from_secs(3);
const SHORT_INTERVAL_COUNT: u32 = 20;
const SHORT_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum HostRole {
    Store,
    Client,
    /// Its servers are up throughout the loss.
    Survivor,
    /// Its servers are down, in this loss or an overlapping one.
    Lost,
}

/// Counters since the machine's boot. CPU times are summed over the cores.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct MachineSample {
    /// The time of the reading, since the fault.
    pub time_ms: f64,
    pub user_ms: f64,
    /// System calls and interrupts.
    pub kernel_ms: f64,
    pub idle_ms: f64,
    pub io_wait_ms: f64,
    pub steal_ms: f64,
    /// The part of `user_ms` and `kernel_ms` that the servers used.
    pub server_ms: f64,
    /// The time for which some task waited in a run queue, averaged over the cores.
    pub cpu_pressure_ms: f64,
    /// The time for which some task waited for a disk, averaged over the cores.
    pub io_pressure_ms: f64,
    /// Of the busiest interface other than loopback, as a tunnel's bytes pass through two.
    pub sent_bytes: f64,
    pub received_bytes: f64,
    pub disk_written_bytes: f64,
}

/// One host's readings around one loss.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct MachineTrace {
    pub host: String,
    pub role: HostRole,
    pub loss_number: usize,
    /// By this host's clock, which its logs have too.
    pub fault_unix_us: u64,
    pub samples: Vec<MachineSample>,
}

fn parse_numbers(text: &str) -> Vec<f64> {
    text.split_whitespace().flat_map(str::parse).collect()
}

/// Returns the first number after `label` in the file at `path`, or 0 if the kernel lacks it.
fn read_counter(path: &str, label: &str) -> f64 {
    let text = read_to_string(path).unwrap_or_default();
    let value = text.split_once(label).and_then(|(_, rest)| {
        let word = rest.split_whitespace().next()?;
        word.parse().ok()
    });
    value.unwrap_or(0.0)
}

impl MachineSample {
    pub fn read_counters() -> Result<Self> {
        let text = read_to_string("/proc/stat")?;
        let ticks = parse_numbers(text.lines().next().unwrap_or_default());
        let [user, nice, system, idle, io_wait, irq, soft_irq, steal] = (ticks.first_chunk())
            .context("the first line of /proc/stat has fewer than 8 numbers")?
            .map(|tick_count| tick_count * MS_PER_TICK);
        let text = read_to_string("/proc/net/dev")?;
        let interfaces = (text.lines().filter_map(|line| line.split_once(':')))
            .filter(|(name, _)| name.trim() != "lo")
            .map(|(_, counters)| parse_numbers(counters));
        let find_maximum = |index: usize| {
            let values = interfaces.clone().map(|counters| counters[index]);
            values.fold(0.0, f64::max)
        };
        Ok(Self {
            time_ms: 0.0,
            user_ms: user + nice,
            kernel_ms: system + irq + soft_irq,
            idle_ms: idle,
            io_wait_ms: io_wait,
            steal_ms: steal,
            server_ms: 0.0,
            cpu_pressure_ms: read_counter("/proc/pressure/cpu", "total=") / 1e3,
            io_pressure_ms: read_counter("/proc/pressure/io", "total=") / 1e3,
            sent_bytes: find_maximum(8),
            received_bytes: find_maximum(0),
            disk_written_bytes: read_counter("/proc/vmstat", "pgpgout") * 1024.0,
        })
    }

    /// Returns the increase of `get_ms` since `earlier`, as a percentage of the cores' time.
    pub fn compute_cpu_percent(&self, earlier: &Self, get_ms: fn(&Self) -> f64) -> f64 {
        let get_total_ms =
            |sample: &Self| sample.get_busy_ms() + sample.idle_ms + sample.io_wait_ms;
        100.0 * (get_ms(self) - get_ms(earlier)) / (get_total_ms(self) - get_total_ms(earlier))
    }

    /// Includes the time that a hypervisor gave to other machines.
    pub fn get_busy_ms(&self) -> f64 {
        self.user_ms + self.kernel_ms + self.steal_ms
    }
}

/// Returns the milliseconds from `origin` to now, which are negative before it.
fn get_offset_ms(origin: Instant) -> f64 {
    let now = Instant::now();
    ((now - origin).as_micros() as f64 - (origin - now).as_micros() as f64) / 1e3
}

impl MachineTrace {
    /// Reads the counters before `fault_time`, every 100 ms for 2 s after it, and then every second
    /// for the rest of `duration`. A failed reading, as for lack of descriptors, is left out.
    pub async fn record_trace(
        (host, role, loss_number): (&str, HostRole, usize),
        fault_time: Instant,
        duration: Duration,
        sum_server_seconds: impl Fn() -> f64,
    ) -> Self {
        let short_offsets = (0..SHORT_INTERVAL_COUNT).map(|index| SHORT_INTERVAL * index);
        let first_second = (SHORT_INTERVAL * SHORT_INTERVAL_COUNT).as_secs();
        let long_offsets = (first_second..=duration.as_secs()).map(Duration::from_secs);
        let times = (short_offsets.chain(long_offsets)).map(|offset| fault_time + offset);
        let mut trace = Self {
            host: host.to_owned(),
            role,
            loss_number,
            fault_unix_us: (get_unix_microseconds() as f64 - get_offset_ms(fault_time) * 1e3)
                as u64,
            samples: Vec::new(),
        };
        for time in [fault_time - BASELINE_DURATION].into_iter().chain(times) {
            sleep_until(time).await;
            let sample = MachineSample::read_counters().map(|sample| MachineSample {
                time_ms: get_offset_ms(fault_time),
                server_ms: (sum_server_seconds() * 1e3).round(),
                ..sample
            });
            trace.samples.extend(sample);
        }
        trace
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn trace_has_readings_before_and_after_the_fault() {
        let (fault_time, duration) = (Instant::now() + BASELINE_DURATION, Duration::from_secs(3));
        let trace =
            MachineTrace::record_trace(("a", HostRole::Store, 1), fault_time, duration, || 1.5)
                .await;
        let times = Vec::from_iter(trace.samples.iter().map(|sample| sample.time_ms));
        assert_eq!(times[..3], [-3000.0, 0.0, 100.0]);
        assert_eq!(times[20..], [1900.0, 2000.0, 3000.0]);
        assert!(trace.samples[0].user_ms > 0.0);
        assert_eq!(trace.samples[0].server_ms, 1500.0);
    }
}
