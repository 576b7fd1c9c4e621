//! Idempotency keys, under which any number of copies of a request take effect once.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use hyper::HeaderMap;
use hyper::header::HeaderValue;

use super::Safety;
use super::heartbeat::{HEARTBEAT_TIMEOUT, can_send_heartbeats};

const KEY_HEADER: &str = "idempotency-key";
const ATTEMPT_HEADER: &str = "pagefill-attempt";
const TIME_HEADER: &str = "pagefill-time";
const POSITION_HEADER: &str = "pagefill-position";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Attempt {
    First,
    Repeat,
    /// Never runs the request, and keeps any other copy from running.
    Settle,
}

#[derive(Clone)]
pub(super) struct Key {
    text: HeaderValue,
    /// The time and the position before which no copy can have committed. An application's own key
    /// has none: servers keep it for longer, and any read settles it.
    bounds: Option<String>,
    /// The store's clock minus this host's.
    offset_ms: i64,
}

impl Key {
    pub fn from_application(text: HeaderValue) -> Self {
        Self {
            text,
            bounds: None,
            offset_ms: 0,
        }
    }

    pub fn is_from_application(&self) -> bool {
        self.bounds.is_none()
    }

    /// The copy does not begin to commit after `timeout`, however late it arrives. Without one, a
    /// read settles it as it does a request without a key.
    pub fn add_headers(
        &self,
        headers: &mut HeaderMap,
        attempt: Attempt,
        timeout: Option<Duration>,
    ) {
        headers.insert(KEY_HEADER, self.text.clone());
        if let Some(bounds) = &self.bounds {
            let word = match attempt {
                Attempt::First => "first",
                Attempt::Repeat => "repeat",
                Attempt::Settle => "settle",
            };
            let mut text = [word, bounds].concat();
            if let Some(timeout) = timeout {
                let deadline_ms = (get_unix_time_ms().saturating_add(self.offset_ms))
                    .saturating_add(timeout.as_millis().try_into().unwrap_or(i64::MAX));
                text += &format!("; deadline={deadline_ms}");
            }
            let value = HeaderValue::try_from(text);
            headers.insert(ATTEMPT_HEADER, value.expect("each part is a header value"));
        }
    }
}

/// The store's clock and the tenant's log, as of the latest response.
#[derive(Clone, Default)]
pub(super) struct KeyClock {
    offset_ms: i64,
    /// An epoch and a txid.
    position: Option<(u64, u64)>,
}

fn get_unix_time_ms() -> i64 {
    (SystemTime::now().duration_since(UNIX_EPOCH)).map_or(0, |time| time.as_millis() as i64)
}

/// Returns the epoch and the txid in the headers of a keyed request's response.
pub(super) fn parse_position(headers: &HeaderMap) -> Option<(u64, u64)> {
    let (epoch, txid) = headers
        .get(POSITION_HEADER)?
        .to_str()
        .ok()?
        .split_once('.')?;
    epoch.parse().ok().zip(txid.parse().ok())
}

impl KeyClock {
    pub fn learn_from_response(&mut self, headers: &HeaderMap) {
        let get_text = |name| headers.get(name)?.to_str().ok();
        if let Some(time_ms) = get_text(TIME_HEADER).and_then(|text| text.parse::<i64>().ok()) {
            self.offset_ms = time_ms.saturating_sub(get_unix_time_ms());
            self.position = parse_position(headers);
        }
    }

    /// A generator in the process would give the children of a `fork` the same keys.
    ///
    /// `safety.stream_epoch` replaces the position's epoch. Servers refuse the key if the tenant was created after it.
    pub fn create_key(&self, safety: &Safety) -> Option<Key> {
        let mut bytes = [0; 16];
        getrandom::fill(&mut bytes).ok()?;
        let time_ms = get_unix_time_ms().saturating_add(self.offset_ms);
        let (epoch, txid) = self.position.unzip();
        let mut bounds = match safety.stream_epoch.or(epoch) {
            Some(epoch) => format!("; time={time_ms}; position={epoch}.{}", txid.unwrap_or(0)),
            None => format!("; time={time_ms}"),
        };
        if let Some(baton) = &safety.replayed_baton {
            bounds += &format!("; replay={}", baton.to_str().ok()?);
        }
        if can_send_heartbeats() {
            bounds += &format!("; heartbeat={}", HEARTBEAT_TIMEOUT.as_millis());
        }
        Some(Key {
            text: format!("{:032x}", u128::from_le_bytes(bytes))
                .try_into()
                .ok()?,
            bounds: Some(bounds),
            offset_ms: self.offset_ms,
        })
    }
}
