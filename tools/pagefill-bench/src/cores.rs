//! Sets of CPU cores, and the processes that are pinned to them.

use anyhow::{Result, ensure};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

#[derive(Clone, Debug)]
pub struct Cores(Vec<usize>);

impl Cores {
    /// Returns the cores that this thread may use.
    pub fn list_available() -> Result<Self> {
        let set = sched_getaffinity(None)?;
        Ok(Self(
            (0..CpuSet::MAX_CPU)
                .filter(|&core| set.is_set(core))
                .collect(),
        ))
    }

    pub fn get_count(&self) -> usize {
        self.0.len()
    }

    /// Removes `count` cores from this set and returns them.
    pub fn take_cores(&mut self, count: usize, purpose: &str) -> Result<Self> {
        let available_count = self.0.len();
        ensure!(
            (1..=available_count).contains(&count),
            "{purpose} needs {count} cores, and {available_count} are left"
        );
        Ok(Self(self.0.drain(..count).collect()))
    }

    fn pin_thread(&self, thread_id: Option<Pid>) -> rustix::io::Result<()> {
        let mut set = CpuSet::new();
        self.0.iter().for_each(|&core| set.set(core));
        sched_setaffinity(thread_id, &set)
    }

    /// Calls `spawn` on these cores, so that a child process sees only them from its start.
    pub fn run_pinned<T>(&self, spawn: impl FnOnce() -> Result<T>) -> Result<T> {
        let previous = Self::list_available()?;
        self.pin_thread(None)?;
        let result = spawn();
        previous.pin_thread(None)?;
        result
    }

    /// Pins every thread of a running process.
    pub fn pin_process(&self, process_id: u32) -> Result<()> {
        for entry in std::fs::read_dir(format!("/proc/{process_id}/task"))? {
            let thread_id = Pid::from_raw(entry?.file_name().to_string_lossy().parse()?);
            match self.pin_thread(thread_id) {
                // The thread has ended.
                Err(rustix::io::Errno::SRCH) => {}
                result => result?,
            }
        }
        Ok(())
    }
}
