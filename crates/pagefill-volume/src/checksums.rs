//! The checksums of a volume's pages.
//!
//! Invariant: `find_checksum` returns the checksum of a page's last write, or nothing. A checksum is
//! in memory until a sync stores its block in the file, and the block's digest stays in memory. So a
//! disk that loses the write of a page cannot hide that by also losing the write of its checksum.
//!
//! Only a sync writes the file, with the checksums of the state that it records. So after a restart,
//! a page that a later commit has overwritten fails its checksum.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    ops::RangeInclusive,
    os::unix::fs::FileExt,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use bytes::Bytes;
use pagefill_format::{PageNumber, compute_checksum};
use parking_lot::{Mutex, RwLock};

const ENTRIES_PER_BLOCK: u32 = 256;
const BLOCK_BYTES: usize = 4 * ENTRIES_PER_BLOCK as usize;
/// The entry of a page that has no checksum in a block.
const NO_ENTRY: [u8; 4] = [0; 4];
/// The digest of a block that was never stored.
const NO_DIGEST: u32 = 0;

type Block = [[u8; 4]; ENTRIES_PER_BLOCK as usize];
const EMPTY_BLOCK: Block = [NO_ENTRY; ENTRIES_PER_BLOCK as usize];

/// The id of a `Checksums`, the index of one of its blocks, and that block's digest.
type BlockKey = (u64, u32, u32);
type BlockSlot = Mutex<Option<Box<(BlockKey, Block)>>>;

static NEXT_ID: AtomicU64 = AtomicU64::new(0);

/// Stored blocks that have passed their digest, for all volumes. Each has one possible slot. They take up to
/// 5 MiB, and spare a second system call for each page of up to 4 GiB of 4 KiB pages.
static VERIFIED_BLOCKS: [BlockSlot; 4096] = [const { Mutex::new(None) }; _];

/// Returns the checksum of a page or the digest of a block. Neither is ever 0.
pub(crate) fn compute_nonzero_checksum(bytes: &[u8]) -> u32 {
    compute_checksum(&[bytes]).max(1)
}

/// Checksums that were computed before the file lock was taken, in ascending order of page number.
#[derive(Default)]
pub(crate) struct KnownChecksums(Vec<(PageNumber, u32)>);

impl KnownChecksums {
    /// `pages` ascend. A write that is given the result must have these contents for these pages.
    pub fn compute_checksums(pages: &[(PageNumber, Bytes)]) -> Self {
        let compute_entry = |(number, page): &(_, Bytes)| (*number, compute_nonzero_checksum(page));
        Self(pages.iter().map(compute_entry).collect())
    }

    pub fn find_or_compute(&self, page_number: PageNumber, page: &[u8]) -> u32 {
        match (self.0).binary_search_by_key(&page_number, |(number, _)| *number) {
            Ok(index) => self.0[index].1,
            Err(_) => compute_nonzero_checksum(page),
        }
    }
}

/// Returns the index of the page's block, and that of its entry in the block.
fn locate_entry(page_number: PageNumber) -> (u32, usize) {
    let entry_index = (page_number % ENTRIES_PER_BLOCK) as usize;
    (page_number / ENTRIES_PER_BLOCK, entry_index)
}

fn get_block_offset(block_index: u32) -> u64 {
    u64::from(block_index) * BLOCK_BYTES as u64
}

/// Returns `None` unless the stored block has `digest`.
fn read_block(file: &File, block_index: u32, digest: u32) -> Option<Block> {
    read_cached_block(file, false, block_index, digest)
}

fn read_cached_block(
    file: &File,
    is_in_memory: bool,
    block_index: u32,
    digest: u32,
) -> Option<Block> {
    let mut block = EMPTY_BLOCK;
    let (bytes, offset) = (block.as_flattened_mut(), get_block_offset(block_index));
    (digest != NO_DIGEST && crate::cached_read::read_cached(file, is_in_memory, bytes, offset))
        .then_some(())?;
    (compute_nonzero_checksum(bytes) == digest).then_some(block)
}

fn add_older_entries(block: &mut Block, older: &Block) {
    for (entry, older_entry) in block.iter_mut().zip(older) {
        if *entry == NO_ENTRY {
            *entry = *older_entry;
        }
    }
}

/// A page's checksum is its entry in the first of these that has one.
#[derive(Default)]
struct Tables {
    /// Pages that were written since the last sync began.
    unsynced: BTreeMap<u32, Box<Block>>,
    /// Pages that were written earlier, and whose checksums no sync has stored yet.
    syncing: BTreeMap<u32, Box<Block>>,
    /// One for each block of the file.
    digests: Vec<u32>,
}

impl Tables {
    fn get_digest(&self, block_index: u32) -> u32 {
        *self.digests.get(block_index as usize).unwrap_or(&NO_DIGEST)
    }
}

