//! First-in-first-out links in virtual time.
//!
//! A link stores only the time at which its queue becomes empty. A response enters the queue at
//! the stream rate without backpressure, as in a network with deep buffers, and each chunk is
//! sent at the departure time computed for it.

use std::{io, num::NonZeroU32, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::reply::{CHUNK_SIZE, Chunk, Payload};

/// Link bytes charged for the status line and headers of a response.
const HEADER_SIZE: u64 = 256;
/// Chunks that one response can have queued: 128 MiB of a stored object.
const WINDOW_CHUNK_COUNT: usize = 512;
/// A transfer that was scheduled late by less than this catches up, so timer error costs no rate.
const MAX_CATCH_UP: Duration = Duration::from_millis(20);
/// An upload is not suspended for less than the timer's resolution.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// Sleeps until `deadline`. Unlike Tokio's timer, does not wait for a tick if it has passed.
pub async fn wait_until(deadline: Instant) {
    if deadline > Instant::now() {
        tokio::time::sleep_until(deadline).await;
    }
}

fn compute_transfer_time(byte_count: u64, mb_per_s: f64) -> Duration {
    match mb_per_s {
        0.0 => Duration::ZERO,
        _ => Duration::from_secs_f64(byte_count as f64 / (mb_per_s * 1e6)),
    }
}

/// Usage of one capped link.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LinkStats {
    /// Time spent transmitting. Its difference over an interval gives that interval's utilisation.
    pub busy_seconds: f64,
    /// `busy_seconds` as a fraction of the link's lifetime.
    pub utilisation: f64,
    /// Queueing delay of a byte that arrives now.
    pub queue_seconds: f64,
}

/// One direction of a link.
pub struct Link {
    created_at: Instant,
    queue: Mutex<Queue>,
}

struct Queue {
    mb_per_s: f64,
    empty_at: Instant,
    reserved_time: Duration,
}

impl Link {
    /// Returns `None` if `mb_per_s` is 0.
    pub fn new(mb_per_s: f64) -> Option<Arc<Self>> {
        let created_at = Instant::now();
        let queue = Mutex::new(Queue {
            mb_per_s,
            empty_at: created_at,
            reserved_time: Duration::ZERO,
        });
        (mb_per_s > 0.0).then(|| Arc::new(Self { created_at, queue }))
    }

    /// Returns the times at which the first and the last of the bytes leave.
    fn enqueue_bytes(&self, arrival: Instant, byte_count: u64) -> (Instant, Instant) {
        let mut queue = self.queue.lock();
        let transfer_time = compute_transfer_time(byte_count, queue.mb_per_s);
        let start = queue.empty_at.max(arrival);
        queue.empty_at = start + transfer_time;
        queue.reserved_time += transfer_time;
        (start, queue.empty_at)
    }

    pub fn get_stats(&self) -> LinkStats {
        let queue = self.queue.lock();
        let now = Instant::now();
        let queue_time = queue.empty_at.saturating_duration_since(now);
        let busy_time = queue.reserved_time.saturating_sub(queue_time);
        LinkStats {
            busy_seconds: busy_time.as_secs_f64(),
            utilisation: busy_time.div_duration_f64(now - self.created_at),
            queue_seconds: queue_time.as_secs_f64(),
        }
    }
}

/// One direction of the link that all clients share, as separate queues.
pub struct SharedLinks(Vec<Arc<Link>>);

impl SharedLinks {
    /// Divides `mb_per_s` in the proportions of `shares`. There is no link if it is 0.
    pub fn new(mb_per_s: f64, shares: &[NonZeroU32]) -> Self {
        let shares = shares.iter().map(|share| f64::from(share.get()));
        let unit = mb_per_s / shares.clone().sum::<f64>();
        Self(shares.filter_map(|share| Link::new(share * unit)).collect())
    }

    /// Divides `mb_per_s` among the existing links in their current proportions. Bytes that are
    /// already queued keep their departure times.
    pub fn set_rate(&self, mb_per_s: f64) {
        let mut queues: Vec<_> = self.0.iter().map(|link| link.queue.lock()).collect();
        let factor = mb_per_s / queues.iter().map(|queue| queue.mb_per_s).sum::<f64>();
        queues.iter_mut().for_each(|queue| queue.mb_per_s *= factor);
    }

