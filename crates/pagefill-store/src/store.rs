//! The public operations.

use std::{ops::Range, sync::Arc, time::SystemTime};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesOrdered};
use object_store::{ObjectStore, PutMode, UpdateVersion, memory::InMemory};
use pagefill_runtime::CpuPressure;

use crate::{
    Priority, StoreClock, StoreError, StoreOptions, TimeBounds, Tuning,
    attempt::Attempt,
    backend::Backends,
    client::Client,
    clock::CONFIRMING_REPLY_COUNT,
    error::Failure,
    request::{Operation, Request, compute_flow_id},
    scheduler::{Permit, SMALL_REQUEST_BYTES},
};

/// An object's entity tag. On S3, equal contents can have equal versions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version(pub String);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    pub bytes: Bytes,
    pub version: Version,
    /// `Last-Modified`, by the store's clock. S3 truncates it to seconds.
    pub modified: SystemTime,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReadOutcome {
    Changed(Object),
    Unchanged,
    Missing,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CreateOutcome {
    /// The object holds the caller's bytes, whichever request wrote them.
    Created,
    /// The object holds these other bytes.
    Exists(Bytes),
}

/// A handle to the bucket. Clones share connections and the scheduler.
///
/// The first two segments of a key name the tenant that is charged for the request.
///
/// A retried or hedged write can reach the store after its call has returned. A caller must
/// therefore tolerate a created object reappearing after its deletion, and must never `replace`
/// an object with contents that it had before.
#[derive(Clone)]
pub struct Store {
    pub(crate) client: Arc<Client>,
    location: Arc<str>,
}

impl std::fmt::Debug for Store {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Store({:?})", self.client.key_prefix)
    }
}

impl Store {
    /// Validates `options` and builds the S3 clients. It sends no request.
    pub fn connect(options: &StoreOptions, tuning: Tuning) -> Result<Self, StoreError> {
        if let Some(rate) = tuning
            .fill_mb_per_s
            .filter(|rate| rate.is_nan() || *rate <= 0.0)
        {
            return Err(StoreError::Configuration(format!(
                "--fill-mb-per-s must be positive, but is {rate}"
            )));
        }
        let key_prefix = match options.parse_location()?.1 {
            "" => String::new(),
            prefix => format!("{prefix}/"),
        };
        let backends = Backends::from_builder(options.create_builder()?)?;
        Ok(Self {
            location: options.format_location()?.into(),
            ..Self::new(backends, key_prefix, tuning)
        })
    }

    pub fn from_object_store(backend: Arc<dyn ObjectStore>, tuning: Tuning) -> Self {
        Self::from_object_store_with_clock(backend, Arc::default(), tuning)
    }

    /// Like `from_object_store`, for a `backend` that reports its replies' dates to `clock`.
    pub fn from_object_store_with_clock(
        backend: Arc<dyn ObjectStore>,
        clock: Arc<StoreClock>,
        tuning: Tuning,
    ) -> Self {
        let backends = Backends::from_object_store(backend, clock);
        Self::new(backends, String::new(), tuning)
    }

    pub fn new_in_memory() -> Self {
        Self::from_object_store(Arc::new(InMemory::new()), Tuning::default())
    }

    fn new(backends: Backends, key_prefix: String, tuning: Tuning) -> Self {
        let client = Arc::new(Client::new(backends, key_prefix, tuning, Arc::default()));
        Self {
            client,
            location: Arc::default(),
        }
    }

    /// Returns the configured endpoint, bucket and key prefix. It is empty unless `connect` made the handle.
    pub fn get_location(&self) -> &str {
        &self.location
    }

    /// Returns the CPU pressure of the server that has this handle.
    pub fn get_cpu_pressure(&self) -> &Arc<CpuPressure> {
        &self.client.cpu_pressure
    }

    /// Returns a handle with its own connections, queues and budgets, which no load on this one delays.
    ///
    /// It is for a few small requests. Their backoff does not grow, so they get through a rate limit first.
    pub fn create_isolated_handle(&self) -> Result<Self, StoreError> {
        let client = Arc::new(self.client.create_isolated_client()?);
        Ok(Self {
            client,
            location: self.location.clone(),
        })
    }

