//! SQLite values and their JSON encoding.
//!
//! Hrana has no encoding of an infinite float or of text that is not UTF-8. A server accepts the
//! forms below from every client, and returns them only to a client that sends [`CLIENT_HEADER`].
//!
//! [`CLIENT_HEADER`]: crate::CLIENT_HEADER

use std::fmt;

use base64::Engine;
use base64::display::Base64Display;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use serde::de::Visitor;
use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "Fields")]
pub enum Value {
    Null,
    Integer {
        value: i64,
    },
    /// An infinite `value` is encoded as `"Infinity"` or `"-Infinity"`. NaN is encoded as NULL,
    /// which is what SQLite stores for it.
    Float {
        value: f64,
    },
    Text {
        value: String,
    },
    /// Text that is not valid UTF-8, encoded as `{"type": "text", "base64": ...}`.
    RawText {
        value: Vec<u8>,
    },
    Blob {
        value: Vec<u8>,
    },
}

impl Value {
    /// Estimates the length of the JSON encoding. A control character takes up to 6 bytes.
    pub fn estimate_bytes(&self) -> u64 {
        let payload_bytes = match self {
            Self::Text { value } => {
                // Sums of one byte compile to vector instructions.
                let count_controls = |chunk: &[u8]| {
                    usize::from(chunk.iter().map(|byte| u8::from(*byte < b' ')).sum::<u8>())
                };
                value.len()
                    + 5 * value
                        .as_bytes()
                        .chunks(128)
                        .map(count_controls)
                        .sum::<usize>()
            }
            Self::RawText { value } | Self::Blob { value } => value.len() / 3 * 4,
            _ => 0,
        };
        32 + payload_bytes as u64
    }
}

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let kind = match self {
            Self::Null => Kind::Null,
            Self::Float { value } if value.is_nan() => return Self::Null.serialize(serializer),
            Self::Integer { .. } => Kind::Integer,
            Self::Float { .. } => Kind::Float,
            Self::Text { .. } | Self::RawText { .. } => Kind::Text,
            Self::Blob { .. } => Kind::Blob,
        };
        let mut fields = serializer.serialize_struct("Value", 2)?;
        fields.serialize_field("type", &kind)?;
        match self {
            Self::Null => Ok(()),
            Self::Integer { value } => {
                fields.serialize_field("value", itoa::Buffer::new().format(*value))
            }
            Self::Float { value } => match *value {
                f64::INFINITY => fields.serialize_field("value", "Infinity"),
                f64::NEG_INFINITY => fields.serialize_field("value", "-Infinity"),
                _ => fields.serialize_field("value", value),
            },
            Self::Text { value } => fields.serialize_field("value", value),
            Self::RawText { value } | Self::Blob { value } => {
                let base64 = Base64Display::new(value, &STANDARD_NO_PAD);
                fields.serialize_field("base64", &format_args!("{base64}"))
            }
        }?;
        fields.end()
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Null,
    Integer,
    Float,
    Text,
    Blob,
}

/// The fields of an encoded value. Unlike a tagged enum, a struct is parsed without a buffer.
#[derive(Deserialize)]
#[serde(expecting = "a value object")]
struct Fields {
    #[serde(rename = "type")]
    kind: Kind,
    value: Option<Scalar>,
    base64: Option<String>,
}

impl TryFrom<Fields> for Value {
    type Error = String;

    fn try_from(fields: Fields) -> Result<Self, String> {
        let decode_base64 = |text: String| {
            (STANDARD_NO_PAD.decode(text.trim_end_matches('=')))
                .map_err(|error| format!("invalid base64 value: {error}"))
        };
        match (fields.kind, fields.value, fields.base64) {
            (Kind::Null, ..) => Ok(Self::Null),
            (Kind::Integer, Some(Scalar::Text(text)), _) => (text.parse())
                .map(|value| Self::Integer { value })
                .map_err(|error| format!("invalid 64-bit integer value: {error}")),
            (Kind::Integer, ..) => Err("the value of an integer must be a decimal string".into()),
            (Kind::Float, value, _) => match value {
                Some(Scalar::Number(value)) => Ok(value),
                Some(Scalar::Text(text)) if text == "Infinity" => Ok(f64::INFINITY),
                Some(Scalar::Text(text)) if text == "-Infinity" => Ok(f64::NEG_INFINITY),
                _ => Err(
                    r#"the value of a float must be a number, "Infinity" or "-Infinity""#.into(),
                ),
            }
            .map(|value| Self::Float { value }),
            (Kind::Text, Some(Scalar::Text(value)), _) => Ok(Self::Text { value }),
            (Kind::Text, None, Some(text)) => {
                decode_base64(text).map(|value| Self::RawText { value })
            }
            (Kind::Text, ..) => Err("the value of a text must be a string".into()),
            (Kind::Blob, _, Some(text)) => decode_base64(text).map(|value| Self::Blob { value }),
            (Kind::Blob, ..) => Err("missing field `base64` of a blob".into()),
        }
    }
}

enum Scalar {
    Number(f64),
    Text(String),
}

impl<'de> Deserialize<'de> for Scalar {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ScalarVisitor)
    }
}

struct ScalarVisitor;

impl Visitor<'_> for ScalarVisitor {
    type Value = Scalar;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a number or a string")
    }

    fn visit_f64<E>(self, value: f64) -> Result<Scalar, E> {
        Ok(Scalar::Number(value))
    }

    fn visit_i64<E>(self, value: i64) -> Result<Scalar, E> {
        Ok(Scalar::Number(value as f64))
    }

    fn visit_u64<E>(self, value: u64) -> Result<Scalar, E> {
        Ok(Scalar::Number(value as f64))
    }

    fn visit_str<E>(self, value: &str) -> Result<Scalar, E> {
        Ok(Scalar::Text(value.to_owned()))
    }

    fn visit_string<E>(self, value: String) -> Result<Scalar, E> {
        Ok(Scalar::Text(value))
    }
}
