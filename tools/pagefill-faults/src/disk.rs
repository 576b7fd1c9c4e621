//! Copies and damages the data directories of stopped servers.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::Result;
use fastrand::Rng;
use walkdir::WalkDir;

const SECTOR_SIZE: u64 = 512;

/// Returns the regular files below `directory`, in name order.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = WalkDir::new(directory)
        .sort_by_file_name()
        .into_iter()
        .flatten();
    entries
        .filter(|entry| entry.file_type().is_file())
        .map(walkdir::DirEntry::into_path)
        .collect()
}

/// Copies the files below `source` that `is_selected` accepts over those below `target`.
/// Holes become written zeros.
pub fn copy_files(
    source: &Path,
    target: &Path,
    mut is_selected: impl FnMut() -> bool,
) -> Result<()> {
    for path in list_files(source).into_iter().filter(|_| is_selected()) {
        let target_path = target.join(path.strip_prefix(source)?);
        std::fs::create_dir_all(target_path.parent().unwrap_or(target))?;
        std::fs::write(target_path, std::fs::read(path)?)?;
    }
    Ok(())
}

/// Flips bits in, zeroes sectors of, truncates or deletes random files below `directory`.
pub fn damage_files(directory: &Path, rng: &mut Rng) -> Result<()> {
    for path in list_files(directory) {
        let file = File::options().read(true).write(true).open(&path)?;
        let size = file.metadata()?.len();
        match rng.usize(..8) {
            _ if size == 0 => {}
            0 => file.set_len(rng.u64(..size))?,
            1 => std::fs::remove_file(path)?,
            2 | 3 => {
                for offset in (0..20).map(|_| rng.u64(..size) / SECTOR_SIZE * SECTOR_SIZE) {
                    file.write_all_at(&vec![0; SECTOR_SIZE.min(size - offset) as usize], offset)?;
                }
            }
            4 | 5 => {
                for _ in 0..20 {
                    let (offset, mut byte) = (rng.u64(..size), [0]);
                    file.read_exact_at(&mut byte, offset)?;
                    file.write_all_at(&[byte[0] ^ (1 << rng.u8(..8))], offset)?;
                }
            }
            _ => {}
        }
    }
    Ok(())
}
