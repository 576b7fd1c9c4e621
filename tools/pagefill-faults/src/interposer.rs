//! Controls `interposer.c`, which skews one process's wall clock and fails its disk without privileges.

use std::{
    ffi::OsString,
    fs::File,
    net::Ipv4Addr,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::Result;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/interposer.so"));
const FIELD_SIZE: u64 = 8;
const STALL: i32 = -1;

/// The fields of `struct control`, in order.
enum Field {
    ClockOffsetSeconds,
    ReadFault,
    WriteFault,
    SyncFault,
    InjectedCount,
    DeferredCount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskState {
    Healthy,
    /// Writes and syncs return `ENOSPC`.
    Full,
    /// Reads, writes and syncs return `EIO`.
    Failed,
    /// Writes succeed, and syncs return `EIO`.
    FailedSyncs,
    /// Syncs block until the state changes.
    StalledSyncs,
}

/// The clock and the disk of one server, across its restarts.
pub struct Interposer {
    data_directory: PathBuf,
    control_file: File,
}

impl Interposer {
    /// Creates the library and its control file beside `data_directory`, whose parent must exist.
    pub fn create(data_directory: &Path) -> Result<Self> {
        std::fs::write(data_directory.with_extension("so"), LIBRARY)?;
        let control_file = File::create_new(data_directory.with_extension("control"))?;
        control_file.set_len((Field::DeferredCount as u64 + 1) * FIELD_SIZE)?;
        std::fs::create_dir_all(data_directory)?;
        Ok(Self {
            data_directory: data_directory.canonicalize()?,
            control_file,
        })
    }

    /// Returns the variables that preload the library into a process that connects from `source_ip`.
    pub fn build_environment(&self, source_ip: Ipv4Addr) -> Vec<(String, OsString)> {
        let build_path = |extension| self.data_directory.with_extension(extension).into();
        [
            ("LD_PRELOAD", build_path("so")),
            ("PAGEFILL_FAULTS_CONTROL", build_path("control")),
            (
                "PAGEFILL_FAULTS_DIRECTORY",
                self.data_directory.clone().into(),
            ),
            ("PAGEFILL_FAULTS_SOURCE_IP", source_ip.to_string().into()),
        ]
        .map(|(name, value)| (name.into(), value))
        .into()
    }

    pub fn set_clock_offset(&self, seconds: i64) -> Result<()> {
        self.write_field(Field::ClockOffsetSeconds, seconds)
    }

    pub fn set_disk_state(&self, state: DiskState) -> Result<()> {
        let [read_fault, write_fault, sync_fault] = match state {
            DiskState::Healthy => [0; 3],
            DiskState::Full => [0, libc::ENOSPC, libc::ENOSPC],
            DiskState::Failed => [libc::EIO; 3],
            DiskState::FailedSyncs => [0, 0, libc::EIO],
            DiskState::StalledSyncs => [0, 0, STALL],
        };
        self.write_field(Field::ReadFault, read_fault.into())?;
        self.write_field(Field::WriteFault, write_fault.into())?;
        self.write_field(Field::SyncFault, sync_fault.into())
    }

    /// Returns how many calls have been failed or stalled.
    pub fn count_injected_faults(&self) -> Result<usize> {
        self.read_field(Field::InjectedCount)
    }

    /// Returns how many writes to the write-ahead log have been kept in memory until their sync.
    pub fn count_deferred_writes(&self) -> Result<usize> {
        self.read_field(Field::DeferredCount)
    }

    fn read_field(&self, field: Field) -> Result<usize> {
        let mut bytes = [0; FIELD_SIZE as usize];
        self.control_file
            .read_exact_at(&mut bytes, field as u64 * FIELD_SIZE)?;
        Ok(u64::from_ne_bytes(bytes) as usize)
    }

    fn write_field(&self, field: Field, value: i64) -> Result<()> {
        Ok(self
            .control_file
            .write_all_at(&value.to_ne_bytes(), field as u64 * FIELD_SIZE)?)
    }
}

#[cfg(test)]
mod tests {
    use std::{process::Command, time::UNIX_EPOCH};

    use super::*;

    #[test]
    fn preloaded_process_sees_the_clock_offset_and_disk_errors() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let interposer = Interposer::create(&directory.path().join("data"))?;
        let run_script = |script: &str| {
            let mut command = Command::new("sh");
            command.args(["-c", script]).current_dir(&directory);
            command
                .envs(interposer.build_environment(Ipv4Addr::LOCALHOST))
                .output()
        };
        interposer.set_clock_offset(-1_000_000)?;
        let seconds: u64 = String::from_utf8(run_script("date +%s")?.stdout)?
            .trim()
            .parse()?;
        assert!(seconds + 900_000 < UNIX_EPOCH.elapsed()?.as_secs());

        let write_file =
            |path| run_script(&format!("dd if=/dev/zero count=1 conv=fsync of={path}"));
        assert!(write_file("data/file")?.status.success());
        for state in [DiskState::Full, DiskState::Failed, DiskState::FailedSyncs] {
            interposer.set_disk_state(state)?;
            assert!(!write_file("data/file")?.status.success(), "{state:?}");
            assert!(write_file("data.log")?.status.success(), "{state:?}");
        }
        assert!(interposer.count_injected_faults()? >= 3);
        Ok(())
    }
}
