//! Waiting for pages, whoever fetches them.
//!
//! A busy tenant receives thousands of reads a second while hundreds of tasks wait, so an arrival
//! wakes only those that wait for its pages.

use std::{collections::BTreeMap, sync::Arc};

use pagefill_format::PageNumber;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Volume;

/// By awaited page, and by the address of the waiter's `Notify`.
#[derive(Default)]
pub(crate) struct PageWaiters(Mutex<BTreeMap<(PageNumber, usize), Arc<Notify>>>);

/// A waiter's entries, which are removed when it is dropped.
struct Registration<'a> {
    waiters: &'a PageWaiters,
    pages: &'a [PageNumber],
    notify: Arc<Notify>,
}

impl Registration<'_> {
    fn iter_keys(&self) -> impl Iterator<Item = (PageNumber, usize)> {
        let address = Arc::as_ptr(&self.notify).addr();
        self.pages.iter().map(move |page| (*page, address))
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        let mut waiters = self.waiters.0.lock();
        self.iter_keys().for_each(|key| drop(waiters.remove(&key)));
    }
}

impl PageWaiters {
    fn register<'a>(&'a self, pages: &'a [PageNumber]) -> Registration<'a> {
        let registration = Registration {
            waiters: self,
            pages,
            notify: Arc::default(),
        };
        let entries = (registration.iter_keys()).map(|key| (key, registration.notify.clone()));
        self.0.lock().extend(entries);
        registration
    }

    /// Wakes the waiters of `pages`, which have become readable.
    pub fn notify_pages(&self, pages: &[PageNumber]) {
        let waiters = self.0.lock();
        for &page in pages {
            (waiters.range((page, 0)..=(page, usize::MAX)))
                .for_each(|(_, notify)| notify.notify_one());
        }
    }

    /// Wakes every waiter, after a change that may have made any page readable.
    pub fn notify_waiters(&self) {
        self.0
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
