//! Samples how promptly this process gets a core, and reads and writes its disk.
//!
//! It has a thread of its own, so that the runtime's queues do not count.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    sync::{Arc, Weak},
    thread::{self, sleep},
    time::{Duration, Instant},
};

use nix::{
    sys::resource::{UsageWho, getrusage},
    time::ClockId,
};
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};

use crate::{
    placement::slowness::{SpeedHistory, SpeedSample},
    process::Process,
};

pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// One of two such sleeps ends while a process that is mostly stopped does not run.
const SLEEP_DURATION: Duration = Duration::from_millis(7);
const SLEEP_COUNT: u32 = 2;
/// The time between writes, unless the last one was slow.
const WRITE_INTERVAL: Duration = Duration::from_secs(1);
const BLOCK_BYTES: usize = 4096;

#[derive(Clone, Copy)]
enum DiskCall {
    Read,
    Write,
}

#[derive(Default)]
pub(crate) struct SpeedProbe {
    pub history: Mutex<SpeedHistory>,
    /// The call in progress, and when it began.
    running_call: Mutex<Option<(DiskCall, Instant)>>,
}

impl SpeedProbe {
    /// Records a sample if the probe's disk call has stalled. Call it once for each `SAMPLE_INTERVAL`.
    pub fn record_stalled_call(&self) {
        let running_call = *self.running_call.lock();
        if let Some((call, started_at)) = running_call
            && started_at.elapsed() > 2 * SAMPLE_INTERVAL
        {
            let mut sample = SpeedSample::default();
            match call {
                DiskCall::Read => sample.read_duration = started_at.elapsed(),
                DiskCall::Write => sample.write_duration = started_at.elapsed(),
            }
            self.history.lock().record_sample(sample);
        }
    }

    /// A disk that fails at once is not slow. Its volumes report that.
    fn time_call(&self, call: DiskCall, file: &File) -> Duration {
        let (_, started_at) = *self.running_call.lock().insert((call, Instant::now()));
        match call {
            DiskCall::Read => {
                _ = fadvise(file, 0, None, Advice::DontNeed);
                _ = file.read_at(&mut [0; BLOCK_BYTES], 0);
            }
            // It overwrites the block, so the sync waits for no other file's data.
            DiskCall::Write => {
                _ = (file.write_all_at(&[1; BLOCK_BYTES], 0)).and_then(|()| file.sync_data())
            }
        }
        *self.running_call.lock() = None;
        started_at.elapsed()
    }
}

fn count_written_bytes() -> u64 {
    const SECTOR_BYTES: u64 = 512;
    getrusage(UsageWho::RUSAGE_SELF).map_or(0, |usage| usage.block_writes() as u64 * SECTOR_BYTES)
}

pub(crate) fn read_cpu_time() -> Duration {
    (ClockId::CLOCK_PROCESS_CPUTIME_ID.now()).map_or(Duration::ZERO, Duration::from)
}

fn run_probe(process: &Weak<Process>, file: File) {
    let (mut sample, mut write_at) = (SpeedSample::default(), Instant::now());
    let mut total_written_bytes = count_written_bytes();
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    let (mut sampled_at, mut cpu_time) = (Instant::now(), read_cpu_time());
    while let Some(process) = (process.upgrade()).filter(|process| !process.stopping.is_cancelled())
    {
        let started_at = Instant::now();
        (0..SLEEP_COUNT).for_each(|_| sleep(SLEEP_DURATION));
        sample.wakeup_delay = (started_at.elapsed() / SLEEP_COUNT).saturating_sub(SLEEP_DURATION);
        // A slow read decides the sample, which a write would only delay.
        if !sample.has_slow_read() && (sample.has_slow_write() || write_at <= started_at) {
            sample.write_duration = process.speed_probe.time_call(DiskCall::Write, &file);
            write_at = started_at + WRITE_INTERVAL;
        }
        sample.read_duration = process.speed_probe.time_call(DiskCall::Read, &file);
        sample.written_bytes = count_written_bytes().saturating_sub(total_written_bytes);
        total_written_bytes += sample.written_bytes;
        let used_time = read_cpu_time().saturating_sub(cpu_time);
        sample.cpu_share = used_time.div_duration_f32(sampled_at.elapsed()) / core_count as f32;
        (sampled_at, cpu_time) = (Instant::now(), cpu_time + used_time);
        process.speed_probe.history.lock().record_sample(sample);
        drop(process);
        sleep(SAMPLE_INTERVAL.saturating_sub(started_at.elapsed()));
    }
}

impl Process {
    pub fn start_speed_probe(self: &Arc<Self>) -> io::Result<()> {
        let (process, file) = (Arc::downgrade(self), self.open_lock_file()?);
        let builder = thread::Builder::new().name("speed-probe".to_owned());
        builder.spawn(move || run_probe(&process, file)).map(drop)
    }

    /// The probe uses this file because it exists even on a full disk, and its contents mean nothing.
    fn open_lock_file(&self) -> io::Result<File> {
        (File::options().read(true).write(true)).open(self.options.data_dir.join("lock"))
    }
}
