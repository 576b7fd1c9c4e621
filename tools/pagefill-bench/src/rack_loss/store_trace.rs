//! The stand-in's traces and egress, and the store requests that one answer waited for.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use pagefill_testkit::build_http_client;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::time::Instant;

const CONTROL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Deserialize)]
struct TraceEntry {
    method: String,
    key: String,
    start_us: u64,
    end_us: Option<u64>,
    length: u64,
}

pub struct TracedRequest {
    pub start: Instant,
    /// Absent if the request was abandoned.
    pub end: Option<Instant>,
    pub length: u64,
    pub is_layer_read: bool,
    /// The method, and the key after the tenant's prefix.
    pub description: String,
}

/// A store request for a tenant's keys, in milliseconds since the fault.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct TimelineEntry {
    pub request: String,
    pub start_ms: f64,
    /// Absent if the request was abandoned.
    pub end_ms: Option<f64>,
    pub length: u64,
}

/// Lists those of `requests` that began in `interval`.
pub fn list_timeline(requests: &[TracedRequest], interval: Range<Instant>) -> Vec<TimelineEntry> {
    let convert_time = |time: Instant| (time - interval.start).as_micros() as f64 / 1e3;
    (requests.iter())
        .filter(|request| interval.contains(&request.start))
        .map(|request| TimelineEntry {
            request: request.description.clone(),
            start_ms: convert_time(request.start),
            end_ms: request.end.map(convert_time),
            length: request.length,
        })
        .collect()
}

/// The store requests for a tenant's keys between a request and its answer.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
pub struct StoreCost {
    /// The longest chain in which each request began after the previous one had ended.
    pub round_trip_count: usize,
    pub request_count: usize,
    pub byte_count: u64,
    /// Whether the answer arrived before any read of a layer had ended.
    pub is_hit: bool,
}

impl StoreCost {
    pub fn compute_cost(requests: &[TracedRequest], interval: Range<Instant>) -> Self {
        let started = || {
            requests
                .iter()
                .filter(|request| interval.contains(&request.start))
        };
        let mut finished: Vec<_> = started()
            .filter(|request| request.end.is_some_and(|end| end <= interval.end))
            .collect();
        finished.sort_by_key(|request| request.end);
        let (mut round_trip_count, mut chain_end) = (0, None);
        for request in &finished {
            if Some(request.start) >= chain_end {
                (round_trip_count, chain_end) = (round_trip_count + 1, request.end);
            }
        }
        Self {
            round_trip_count,
            request_count: started().count(),
            byte_count: started().map(|request| request.length).sum(),
            is_hit: !finished.iter().any(|request| request.is_layer_read),
        }
    }
}

pub struct StoreControl {
    http: reqwest::Client,
    shard_urls: Vec<String>,
}

/// For each shard, a local instant and its clock's reading at that instant.
pub struct RunningTrace(Vec<(Instant, u64)>);

impl StoreControl {
    pub fn new(shard_urls: Vec<String>) -> Self {
        Self {
            http: build_http_client(CONTROL_TIMEOUT),
            shard_urls,
        }
    }

    pub async fn set_egress(&self, total_mb_per_s: f64) -> Result<()> {
        let request = self.http.put(format!("{}/_egress", self.shard_urls[0]));
        let request = request.json(&json!({"total_mb_per_s": total_mb_per_s}));
        request.send().await?.error_for_status()?;
        Ok(())
    }

    pub async fn start_trace(&self, duration: Duration) -> Result<RunningTrace> {
        #[derive(Deserialize)]
        struct Reply {
            now_us: u64,
        }
        let body = json!({"duration_ms": duration.as_millis() as u64});
        let read_clock = async |url: &String| {
            let sent_at = Instant::now();
            let response = self
                .http
                .put(format!("{url}/_trace"))
                .json(&body)
                .send()
                .await?;
            let round_trip = sent_at.elapsed();
            let reply: Reply = response.error_for_status()?.json().await?;
            anyhow::Ok((round_trip, (sent_at + round_trip / 2, reply.now_us)))
        };
        // The shortest of several round trips bounds the error of the clock's offset.
        let readings = self.shard_urls.iter().map(async |url| {
            let mut best = read_clock(url).await?;
            for _ in 0..4 {
                best = best.min(read_clock(url).await?);
            }
            anyhow::Ok(best.1)
        });
        Ok(RunningTrace(try_join_all(readings).await?))
    }

    /// Returns the traced requests of each of `tenants`.
    pub async fn fetch_trace(
        &self,
        trace: RunningTrace,
        tenants: Vec<&str>,
    ) -> Result<HashMap<String, Vec<TracedRequest>>> {
        let mut requests = HashMap::<_, Vec<_>>::new();
        for (url, (origin, origin_us)) in self.shard_urls.iter().zip(trace.0) {
            let response = self
                .http
                .get(format!("{url}/_trace"))
                .json(&json!({"key_segments": tenants}))
                .send()
                .await?;
            let entries: Vec<TraceEntry> = response.error_for_status()?.json().await?;
            let locate_time =
                |time_us: u64| origin + Duration::from_micros(time_us.saturating_sub(origin_us));
            for entry in entries {
                if let [_, tenant, path] = entry.key.splitn(3, '/').collect::<Vec<_>>()[..] {
                    requests
                        .entry(tenant.to_owned())
                        .or_default()
                        .push(TracedRequest {
                            start: locate_time(entry.start_us),
                            end: entry.end_us.map(locate_time),
                            length: entry.length,
                            is_layer_read: entry.method == "GET" && path.starts_with("layers/"),
                            description: format!("{} {path}", entry.method),
                        });
                }
            }
        }
        Ok(requests)
    }
}
