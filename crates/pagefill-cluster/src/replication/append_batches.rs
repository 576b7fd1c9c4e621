//! Lets the `Append`s of all tenants for one peer share messages.
//!
//! An `Append` leaves at once unless `MAX_IN_FLIGHT_COUNT` messages are unanswered, so a server
//! with little traffic delays none, and a busy one sends few messages.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use pagefill_format::{NodeIdentity, TenantName};
use pagefill_protocol::{Event, MemberId};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

use crate::{
    message::{
        GroupReply, GroupRequest,
        wire::{Message, Response},
    },
    peers::failure_detector::FAILURE_TIMEOUT,
    replication::{Replication, group::GroupDriver},
};

const MAX_IN_FLIGHT_COUNT: usize = 2;
/// A batch waits for an earlier one for this long or half a round trip, as the peer's disk may have stalled.
const MIN_BATCH_TIMEOUT: Duration = Duration::from_millis(1);
/// An `Append` with more pages and responses travels alone, so that others overtake it.
const MAX_BATCHED_BYTES: u64 = 128 << 10;
/// A longer round trip counts as this, so that one pause of a peer moves the mean little.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(100);
/// The mean round trip gives each sample the inverse of this weight.
const ROUND_TRIP_SAMPLE_COUNT: u64 = 16;

/// An `Action::Call` of `driver`.
pub(super) struct MemberCall {
    pub driver: Arc<GroupDriver>,
    pub token: u64,
    pub request: GroupRequest,
}

impl MemberCall {
    /// Returns whether the reply waits for the peer's disk, or `None` if the call must travel alone.
    fn classify_append(&self) -> Option<bool> {
        let GroupRequest::Append {
            is_replicated,
            tail,
            ..
        } = &self.request
        else {
            return None;
        };
        let byte_count: u64 = tail.entries.iter().map(|entry| entry.byte_count).sum();
        (byte_count <= MAX_BATCHED_BYTES).then_some(*is_replicated && !tail.entries.is_empty())
    }
}

/// The peer's incarnation, and whether the replies wait for its disk. Leases must not wait for a sync.
type QueueKey = (u64, bool);

struct Queue {
    /// The task that will send them exists while there are any.
    calls: Vec<MemberCall>,
    /// Each task of this queue has a reference.
    window: Arc<Semaphore>,
}

#[derive(Default)]
pub(super) struct AppendBatches {
    queues: Mutex<HashMap<QueueKey, Queue>>,
    mean_round_trip_us: AtomicU64,
}

impl AppendBatches {
    /// Returns the recent mean time of the batches that wait for no disk, over all peers.
    fn get_round_trip(&self) -> Duration {
        Duration::from_micros(self.mean_round_trip_us.load(Relaxed))
    }

    /// Like `get_round_trip`, whose mean rises too slowly when a failover saturates this server.
    /// A call waits `task_delay` to start, to be sent and to have its reply read.
    pub fn estimate_round_trip(&self, task_delay: Duration) -> Duration {
        (self.get_round_trip()).max(MAX_ROUND_TRIP.min(3 * task_delay))
    }

    fn record_round_trip(&self, round_trip: Duration) {
        let sample_us = round_trip.min(MAX_ROUND_TRIP).as_micros() as u64;
        let other_samples_us =
            self.mean_round_trip_us.load(Relaxed) * (ROUND_TRIP_SAMPLE_COUNT - 1);
        let mean_us = (other_samples_us + sample_us) / ROUND_TRIP_SAMPLE_COUNT;
        self.mean_round_trip_us.store(mean_us, Relaxed);
    }

    /// Returns the queue's window if `call` begins a batch.
    fn add_call(&self, key: QueueKey, call: MemberCall) -> Option<Arc<Semaphore>> {
        let mut queues = self.queues.lock();
        let queue = queues.entry(key).or_insert_with(|| Queue {
            calls: Vec::new(),
            window: Semaphore::new(MAX_IN_FLIGHT_COUNT).into(),
        });
        queue.calls.push(call);
        (queue.calls.len() == 1).then(|| queue.window.clone())
    }

    fn take_calls(&self, key: QueueKey) -> Vec<MemberCall> {
        let mut queues = self.queues.lock();
        let queue = queues.get_mut(&key).expect("a queue outlives its tasks");
        std::mem::take(&mut queue.calls)
    }

    /// Removes the queue if the caller was its last task.
    fn release_window(&self, key: QueueKey, window: Arc<Semaphore>) {
        let mut queues = self.queues.lock();
        drop(window);
        if Arc::strong_count(&queues[&key].window) == 1 {
            queues.remove(&key);
        }
    }
}

impl Replication {
    /// Sends `call` to `member`, and later passes the reply to its driver.
    pub(super) fn start_call(self: &Arc<Self>, member: &NodeIdentity, call: MemberCall) {
        let Some(needs_sync) = call.classify_append() else {
            let (replication, member) = (self.clone(), member.clone());
            let MemberCall {
                driver,
                token,
                request,
            } = call;
            self.process.spawn(async move {
                let reply = (replication.call_member(driver.tenant.clone(), member, request)).await;
                driver.handle_event(Event::Reply { token, reply });
            });
            return;
        };
        let key = (member.incarnation, needs_sync);
        if let Some(window) = self.append_batches.add_call(key, call) {
            (self.process).spawn(self.clone().run_batch(member.clone(), key, window));
        }
    }

    async fn run_batch(
        self: Arc<Self>,
        member: NodeIdentity,
        key: QueueKey,
        window: Arc<Semaphore>,
    ) {
        let (batches, (_, needs_sync)) = (&self.append_batches, key);
        let max_delay = MIN_BATCH_TIMEOUT.max(batches.get_round_trip() / 2);
        let permit = timeout(max_delay, window.acquire()).await;
        let (calls, sent_at) = (batches.take_calls(key), Instant::now());
        let replies = self.send_batch(&member, &calls).await;
        drop(permit);
        batches.release_window(key, window);
        if replies.is_none() {
            self.peers.start_ping(&member, FAILURE_TIMEOUT / 4);
        } else if !needs_sync {
            batches.record_round_trip(sent_at.elapsed());
        }
        let mut replies = replies.into_iter().flatten();
        for MemberCall { driver, token, .. } in calls {
            let reply = replies.next().flatten();
            driver.handle_event(Event::Reply { token, reply });
        }
    }

    async fn send_batch(
        &self,
        member: &NodeIdentity,
        calls: &[MemberCall],
    ) -> Option<Vec<Option<GroupReply>>> {
        if self.peers.get_unresponsive_duration(member) >= FAILURE_TIMEOUT {
            return None;
        }
        let requests =
            (calls.iter()).map(|call| (call.driver.tenant.clone(), call.request.clone()));
        let sender = MemberId(self.process.identity.incarnation);
        let message = Message::GroupBatch(sender, requests.collect());
        match self.peers.send_live(member, message).await {
            Ok(Response::GroupBatch(replies)) => Some(replies),
            _ => None,
        }
    }

    /// Answers `Message::GroupBatch`.
    pub async fn answer_batch(
        self: &Arc<Self>,
        sender: MemberId,
        requests: Vec<(TenantName, GroupRequest)>,
    ) -> Response {
        let answer = async |(tenant, request)| {
            let driver = self.get_driver(&tenant);
            Some(driver.answer_request(sender, request).await)
        };
        Response::GroupBatch(join_all(requests.into_iter().map(answer)).await)
    }
}
