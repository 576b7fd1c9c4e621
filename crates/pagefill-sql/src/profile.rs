//! How a session serves each kind of client.

use pagefill_hrana::{Error, Value};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientProfile {
    /// A third-party client, which may open a new stream for any statement, and which gets an error
    /// wherever that or its own defects would change a result.
    #[default]
    Hrana,
    /// A client that sends [`pagefill_hrana::CLIENT_HEADER`]. It treats a stream as one SQLite
    /// connection, and gets SQLite's behavior. A rollback that the server caused, and discarded
    /// state, are still errors.
    Native,
}

impl ClientProfile {
    /// Converts a result's `value` to one that the client can decode.
    pub(crate) fn convert_value(self, value: Value) -> Result<Value, Error> {
        match (self, value) {
            (Self::Hrana, Value::Float { value }) if !value.is_finite() => {
                let message = format!("JSON cannot represent the float {value}; cast it to TEXT");
                Err(Error::new("VALUE_NOT_REPRESENTABLE", message))
            }
            (Self::Hrana, Value::RawText { .. }) => {
                let message = "JSON cannot represent text that is not UTF-8; cast it to BLOB";
                Err(Error::new("VALUE_NOT_REPRESENTABLE", message))
            }
            (_, value) => Ok(value),
        }
    }
}