    /// Uses the low bits of the hash, because the high bits select the shard.
    pub fn select_link(&self, prefix: &str) -> Option<Arc<Link>> {
        let index = (xxh3_64(prefix.as_bytes()) as u32).checked_rem(self.0.len() as u32)?;
        Some(self.0[index as usize].clone())
    }

    pub fn list_stats(&self) -> Vec<LinkStats> {
        self.0.iter().map(|link| link.get_stats()).collect()
    }
}

/// One body's passage through the stream cap and a series of links.
pub struct Transfer {
    stream_mb_per_s: f64,
    /// The shared link, then the client's link.
    links: [Option<Arc<Link>>; 2],
    /// The earliest time at which the next byte can enter the first link.
    ready_at: Instant,
}

impl Transfer {
    pub fn new(stream_mb_per_s: f64, links: [Option<Arc<Link>>; 2], ready_at: Instant) -> Self {
        Self {
            stream_mb_per_s,
            links,
            ready_at,
        }
    }

    /// Queues `byte_count` bytes on the shared link.
    fn schedule_bytes(&mut self, byte_count: u64) -> Passage {
        let start = self.ready_at.max(Instant::now() - MAX_CATCH_UP);
        self.ready_at = start + compute_transfer_time(byte_count, self.stream_mb_per_s);
        let passage = Passage {
            byte_count,
            start,
            end: self.ready_at,
        };
        passage.cross_link(self.links[0].as_deref())
    }

    /// Delays an upload, which has one chunk queued at a time.
    pub async fn receive_bytes(&mut self, byte_count: usize) {
        let passage = self.schedule_bytes(byte_count as u64);
        self.ready_at = passage.cross_client_link(self.links[1].as_deref()).await;
        wait_until(self.ready_at - TIMER_RESOLUTION).await;
    }

    /// Waits until the response headers are delivered, then returns the paced body.
    pub async fn send_payload(mut self, payload: Payload) -> BoxStream<'static, io::Result<Bytes>> {
        wait_until(self.ready_at).await;
        let (header, client_link) = (self.schedule_bytes(HEADER_SIZE), self.links[1].clone());
        let Payload { length, chunks } = payload;
        let (shared_sender, mut shared_receiver) = mpsc::channel(WINDOW_CHUNK_COUNT);
        let (sender, mut receiver) = mpsc::channel(WINDOW_CHUNK_COUNT);
        let client = sender.clone();
        tokio::spawn(async move {
            let mut chunks = pin!(chunks.take_until(client.closed()));
            while let Some(chunk) = chunks.next().await {
                let passage = self.schedule_bytes(chunk.as_ref().map_or(0, Chunk::get_length));
                if shared_sender.send((chunk, passage)).await.is_ok() && length > CHUNK_SIZE {
                    wait_until(self.ready_at).await;
                }
            }
        });
        // Bytes that are queued on the shared link cross the client's even if the response is abandoned.
        let (header_sender, header_receiver) = oneshot::channel();
        tokio::spawn(async move {
            _ = header_sender.send(header.cross_client_link(client_link.as_deref()).await);
            while let Some((chunk, passage)) = shared_receiver.recv().await {
                let delivery = passage.cross_client_link(client_link.as_deref()).await;
                _ = sender.send((chunk, delivery)).await;
            }
        });
        if let Ok(header_delivery) = header_receiver.await {
            wait_until(header_delivery).await;
        }
        stream::poll_fn(move |context| receiver.poll_recv(context))
            .then(|(chunk, delivery)| async move {
                wait_until(delivery).await;
                chunk?.load_bytes().await
            })
            .boxed()
    }
}

/// When the first and the last byte of a chunk leave the latest link.
#[derive(Clone, Copy)]
struct Passage {
    byte_count: u64,
    start: Instant,
    end: Instant,
}

impl Passage {
    fn cross_link(self, link: Option<&Link>) -> Self {
        let Some(link) = link else { return self };
        let (start, end) = link.enqueue_bytes(self.start, self.byte_count);
        Self {
            start,
            end: end.max(self.end),
            ..self
        }
    }

