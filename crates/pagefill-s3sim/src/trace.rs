//! A record of each request's times and size, from which a benchmark derives round trips.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub const MAX_TRACE_DURATION: Duration = Duration::from_secs(60);

/// One request. Times are Unix microseconds of this process's clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TraceEntry {
    pub method: String,
    pub key: String,
    pub start_us: u64,
    /// When the response's last byte was sent; absent if the request was abandoned before.
    pub end_us: Option<u64>,
    /// The length of the response's body.
    pub length: u64,
}

#[derive(Default)]
struct State {
    end_us: u64,
    entries: Vec<TraceEntry>,
}

#[derive(Clone, Default)]
pub struct Trace(Arc<Mutex<State>>);

/// Adds its entry to the trace when it is dropped.
pub struct TraceGuard {
    trace: Trace,
    entry: TraceEntry,
    unsent_length: u64,
}

fn get_unix_microseconds() -> u64 {
    let elapsed = SystemTime::UNIX_EPOCH.elapsed();
    elapsed.unwrap_or_default().as_micros() as u64
}

impl Trace {
    /// Records the requests that start within `duration`, and returns the current time. The entries
    /// of a trace that has ended are discarded, and a running one is extended.
    pub fn start_recording(&self, duration: Duration) -> u64 {
        let (mut state, now_us) = (self.0.lock(), get_unix_microseconds());
        if state.end_us <= now_us {
            state.entries = Vec::new();
        }
        state.end_us = state.end_us.max(now_us + duration.as_micros() as u64);
        now_us
    }

    pub fn list_entries(&self) -> Vec<TraceEntry> {
        self.0.lock().entries.clone()
    }

    /// Returns `None` unless the trace is running.
    pub fn begin_request(&self, method: &str, key: &str) -> Option<TraceGuard> {
        let start_us = get_unix_microseconds();
        let is_running = start_us < self.0.lock().end_us;
        is_running.then(|| TraceGuard {
            trace: self.clone(),
            entry: TraceEntry {
                method: method.to_owned(),
                key: key.to_owned(),
                start_us,
                end_us: None,
                length: 0,
            },
            unsent_length: 0,
        })
    }
}

impl TraceGuard {
    pub fn set_length(&mut self, length: u64) {
        (self.entry.length, self.unsent_length) = (length, length);
    }

    pub fn count_sent_bytes(&mut self, byte_count: u64) {
        self.unsent_length = self.unsent_length.saturating_sub(byte_count);
        if self.unsent_length == 0 {
            self.entry.end_us = Some(get_unix_microseconds());
        }
    }
}

impl Drop for TraceGuard {
    fn drop(&mut self) {
        self.trace.0.lock().entries.push(self.entry.clone());
    }
}
