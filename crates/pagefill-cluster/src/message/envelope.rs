//! Encodes a peer message and its response.
//!
//! A message is a `Header`, a `Message` and a list of tagged fields. A response is a
//! `Result<Response, Rejection>` and such a list. `Header` and `Rejection` are encoded alike in all
//! versions, so that any two servers can negotiate one.
//!
//! A receiver skips the tags that it does not know, and answers a variant that it does not know with
//! an error. So a new optional field, or a new variant at the end of an enum, needs no new version.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::Instant;

use crate::{
    message::{
        Reply,
        status::TenantStatus,
        wire::{LeaseTerm, Message, Response, encode_message},
    },
    version::VersionRange,
};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    pub receiver_incarnation: u64,
    pub sender_incarnation: u64,
    /// The protocol version of the message and of its response.
    pub version: u32,
}

/// Why the receiver did nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Rejection {
    /// The addressed incarnation has ended.
    WrongIncarnation,
    /// The receiver supports only these versions.
    UnsupportedVersion(VersionRange),
    /// The sender has no record in the receiver's bucket.
    OtherBucket,
    /// The receiver cannot read its bucket to find the sender's record.
    Unverified,
    /// The receiver's worker threads are not running, or its start has not ended.
    Stalled,
}

/// A tag is never used for anything else.
mod tag {
    pub const LEASE_TERM: u32 = 1;
    pub const TOKEN_KEY_ID: u32 = 2;
    pub const TIMEOUT: u32 = 3;
    pub const LEASE_CLOCK: u32 = 4;
    pub const ERROR_CAUSE: u32 = 5;
    pub const STANDBY_CACHE_PERCENTS: u32 = 20;
    pub const CPU_QUOTAS: u32 = 30;
    pub const CLIENT_TIMEOUT: u32 = 31;
    pub const RETRY_AFTER: u32 = 32;
    pub const STATEMENT_TIMEOUTS: u32 = 70;
    pub const SCHEMA_CHANGES: u32 = 71;
    pub const STALLS: u32 = 110;
    pub const RACK_STANDBY_COUNT: u32 = 111;
    pub const BACKLOG_LIMIT: u32 = 127;
}

/// What accompanies a message.
#[derive(Clone, Debug, Default)]
pub(crate) struct MessageFields {
    pub lease_term: Option<LeaseTerm>,
    /// For how much longer the sender waits for the response.
    pub timeout: Option<Duration>,
}

/// Each tag with the encoding of its value.
#[derive(Default, Serialize, Deserialize)]
struct FieldList(Vec<(u32, Bytes)>);

impl FieldList {
    fn with_field(mut self, tag: u32, value: Option<impl Serialize>) -> Self {
        (self.0).extend(value.map(|value| (tag, encode_message(&value))));
        self
    }

    fn decode_field<T: DeserializeOwned>(&self, tag: u32) -> postcard::Result<Option<T>> {
        let field = self.0.iter().find(|(other, _)| *other == tag);
        (field.map(|(_, bytes)| postcard::from_bytes(bytes))).transpose()
    }

    /// Adds the fields of a ping reply that the encoding of `Load` lacks.
    fn with_load_fields(self, response: &Response) -> Self {
        let Response::Load(load) = response else {
            return self;
        };
        self.with_field(tag::STALLS, Some(load.stalls))
            .with_field(tag::RACK_STANDBY_COUNT, load.rack_standby_count)
            .with_field(tag::BACKLOG_LIMIT, load.backlog_limit)
    }

    /// Adds the fields of each `TenantStatus` in `response` that its own encoding lacks.
    fn with_status_fields(self, response: &Response) -> Self {
        fn list_values<T>(
            statuses: &[TenantStatus],
            get: fn(&TenantStatus) -> T,
        ) -> Option<Vec<T>> {
            Some(statuses.iter().map(get).collect())
        }
        let Response::Reply(Reply::Tenants(statuses)) = response else {
            return self;
        };
        let percents = list_values(statuses, |status| status.standby_cache_percent);
        let timeouts = list_values(statuses, |status| status.statement_timeout);
        self.with_field(
            tag::CPU_QUOTAS,
            list_values(statuses, |status| status.cpu_quota),
        )
        .with_field(tag::STANDBY_CACHE_PERCENTS, percents)
        .with_field(tag::STATEMENT_TIMEOUTS, timeouts)
        .with_field(
            tag::SCHEMA_CHANGES,
            list_values(statuses, |status| status.schema_change.clone()),
        )
    }