    /// Returns the time against which a request's deadline is tested. It is never earlier than `get_unix_time_ms`.
    pub fn get_deadline_time_ms(&self) -> u64 {
        self.client.backends.clock.get_deadline_time_ms()
    }

    /// Returns the current time according to the store's replies. See [`StoreClock`].
    ///
    /// Before the first successful reply, it is the wall clock's time; see `synchronize_clock`.
    pub fn get_unix_time_ms(&self) -> u64 {
        self.client.backends.clock.get_unix_time_ms()
    }

    /// Returns the date for a commit or a restore in place. See [`StoreClock::get_event_time_ms`].
    pub fn get_event_time_ms(&self) -> u64 {
        self.client.backends.clock.get_event_time_ms()
    }

    /// Returns by how much this host's clock is ahead of `get_event_time_ms`.
    pub fn get_host_lead_ms(&self) -> u64 {
        (self.get_time_bounds().latest_ms).saturating_sub(self.get_event_time_ms())
    }

    /// Returns the current time according to both the store and this host.
    pub fn get_time_bounds(&self) -> TimeBounds {
        self.client.backends.clock.get_time_bounds()
    }

    /// Sends one request, unless a reply has already corrected the clock.
    pub async fn synchronize_clock(&self) -> Result<(), StoreError> {
        if !self.client.backends.clock.is_synchronized() {
            (self.list_page("probes/clock", None, Priority::Commit)).await?;
        }
        Ok(())
    }

    /// While the latest reply disagrees with the clock, sends a few requests that confirm or refute it.
    pub async fn confirm_clock(&self) -> Result<(), StoreError> {
        for _ in 0..CONFIRMING_REPLY_COUNT {
            if self.client.backends.clock.is_disputed() {
                (self.list_page("probes/clock", None, Priority::Commit)).await?;
            }
        }
        Ok(())
    }

    /// Holds background requests back for a moment, so that the first reads of the tenants of a
    /// failed server find the store's links free. Call it on learning that a peer has failed.
    ///
    /// Meanwhile only a tenant's first few kilobytes in flight are hedged at once.
    pub fn yield_background(&self) {
        self.client.scheduler.yield_background(true);
    }

    /// Runs `load`, the first load of a working set. In the minute after a peer's failure, this
    /// server's `Fill` reads wait for it, though in the long run for only half of the time.
    pub async fn run_before_fills<T>(&self, load: impl Future<Output = T>) -> T {
        tokio::select! {
            biased;
            output = load => output,
            never = self.client.scheduler.hold_fills() => match never {},
        }
    }

    /// Sets how many servers share the store. Each of more servers starts its background reads more slowly.
    pub fn set_server_count(&self, server_count: usize) {
        self.client.scheduler.set_server_count(server_count);
    }

    /// Ranks the next `Fill` reads of the tenant of `key`. A tenant gets the part of the background
    /// window that those of higher ranks cannot use, and equal ranks share equally.
    pub fn set_fill_rank(&self, key: &str, rank: i8) {
        (self.client.scheduler).set_fill_rank(compute_flow_id(key), rank);
    }

    /// Returns whether a foreground call for the tenant of `key` is queued or in flight.
    pub fn has_foreground_request(&self, key: &str) -> bool {
        (self.client.scheduler).has_foreground_request(compute_flow_id(key))
    }

    /// Returns the bytes that `Maintenance` and `Fill` reads may now have in flight.
    pub fn get_background_window_bytes(&self) -> u64 {
        self.client.scheduler.get_background_window_bytes()
    }

    /// Returns the bytes that `Prefetch` reads may now have in flight.
    pub fn get_prefetch_window_bytes(&self) -> u64 {
        self.client.scheduler.get_prefetch_window_bytes()
    }

    /// Returns whether a peer has failed lately and the link has had a queue. A miss should then
    /// read few bytes, even if that takes more round trips.
    pub fn is_link_scarce(&self) -> bool {
        self.client.scheduler.is_link_scarce()
    }

