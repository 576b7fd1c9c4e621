//! Object bytes: reference-counted extents of a fixed number of sparse, append-only files.
//!
//! An offset is never reused. Dropping the last reference to an extent punches a hole in its
//! file, so a reader keeps the bytes of a deleted object until it finishes.

use std::{
    fs::File,
    io::{self, IoSliceMut},
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::{fs::FallocateFlags, io::ReadWriteFlags};
use serde::{Deserialize, Serialize};

/// Buffered writes to one file serialize on its inode lock, so large objects use several files.
const PACK_COUNT: usize = 17;
/// Small objects have their own file, so that its fsync never includes a large upload.
const SMALL_PACK_INDEX: usize = 0;
pub const MAX_SMALL_LENGTH: u64 = 256 << 10;
/// Extents are aligned to file system blocks, the unit of hole punching.
const BLOCK_SIZE: u64 = 4096;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Location {
    pack_index: usize,
    offset: u64,
    length: u64,
}

impl Location {
    fn get_block_range(&self) -> Range<u64> {
        self.offset..self.offset + self.length.next_multiple_of(BLOCK_SIZE)
    }
}

struct Pack {
    file: File,
    end_offset: AtomicU64,
}

pub struct Packs {
    packs: Vec<Pack>,
    pub is_fsync_enabled: bool,
    live_byte_count: AtomicU64,
    released_locations: Mutex<Vec<Location>>,
}

impl Packs {
    pub fn open(directory: &Path, is_fsync_enabled: bool) -> io::Result<Self> {
        let open_pack = |index| {
            let path = directory.join(format!("data.{index:02}"));
            let file = File::options()
                .read(true)
                .write(true)
                .create(true)
                .truncate(false)
                .open(path)?;
            let end_offset = file.metadata()?.len().next_multiple_of(BLOCK_SIZE).into();
            Ok(Pack { file, end_offset })
        };
        Ok(Self {
            packs: (0..PACK_COUNT).map(open_pack).collect::<io::Result<_>>()?,
            is_fsync_enabled,
            live_byte_count: 0.into(),
            released_locations: Mutex::default(),
        })
    }

    pub fn get_live_byte_count(&self) -> u64 {
        self.live_byte_count.load(Relaxed)
    }

    /// Returns a location of `length` bytes at the end of a pack.
    fn allocate_location(&self, pack_index: usize, length: u64) -> Location {
        let offset = self.packs[pack_index]
            .end_offset
            .fetch_add(length.next_multiple_of(BLOCK_SIZE), Relaxed);
        Location {
            pack_index,
            offset,
            length,
        }
    }

    /// Returns an extent for the caller to fill with `Extent::write_bytes`.
    pub fn allocate_extent(self: &Arc<Self>, length: u64) -> Arc<Extent> {
        self.adopt_extent(self.allocate_location(fastrand::usize(1..PACK_COUNT), length))
    }

    pub fn adopt_extent(self: &Arc<Self>, location: Location) -> Arc<Extent> {
        let extent = self.create_buffered_extent(Box::default());
        extent.set_location(location);
        extent
    }

    /// Returns an extent that holds `data` in memory until `flush_extents`.
    pub fn create_buffered_extent(self: &Arc<Self>, data: Box<[u8]>) -> Arc<Extent> {
        Arc::new(Extent {
            packs: self.clone(),
            location: OnceLock::new(),
            buffered_data: Mutex::new(data),
        })
    }

    /// Makes the buffered ones among `extents` durable with one sequential write and one fsync.
    /// Only the journal thread calls this, so their locations are adjacent.
    pub fn flush_extents<'a>(&self, extents: impl Iterator<Item = &'a Extent>) -> io::Result<()> {
        let pack = &self.packs[SMALL_PACK_INDEX];
        let start_offset = pack.end_offset.load(Relaxed);
        let mut batch = Vec::new();
        for extent in extents.filter(|extent| extent.location.get().is_none()) {
            let data = std::mem::take(&mut *extent.buffered_data.lock());
            extent.set_location(self.allocate_location(SMALL_PACK_INDEX, data.len() as u64));
            batch.extend_from_slice(&data);
            batch.resize(batch.len().next_multiple_of(BLOCK_SIZE as usize), 0);
        }
        pack.file.write_all_at(&batch, start_offset)?;
        if self.is_fsync_enabled && !batch.is_empty() {
            pack.file.sync_data()?;
        }
        Ok(())
    }

    /// Releases everything except `live_locations`, which must be sorted. Called on recovery.
    pub fn release_gaps(&self, live_locations: impl Iterator<Item = Location>) {
        let mut released_locations = self.released_locations.lock();
        released_locations.clear();
        let pack_ends = self
            .packs
            .iter()
            .enumerate()
            .map(|(pack_index, pack)| Location {
                pack_index,
                offset: pack.end_offset.load(Relaxed),
                length: 0,
            });
        let mut gap_offsets = [0; PACK_COUNT];
        for location in live_locations.chain(pack_ends) {
            let offset = std::mem::replace(
                &mut gap_offsets[location.pack_index],
                location.get_block_range().end,
            );
            if offset < location.offset {
                released_locations.push(Location {
                    offset,
                    length: location.offset - offset,
                    ..location
                });
            }
        }
    }

    /// Punches one hole for each run of adjacent released extents, while `should_continue`.
    pub fn reclaim_space(&self, should_continue: impl Fn() -> bool) -> io::Result<()> {
        let mut locations = std::mem::take(&mut *self.released_locations.lock());
        locations.sort_unstable();
        let runs = locations.chunk_by(|left, right| {
            left.pack_index == right.pack_index && left.get_block_range().end == right.offset
        });
        for run in runs.take_while(|_| should_continue()) {
            let (first, last) = (run[0], run[run.len() - 1]);
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            let length = last.get_block_range().end - first.offset;
            rustix::fs::fallocate(
                &self.packs[first.pack_index].file,
                flags,
                first.offset,
                length,
            )?;
        }
        Ok(())
    }
}

