//! The pages that transactions have written: in memory, and for a large one also in a `ScratchFile`.

use std::{
    collections::BTreeMap,
    fmt,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use pagefill_format::{LayerImage, PageNumber, PageSize, Txid};
use roaring::RoaringBitmap;

use crate::{ScratchFile, Volume, VolumeError};

/// Spilled pages are written and copied in pieces of this size.
const CHUNK_BYTES: usize = 4 << 20;

/// A sparse file with pages at their offsets in the database, so that it needs no index.
pub(crate) struct SpilledPages {
    file: ScratchFile,
    page_size: PageSize,
    page_numbers: RoaringBitmap,
}

impl fmt::Debug for SpilledPages {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} spilled pages", self.page_numbers.len())
    }
}

impl SpilledPages {
    /// Fills `pages` with the pages from `first_page_number` on.
    fn read_pages(
        &self,
        first_page_number: PageNumber,
        pages: &mut [u8],
    ) -> Result<(), VolumeError> {
        (self.file).read_exact_at(self.page_size.to_byte_offset(first_page_number), pages)
    }

    /// Reads `page_numbers`, which ascend, with one system call for each run.
    fn read_chunk(
        &self,
        page_numbers: &[PageNumber],
    ) -> Result<Vec<(PageNumber, Bytes)>, VolumeError> {
        let (mut pages, page_size) = (Vec::new(), self.page_size.get());
        for run in page_numbers.chunk_by(|left, right| left + 1 == *right) {
            let mut data = vec![0; run.len() * page_size];
            self.read_pages(run[0], &mut data)?;
            let mut data = Bytes::from(data);
            pages.extend(run.iter().map(|number| (*number, data.split_to(page_size))));
        }
        Ok(pages)
    }
}

/// The uncommitted pages of one transaction. No page is both in memory and spilled.
#[derive(Default)]
pub struct WrittenPages {
    in_memory: BTreeMap<PageNumber, Bytes>,
    spilled: Option<Box<SpilledPages>>,
}

impl From<BTreeMap<PageNumber, Bytes>> for WrittenPages {
    fn from(in_memory: BTreeMap<PageNumber, Bytes>) -> Self {
        Self {
            in_memory,
            spilled: None,
        }
    }
}

impl WrittenPages {
    pub fn has_spilled(&self) -> bool {
        self.spilled.is_some()
    }

    pub fn count_pages_in_memory(&self) -> u64 {
        self.in_memory.len() as u64
    }

    pub fn count_pages(&self) -> u64 {
        let spilled_count = (self.spilled.as_ref()).map_or(0, |spilled| spilled.page_numbers.len());
        self.count_pages_in_memory() + spilled_count
    }