    /// Holds background requests back for a moment, so that the link has no queue when the large
    /// reads of a cold open arrive. See `journal/cold-open.md`.
    pub fn reserve_link(&self) {
        self.client.scheduler.yield_background(false);
    }

    /// Reads a whole object. Its size is unknown in advance, so it is scheduled as a small one.
    pub async fn get(&self, key: &str, priority: Priority) -> Result<Option<Object>, StoreError> {
        Request::new(&self.client, Operation::Get, key, 0, priority)?
            .execute(|attempt| async move { read_current_object(&attempt).await })
            .await
    }

    /// Like `get`, but transfers nothing if the object still has `known_version`.
    pub async fn get_if_changed(
        &self,
        key: &str,
        known_version: Option<Version>,
        priority: Priority,
    ) -> Result<ReadOutcome, StoreError> {
        let read = async |attempt: Attempt, known_version| match attempt
            .read_object(None, known_version)
            .await
        {
            Ok(object) => Ok(ReadOutcome::Changed(object)),
            Err(Failure::NotModified) => Ok(ReadOutcome::Unchanged),
            Err(Failure::NotFound) => Ok(ReadOutcome::Missing),
            Err(failure) => Err(failure),
        };
        Request::new(&self.client, Operation::Get, key, 0, priority)?
            .execute(move |attempt| read(attempt, known_version.clone()))
            .await
    }

