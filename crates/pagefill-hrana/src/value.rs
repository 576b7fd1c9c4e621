//! SQLite values and their JSON encoding.

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Value {
    Null,
    Integer {
        #[serde(
            serialize_with = "serialize_integer",
            deserialize_with = "deserialize_integer"
        )]
        value: i64,
    },
    /// `django-libsql-backend` uses the alias.
    #[serde(alias = "real")]
    Float {
        value: f64,
    },
    Text {
        value: String,
    },
    Blob {
        #[serde(
            rename = "base64",
            serialize_with = "serialize_blob",
            deserialize_with = "deserialize_blob"
        )]
        value: Vec<u8>,
    },
}

impl Value {
    /// Estimates the length of the JSON encoding. A control character takes up to 6 bytes.
    pub fn estimate_bytes(&self) -> u64 {
        let payload_bytes = match self {
            Self::Text { value } => {
                value.len() + 5 * value.bytes().filter(|byte| *byte < b' ').count()
            }
            Self::Blob { value } => value.len() / 3 * 4,
            _ => 0,
        };
        32 + payload_bytes as u64
    }
}

fn serialize_integer<S: Serializer>(value: &i64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(value)
}

fn deserialize_integer<'de, D: Deserializer<'de>>(deserializer: D) -> Result<i64, D::Error> {
    String::deserialize(deserializer)?
        .parse()
        .map_err(|error| D::Error::custom(format_args!("invalid 64-bit integer value: {error}")))
}

fn serialize_blob<S: Serializer>(value: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&STANDARD_NO_PAD.encode(value))
}

fn deserialize_blob<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    STANDARD_NO_PAD
        .decode(String::deserialize(deserializer)?.trim_end_matches('='))
        .map_err(|error| D::Error::custom(format_args!("invalid base64 value: {error}")))
}
