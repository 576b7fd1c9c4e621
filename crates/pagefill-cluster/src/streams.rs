//! Hrana streams that stay open between requests, and the batons that name them.

use std::{collections::BTreeMap, time::Duration};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use bytes::Bytes;
use pagefill_format::{Epoch, RequestId};
use pagefill_hrana::Counters;
use pagefill_sqlite::Connection;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{ErrorKind, RequestError, job::MAX_RECEIPT_RESPONSE_BYTES, wire::encode_message};

const STREAM_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_STREAM_COUNT: usize = 256;

/// The default is a new stream.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Baton {
    pub counters: Counters,
    /// The owner's epoch, and the id of the request that last used the stream. Absent if the stream has
    /// no other state than `counters`, and so continues on any connection of any server.
    pub stream: Option<(Epoch, RequestId)>,
}

impl Baton {
    pub fn decode(text: &str) -> Result<Self, RequestError> {
        let baton = BASE64_URL_SAFE_NO_PAD
            .decode(text)
            .ok()
            .and_then(|bytes| postcard::from_bytes(&bytes).ok());
        baton.ok_or_else(|| {
            ErrorKind::InvalidRequest.with_message("the baton was not issued by this service")
        })
    }

    pub fn encode(&self) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(encode_message(self))
    }
}

pub(crate) fn report_expired_stream() -> RequestError {
    ErrorKind::StreamExpired.with_message(
        "the stream has expired, through idleness or a change of server; \
         this request was not run, and no transaction is open any more",
    )
}

struct Stream {
    connection: Connection,
    /// The response that holds its baton, for a retry of that request.
    response: Option<Bytes>,
    expires_at: Instant,
}

#[derive(Default)]
pub(crate) struct Streams(Mutex<BTreeMap<RequestId, Stream>>);

impl Streams {
    /// Takes the connection of `baton`, if it has one.
    pub fn resume(&self, baton: &Baton) -> Result<Option<Connection>, RequestError> {
        let Some((_, stream_id)) = baton.stream else {
            return Ok(None);
        };
        let stream = self.0.lock().remove(&stream_id);
        Ok(Some(stream.ok_or_else(report_expired_stream)?.connection))
    }

    /// Returns the response of the request that left a stream open. If it was too large to keep,
    /// no client can continue the stream, and it expires.
    pub fn find_response(&self, request_id: RequestId) -> Option<Bytes> {
        let mut streams = self.0.lock();
        let stream = streams.get_mut(&request_id)?;
        if stream.response.is_none() {
            stream.expires_at = Instant::now();
        }
        stream.response.clone()
    }

    pub fn check_capacity(&self) -> Result<(), RequestError> {
        let message = || format!("the tenant has {MAX_STREAM_COUNT} open streams");
        (self.0.lock().len() < MAX_STREAM_COUNT)
            .then_some(())
            .ok_or_else(|| ErrorKind::Overloaded.with_message(message()))
    }

    /// Keeps `connection` for the request whose baton has `stream_id`.
    pub fn suspend(
        &self,
        stream_id: RequestId,
        connection: Connection,
        response: &Bytes,
        transaction_timeout: Duration,
    ) {
        let timeout = if connection.session.is_in_transaction() {
            transaction_timeout
        } else {
            STREAM_IDLE_TIMEOUT
        };
        let stream = Stream {
            connection,
            response: (response.len() <= MAX_RECEIPT_RESPONSE_BYTES).then(|| response.clone()),
            expires_at: Instant::now() + timeout,
        };
        self.0.lock().insert(stream_id, stream);
    }

    /// Removes the streams that have been idle too long. Dropping them rolls back.
    pub fn take_expired(&self) -> Vec<Connection> {
        let now = Instant::now();
        self.0
            .lock()
            .extract_if(.., |_, stream| stream.expires_at <= now)
            .map(|(_, stream)| stream.connection)
            .collect()
    }

    pub fn has_open_transaction(&self) -> bool {
        self.0
            .lock()
            .values()
            .any(|stream| stream.connection.session.is_in_transaction())
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }
}
