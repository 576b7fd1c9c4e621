//! Idempotency keys, under which any number of copies of a request take effect once.

use hyper::HeaderMap;
use hyper::header::HeaderValue;
use pagefill_hrana::keys::{
    ATTEMPT_HEADER, DEADLINE_HEADER, EPOCH_HEADER, KEY_HEADER, POSITION_HEADER,
};
use tokio::time::Instant;

use super::delivery::Delivery;
use super::heartbeat::{HEARTBEAT_TIMEOUT, can_send_heartbeats};
use super::{Router, Safety};
use crate::Error;
use crate::codec::Failure;
use crate::request::Request;

/// An epoch of a tenant, and a txid in its log.
pub(super) type Position = (u64, u64);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Attempt {
    First,
    Repeat,
    /// Never runs the request, and keeps any other copy from running.
    Settle,
}

impl Attempt {
    fn get_name(self) -> &'static str {
        match self {
            Self::First => "first",
            Self::Repeat => "repeat",
            Self::Settle => "settle",
        }
    }
}

#[derive(Clone)]
pub(super) enum KeySource {
    /// This client has made the key. `parameters` has the time and the position before which no copy
    /// can have committed.
    Client { parameters: String },
    /// The application may repeat its key later, so it is never settled. It does not run in a tenant
    /// that was created or restored after `epoch`.
    Application { epoch: Option<u64> },
    /// A driver behind this proxy has made the key, and settles it. `parameters` is absent if the key is not timed.
    Driver { parameters: Option<String> },
}

#[derive(Clone)]
pub(super) struct Key {
    pub text: HeaderValue,
    pub source: KeySource,
}

impl Key {
    /// Returns the key in the `headers` of a forwarded request, and the kind of that copy.
    pub fn from_headers(headers: &HeaderMap) -> Option<(Self, Attempt)> {
        let text = headers.get(KEY_HEADER)?.clone();
        let value = (headers.get(ATTEMPT_HEADER)).and_then(|value| value.to_str().ok());
        let split_attempt =
            |attempt: Attempt| Some((attempt, value?.strip_prefix(attempt.get_name())?.to_owned()));
        let attempts = [Attempt::First, Attempt::Repeat, Attempt::Settle];
        let (attempt, parameters) = attempts.into_iter().find_map(split_attempt).unzip();
        let source = KeySource::Driver { parameters };
        Some((Self { text, source }, attempt.unwrap_or(Attempt::Repeat)))
    }

    /// The copy does not begin to commit after `deadline_ms`, however late it arrives.
    pub fn add_headers(&self, headers: &mut HeaderMap, attempt: Attempt, deadline_ms: Option<u64>) {
        headers.insert(KEY_HEADER, self.text.clone());
        let name = attempt.get_name();
        let text = match (&self.source, deadline_ms) {
            (KeySource::Client { parameters }, Some(deadline_ms)) => {
                format!("{name}{parameters}; deadline={deadline_ms}")
            }
            (KeySource::Client { parameters }, None) => [name, parameters].concat(),
            (KeySource::Driver { parameters }, _) => match parameters {
                Some(parameters) => [name, parameters].concat(),
                None => return,
            },
            (KeySource::Application { epoch }, _) => {
                for (name, value) in [(DEADLINE_HEADER, deadline_ms), (EPOCH_HEADER, *epoch)] {
                    value.map(|value| headers.insert(name, value.into()));
                }
                return;
            }
        };
        let value = HeaderValue::try_from(text);
        headers.insert(ATTEMPT_HEADER, value.expect("each part is a header value"));
    }
}

/// Returns the position in the headers of a response.
pub(super) fn parse_position(headers: &HeaderMap) -> Option<Position> {
    let (epoch, txid) = headers
        .get(POSITION_HEADER)?
        .to_str()
        .ok()?
        .split_once('.')?;
    epoch.parse().ok().zip(txid.parse().ok())
}

impl Router {
    /// Fetches what the key of a request with `safety` needs, unless an earlier response has had it.
    pub(super) async fn fetch_key_origin(
        &self,
        safety: &Safety,
        deadline: Instant,
    ) -> Result<(), Failure> {
        // An application's key has no time, so only an epoch binds it to its tenant.
        let request = match safety.application_key {
            Some(_) if self.tenant.lock_state().position.is_none() => {
                Request::pipeline(Vec::new()).map_err(Failure::not_run)?
            }
            _ if self.tenant.clock.get_time_ms().is_none() => Request::time(),
            _ => return Ok(()),
        };
        let body = request.encode_body(None);
        let delivery = Delivery::new(self, &request, body, Safety::default(), deadline);
        let result = Box::pin(delivery.run()).await;
        result
            .map(drop)
            .map_err(|failure| Failure::not_run(failure.error))
    }

    /// `safety.stream_epoch` replaces the position's epoch. Servers refuse the key if the tenant was created after it.
    pub(super) fn create_key(&self, safety: &Safety) -> Result<Key, Error> {
        let time_ms = (self.tenant.clock.get_time_ms()).ok_or_else(|| {
            Error::new("HTTP_ERROR", "no response has had the header Pagefill-Time")
        })?;
        let (epoch, txid) = self.tenant.lock_state().position.unzip();
        if let Some(text) = safety.application_key.clone() {
            let epoch = self.limits.epoch.or(epoch);
            let source = KeySource::Application { epoch };
            return Ok(Key { text, source });
        }
        // A generator in the process would give the children of a `fork` the same keys.
        let mut bytes = [0; 16];
        getrandom::fill(&mut bytes).map_err(|error| {
            Error::new(
                "INTERNAL",
                format!("cannot generate an idempotency key: {error}"),
            )
        })?;
        let mut parameters = match safety.stream_epoch.or(epoch) {
            Some(epoch) => format!("; time={time_ms}; position={epoch}.{}", txid.unwrap_or(0)),
            None => format!("; time={time_ms}"),
        };
        if let Some(baton) = &safety.replayed_baton {
            parameters += &format!("; replay={}", String::from_utf8_lossy(baton.as_bytes()));
        }
        if can_send_heartbeats() {
            parameters += &format!("; heartbeat={}", HEARTBEAT_TIMEOUT.as_millis());
        }
        let text = HeaderValue::try_from(format!("{:032x}", u128::from_le_bytes(bytes)));
        Ok(Key {
            text: text.expect("the text has only hexadecimal digits"),
            source: KeySource::Client { parameters },
        })
    }

    /// Returns the store's time of a copy's `deadline`, or the sender's limit if that is earlier.
    pub(super) fn convert_deadline(&self, deadline: Instant) -> u64 {
        let deadline_ms = self.tenant.clock.convert_instant(deadline);
        deadline_ms.min(self.limits.deadline_ms.unwrap_or(u64::MAX))
    }
}
