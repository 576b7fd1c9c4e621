//! Converts to and from version 3, which `0fdca77` speaks. No other module knows that version.
//!
//! Its fields are positional, it has no timeout, and three of its texts are part of the protocol.

use std::time::Duration;

use bytes::Bytes;
use pagefill_protocol::Grant;

use crate::{
    error::{ErrorCause, ErrorKind},
    message::{
        GroupReply, Reply,
        envelope::{Header, MessageFields, Rejection},
        wire::{Message, Response, encode_message},
    },
};

pub(super) const VERSION: u32 = 3;
/// Stands for `ErrorCause::ResponseLost`.
const LOST_RESPONSE_MESSAGE: &str = "the write was applied, but its response was lost";
/// Begins the error for a request of a later release.
const MALFORMED_MESSAGE_PREFIX: &str = "a peer message is malformed";
/// The `fill_error` of a listed tenant whose server cannot confirm its ownership.
const UNCONFIRMED_FILL_ERROR: &str = "the owner cannot confirm that it is still the owner";

pub(super) fn encode_request(header: Header, message: &Message, fields: &MessageFields) -> Bytes {
    encode_message(&(
        header,
        message,
        &fields.lease_term,
        message.get_grant().and_then(|grant| grant.key_id),
    ))
}

pub(super) fn decode_request(body: &[u8]) -> postcard::Result<(Message, MessageFields)> {
    let (mut message, lease_term, key_id): (Message, _, _) = postcard::from_bytes(body)?;
    if let Some(grant) = message.get_grant_mut() {
        grant.key_id = key_id;
    }
    Ok((
        message,
        MessageFields {
            lease_term,
            ..MessageFields::default()
        },
    ))
}

pub(super) fn encode_response(mut response: Response, lease_clock: Duration) -> Bytes {
    if let Some(error) = response.get_error_mut()
        && error.cause == Some(ErrorCause::ResponseLost)
    {
        error.message = LOST_RESPONSE_MESSAGE.to_owned();
    }
    // Its owner takes any grant for one that makes a majority.
    if let Response::Reply(Reply::Group(GroupReply::Appended { grant, .. })) = &mut response
        && *grant == Grant::Unanimous
    {
        *grant = Grant::None;
    }
    encode_message(&(Ok::<_, Rejection>(response), lease_clock))
}

/// Makes a received `response` what a server of this release would have sent.
pub(super) fn convert_response(response: &mut Response) {
    match response {
        Response::Reply(Reply::Failed(error))
            if error.kind == ErrorKind::OutcomeUnknown
                && error.message == LOST_RESPONSE_MESSAGE =>
        {
            error.cause = Some(ErrorCause::ResponseLost)
        }
        Response::Reply(Reply::Failed(error))
            if error.message.starts_with(MALFORMED_MESSAGE_PREFIX) =>
        {
            error.cause = Some(ErrorCause::UnknownRequest)
        }
        Response::Reply(Reply::Tenants(statuses)) => {
            statuses.retain(|status| status.fill_error.as_deref() != Some(UNCONFIRMED_FILL_ERROR))
        }
        _ => {}
    }
}
