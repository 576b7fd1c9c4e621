//! Conversions between Rust's types and SQLite's values. None of them rounds or truncates.

use pagefill_hrana::Value;

/// A type that can be bound to a parameter.
pub trait IntoValue {
    fn into_value(self) -> Value;
}

/// A type that can be read from a column.
pub trait FromValue: Sized {
    /// Returns `None` if the type cannot represent `value`.
    fn from_value(value: &Value) -> Option<Self>;
}

macro_rules! implement_into_value {
    ($variant:ident: $($type:ty),*) => {$(
        impl IntoValue for $type {
            fn into_value(self) -> Value {
                Value::$variant { value: self.into() }
            }
        }
    )*};
}

implement_into_value!(Integer: bool, i8, i16, i32, i64, u8, u16, u32);
implement_into_value!(Text: String, &String, &str);
implement_into_value!(Blob: Vec<u8>, &[u8]);

impl IntoValue for f64 {
    /// As in SQLite, NaN becomes NULL.
    fn into_value(self) -> Value {
        match self.is_nan() {
            true => Value::Null,
            false => Value::Float { value: self },
        }
    }
}

impl IntoValue for f32 {
    fn into_value(self) -> Value {
        f64::from(self).into_value()
    }
}

impl IntoValue for Value {
    fn into_value(self) -> Value {
        self
    }
}

impl<T: IntoValue> IntoValue for Option<T> {
    fn into_value(self) -> Value {
        self.map_or(Value::Null, T::into_value)
    }
}

macro_rules! implement_from_integer {
    ($($type:ty),*) => {$(
        impl FromValue for $type {
            fn from_value(value: &Value) -> Option<Self> {
                match value {
                    Value::Integer { value } => Self::try_from(*value).ok(),
                    _ => None,
                }
            }
        }
    )*};
}

implement_from_integer!(i8, i16, i32, i64, u8, u16, u32, u64, usize);

impl FromValue for bool {
    fn from_value(value: &Value) -> Option<Self> {
        i64::from_value(value).map(|value| value != 0)
    }
}

impl FromValue for f64 {
    fn from_value(value: &Value) -> Option<Self> {
        match *value {
            Value::Float { value } => Some(value),
            Value::Integer { value } => {
                Some(value as f64).filter(|float| *float as i128 == i128::from(value))
            }
            _ => None,
        }
    }
}

impl FromValue for String {
    fn from_value(value: &Value) -> Option<Self> {
        match value {
            Value::Text { value } => Some(value.clone()),
            _ => None,
        }
    }
}

impl FromValue for Vec<u8> {
    fn from_value(value: &Value) -> Option<Self> {
        match value {
            Value::Blob { value } | Value::RawText { value } => Some(value.clone()),
            Value::Text { value } => Some(value.clone().into_bytes()),
            _ => None,
        }
    }
}

impl FromValue for Value {
    fn from_value(value: &Value) -> Option<Self> {
        Some(value.clone())
    }
}

impl<T: FromValue> FromValue for Option<T> {
    fn from_value(value: &Value) -> Option<Self> {
        match value {
            Value::Null => Some(None),
            value => T::from_value(value).map(Some),
        }
    }
}
