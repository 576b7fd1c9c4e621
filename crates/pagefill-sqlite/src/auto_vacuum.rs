//! Fetches the pages that a vacuum is about to move from the end of the file into free pages.
//!
//! That happens inside a commit or a pragma, which run-ahead does not execute.

use std::{
    ffi::{c_char, c_uint, c_void},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use pagefill_format::{PageNumber, PageSource, PointerMaps, btree::DatabaseHeader};
use pagefill_volume::{FetchOptions, Volume, VolumeError};
use rusqlite::{Connection, ffi};

/// The most pages that one miss fetches.
const MAX_MOVED_PAGE_COUNT: u32 = 2048;

/// Makes each commit with `auto_vacuum = FULL` store its number of free pages in `free_page_count`.
pub(crate) fn observe_vacuums(connection: &Connection, free_page_count: Arc<AtomicU32>) {
    unsafe extern "C" fn store_count(
        counter: *mut c_void,
        _schema: *const c_char,
        _page_count: c_uint,
        free_page_count: c_uint,
        _page_bytes: c_uint,
    ) -> c_uint {
        // SAFETY: `counter` comes from `Arc::into_raw`, and SQLite has not called `drop_counter` yet.
        unsafe { &*counter.cast::<AtomicU32>() }.store(free_page_count, Relaxed);
        // Vacuums every free page, as SQLite does without a callback.
        free_page_count
    }
    unsafe extern "C" fn drop_counter(counter: *mut c_void) {
        // SAFETY: `counter` comes from `Arc::into_raw`, and SQLite calls this once.
        drop(unsafe { Arc::from_raw(counter.cast::<AtomicU32>()) });
    }
    let counter = Arc::into_raw(free_page_count).cast_mut().cast();
    // SAFETY: the connection is open, and both callbacks expect the type of `counter`.
    unsafe {
        ffi::sqlite3_autovacuum_pages(
            connection.handle(),
            Some(store_count),
            counter,
            Some(drop_counter),
        );
    }
}

/// If a vacuum would move `page_number`, fetches it with the next pages to move and their parents.
/// `free_page_count` is that of a commit in progress, or 0.
pub(crate) async fn fetch_moved_pages(
    volume: &Arc<Volume>,
    page_number: PageNumber,
    free_page_count: u32,
) -> Result<(), VolumeError> {
    let header = volume.read_page(1).ok();
    let header = header.and_then(|page| DatabaseHeader::parse(&page).ok());
    let Some((header, maps)) = header.zip(header.as_ref().and_then(PointerMaps::new)) else {
        return Ok(());
    };
    let page_count = volume.begin_snapshot().page_count;
    let final_count = page_count.saturating_sub(free_page_count.max(header.free_page_count));
    // The pointer maps of the removed pages are removed too.
    let removed_map_count = maps.iter_maps(page_count - final_count + 1).count() as u32;
    let start = (final_count.saturating_sub(removed_map_count))
        .max(page_number.saturating_sub(MAX_MOVED_PAGE_COUNT));
    if page_number <= start {
        return Ok(());
    }
    let mut map_pages = Vec::from_iter((start + 1..=page_number).map(|page| maps.find_map(page)));
    map_pages.dedup();
    (volume.fetch_pages(map_pages.clone(), FetchOptions::default())).await?;
    let mut pages = Vec::new();
    for map in map_pages {
        let map_page = volume.read_page(map).unwrap_or_default();
        for page in (start + 1..=page_number).filter(|page| maps.find_map(*page) == map) {
            if let Some(parent) = maps.read_parent(&map_page, page) {
                pages.extend([page, parent, maps.find_map(parent)]);
            }
        }
    }
    pages.sort_unstable();
    pages.dedup();
    volume.fetch_pages(pages, FetchOptions::default()).await
}
