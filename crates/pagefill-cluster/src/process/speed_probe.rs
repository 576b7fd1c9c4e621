//! Samples how promptly this process gets a core and reads its disk.
//!
//! It has a thread of its own, so that the runtime's queues do not count.

use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
    sync::{Arc, Weak},
    thread::{self, sleep},
    time::{Duration, Instant},
};

use nix::time::ClockId;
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
const BLOCK_BYTES: usize = 4096;

#[derive(Default)]
pub(crate) struct SpeedProbe {
    pub history: Mutex<SpeedHistory>,
    /// When the read in progress began.
    read_started_at: Mutex<Option<Instant>>,
}

impl SpeedProbe {
    /// Records a sample if the probe's read has stalled. Call it once for each `SAMPLE_INTERVAL`.
    pub fn record_stalled_read(&self) {
        let read_duration = self.read_started_at.lock().map(|time| time.elapsed());
        if let Some(read_duration) = read_duration.filter(|age| *age > 2 * SAMPLE_INTERVAL) {
            let sample = SpeedSample {
                read_duration,
                ..SpeedSample::default()
            };
            self.history.lock().record_sample(sample);
        }
    }

    /// A disk that fails at once is not slow. Its volumes report that.
    fn time_read(&self, file: &File) -> Duration {
        let started_at = *self.read_started_at.lock().insert(Instant::now());
        _ = fadvise(file, 0, None, Advice::DontNeed);
        _ = file.read_at(&mut [0; BLOCK_BYTES], 0);
        *self.read_started_at.lock() = None;
        started_at.elapsed()
    }
}

fn read_cpu_time() -> Duration {
    (ClockId::CLOCK_PROCESS_CPUTIME_ID.now()).map_or(Duration::ZERO, Duration::from)
}

fn run_probe(process: &Weak<Process>, mut file: File) {
    // Only a page that is on the disk can be evicted from the cache.
    _ = (file.write_all(&[1; BLOCK_BYTES])).and_then(|()| file.sync_data());
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    let (mut sampled_at, mut cpu_time) = (Instant::now(), read_cpu_time());
    while let Some(process) = (process.upgrade()).filter(|process| !process.stopping.is_cancelled())
    {
        let started_at = Instant::now();
        (0..SLEEP_COUNT).for_each(|_| sleep(SLEEP_DURATION));
        let wakeup_delay = (started_at.elapsed() / SLEEP_COUNT).saturating_sub(SLEEP_DURATION);
        let read_duration = process.speed_probe.time_read(&file);
        let used_time = read_cpu_time().saturating_sub(cpu_time);
        let cpu_share = used_time.div_duration_f32(sampled_at.elapsed()) / core_count as f32;
        (sampled_at, cpu_time) = (Instant::now(), cpu_time + used_time);
        let sample = SpeedSample {
            wakeup_delay,
            read_duration,
            cpu_share,
        };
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
