//! The token by which a client continues its stream on any server.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use pagefill_format::{Epoch, RequestId};
use pagefill_sql::{Counters, Session, SetZeros};
use serde::{Deserialize, Serialize};

use crate::{
    error::{ErrorKind, RequestError},
    message::wire::encode_message,
};

/// A stream's transaction when its baton was issued. The order of the variants is their encoding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransactionState {
    /// The stream may also have pragmas, temporary objects or stored SQL.
    OpenWithConnectionState,
    #[default]
    Autocommit,
    /// After a ROLLBACK, the stream equals a new one with the same counters.
    Open,
}

impl TransactionState {
    pub fn from_session(session: &Session) -> Self {
        match session.is_in_transaction() {
            false => Self::Autocommit,
            true if session.has_connection_state() => Self::OpenWithConnectionState,
            true => Self::Open,
        }
    }
}

/// The default is a new stream.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Baton {
    pub counters: Counters,
    /// The owner's epoch, and the id of the request that last used the stream. Absent if the stream has
    /// no other state than `counters`, and so continues on any connection of any server.
    pub stream: Option<(Epoch, RequestId)>,
    /// For the server that has the client. It follows the other fields in the text, and peers do not get it.
    #[serde(skip)]
    pub transaction: TransactionState,
}

impl Baton {
    /// Returns the id under which the owner keeps the stream's connection.
    pub fn get_stream_id(&self) -> Option<RequestId> {
        self.stream.map(|(_, id)| id)
    }

    /// Returns the baton of a new stream that has the same counters.
    pub fn discard_stream(self) -> Self {
        Self {
            counters: self.counters,
            ..Self::default()
        }
    }

    /// Returns whether `text` is a baton that was issued inside a transaction.
    pub fn has_transaction(text: &str) -> bool {
        Self::decode(text).is_ok_and(|baton| baton.transaction != TransactionState::Autocommit)
    }

    pub fn decode(text: &str) -> Result<Self, RequestError> {
        let decode_fields = || {
            let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
            let (mut baton, mut remainder) = postcard::take_from_bytes::<Self>(&bytes).ok()?;
            if baton.stream.is_some() {
                (baton.transaction, remainder) = (postcard::take_from_bytes(remainder))
                    .unwrap_or((TransactionState::OpenWithConnectionState, &[]));
            }
            baton.counters.set_zeros = postcard::from_bytes(remainder).unwrap_or_default();
            Some(baton)
        };
        decode_fields().ok_or_else(|| {
            ErrorKind::InvalidRequest.with_message("the baton was not issued by this service")
        })
    }

    pub fn encode(&self) -> String {
        let mut bytes = encode_message(self).to_vec();
        if self.stream.is_some() {
            bytes.extend(encode_message(&self.transaction));
        }
        if self.counters.set_zeros != SetZeros::default() {
            bytes.extend(encode_message(&self.counters.set_zeros));
        }
        BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_that_are_set_to_zero_follow_the_other_fields() {
        for stream in [None, Some((Epoch::new(3), RequestId::generate()))] {
            let mut baton = Baton {
                stream,
                ..Baton::default()
            };
            let older_bytes = BASE64_URL_SAFE_NO_PAD.decode(baton.encode()).unwrap();
            baton.counters.set_zeros.change_counts = true;
            assert!(
                (BASE64_URL_SAFE_NO_PAD.decode(baton.encode()).unwrap()).starts_with(&older_bytes)
            );
            let decoded = Baton::decode(&baton.encode()).unwrap();
            assert_eq!(
                (decoded.counters, decoded.transaction),
                (baton.counters, baton.transaction)
            );
        }
    }

    #[test]
    fn transaction_state_keeps_its_encoding() {
        use TransactionState::{Autocommit, Open, OpenWithConnectionState};
        for (transaction, last_byte) in [(OpenWithConnectionState, 0), (Autocommit, 1), (Open, 2)] {
            let baton = Baton {
                stream: Some((Epoch::new(3), RequestId::generate())),
                transaction,
                ..Baton::default()
            };
            let bytes = BASE64_URL_SAFE_NO_PAD.decode(baton.encode()).unwrap();
            assert_eq!(bytes, [&encode_message(&baton)[..], &[last_byte]].concat());
            assert_eq!(
                Baton::decode(&baton.encode()).unwrap().transaction,
                transaction
            );
        }
    }
}
