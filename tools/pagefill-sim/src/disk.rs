//! What a server's tenant files and write-ahead log hold after a crash.
//!
//! Servers use real files. Each `fsync` is observed, so the state after a power loss can be
//! computed: any mix of synced and unsynced sectors, under any directory listing since the last
//! sync of that directory.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::{
        fd::RawFd,
        unix::fs::{FileExt, MetadataExt},
    },
    path::{Path, PathBuf},
    time::Duration,
};

use crate::{
    process::get_time,
    random::{choose, draw_chance},
};

pub const WAL_DIRECTORY: &str = "wal";
const SECTOR_BYTES: usize = 512;

/// File contents by path relative to the data directory.
pub type Image = BTreeMap<PathBuf, Vec<u8>>;
type Listing = BTreeMap<PathBuf, Inode>;
type Inode = u64;

struct TrackedFile {
    /// Keeps the contents readable, and the inode number in use, after an unlink.
    handle: File,
    synced: Vec<u8>,
}

impl TrackedFile {
    fn read_contents(&self) -> io::Result<Vec<u8>> {
        let mut contents = vec![0; self.handle.metadata()?.len() as usize];
        self.handle.read_exact_at(&mut contents, 0)?;
        Ok(contents)
    }

    fn read_after_power_loss(&self) -> io::Result<Vec<u8>> {
        let (mut contents, mut synced) = (self.read_contents()?, self.synced.clone());
        let length = choose(&[contents.len(), synced.len()]);
        contents.resize(length, 0);
        synced.resize(length, 0);
        let loss_probability = choose(&[0.0, 0.1, 0.5, 1.0, 1.0]);
        let sectors = contents
            .chunks_mut(SECTOR_BYTES)
            .zip(synced.chunks(SECTOR_BYTES));
        for (sector, synced_sector) in sectors.filter(|_| draw_chance(loss_probability)) {
            sector.copy_from_slice(synced_sector);
        }
        Ok(contents)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// Writes fail with `ENOSPC`, or are short.
    Full,
    /// Syncs fail with `EIO`, and the writes that they covered may be lost.
    SyncError,
    /// The same with `ENOSPC`, as with delayed allocation or thin provisioning.
    SyncFull,
    /// Every read, write and sync fails with `EIO`.
    Failed,
}

impl DiskFault {
    pub const ALL: [Self; 4] = [Self::Full, Self::SyncError, Self::SyncFull, Self::Failed];
}

pub enum SyncOutcome {
    Succeeded,
    Failed { errno: libc::c_int },
    PowerLoss,
}

pub struct Disk {
    root: PathBuf,
    files: BTreeMap<Inode, TrackedFile>,
    /// For each directory of files, the listings that a power loss may leave.
    listings: BTreeMap<PathBuf, Vec<Listing>>,
    /// Power fails at the start of the sync at which this reaches zero.
    pub syncs_until_power_loss: Option<u32>,
    image_at_power_loss: Option<Image>,
    pub last_wal_sync_at: Duration,
    /// Each fault with the time of its end.
    pub fault_periods: Vec<(DiskFault, Duration)>,
}

fn list_entries(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
    let mut paths = entries.collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

impl Disk {
    /// Creates the data directory `root`, which durably holds `image`.
    pub fn create(root: PathBuf, image: &Image) -> io::Result<Self> {
        fs::create_dir_all(root.join("tenants"))?;
        fs::create_dir_all(root.join(WAL_DIRECTORY))?;
        let mut disk = Self {
            root: root.canonicalize()?,
            files: BTreeMap::new(),
            listings: BTreeMap::new(),
            syncs_until_power_loss: None,
            image_at_power_loss: None,
            last_wal_sync_at: Duration::ZERO,
            fault_periods: Vec::new(),
        };
        for (path, contents) in image {
            let path = disk.root.join(path);
            fs::create_dir_all(path.parent().expect("the path is below the root"))?;
            fs::write(&path, contents)?;
            disk.sync_path(&path)?;
        }
        for directory in disk.list_directories()? {
            disk.sync_path(&directory)?;
        }
        Ok(disk)
    }

    fn list_directories(&self) -> io::Result<Vec<PathBuf>> {
        let mut directories = list_entries(&self.root.join("tenants"))?;
        directories.push(self.root.join(WAL_DIRECTORY));
        Ok(directories)
    }

    fn track_file(&mut self, path: &Path) -> io::Result<(Inode, &mut TrackedFile)> {
        let (handle, synced) = (File::open(path)?, Vec::new());
        let inode = handle.metadata()?.ino();
        let file = self
            .files
            .entry(inode)
            .or_insert(TrackedFile { handle, synced });
        Ok((inode, file))
    }

    /// Adds the current listing of `directory` to those that a power loss may leave.
    fn record_listing(&mut self, directory: &Path) -> io::Result<&mut Vec<Listing>> {
        let mut listing = Listing::new();
        for path in list_entries(directory)? {
            let (inode, _) = self.track_file(&path)?;
            listing.insert(path, inode);
        }
        let listings = self.listings.entry(directory.to_owned()).or_default();
        listings.push(listing);
        Ok(listings)
    }

    fn sync_path(&mut self, path: &Path) -> io::Result<()> {
        if path.is_dir() {
            let listings = self.record_listing(path)?;
            listings.drain(..listings.len() - 1);
        } else {
            let (_, file) = self.track_file(path)?;
            file.synced = file.read_contents()?;
            self.record_listing(path.parent().expect("a file has a directory"))?;
        }
        Ok(())
    }

    /// Drops unsynced writes from the page cache, as Linux may after a failed sync.
    fn discard_unsynced_writes(&mut self, path: &Path) -> io::Result<()> {
        let (_, file) = self.track_file(path)?;
        let mut contents = file.read_after_power_loss()?;
        contents.resize(file.handle.metadata()?.len() as usize, 0);
        fs::write(path, contents)
    }

    pub fn has_fault(&self, fault: DiskFault) -> bool {
        (self.fault_periods.iter()).any(|(kind, end)| *kind == fault && get_time() < *end)
    }

    /// Returns the error of a write that fails now.
    pub fn find_write_errno(&self) -> Option<libc::c_int> {
        (self.has_fault(DiskFault::Failed).then_some(libc::EIO))
            .or(self.has_fault(DiskFault::Full).then_some(libc::ENOSPC))
    }

    /// Returns the error of a sync that fails now.
    fn draw_sync_error(&self) -> Option<libc::c_int> {
        let meets_fault = |fault| self.has_fault(fault) && fastrand::bool();
        if self.has_fault(DiskFault::Failed) || meets_fault(DiskFault::SyncError) {
            return Some(libc::EIO);
        }
        meets_fault(DiskFault::SyncFull).then_some(libc::ENOSPC)
    }

    pub fn observe_sync(&mut self, descriptor: RawFd) -> SyncOutcome {
        self.syncs_until_power_loss = self
            .syncs_until_power_loss
            .map(|count| count.saturating_sub(1));
        if self.syncs_until_power_loss == Some(0) {
            self.cut_power();
            return SyncOutcome::PowerLoss;
        }
        let path = fs::read_link(format!("/proc/self/fd/{descriptor}"));
        let path = path.expect("the descriptor is open");
        let is_log = path.starts_with(self.root.join(WAL_DIRECTORY));
        let is_of_tenant =
            (path.parent()).is_some_and(|parent| parent.starts_with(self.root.join("tenants")));
        if is_log {
            self.last_wal_sync_at = get_time();
        }
        if path.exists() && (is_log || is_of_tenant) {
            if path.is_file()
                && let Some(errno) = self.draw_sync_error()
            {
                self.discard_unsynced_writes(&path)
                    .expect("cannot rewrite a file");
                return SyncOutcome::Failed { errno };
            }
            self.sync_path(&path).expect("cannot read a synced file");
        }
        SyncOutcome::Succeeded
    }

    fn read_image(&mut self, loses_writes: bool) -> io::Result<Image> {
        let mut image = Image::new();
        for directory in self.list_directories()? {
            let listings = self.record_listing(&directory)?;
            let listing = match loses_writes && fastrand::bool() {
                true => choose(listings),
                false => listings[listings.len() - 1].clone(),
            };
            for (path, inode) in listing {
                let contents = match loses_writes {
                    true => self.files[&inode].read_after_power_loss()?,
                    false => self.files[&inode].read_contents()?,
                };
                let path = path.strip_prefix(&self.root).map_err(io::Error::other)?;
                image.insert(path.to_owned(), contents);
            }
        }
        Ok(image)
    }

    /// Fixes the result of every later `capture_image`.
    pub fn cut_power(&mut self) {
        if self.image_at_power_loss.is_none() {
            self.image_at_power_loss = Some(self.read_image(true).expect("cannot read the disk"));
        }
    }

    /// Returns the files that a server starting on this disk would find.
    pub fn capture_image(&mut self) -> Image {
        let image = self.image_at_power_loss.clone();
        image.unwrap_or_else(|| self.read_image(false).expect("cannot read the disk"))
    }
}
