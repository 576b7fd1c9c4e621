//! A tenant's replacement for `--statement-timeout`.

use std::{fmt, num::NonZeroU32, str::FromStr, time::Duration};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

const MAX_MILLISECONDS: u32 = 24 * 3600 * 1000;

/// In milliseconds, up to 24 hours. In JSON it is a text such as `"1m 30s"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StatementTimeout(NonZeroU32);

#[derive(Debug, thiserror::Error)]
#[error(
    "invalid statement timeout {0:?}: expected a duration with a unit from 1ms to 24h, such as 500ms, 1.5s or 2min"
)]
pub struct InvalidStatementTimeout(String);

impl StatementTimeout {
    fn from_milliseconds(milliseconds: u128) -> Option<Self> {
        let milliseconds = NonZeroU32::new(milliseconds.try_into().ok()?)?;
        (milliseconds.get() <= MAX_MILLISECONDS).then_some(Self(milliseconds))
    }
}

impl From<StatementTimeout> for Duration {
    fn from(timeout: StatementTimeout) -> Self {
        Self::from_millis(timeout.0.get().into())
    }
}

impl FromStr for StatementTimeout {
    type Err = InvalidStatementTimeout;

    /// Refuses a number without a unit, which other products read as seconds or as milliseconds.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        (crate::parse_duration(&text.trim().to_ascii_lowercase()).ok())
            .and_then(|duration| Self::from_milliseconds(duration.as_millis()))
            .ok_or_else(|| InvalidStatementTimeout(text.to_owned()))
    }
}

impl fmt::Display for StatementTimeout {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        humantime::format_duration((*self).into()).fmt(formatter)
    }
}

impl Serialize for StatementTimeout {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serializer.collect_str(self),
            false => self.0.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for StatementTimeout {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = match deserializer.is_human_readable() {
            true => String::deserialize(deserializer)?,
            false => format!("{}ms", u32::deserialize(deserializer)?),
        };
        text.parse().map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_needs_a_unit_and_is_from_1_ms_to_24_hours() {
        for (text, expected_ms) in [
            ("1ms", 1),
            (" 1.5s ", 1500),
            ("2 minutes", 120_000),
            ("1m30s", 90_000),
            ("5M", 300_000),
            ("1d", 86_400_000),
        ] {
            let timeout: StatementTimeout = text.parse().unwrap();
            assert_eq!(Duration::from(timeout).as_millis(), expected_ms, "{text}");
            assert_eq!(timeout.to_string().parse().ok(), Some(timeout));
        }
        for text in ["0", "0s", "30", "-1s", "999us", "25h", "", "soon"] {
            assert!(text.parse::<StatementTimeout>().is_err(), "{text}");
        }
    }
}
