//! A store in a child process, and load generators that check every response.

use std::{process::Stdio, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use http_body_util::{BodyExt, Full};
use hyper::{Request, StatusCode};
use hyper_util::{
    client::legacy::{self, connect::HttpConnector},
    rt::TokioExecutor,
};
use pagefill_s3sim::Stats;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
    time::Instant,
};

pub struct StoreProcess {
    pub child: Child,
    pub url: String,
}

impl StoreProcess {
    pub async fn start(directory: &std::path::Path, flags: &str) -> Self {
        let mut child = Command::new(std::env::current_exe().unwrap())
            .args(["store", "--dir"])
            .arg(directory)
            .args(flags.split_whitespace())
            .env("PAGEFILL_LISTEN", "127.0.0.1:0")
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let url = BufReader::new(child.stdout.take().unwrap())
            .lines()
            .next_line()
            .await
            .unwrap();
        Self {
            child,
            url: url.expect("the store prints its URL"),
        }
    }

    pub fn connect_client(&self, access_key_id: impl std::fmt::Display) -> Client {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        Client {
            http: legacy::Client::builder(TokioExecutor::new()).build(connector),
            url: self.url.as_str().into(),
            authorization: format!("Credential={access_key_id}/").into(),
        }
    }

    pub fn get_cpu_seconds(&self) -> f64 {
        let stat =
            std::fs::read_to_string(format!("/proc/{}/stat", self.child.id().unwrap())).unwrap();
        stat.split(' ')
            .skip(13)
            .take(2)
            .map(|ticks| ticks.parse::<f64>().unwrap() / 100.0)
            .sum()
    }

    pub fn get_resident_mb(&self) -> u64 {
        let statm =
            std::fs::read_to_string(format!("/proc/{}/statm", self.child.id().unwrap())).unwrap();
        statm.split(' ').nth(1).unwrap().parse::<u64>().unwrap() * 4096 / 1_000_000
    }
}

#[derive(Clone)]
pub struct Client {
    http: legacy::Client<HttpConnector, Full<Bytes>>,
    url: Arc<str>,
    authorization: Arc<str>,
}

impl Client {
    fn build_request(&self, method: &str, key: &str) -> hyper::http::request::Builder {
        Request::builder()
            .method(method)
            .uri(format!("{}/bench/{key}", self.url))
            .header("authorization", &*self.authorization)
    }

    /// Returns false if the store did not acknowledge the write.
    pub async fn put_object(&self, key: &str, data: Bytes) -> bool {
        let response = self
            .http
            .request(self.build_request("PUT", key).body(data.into()).unwrap())
            .await;
        response.is_ok_and(|response| response.status().is_success())
    }

    pub async fn copy_object(&self, source: &str, key: &str) {
        let request = self
            .build_request("PUT", key)
            .header("x-amz-copy-source", format!("bench/{source}"));
        let response = self
            .http
            .request(
                request
                    .header("content-length", 0)
                    .body(Full::default())
                    .unwrap(),
            )
            .await
            .unwrap();
        assert_eq!(response.status(), StatusCode::OK);
        response.collect().await.unwrap();
    }

    /// Checks that the object holds `expected`. Returns false if the read was throttled.
    pub async fn check_object(&self, key: &str, mut expected: &[u8]) -> bool {
        let mut response = self
            .http
            .request(
                self.build_request("GET", key)
                    .body(Full::default())
                    .unwrap(),
            )
            .await
            .unwrap();
        if response.status() == StatusCode::SERVICE_UNAVAILABLE {
            response.collect().await.unwrap();
            return false;
        }
        while let Some(frame) = response.frame().await {
            let data = frame.unwrap().into_data().unwrap();
            expected = expected
                .strip_prefix(&data[..])
                .unwrap_or_else(|| panic!("wrong bytes in {key}"));
        }
        assert!(expected.is_empty(), "{key} is too short");
        true
    }

    pub async fn get_stats(&self) -> Stats {
        let response = self
            .http
            .get(format!("{}/_stats", self.url).parse().unwrap())
            .await
            .unwrap();
        serde_json::from_slice(&response.collect().await.unwrap().to_bytes()).unwrap()
    }
}

/// Starts `request_count` requests at `rate` a second. Returns each result and its milliseconds since the intended start.
pub async fn run_open_loop<F: Future<Output = bool> + Send + 'static>(
    rate: u32,
    request_count: u32,
    send_request: impl Fn(u32) -> F,
) -> Vec<(bool, f64)> {
    let start = Instant::now();
    let mut tasks = Vec::new();
    for index in 0..request_count {
        let intended_start = start + Duration::from_secs(1) * index / rate;
        // Tokio's timer would add up to 1 ms, and this is the main thread, not a worker.
        std::thread::sleep(intended_start.saturating_duration_since(Instant::now()));
        let request = send_request(index);
        tasks.push(tokio::spawn(async move {
            (request.await, intended_start.elapsed().as_secs_f64() * 1e3)
        }));
    }
    join_all(tasks)
        .await
        .into_iter()
        .map(Result::unwrap)
        .collect()
}

/// Runs `request_count` requests on `concurrency` tasks and returns the elapsed seconds.
pub async fn run_closed_loop<F: Future<Output = bool> + Send + 'static>(
    concurrency: u32,
    request_count: u32,
    send_request: impl Fn(u32) -> F + Clone + Send + 'static,
) -> f64 {
    let start = Instant::now();
    let tasks = (0..concurrency).map(|first| {
        let send_request = send_request.clone();
        tokio::spawn(async move {
            for index in (first..request_count).step_by(concurrency as usize) {
                assert!(send_request(index).await, "request {index} failed");
            }
        })
    });
    join_all(tasks).await.into_iter().for_each(Result::unwrap);
    start.elapsed().as_secs_f64()
}

pub fn format_latencies(mut samples: Vec<(bool, f64)>) -> String {
    samples.sort_by(|left, right| left.1.total_cmp(&right.1));
    let [min, p50, p99, p999] = [0.0, 0.5, 0.99, 0.999]
        .map(|quantile| samples[(samples.len() as f64 * quantile) as usize].1);
    let error_count = samples.iter().filter(|sample| !sample.0).count();
    format!(
        "min {min:.1}, p50 {p50:.1}, p99 {p99:.1}, p99.9 {p999:.1} ms; {error_count} of {} failed",
        samples.len()
    )
}
