//! Listings, one page at a time.

use std::{collections::BTreeSet, sync::Arc, time::SystemTime};

use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use object_store::{
    ListResult,
    list::{PaginatedListOptions, PaginatedListResult},
    path::Path,
};

use crate::{
    Priority, Store, StoreError,
    attempt::Attempt,
    error::Failure,
    request::{Operation, Request},
};

/// The most keys that S3 returns for one request.
const PAGE_ENTRY_COUNT: usize = 1000;
/// A listing fails after this many consecutive replies without a new key, so that it always ends. For
/// a range of delete markers, a versioned bucket returns one such reply for every 1,000.
const MAX_EMPTY_REPLY_COUNT: u32 = 2000;
/// A malformed listing is requested up to this many times, as it may have been corrupted in transit.
const MAX_LISTING_COUNT: u32 = 4;

enum ListingError {
    /// A key is out of order, or is not a valid path.
    Malformed(String),
    Store(StoreError),
}

impl From<StoreError> for ListingError {
    fn from(error: StoreError) -> Self {
        Self::Store(error)
    }
}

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
        let read_directories = || async move {
            let mut directories = BTreeSet::new();
            let add_reply = |reply: ListResult| {
                directories.extend(reply.common_prefixes);
                Ok(Some(directories.len()))
            };
            let options = PaginatedListOptions {
                delimiter: Some("/".into()),
                ..Default::default()
            };
            (self.read_replies(prefix, options, priority, add_reply)).await?;
            let names = directories.iter().filter_map(Path::filename);
            Ok(names.map(str::to_owned).collect())
        };
        retry_malformed_listing(prefix, read_directories).await
    }

    /// Returns whether an object has the key `key` with a final slash. A listing omits that slash.
    pub async fn has_directory_marker(
        &self,
        key: &str,
        priority: Priority,
    ) -> Result<bool, StoreError> {
        let entries = self.list_page(key, None, priority).await?;
        Ok(entries.first().is_some_and(|entry| entry.key == key))
    }

    /// Returns fewer than `PAGE_ENTRY_COUNT` entries only at the end of the listing.
    pub(crate) async fn list_page(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        priority: Priority,
    ) -> Result<Vec<ListEntry>, StoreError> {
        let read_entries = || async move {
            let mut offset = (start_after.map(|key| self.client.parse_path(key))).transpose()?;
            let options = PaginatedListOptions {
                offset: offset.as_ref().map(Path::to_string),
                ..Default::default()
            };
            let mut entries = Vec::new();
            let add_reply = |reply: ListResult| {
                let prefix_length = self.client.key_prefix.len();
                append_entries(&mut entries, reply, &mut offset, prefix_length)?;
                Ok(Some(entries.len()).filter(|count| *count < PAGE_ENTRY_COUNT))
            };
            (self.read_replies(prefix, options, priority, add_reply)).await?;
            entries.truncate(PAGE_ENTRY_COUNT);
            Ok(entries)
        };
        retry_malformed_listing(prefix, read_entries).await
    }

    /// Follows a listing's continuation tokens. Each reply has its own timeout, hedges and retries.
    ///
    /// `add_reply` returns the total number of keys that it has, or `None` to end the listing.
    async fn read_replies(
        &self,
        prefix: &str,
        mut options: PaginatedListOptions,
        priority: Priority,
        mut add_reply: impl FnMut(ListResult) -> Result<Option<usize>, ListingError>,
    ) -> Result<(), ListingError> {
        let (mut key_count, mut empty_reply_count) = (0, 0);
        while empty_reply_count < MAX_EMPTY_REPLY_COUNT {
            let request_options = options.clone();
            let send = move |attempt| {
                let reply = read_reply(attempt, request_options.clone());
                async move {
                    match reply.await {
                        Err(error @ object_store::Error::InvalidPath { .. }) => {
                            Ok(Err(ListingError::Malformed(error.to_string())))
                        }
                        reply => reply.map(Ok).map_err(Failure::from),
                    }
                }
            };
            let request = Request::new(&self.client, Operation::List, prefix, 0, priority)?;
            let reply = request.execute(send).await??;
            let Some((count, token)) = add_reply(reply.result)?.zip(reply.page_token) else {
                return Ok(());
            };
            empty_reply_count = (empty_reply_count + 1) * u32::from(count == key_count);
            (key_count, options.page_token) = (count, Some(token));
        }
        let cause = format!("{MAX_EMPTY_REPLY_COUNT} consecutive truncated pages have no key");
        Err(reject_listing(prefix, &cause).into())
    }
}