pub struct Extent {
    packs: Arc<Packs>,
    location: OnceLock<Location>,
    buffered_data: Mutex<Box<[u8]>>,
}

impl Extent {
    fn set_location(&self, location: Location) {
        self.packs
            .live_byte_count
            .fetch_add(location.length, Relaxed);
        self.location.get_or_init(|| location);
    }

    pub fn get_location(&self) -> Location {
        *self
            .location
            .get()
            .expect("a buffered extent is flushed before its object is readable")
    }

    fn get_file(&self) -> &File {
        &self.packs.packs[self.get_location().pack_index].file
    }

    /// Writes `data` at `offset`. The write that ends the extent also makes it durable.
    pub fn write_bytes(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let (location, end) = (self.get_location(), offset + data.len() as u64);
        assert!(
            end <= location.length,
            "write ends at {end}, past the extent"
        );
        self.get_file()
            .write_all_at(data, location.offset + offset)?;
        if self.packs.is_fsync_enabled && end == location.length {
            self.get_file().sync_data()?;
        }
        Ok(())
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        if let Some(location) = self.location.take() {
            self.packs
                .live_byte_count
                .fetch_sub(location.length, Relaxed);
            self.packs.released_locations.lock().push(location);
        }
    }
}

/// A byte range of an extent.
#[derive(Clone)]
pub struct Slice {
    pub extent: Arc<Extent>,
    pub offset: u64,
    pub length: u64,
}

impl Slice {
    pub fn select_range(&self, range: Range<u64>) -> Self {
        Self {
            extent: self.extent.clone(),
            offset: self.offset + range.start,
            length: range.end - range.start,
        }
    }

    /// Reads on the calling thread if the page cache has the bytes, otherwise on a blocking thread.
    pub async fn read_bytes(self) -> io::Result<Bytes> {
        let mut buffer = vec![0; self.length as usize];
        let offset = self.extent.get_location().offset + self.offset;
        let result = rustix::io::preadv2(
            self.extent.get_file(),
            &mut [IoSliceMut::new(&mut buffer)],
            offset,
            ReadWriteFlags::NOWAIT,
        );
        if result == Ok(buffer.len()) {
            return Ok(buffer.into());
        }
        tokio::task::spawn_blocking(move || {
            self.extent.get_file().read_exact_at(&mut buffer, offset)?;
            Ok(buffer.into())
        })
        .await?
    }
}