    /// Returns false, and leaves `page` alone, if the transaction has not written the page.
    pub fn read_page(&self, page_number: PageNumber, page: &mut [u8]) -> Result<bool, VolumeError> {
        match (self.in_memory.get(&page_number), &self.spilled) {
            (Some(written), _) => page.copy_from_slice(written),
            (None, Some(spilled)) if spilled.page_numbers.contains(page_number) => {
                spilled.read_pages(page_number, page)?
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    pub fn insert_page(&mut self, page_number: PageNumber, page: Bytes) {
        self.in_memory.insert(page_number, page);
        if let Some(spilled) = &mut self.spilled {
            spilled.page_numbers.remove(page_number);
        }
    }

    /// Removes the pages after `page_count`.
    pub fn truncate(&mut self, page_count: u32) {
        self.in_memory.split_off(&(page_count + 1));
        if let Some(spilled) = &mut self.spilled {
            spilled.page_numbers.remove_range(page_count + 1..);
            (spilled.file).set_length(spilled.page_size.to_byte_count(page_count));
        }
    }

    /// Moves the pages to the disk of `volume`, except page 1, which every transaction reads.
    /// After an error, each page is still in memory or spilled.
    pub fn spill_pages(&mut self, volume: &Volume) -> Result<(), VolumeError> {
        let page_size = volume.page_size;
        let spilled = match &mut self.spilled {
            Some(spilled) => spilled,
            None => self.spilled.insert(Box::new(SpilledPages {
                file: ScratchFile::new(volume.get_scratch_directory()),
                page_size,
                page_numbers: RoaringBitmap::new(),
            })),
        };
        let mut data = Vec::new();
        while let Some((&first, _)) = self.in_memory.range(2..).next() {
            let mut end = first;
            data.clear();
            for (page_number, page) in self.in_memory.range(first..) {
                if *page_number != end || data.len() >= CHUNK_BYTES {
                    break;
                }
                data.extend_from_slice(page);
                end += 1;
            }
            (spilled.file).write_at(page_size.to_byte_offset(first), &data)?;
            spilled.page_numbers.insert_range(first..end);
            (self.in_memory.extract_if(first..end, |_, _| true)).for_each(drop);
        }
        Ok(())
    }

    /// Returns the change that takes a database from `old_page_count` to `page_count` pages.
    pub(crate) fn into_change(
        mut self,
        txid: Txid,
        page_size: PageSize,
        old_page_count: u32,
        page_count: u32,
    ) -> Change {
        self.truncate(page_count);
        // SQLite does not write the lock-byte page, or a page that it allocates and frees at once.
        let added_pages = old_page_count + 1..=page_count;
        if let Some(spilled) = &mut self.spilled {
            spilled.page_numbers.insert_range(added_pages);
            spilled.page_numbers -= RoaringBitmap::from_iter(self.in_memory.keys());
            spilled.page_numbers.optimize();
        } else {
            let zero_page = Bytes::from(vec![0; page_size.get()]);
            for page_number in added_pages {
                (self.in_memory.entry(page_number)).or_insert_with(|| zero_page.clone());
            }
        }
        Change {
            spilled: self.spilled,
            ..Change::new(txid, page_count, self.in_memory.into_iter().collect())
        }
    }
}

/// The pages that one or more transactions wrote, with every page by which the database grew.
#[derive(Debug)]
pub struct Change {
    pub txid: Txid,
    /// The size of the database afterwards.
    pub page_count: u32,
    /// Those that are in memory, ascending.
    pub pages: Vec<(PageNumber, Bytes)>,
    spilled: Option<Box<SpilledPages>>,
    /// A layer in the bucket with this change and the earlier ones of its request.
    pub uploaded_layer: OnceLock<Box<LayerImage>>,
}

impl Change {
    pub(crate) fn new(txid: Txid, page_count: u32, pages: Vec<(PageNumber, Bytes)>) -> Self {
        Self {
            txid,
            page_count,
            pages,
            spilled: None,
            uploaded_layer: OnceLock::new(),
        }
    }

    pub fn has_spilled(&self) -> bool {
        self.spilled.is_some()
    }

    pub(crate) fn count_memory_bytes(&self) -> u64 {
        (self.pages.len() * self.pages.first().map_or(0, |(_, page)| page.len())) as u64
    }

    /// Returns the size of all pages.
    pub fn count_bytes(&self) -> u64 {
        let count_bytes =
            |spilled: &SpilledPages| (spilled.page_size).to_byte_count(spilled.page_numbers.len());
        self.count_memory_bytes() + self.spilled.as_deref().map_or(0, count_bytes)
    }

    pub(crate) fn list_page_numbers(&self) -> RoaringBitmap {
        let mut page_numbers =
            RoaringBitmap::from_iter(self.pages.iter().map(|(number, _)| number));
        (self.spilled.iter()).for_each(|spilled| page_numbers |= &spilled.page_numbers);
        page_numbers
    }

    pub(crate) fn has_spilled_page(&self, page_number: PageNumber) -> bool {
        (self.spilled.as_ref()).is_some_and(|spilled| spilled.page_numbers.contains(page_number))
    }

    fn get_spilled_pages(&self) -> &SpilledPages {
        self.spilled.as_ref().expect("the change has spilled")
    }

    /// `has_spilled_page` must hold for `page_number`.
    pub(crate) fn read_spilled_page(
        &self,
        page_number: PageNumber,
        page: &mut [u8],
    ) -> Result<(), VolumeError> {
        self.get_spilled_pages().read_pages(page_number, page)
    }
}

/// The newest version of each page of consecutive changes.
#[derive(Default)]
pub struct MergedChanges {
    /// Ascending.
    pub(crate) in_memory: Vec<(PageNumber, Bytes)>,
    /// Each change that has spilled, and the pages whose newest version is in its file.
    spilled: Vec<(Arc<Change>, RoaringBitmap)>,
}

impl MergedChanges {
    pub fn new(changes: &[Arc<Change>]) -> Self {
        let (mut in_memory, mut spilled) = (BTreeMap::new(), Vec::<(_, RoaringBitmap)>::new());
        for change in changes {
            if !spilled.is_empty() {
                let page_numbers = change.list_page_numbers();
                (spilled.iter_mut()).for_each(|(_, older)| *older -= &page_numbers);
            }
            if let Some(SpilledPages { page_numbers, .. }) = change.spilled.as_deref() {
                in_memory.retain(|page_number, _| !page_numbers.contains(*page_number));
                spilled.push((change.clone(), page_numbers.clone()));
            }
            in_memory.extend(change.pages.iter().cloned());
        }
        let end = changes.last().map_or(0, |change| change.page_count) + 1;
        in_memory.split_off(&end);
        (spilled.iter_mut()).for_each(|(_, page_numbers)| _ = page_numbers.remove_range(end..));
        Self {
            in_memory: in_memory.into_iter().collect(),
            spilled,
        }
    }

    pub fn list_page_numbers(&self) -> RoaringBitmap {
        let in_memory = RoaringBitmap::from_iter(self.in_memory.iter().map(|(number, _)| number));
        (self.spilled.iter()).fold(in_memory, |all, (_, page_numbers)| all | page_numbers)
    }

    /// Returns `None` if no change has the page.
    pub fn read_page(&self, page_number: PageNumber) -> Result<Option<Vec<u8>>, VolumeError> {
        let index = (self.in_memory).binary_search_by_key(&page_number, |(number, _)| *number);
        if let Ok(index) = index {
            return Ok(Some(self.in_memory[index].1.to_vec()));
        }
        let mut spilled = self.spilled.iter();
        let Some((change, _)) = spilled.find(|(_, numbers)| numbers.contains(page_number)) else {
            return Ok(None);
        };
        let mut page = vec![0; change.get_spilled_pages().page_size.get()];
        change.read_spilled_page(page_number, &mut page)?;
        Ok(Some(page))
    }

    /// Passes the spilled pages to `consume`, a few megabytes at a time. Each call's pages ascend.
    pub(crate) fn copy_spilled_pages(
        &self,
        mut consume: impl FnMut(&[(PageNumber, Bytes)]) -> Result<(), VolumeError>,
    ) -> Result<(), VolumeError> {
        for (change, page_numbers) in &self.spilled {
            let (spilled, mut page_numbers) = (change.get_spilled_pages(), page_numbers.iter());
            let chunk_length = CHUNK_BYTES / spilled.page_size.get();
            while let chunk = Vec::from_iter(page_numbers.by_ref().take(chunk_length))
                && !chunk.is_empty()
            {
                consume(&spilled.read_chunk(&chunk)?)?;
            }
        }
        Ok(())
    }
}