    /// Returns the time of delivery. The chunk enters the queue only when it arrives, or it would
    /// delay those that come sooner over another shared link.
    async fn cross_client_link(self, link: Option<&Link>) -> Instant {
        wait_until(self.start - TIMER_RESOLUTION).await;
        self.cross_link(link).end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the virtual time at which a response of `chunk_count` chunks of 250 kB is complete.
    async fn measure_download(
        links: [Option<Arc<Link>>; 2],
        start: Instant,
        chunk_count: usize,
    ) -> f64 {
        let chunk = Bytes::from(vec![0; 250_000]);
        let chunks = stream::repeat_with(move || Ok(Chunk::Memory(chunk.clone())))
            .take(chunk_count)
            .boxed();
        let payload = Payload {
            length: 250_000 * chunk_count as u64,
            chunks,
        };
        let body = Transfer::new(100.0, links, start)
            .send_payload(payload)
            .await;
        assert_eq!(body.count().await, chunk_count);
        start.elapsed().as_secs_f64()
    }

    fn assert_near(actual: f64, expected: f64) {
        assert!(
            (actual - expected).abs() < expected * 0.02,
            "expected {expected}, actual {actual}"
        );
    }

    #[tokio::test(start_paused = true)]
    async fn transfer_runs_at_the_lowest_cap() {
        for (total, client, expected_seconds) in
            [(0.0, 0.0, 1.0), (50.0, 200.0, 2.0), (50.0, 25.0, 4.0)]
        {
            let links = [Link::new(total), Link::new(client)];
            assert_near(
                measure_download(links, Instant::now(), 400).await,
                expected_seconds,
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn each_prefix_uses_one_share_of_the_link() {
        let links = SharedLinks::new(40.0, &[1, 3].map(|share| share.try_into().unwrap()));
        let mut seconds = Vec::new();
        for prefix in 0..16 {
            let link = links.select_link(&format!("bucket/{prefix:02x}"));
            seconds.push(
                measure_download([link, None], Instant::now(), 120)
                    .await
                    .round() as u32,
            );
        }
        seconds.sort();
        seconds.dedup();
        assert_eq!(seconds, [1, 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn queue_on_one_shared_link_does_not_delay_another() {
        let (client_link, start) = (Link::new(1000.0), Instant::now());
        let download =
            |mb_per_s| measure_download([Link::new(mb_per_s), client_link.clone()], start, 200);
        let (slow_seconds, fast_seconds) = tokio::join!(download(5.0), download(50.0));
        assert_near(slow_seconds, 10.0);
        assert_near(fast_seconds, 1.0);
    }

    #[tokio::test(start_paused = true)]
    async fn abandoned_bytes_on_the_shared_link_also_cross_the_client_link() {
        // The response is abandoned before its headers arrive, and after.
        for queued_bytes in [50_000_000, 0] {
            let (links, start) = ([10.0, 20.0].map(Link::new), Instant::now());
            let [shared_link, client_link] = links.clone().map(Option::unwrap);
            shared_link.enqueue_bytes(start, queued_bytes);
            let download = measure_download(links, start, 40);
            let result = tokio::time::timeout(Duration::from_millis(500), download).await;
            assert!(result.is_err());
            tokio::time::sleep(Duration::from_secs(10)).await;
            assert_near(client_link.get_stats().busy_seconds, 0.5);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn small_response_waits_for_bytes_requested_before_it() {
        let link = Link::new(125.0).unwrap();
        let start = Instant::now();
        let download =
            |start, chunk_count| measure_download([None, Some(link.clone())], start, chunk_count);
        let large_downloads = futures::future::join_all((0..8).map(|_| download(start, 256)));
        let (_, small_seconds) =
            tokio::join!(large_downloads, download(start + Duration::from_secs(1), 1));
        // 8 x 64 MB take 4.1 s, and the small response arrives after 1 s.
        assert_near(small_seconds, 3.1);
        assert_near(link.get_stats().busy_seconds, 4.1);
        assert_near(link.get_stats().utilisation, 1.0);
    }
}