    fn decode_status_field<T: DeserializeOwned>(
        &self,
        tag: u32,
        statuses: &mut [TenantStatus],
        get_field: fn(&mut TenantStatus) -> &mut T,
    ) -> postcard::Result<()> {
        let values: Vec<T> = self.decode_field(tag)?.unwrap_or_default();
        for (status, value) in statuses.iter_mut().zip(values) {
            *get_field(status) = value;
        }
        Ok(())
    }

    fn decode_status_fields(&self, statuses: &mut [TenantStatus]) -> postcard::Result<()> {
        self.decode_status_field(tag::SCHEMA_CHANGES, statuses, |status| {
            &mut status.schema_change
        })?;
        self.decode_status_field(tag::CPU_QUOTAS, statuses, |status| &mut status.cpu_quota)?;
        self.decode_status_field(tag::STANDBY_CACHE_PERCENTS, statuses, |status| {
            &mut status.standby_cache_percent
        })?;
        self.decode_status_field(tag::STATEMENT_TIMEOUTS, statuses, |status| {
            &mut status.statement_timeout
        })
    }
}

pub(crate) fn encode_request(header: Header, message: &Message, fields: &MessageFields) -> Bytes {
    let grant = message.get_grant();
    let client_timeout = grant.and_then(|grant| Some(grant.deadline? - Instant::now()));
    let list = FieldList::default()
        .with_field(tag::CLIENT_TIMEOUT, client_timeout)
        .with_field(tag::LEASE_TERM, fields.lease_term.as_ref())
        .with_field(tag::TOKEN_KEY_ID, grant.and_then(|grant| grant.key_id))
        .with_field(tag::TIMEOUT, fields.timeout);
    encode_message(&(header, message, list))
}

/// `body` follows the header.
pub(crate) fn decode_request(body: &[u8]) -> postcard::Result<(Message, MessageFields)> {
    let (mut message, list): (Message, FieldList) = postcard::from_bytes(body)?;
    if let Some(grant) = message.get_grant_mut() {
        grant.key_id = list.decode_field(tag::TOKEN_KEY_ID)?;
        let client_timeout = list.decode_field(tag::CLIENT_TIMEOUT)?;
        grant.deadline = client_timeout.and_then(|timeout| Instant::now().checked_add(timeout));
    }
    let fields = MessageFields {
        lease_term: list.decode_field(tag::LEASE_TERM)?,
        timeout: list.decode_field(tag::TIMEOUT)?,
    };
    Ok((message, fields))
}

/// `lease_clock` is the present reading of this server's `LeaseClock`.
pub(crate) fn encode_response(result: Result<Response, Rejection>, lease_clock: Duration) -> Bytes {
    let Ok(mut response) = result else {
        return encode_message(&result);
    };
    let cause = response.get_error_mut().and_then(|error| error.cause);
    let retry_after = response.get_error_mut().and_then(|error| error.retry_after);
    let list = FieldList::default()
        .with_field(tag::RETRY_AFTER, retry_after)
        .with_status_fields(&response)
        .with_load_fields(&response)
        .with_field(tag::LEASE_CLOCK, Some(lease_clock))
        .with_field(tag::ERROR_CAUSE, cause);
    encode_message(&(Ok::<_, Rejection>(response), list))
}

