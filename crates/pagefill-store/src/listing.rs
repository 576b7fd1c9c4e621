//! Listings, one page at a time.

use std::{cell::Cell, pin::pin, sync::Arc, time::SystemTime};

use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use object_store::path::Path;
use tokio::time::Instant;

use crate::{
    Priority, Store, StoreError,
    attempt::Attempt,
    error::Failure,
    http::TRUNCATED_PAGE_CALLBACK,
    request::{Operation, Request},
};

/// The most keys that S3 returns for one request.
const PAGE_ENTRY_COUNT: usize = 1000;
/// Later pages do not count as progress, so a listing that never ends times out.
const MAX_TRUNCATED_PAGE_COUNT: u32 = 1000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListEntry {
    /// Relative to the store's prefix.
    pub key: String,
    pub size: u64,
    pub modified: SystemTime,
}

impl Store {
    /// Lists the objects below `prefix`, which consists of whole path segments, whose keys sort
    /// after `start_after`. Pages are in key order and never empty, and an error ends the stream.
    ///
    /// A page is requested when the stream is polled, and has its own timeout and retries. It
    /// starts after the previous page's last key, so the caller may delete what it has received.
    pub fn list_pages(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        priority: Priority,
    ) -> BoxStream<'static, Result<Vec<ListEntry>, StoreError>> {
        let (store, prefix) = (self.clone(), Arc::<str>::from(prefix));
        let first_cursor = Some(start_after.map(str::to_owned));
        stream::try_unfold(first_cursor, move |cursor| {
            let (store, prefix) = (store.clone(), prefix.clone());
            async move {
                let Some(start_after) = cursor else {
                    return Ok(None);
                };
                let page = (store.list_page(&prefix, start_after.as_deref(), priority)).await?;
                let last_entry = page.get(PAGE_ENTRY_COUNT - 1);
                let next_cursor = last_entry.map(|entry| Some(entry.key.clone()));
                Ok((!page.is_empty()).then_some((page, next_cursor)))
            }
        })
        .boxed()
    }

    /// Collects all pages of `list_pages`.
    pub async fn list(
        &self,
        prefix: &str,
        priority: Priority,
    ) -> Result<Vec<ListEntry>, StoreError> {
        self.list_pages(prefix, None, priority).try_concat().await
    }

    /// Like `list`, for the keys that sort before `end_key`. Later pages are not requested.
    pub async fn list_before(
        &self,
        prefix: &str,
        end_key: &str,
        priority: Priority,
    ) -> Result<Vec<ListEntry>, StoreError> {
        let mut entries = Vec::new();
        let mut pages = self.list_pages(prefix, None, priority);
        while let Some(mut page) = pages.try_next().await? {
            let count = page.partition_point(|entry| entry.key.as_str() < end_key);
            entries.extend(page.drain(..count));
            if !page.is_empty() {
                break;
            }
        }
        Ok(entries)
    }

    /// Lists the path segments that directly follow `prefix` in keys that continue after them.
    pub async fn list_directories(
        &self,
        prefix: &str,
        priority: Priority,
    ) -> Result<Vec<String>, StoreError> {
        let read_directories = |attempt: Attempt| async move {
            let backend = attempt.start_request("list");
            let listing = backend
                .list_with_delimiter(Some(attempt.get_path()))
                .await?;
            let names = listing.common_prefixes.iter().filter_map(Path::filename);
            Ok(names.map(str::to_owned).collect())
        };
        Request::new(&self.client, Operation::List, prefix, 0, priority)?
            .execute(move |attempt| {
                track_page_progress(attempt.request.clone(), read_directories(attempt))
            })
            .await
    }

    pub(crate) async fn list_page(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        priority: Priority,
    ) -> Result<Vec<ListEntry>, StoreError> {
        let offset = (start_after.map(|key| self.client.parse_path(key))).transpose()?;
        let prefix_length = self.client.key_prefix.len();
        Request::new(&self.client, Operation::List, prefix, 0, priority)?
            .execute(move |attempt| {
                track_page_progress(
                    attempt.request.clone(),
                    read_page(attempt, offset.clone(), prefix_length),
                )
            })
            .await
    }
}

/// Counts each page of `listing` that no other attempt has reached as progress of `request`. For a
/// range of delete markers, a versioned bucket returns many pages with few keys or none.
fn track_page_progress<F: Future>(
    request: Arc<Request>,
    listing: F,
) -> impl Future<Output = F::Output> {
    let page_count = Cell::new(0);
    let record_page = move || {
        page_count.set(MAX_TRUNCATED_PAGE_COUNT.min(page_count.get() + 1));
        let mut longest_listing = request.longest_listing.lock();
        if longest_listing.is_none_or(|(longest, _)| longest < page_count.get()) {
            *longest_listing = Some((page_count.get(), Instant::now()));
            *request.progressed_at.lock() = Instant::now();
        }
    };
    TRUNCATED_PAGE_CALLBACK.scope(Box::new(record_page), listing)
}

async fn read_page(
    attempt: Attempt,
    mut offset: Option<Path>,
    prefix_length: usize,
) -> Result<Vec<ListEntry>, Failure> {
    let (backend, prefix) = (attempt.start_request("list"), Some(attempt.get_path()));
    let listing = match &offset {
        Some(offset) => backend.list_with_offset(prefix, offset),
        None => backend.list(prefix),
    };
    let mut listing = pin!(listing);
    let mut entries = Vec::new();
    while entries.len() < PAGE_ENTRY_COUNT
        && let Some(metadata) = attempt.await_progress(listing.try_next()).await?
    {
        let location = metadata.location;
        // The next page would skip or repeat keys.
        if let Some(previous) = offset.as_ref().filter(|previous| **previous >= location) {
            // `object_store` strips the final slash of a directory marker's key.
            if metadata.size == 0 && format!("{location}/").as_str() > previous.as_ref() {
                continue;
            }
            return Err(Failure::Permanent(format!(
                "ListObjectsV2 returned {location} after {previous}; \
                 pagefill requires ascending keys and the start-after parameter"
            )));
        }
        let key = location.as_ref().get(prefix_length..);
        entries.push(ListEntry {
            key: key.unwrap_or_default().to_owned(),
            size: metadata.size,
            modified: metadata.last_modified.into(),
        });
        offset = Some(location);
    }
    Ok(entries)
}