fn reject_listing(prefix: &str, cause: &str) -> StoreError {
    StoreError::Rejected {
        key: prefix.to_owned(),
        cause: Operation::List.describe_failure(cause),
    }
}

async fn retry_malformed_listing<T, F: Future<Output = Result<T, ListingError>>>(
    prefix: &str,
    read_listing: impl Fn() -> F,
) -> Result<T, StoreError> {
    let mut listing_count = 1;
    loop {
        match read_listing().await {
            Ok(listing) => return Ok(listing),
            Err(ListingError::Store(error)) => return Err(error),
            Err(ListingError::Malformed(cause)) if listing_count == MAX_LISTING_COUNT => {
                return Err(reject_listing(prefix, &cause));
            }
            Err(ListingError::Malformed(cause)) => {
                tracing::warn!(prefix, cause, "repeating a malformed listing");
                listing_count += 1;
            }
        }
    }
}

/// Sends one ListObjectsV2 request.
async fn read_reply(
    attempt: Attempt,
    options: PaginatedListOptions,
) -> object_store::Result<PaginatedListResult> {
    let (backend, path) = (attempt.start_request("list"), attempt.get_path());
    if let Some(paginated) = &attempt.request.client.backends.paginated {
        let prefix = (!path.as_ref().is_empty()).then(|| format!("{path}/"));
        return paginated.list_paginated(prefix.as_deref(), options).await;
    }
    // An in-process store has no continuation tokens and no directory markers, so one reply suffices.
    let result = if options.delimiter.is_some() {
        backend.list_with_delimiter(Some(path)).await?
    } else {
        let mut listing = match options.offset {
            Some(offset) => backend.list_with_offset(Some(path), &Path::parse(offset)?),
            None => backend.list(Some(path)),
        };
        let mut objects = Vec::new();
        while objects.len() < PAGE_ENTRY_COUNT
            && let Some(metadata) = attempt.await_progress(listing.try_next()).await?
        {
            objects.push(metadata);
        }
        ListResult {
            objects,
            common_prefixes: Vec::new(),
            extensions: Default::default(),
        }
    };
    let page_token = None;
    Ok(PaginatedListResult { result, page_token })
}

/// Appends the objects of `reply`, which must sort after `offset`, and advances `offset`.
fn append_entries(
    entries: &mut Vec<ListEntry>,
    reply: ListResult,
    offset: &mut Option<Path>,
    prefix_length: usize,
) -> Result<(), ListingError> {
    for metadata in reply.objects {
        let location = metadata.location;
        // The next page would skip or repeat keys.
        if let Some(previous) = offset.as_ref().filter(|previous| **previous >= location) {
            // `object_store` strips the final slash of a directory marker's key.
            if metadata.size == 0 && format!("{location}/").as_str() > previous.as_ref() {
                continue;
            }
            return Err(ListingError::Malformed(format!(
                "the store returned {location} after {previous}; \
                 pagefill requires ascending keys and the start-after parameter"
            )));
        }
        let key = location.as_ref().get(prefix_length..);
        entries.push(ListEntry {
            key: key.unwrap_or_default().to_owned(),
            size: metadata.size,
            modified: metadata.last_modified.into(),
        });
        *offset = Some(location);
    }
    Ok(())
}