/// Also returns the reading of the peer's `LeaseClock`, which a rejection lacks.
pub(crate) fn decode_response(
    bytes: &[u8],
) -> postcard::Result<(Result<Response, Rejection>, Option<Duration>)> {
    let (result, trailer) = postcard::take_from_bytes(bytes)?;
    let Ok(mut response) = result else {
        return Ok((result, None));
    };
    let list: FieldList = postcard::from_bytes(trailer)?;
    if let Some(error) = response.get_error_mut() {
        // A later release may have more causes. Its kind and message stand without one.
        error.cause = list.decode_field(tag::ERROR_CAUSE).unwrap_or_default();
        error.retry_after = list.decode_field(tag::RETRY_AFTER)?;
    }
    if let Response::Reply(Reply::Tenants(statuses)) = &mut response {
        list.decode_status_fields(statuses)?;
    }
    if let Response::Load(load) = &mut response {
        load.stalls = list.decode_field(tag::STALLS)?.unwrap_or_default();
        load.rack_standby_count = list.decode_field(tag::RACK_STANDBY_COUNT)?;
        load.backlog_limit = list.decode_field(tag::BACKLOG_LIMIT)?;
    }
    Ok((Ok(response), list.decode_field(tag::LEASE_CLOCK)?))
}

#[cfg(test)]
mod tests {
    use pagefill_format::RequestId;

    use super::*;
    use crate::{
        error::{ErrorCause, ErrorKind, RequestError},
        placement::Load,
    };

    const SECOND: Duration = Duration::from_secs(1);

    fn decode_error(bytes: &[u8]) -> RequestError {
        let (result, lease_clock) = decode_response(bytes).unwrap();
        assert_eq!(lease_clock, Some(SECOND));
        result.unwrap().get_error_mut().unwrap().clone()
    }

    #[test]
    fn request_carries_its_lease_and_timeout() {
        let fields = MessageFields {
            lease_term: Some(LeaseTerm {
                request_id: RequestId::generate(),
                deadline: 2 * SECOND,
                return_path: None,
            }),
            timeout: Some(SECOND),
        };
        let header = Header {
            receiver_incarnation: 1,
            sender_incarnation: 2,
            version: 4,
        };
        let bytes = encode_request(header, &Message::RenewLease, &fields);
        let (_, body) = postcard::take_from_bytes::<Header>(&bytes).unwrap();
        let (_, actual) = decode_request(body).unwrap();
        assert_eq!(actual.lease_term.unwrap().deadline, 2 * SECOND);
        assert_eq!(actual.timeout, Some(SECOND));
    }

    #[test]
    fn fields_and_causes_of_a_later_release_are_skipped() {
        let create_list = || FieldList::default().with_field(1000, Some("unknown"));
        let list = create_list().with_field(tag::TIMEOUT, Some(SECOND));
        let (_, fields) = decode_request(&encode_message(&(Message::Ping, list))).unwrap();
        assert_eq!(fields.timeout, Some(SECOND));

        let response = Response::from_error(ErrorKind::Overloaded.with_message("full"));
        let list = create_list()
            .with_field(tag::ERROR_CAUSE, Some(1000u32))
            .with_field(tag::LEASE_CLOCK, Some(SECOND));
        let error = decode_error(&encode_message(&(Ok::<_, Rejection>(response), list)));
        assert_eq!((error.kind, error.cause), (ErrorKind::Overloaded, None));
    }

    #[test]
    fn ping_reply_carries_stalls_and_standby_count_outside_the_load() {
        let mut load = Load {
            rack_standby_count: Some(7),
            ..Load::default()
        };
        load.stalls.recurring_stall = SECOND;
        assert_eq!(encode_message(&load), encode_message(&Load::default()));
        let without_fields = (
            Ok::<_, Rejection>(Response::Load(load)),
            FieldList::default(),
        );
        for (bytes, expected) in [
            (encode_response(Ok(Response::Load(load)), SECOND), load),
            (encode_message(&without_fields), Load::default()),
        ] {
            let (result, _) = decode_response(&bytes).unwrap();
            assert!(matches!(result, Ok(Response::Load(actual)) if actual == expected));
        }
    }

    #[test]
    fn cause_survives_whatever_the_message() {
        for cause in [None, Some(ErrorCause::ResponseLost)] {
            let error = RequestError {
                cause,
                ..ErrorKind::OutcomeUnknown.with_message("any")
            };
            let bytes = encode_response(Ok(Response::from_error(error)), SECOND);
            assert_eq!(decode_error(&bytes).cause, cause);
        }
    }
}