    /// Reads exactly the bytes of `range`.
    ///
    /// `Prefetch`, `Maintenance` and `Fill` reads may take several requests, so their object must be immutable.
    pub async fn get_range(
        &self,
        key: &str,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<Bytes, StoreError> {
        let Some(size) = range.end.checked_sub(range.start) else {
            return Err(StoreError::Rejected {
                key: key.to_owned(),
                cause: format!("range {range:?} ends before its start"),
            });
        };
        if size == 0 {
            return Ok(Bytes::new());
        }
        let request = Request::new(&self.client, Operation::Get, key, size, priority)?;
        let is_divisible = size > SMALL_REQUEST_BYTES && request.lane.has_window();
        if is_divisible && !self.client.tuning.scheduler_disabled {
            request
                .run_task(read_in_parts(request.clone(), range))
                .await
        } else {
            read_range(request, None, range).await
        }
    }

    /// Writes an object unconditionally. It is never hedged.
    pub async fn put(&self, key: &str, bytes: Bytes, priority: Priority) -> Result<(), StoreError> {
        let size = bytes.len() as u64;
        Request::new(&self.client, Operation::Put, key, size, priority)?
            .execute(move |attempt| {
                let bytes = bytes.clone();
                async move {
                    let result = attempt.write_object(bytes, PutMode::Overwrite).await?;
                    result.map(drop).ok_or_else(describe_conflict)
                }
            })
            .await
    }

    /// Overwrites an object with random bytes, and returns their version. Each attempt has its own,
    /// so once that version has been overwritten, no late attempt restores it.
    pub async fn put_nonce(&self, key: &str, priority: Priority) -> Result<Version, StoreError> {
        let size = size_of::<u128>() as u64;
        Request::new(&self.client, Operation::Put, key, size, priority)?
            .execute(|attempt| async move {
                let bytes = Bytes::from_owner(fastrand::u128(..).to_le_bytes());
                let result = attempt.write_object(bytes, PutMode::Overwrite).await?;
                result.ok_or_else(describe_conflict)
            })
            .await
    }

    /// Writes an object unless it exists. After an error the outcome is unknown.
    pub async fn create(
        &self,
        key: &str,
        bytes: Bytes,
        priority: Priority,
    ) -> Result<CreateOutcome, StoreError> {
        let current = self.compare_and_swap(key, &bytes, None, priority).await?;
        Ok(match current {
            Some((other, _)) if other != bytes => CreateOutcome::Exists(other),
            _ => CreateOutcome::Created,
        })
    }

    /// Writes an object if its version is `expected`, or if it is absent when that is `None`.
    ///
    /// Returns `None` if the condition failed and the object now differs from `bytes`. An earlier
    /// attempt of this call may still have been applied and then overwritten.
    pub async fn replace(
        &self,
        key: &str,
        bytes: Bytes,
        expected: Option<&Version>,
        priority: Priority,
    ) -> Result<Option<Version>, StoreError> {
        let current = self.compare_and_swap(key, &bytes, expected.cloned(), priority);
        let written = current.await?.filter(|(actual, _)| *actual == bytes);
        Ok(written.map(|(_, version)| version))
    }

    /// Returns the object as the conditional write left it or found it; never `None` for a create.
    async fn compare_and_swap(
        &self,
        key: &str,
        bytes: &Bytes,
        expected: Option<Version>,
        priority: Priority,
    ) -> Result<Option<(Bytes, Version)>, StoreError> {
        let (size, bytes) = (bytes.len() as u64, bytes.clone());
        Request::new(&self.client, Operation::ConditionalPut, key, size, priority)?
            .execute(move |attempt| write_conditionally(attempt, bytes.clone(), expected.clone()))
            .await
    }
}

async fn read_range(
    request: Arc<Request>,
    permit: Option<Permit>,
    range: Range<u64>,
) -> Result<Bytes, StoreError> {
    let send = move |attempt: Attempt| {
        let range = range.clone();
        async move { Ok(attempt.read_object(Some(range), None).await?.bytes) }
    };
    request.execute_with_permit(permit, send).await
}

/// Reads `range` in concurrent parts, each as large as the scheduler grants.
async fn read_in_parts(request: Arc<Request>, range: Range<u64>) -> Result<Bytes, StoreError> {
    let mut reads = FuturesOrdered::new();
    let mut parts = Vec::new();
    let (mut start, end) = (range.start, range.end);
    let waiter = request.enqueue(end - start);
    while start < end {
        tokio::select! {
            biased;
            Some(part) = reads.next() => parts.push(part?),
            permit = request.acquire_permit(&waiter, end - start, true) => {
                let permit = permit?;
                let part = start..start + permit.size;
                start = part.end;
                reads.push_back(read_range(request.create_part(permit.size)?, Some(permit), part));
            }
        }
    }
    drop(waiter);
    while let Some(part) = reads.next().await {
        parts.push(part?);
    }
    Ok(match parts.as_slice() {
        [part] => part.clone(),
        parts => parts.concat().into(),
    })
}

async fn read_current_object(attempt: &Attempt) -> Result<Option<Object>, Failure> {
    match attempt.read_object(None, None).await {
        Ok(object) => Ok(Some(object)),
        Err(Failure::NotFound) => Ok(None),
        Err(failure) => Err(failure),
    }
}

async fn write_conditionally(
    attempt: Attempt,
    bytes: Bytes,
    expected: Option<Version>,
) -> Result<Option<(Bytes, Version)>, Failure> {
    let mode = select_put_mode(expected.as_ref());
    let failure = match attempt.write_object(bytes.clone(), mode).await {
        Ok(Some(version)) => return Ok(Some((bytes, version))),
        Ok(None) => describe_conflict(),
        // The reply may have been lost, and that of a second write could be lost the same way.
        Err(failure @ Failure::Transient(_)) => failure,
        Err(failure) => return Err(failure),
    };
    if attempt.is_superseded() {
        return Err(failure);
    }
    // The object may be this call's own, from a hedge or from an attempt whose reply was lost.
    let current = read_current_object(&attempt).await?;
    if current.as_ref().map(|object| &object.version) == expected.as_ref() {
        // The condition still holds, so the write failed or met a concurrent one (HTTP 409).
        return Err(failure);
    }
    Ok(current.map(|object| (object.bytes, object.version)))
}

pub(crate) fn select_put_mode(expected: Option<&Version>) -> PutMode {
    expected.map_or(PutMode::Create, |version| {
        PutMode::Update(UpdateVersion {
            e_tag: Some(version.0.clone()),
            version: None,
        })
    })
}

pub(crate) const CONFLICT_CAUSE: &str = "conflict with a concurrent write";

fn describe_conflict() -> Failure {
    Failure::Transient(CONFLICT_CAUSE.to_owned())
}