pub(crate) struct Checksums {
    id: u64,
    /// Never locked during I/O.
    tables: RwLock<Tables>,
}

impl Checksums {
    /// `digests` are empty, or a result of `store_blocks`.
    pub fn new(digests: Vec<u32>) -> Self {
        Self {
            id: NEXT_ID.fetch_add(1, Relaxed),
            tables: RwLock::new(Tables {
                digests,
                ..Tables::default()
            }),
        }
    }

    /// A concurrent `store_blocks` can make one call fail, but not the next.
    pub fn find_checksum(
        &self,
        file: &File,
        is_in_memory: bool,
        page_number: PageNumber,
    ) -> Option<u32> {
        let ((block_index, entry_index), tables) = (locate_entry(page_number), self.tables.read());
        let get_entry = |block: &Block| {
            (block[entry_index] != NO_ENTRY).then(|| u32::from_le_bytes(block[entry_index]))
        };
        let checksum = ([&tables.unsynced, &tables.syncing].into_iter())
            .find_map(|blocks| get_entry(blocks.get(&block_index)?));
        let digest = tables.get_digest(block_index);
        drop(tables);
        checksum.or_else(|| {
            let key = (self.id, block_index, digest);
            // An odd multiplier spreads the first blocks of consecutive volumes over all slots.
            let slot_index =
                (self.id as usize * 2531 + block_index as usize) % VERIFIED_BLOCKS.len();
            let slot = &VERIFIED_BLOCKS[slot_index];
            if let Some((_, block)) = slot.lock().as_deref().filter(|(other, _)| *other == key) {
                return get_entry(block);
            }
            // The slot is not locked during the read, as the disk may stall.
            let block = read_cached_block(file, is_in_memory, block_index, digest)?;
            *slot.lock() = Some(Box::new((key, block)));
            get_entry(&block)
        })
    }

    /// Returns the pages of the block of `page_number`, if that block is stored and damaged.
    pub fn find_damaged_block(
        &self,
        file: &File,
        page_number: PageNumber,
    ) -> Option<RangeInclusive<PageNumber>> {
        let (block_index, _) = locate_entry(page_number);
        let digest = self.tables.read().get_digest(block_index);
        let first_page_number = block_index * ENTRIES_PER_BLOCK;
        (digest != NO_DIGEST && read_block(file, block_index, digest).is_none())
            .then(|| first_page_number..=first_page_number + (ENTRIES_PER_BLOCK - 1))
    }

    pub fn set_checksums(&self, checksums: impl Iterator<Item = (PageNumber, u32)>) {
        let mut tables = self.tables.write();
        for (page_number, checksum) in checksums {
            let (block_index, entry_index) = locate_entry(page_number);
            let block = (tables.unsynced.entry(block_index)).or_insert_with(|| EMPTY_BLOCK.into());
            block[entry_index] = checksum.to_le_bytes();
        }
    }

    /// Fixes the checksums that the next `store_blocks` stores. No page may be written meanwhile.
    pub fn begin_sync(&self) {
        let mut tables = self.tables.write();
        for (block_index, mut block) in std::mem::take(&mut tables.unsynced) {
            if let Some(older) = tables.syncing.get(&block_index) {
                add_older_entries(&mut block, older);
            }
            tables.syncing.insert(block_index, block);
        }
    }

    /// Durably stores the checksums as of `begin_sync`, and returns the digests of all blocks.
    /// After an error they stay in memory. It must not run concurrently with itself or `begin_sync`.
    pub fn store_blocks(&self, file: &File) -> io::Result<Vec<u32>> {
        let tables = self.tables.read();
        let (block_indexes, mut digests) = (
            Vec::from_iter(tables.syncing.keys().copied()),
            tables.digests.clone(),
        );
        drop(tables);
        for &block_index in &block_indexes {
            digests.resize(digests.len().max(block_index as usize + 1), NO_DIGEST);
            let digest = &mut digests[block_index as usize];
            let stored_block = read_block(file, block_index, *digest).unwrap_or(EMPTY_BLOCK);
            // Readers find every entry in memory while the stored block changes.
            let mut tables = self.tables.write();
            let block = tables
                .syncing
                .get_mut(&block_index)
                .expect("only a sync removes blocks");
            add_older_entries(block, &stored_block);
            let block = **block;
            drop(tables);
            file.write_all_at(block.as_flattened(), get_block_offset(block_index))?;
            *digest = compute_nonzero_checksum(block.as_flattened());
        }
        if !block_indexes.is_empty() {
            file.sync_data()?;
        }
        let mut tables = self.tables.write();
        tables.digests.clone_from(&digests);
        let stored_blocks = std::mem::take(&mut tables.syncing);
        drop((tables, stored_blocks));
        Ok(digests)
    }
}
