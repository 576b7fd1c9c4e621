//! Waiting for pages, whoever fetches them.
//!
//! A busy tenant receives thousands of reads a second while hundreds of tasks wait, so an arrival
//! wakes only those that wait for its pages.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use pagefill_format::PageNumber;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Volume;

#[derive(Default)]
pub(crate) struct PageWaiters {
    /// By awaited page and waiter id, so that the order of wakeups is deterministic.
    entries: Mutex<BTreeMap<(PageNumber, u64), Arc<Notify>>>,
    next_id: AtomicU64,
}

/// A waiter's entries, which are removed when it is dropped.
struct Registration<'a> {
    waiters: &'a PageWaiters,
    pages: &'a [PageNumber],
    id: u64,
    notify: Arc<Notify>,
}

impl Registration<'_> {
    fn iter_keys(&self) -> impl Iterator<Item = (PageNumber, u64)> {
        self.pages.iter().map(|page| (*page, self.id))
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        let mut waiters = self.waiters.entries.lock();
        self.iter_keys().for_each(|key| drop(waiters.remove(&key)));
    }
}

impl PageWaiters {
    fn register<'a>(&'a self, pages: &'a [PageNumber]) -> Registration<'a> {
        let registration = Registration {
            waiters: self,
            pages,
            id: self.next_id.fetch_add(1, Relaxed),
            notify: Arc::default(),
        };
        let entries = (registration.iter_keys()).map(|key| (key, registration.notify.clone()));
        self.entries.lock().extend(entries);
        registration
    }

    /// Wakes the waiters of `pages`, which have become readable.
    pub fn notify_pages(&self, pages: &[PageNumber]) {
        let waiters = self.entries.lock();
        for &page in pages {
            (waiters.range((page, 0)..=(page, u64::MAX)))
                .for_each(|(_, notify)| notify.notify_one());
        }
    }

    /// Wakes every waiter, after a change that may have made any page readable.
    pub fn notify_waiters(&self) {
        self.entries
            .lock()
            .values()
            .for_each(|notify| notify.notify_one());
    }
}

impl Volume {
    /// Returns once some page of `pages` needs no fetch.
    pub async fn wait_for_any_page(&self, pages: &[PageNumber]) {
        let registration = self.page_waiters.register(pages);
        while self.count_leading_pages(pages, true) == pages.len() {
            registration.notify.notified().await;
        }
    }

    /// Returns once no page of `pages` needs a fetch.
    pub async fn wait_for_pages(&self, mut pages: &[PageNumber]) {
        loop {
            pages = &pages[self.count_leading_pages(pages, false)..];
            if pages.is_empty() {
                return;
            }
            self.wait_for_any_page(&pages[..1]).await;
        }
    }

    /// Counts the pages at the start of `pages` that need a fetch, or that need none.
    fn count_leading_pages(&self, pages: &[PageNumber], needs_fetch: bool) -> usize {
        let state = self.state.read();
        let is_counted = |page: &&PageNumber| state.needs_fetch(**page) == needs_fetch;
        pages.iter().take_while(is_counted).count()
    }
}
