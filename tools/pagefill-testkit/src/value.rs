//! SQL values and their Hrana JSON encoding.

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(try_from = "EncodedValue", into = "EncodedValue")]
pub enum Value {
    Null,
    Integer(i64),
    Float(f64),
    Text(String),
    Blob(Vec<u8>),
}

impl Value {
    pub fn as_integer(&self) -> Option<i64> {
        match self {
            Self::Integer(value) => Some(*value),
            _ => None,
        }
    }

    pub fn as_text(&self) -> Option<&str> {
        match self {
            Self::Text(value) => Some(value),
            _ => None,
        }
    }
}

macro_rules! implement_from {
    ($($source:ty => $variant:ident),*) => {$(
        impl From<$source> for Value {
            fn from(value: $source) -> Self {
                Self::$variant(value.into())
            }
        }
    )*};
}
implement_from!(i64 => Integer, f64 => Float, String => Text, &str => Text, Vec<u8> => Blob);

#[derive(Deserialize, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum EncodedValue {
    Null,
    Integer { value: String },
    Float { value: f64 },
    Text { value: String },
    Blob { base64: String },
}

impl From<Value> for EncodedValue {
    fn from(value: Value) -> Self {
        match value {
            Value::Null => Self::Null,
            Value::Integer(value) => Self::Integer {
                value: value.to_string(),
            },
            Value::Float(value) => Self::Float { value },
            Value::Text(value) => Self::Text { value },
            Value::Blob(value) => Self::Blob {
                base64: STANDARD_NO_PAD.encode(value),
            },
        }
    }
}

impl TryFrom<EncodedValue> for Value {
    type Error = anyhow::Error;

    fn try_from(value: EncodedValue) -> anyhow::Result<Self> {
        Ok(match value {
            EncodedValue::Null => Self::Null,
            EncodedValue::Integer { value } => Self::Integer(value.parse()?),
            EncodedValue::Float { value } => Self::Float(value),
            EncodedValue::Text { value } => Self::Text(value),
            EncodedValue::Blob { base64 } => {
                Self::Blob(STANDARD_NO_PAD.decode(base64.trim_end_matches('='))?)
            }
        })
    }
}
